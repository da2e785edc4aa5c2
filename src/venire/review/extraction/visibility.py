"""Word's hidden and struck text, as ECMA-376 part 1, section 17.7.3 resolves run properties."""

import re
from functools import cache
from typing import Final

from docx.oxml.ns import qn

from venire.review.errors import DocumentError
from venire.review.extraction.colors import (
    SHAPE_TAGS,
    WHITE,
    TextColors,
    has_contrast,
    read_shape_fill,
)
from venire.review.extraction.elements import Element, get_value, is_enabled, parse_length
from venire.review.extraction.styles import POINTS_PER_SIZE_UNIT, STYLE_REFERENCES, StyleSheet
from venire.review.extraction.word_layout import measure_drawing

_PARAGRAPH, _RUN, _TABLE, _TEXT = map(qn, ("w:p", "w:r", "w:tbl", "w:t"))
# A line through a run does not strike the drawing or the text box that the run anchors.
_STRIKABLE_TAGS: Final = (
    _TEXT,
    *map(qn, ("w:sym", "w:noBreakHyphen", "w:footnoteReference", "w:endnoteReference")),
)
# A narrower shape is a check box, and a lower one is a rule.
_MIN_COVER_SIZE_POINTS: Final = (20, 6)
# In units of the font size.
_MIN_SUPERSCRIPT_RISE: Final = 0.15


class TextVisibility:
    def __init__(self, styles: StyleSheet, struck_texts: set[Element]) -> None:
        """`struck_texts` receives the removed elements that a reader sees struck out."""
        self._struck_texts = struck_texts
        # The descriptions of the removed text that needs a notice.
        self.omissions: set[str] = set()
        self._styles = styles
        self._resolve_chain = cache(styles.resolve_chain)
        self._colors = TextColors(styles)
        self._hidden = _RunProperty(styles, "w:vanish", is_toggle=True)
        self._strikes = (
            _RunProperty(styles, "w:strike", is_toggle=True),
            _RunProperty(styles, "w:dstrike", is_toggle=False),
        )

    def remove_hidden_and_struck_text(self, root: Element) -> None:
        for run in list(root.iter(_RUN)):
            if self._hidden.is_set(run):
                run.getparent().remove(run)
            elif (is_struck := self._is_struck(run)) or self._colors.is_illegible(run):
                for child in list(run.iterchildren(*_STRIKABLE_TAGS)):
                    # Such a space still separates two words.
                    if child.tag != _TEXT or (child.text or "").strip():
                        if is_struck and self._is_displayed(run, root):
                            self._struck_texts.add(child)
                        run.remove(child)
                        self.omissions.add("struck text" if is_struck else "hidden text")

    def _is_displayed(self, run: Element, root: Element) -> bool:
        # A removed run can anchor a text box, which has runs of its own.
        return root in run.iterancestors() and not self._colors.is_illegible(run)

    def is_superscript(self, run: Element, base_run: Element | None) -> bool:
        """`base_run` is the last run before `run` that is no superscript."""
        styles = self._resolve_chain(get_value(run, "w:rPr/w:rStyle"), "character").values()
        values = (get_value(item, "w:rPr/w:vertAlign") for item in (run, *styles))
        if next(filter(None, values), None) == "superscript":
            return True
        # LibreOffice can save a superscript as a raised run in a smaller font.
        if base_run is None or (rise := self._resolve_rise(run)) <= 0:
            return False
        size, base_size = map(self._styles.resolve_font_size, (run, base_run))
        return (
            next(run.iterancestors(_PARAGRAPH), None)
            is next(base_run.iterancestors(_PARAGRAPH), None)
            and size < base_size
            and rise - self._resolve_rise(base_run) >= _MIN_SUPERSCRIPT_RISE * base_size
        )

    def _resolve_rise(self, run: Element) -> float:
        value = self._styles.resolve_attribute(run, "w:rPr/w:position")
        return parse_length(value, POINTS_PER_SIZE_UNIT)

    def has_hidden_mark(self, paragraph: Element) -> bool:
        return paragraph.tag == _PARAGRAPH and self._hidden.is_set(paragraph.get_or_add_pPr())

    def has_struck_mark(self, paragraph: Element) -> bool:
        return paragraph.tag == _PARAGRAPH and self._is_struck(paragraph.get_or_add_pPr())

    def _is_struck(self, owner: Element) -> bool:
        return any(strike.is_set(owner) for strike in self._strikes)


