"""The colors of Word's text, and of what lies behind it or in front of it."""

from collections.abc import Iterator
from functools import cache
from typing import Final, TypeAlias

from docx.oxml.ns import qn
from PIL import ImageColor

from venire.review.extraction.elements import VML, Element, get_value
from venire.review.extraction.styles import STYLE_REFERENCES, StyleSheet

# The levels of red, green and blue.
Color: TypeAlias = tuple[int, ...]

# Of 255 levels. Near-white text on white stays below it, and a gray watermark exceeds it.
MIN_TEXT_CONTRAST: Final = 20
WHITE: Final = (255, 255, 255)
_BLACK: Final = (0, 0, 0)
# Stands for a fill that is not read, such as a picture. Black and white text contrast with it.
_UNKNOWN: Final = (128, 0, 128)
_THEME_COLORS: Final = {"bg1": "white", "lt1": "white", "tx1": "black", "dk1": "black"}
_RUN, _PARAGRAPH, _CELL, _ROW, _TABLE = map(qn, ("w:r", "w:p", "w:tc", "w:tr", "w:tbl"))
_SHADING, _VALUE = qn("w:shd"), qn("w:val")
_DRAWING_SHAPE: Final = "{http://schemas.microsoft.com/office/word/2010/wordprocessingShape}wsp"
SHAPE_TAGS: Final = (
    _DRAWING_SHAPE,
    *(VML + name for name in ("shape", "rect", "roundrect", "oval")),
)


class TextColors:
    def __init__(self, styles: StyleSheet) -> None:
        self._resolve_chain = cache(styles.resolve_chain)

    def is_illegible(self, run: Element) -> bool:
        """Return whether a run has the color of its background, or is transparent."""
        if (fill := run.find("{*}rPr/{*}textFill")) is not None and _is_transparent(fill):
            return True
        owners = (run, *run.iterancestors(_PARAGRAPH))[:2]
        sources = (source for owner in owners for source in self._list_sources(owner))
        value = next(filter(None, (get_value(item, "w:rPr/w:color") for item in sources)), "auto")
        if (highlight := get_value(run, "w:rPr/w:highlight")) not in (None, "none"):
            # Word's automatic color turns white on dark shading, but not on a highlight.
            color = _BLACK if value == "auto" else _parse_color(value)
            return not has_contrast(color, _parse_color(highlight))
        return value != "auto" and not has_contrast(
            _parse_color(value), next(filter(None, self._list_fills(run)), WHITE)
        )

    def _list_sources(self, owner: Element) -> list[Element]:
        """Return the elements whose children hold the properties of `owner`, by precedence."""
        if owner.tag not in STYLE_REFERENCES:
            return [owner]
        path, style_type = STYLE_REFERENCES[owner.tag]
        return [owner, *self._resolve_chain(get_value(owner, path), style_type).values()]

    def _list_fills(self, run: Element) -> Iterator[Color | None]:
        """Yield the fills behind a run, from the nearest."""
        cell = None
        for owner in (run, *run.iterancestors()):
            cell = owner if owner.tag == _CELL else cell
            if owner.tag in SHAPE_TAGS:
                yield read_shape_fill(owner)
            elif owner.tag in (_RUN, _PARAGRAPH, _CELL, _TABLE):
                for source in self._list_sources(owner):
                    for item in (*_select_regions(source, cell), source):
                        yield _read_shading(item.find(f"*/{_SHADING}"))
            elif (background := owner.find(qn("w:background"))) is not None:
                yield _parse_color(background.get(qn("w:color"), ""))


def has_contrast(first: Color, second: Color) -> bool:
    return any(abs(a - b) >= MIN_TEXT_CONTRAST for a, b in zip(first, second, strict=True))


def _is_transparent(text_fill: Element) -> bool:
    # Here, `alpha` is the transparency in thousandths of a percent.
    alphas = [item.get(qn("w14:val")) for item in text_fill.iterfind("{*}solidFill/*/{*}alpha")]
    return alphas == ["100000"] or text_fill.find("{*}noFill") is not None


def _select_regions(style: Element, cell: Element | None) -> Iterator[Element]:
    """Yield a table style's formats for the first or last row or column, if `cell` is in it."""
    if cell is None or style.tag != qn("w:style"):
        return
    row = next(cell.iterancestors(_ROW), cell)
    for region in style.iterchildren(qn("w:tblStylePr")):
        name = region.get(qn("w:type"), "")
        item = row if name.endswith("Row") else cell
        others = item.itersiblings(item.tag, preceding=name.startswith("first"))
        if name.startswith(("first", "last")) and next(others, None) is None:
            yield region


def _read_shading(shading: Element | None) -> Color | None:
    if shading is None:
        return None
    value = shading.get(qn("w:color" if shading.get(_VALUE) == "solid" else "w:fill"), "auto")
    if value == "auto":
        return _BLACK if shading.get(_VALUE) == "solid" else None
    return _parse_color(value)


def read_shape_fill(shape: Element) -> Color | None:
    """Return the fill of a DrawingML or VML shape, or None if it is transparent."""
    if shape.tag != _DRAWING_SHAPE:
        if shape.get("filled") in ("f", "false") or shape.find(f"{VML}imagedata") is not None:
            return None
        return _parse_color(shape.get("fillcolor", "white").partition(" ")[0])
    fills = shape.iterfind("{*}spPr/*")
    fill = next((item for item in fills if str(item.tag).endswith("Fill")), None)
    if fill is None:
        fill = shape.find("{*}style/{*}fillRef")
    if fill is None or fill.tag == qn("a:noFill") or fill.get("idx") == "0":
        return None
    value = fill[0].get("lastClr") or fill[0].get("val", "") if len(fill) else ""
    return _parse_color(_THEME_COLORS.get(value, value))


def _parse_color(value: str) -> Color:
    for text in (value, f"#{value}"):
        try:
            return ImageColor.getrgb(text)[:3]
        except ValueError:
            continue
    return _UNKNOWN