def check_covering_shapes(root: Element) -> None:
    """Raise DocumentError if a shape may cover text. Only a layout could tell which text."""
    for shape in root.iter(*SHAPE_TAGS):
        fill = read_shape_fill(shape)
        # A text box is white by default.
        has_text = bool("".join(shape.itertext(_TEXT)).strip())
        if (
            fill
            and (has_contrast(fill, WHITE) or not has_text)
            and is_large_foreground_shape(shape)
        ):
            raise DocumentError(
                "a filled shape lies in front of the text and may cover some: save it as PDF"
            )


def is_large_foreground_shape(shape: Element) -> bool:
    sizes = zip(_measure_foreground_shape(shape), _MIN_COVER_SIZE_POINTS, strict=True)
    return all(size >= min_size for size, min_size in sizes)


def _measure_foreground_shape(shape: Element) -> list[float]:
    """Return the width and height in points, or zeros if text is not laid out under `shape`."""
    if (anchor := next(shape.iterancestors(qn("wp:anchor")), None)) is not None:
        is_line = any(
            re.search("^line|Connector", item.get("prst", "")) for item in shape.iter("{*}prstGeom")
        )
        is_behind = anchor.get("behindDoc") in ("1", "true")
        if is_line or is_behind or anchor.find(qn("wp:wrapNone")) is None:
            return [0, 0]
        return list(measure_drawing(anchor))
    style = shape.get("style", "")
    if (
        "absolute" not in style
        or "z-index:-" in style
        or shape.find("{*}wrap[@type]") is not None
        or next(shape.iterancestors("{*}Fallback"), None) is not None
    ):
        return [0, 0]
    sizes = dict(re.findall(r"(?<![\w-])(width|height):([\d.]+)pt", style))
    return [float(sizes.get(name, "inf")) for name in ("width", "height")]


class _RunProperty:
    """A Boolean property. Two styles that set a toggle cancel each other."""

    def __init__(self, styles: StyleSheet, tag: str, *, is_toggle: bool) -> None:
        self._styles = styles
        self._path = f"w:rPr/{tag}"
        self._is_toggle = is_toggle
        self._has_style = next(styles.root.iter(qn(tag)), None) is not None
        self._is_default = is_enabled(styles.root, f"w:docDefaults/w:rPrDefault/{self._path}")
        self._is_set_by_style = cache(self._resolve_style)

    def is_set(self, owner: Element) -> bool:
        """`owner` is the parent of run properties: a run, or `w:pPr` for a paragraph's mark."""
        if get_value(owner, self._path) is not None:
            return is_enabled(owner, self._path)
        if not self._has_style:
            return False
        elements = (owner, *(next(owner.iterancestors(tag), None) for tag in (_PARAGRAPH, _TABLE)))
        style_count = sum(
            self._is_set_by_style(get_value(element, path), style_type)
            for element, (path, style_type) in zip(elements, STYLE_REFERENCES.values(), strict=True)
            if element is not None
        )
        return self._is_default or bool(style_count % 2 if self._is_toggle else style_count)

    def _resolve_style(self, style_id: str | None, style_type: str) -> bool:
        for style in self._styles.resolve_chain(style_id, style_type).values():
            if any(is_enabled(region, self._path) for region in style.iter(qn("w:tblStylePr"))):
                raise DocumentError(
                    "a table style hides or strikes some rows or columns: save it as PDF"
                )
            if get_value(style, self._path) is not None:
                return is_enabled(style, self._path)
        return False
