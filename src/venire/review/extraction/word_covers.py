"""Word's drawings that are hidden, and the paragraphs that a picture or a text box may cover."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from io import BytesIO
from itertools import accumulate
from typing import Final, NamedTuple

from docx.opc.part import Part
from docx.oxml.ns import qn
from PIL import Image

from venire.review.extraction.colors import SHAPE_TAGS, read_shape_fill
from venire.review.extraction.elements import (
    POINTS_PER_EMU,
    POINTS_PER_PIXEL,
    VML,
    Element,
    parse_length,
)
from venire.review.extraction.styles import StyleSheet
from venire.review.extraction.visibility import is_large_foreground_shape
from venire.review.extraction.word_layout import (
    MAX_WIDTH_SCALE,
    Interval,
    Layout,
    Position,
    TextBlock,
    measure_drawing,
    read_vml_style,
)
from venire.review.extraction.word_provenance import StoredTexts

_PICTURE: Final = qn("pic:pic")
_ALIGNMENT_SHARES: Final = {"center": 0.5, "right": 1, "bottom": 1, "outside": 1}
# The share of its distance from the top of the page by which a paragraph's estimate can be off.
_ESTIMATE_ERROR: Final = 0.15
_COVERED_TEXT: Final = "text that a picture or a text box may cover"
_UNKNOWN_COVER: Final = "whether a picture or a text box covers text"


class _Placement(NamedTuple):
    """The position of a drawing along one axis."""

    # What it is relative to: "page", "margin", the name of one margin, or any part of the text.
    frame: str
    alignment: str | None
    offset_points: float


def remove_hidden_drawings(root: Element) -> None:
    drawings = [item.getparent() for item in root.iter(qn("wp:docPr")) if _is_hidden(item)]
    drawings += [
        item.getparent() if item.getparent().tag in SHAPE_TAGS else item.getparent().getparent()
        for item in root.iter("{*}cNvPr")
        if _is_hidden(item)
    ]
    drawings += [
        item for item in root.iter(*SHAPE_TAGS) if "visibility:hidden" in item.get("style", "")
    ]
    for drawing in drawings:
        if drawing is not None and drawing.getparent() is not None:
            drawing.getparent().remove(drawing)


def _is_hidden(properties: Element) -> bool:
    return properties.get("hidden") in ("1", "true")


def remove_covered_text(
    root: Element, part: Part, styles: StyleSheet, stored_texts: StoredTexts
) -> set[str]:
    """Empty the paragraphs that an opaque drawing may cover, and describe each omission."""
    covers = [item for item in root.iter(_PICTURE, *SHAPE_TAGS) if _is_opaque(item, part)]
    if not covers:
        return set()
    stored_texts.has_cover = True
    drawings = {item for cover in covers for item in (cover, *cover.iterancestors())}
    texts, is_uncertain = _find_covered_texts(drawings, Layout(root, styles))
    stored_texts.covered |= texts
    for element in texts:
        element.text = ""
    if texts:
        return {_COVERED_TEXT}
    # In a wide font, a paragraph has more lines, which can reach a drawing below its estimated end.
    texts, _ = _find_covered_texts(drawings, Layout(root, styles, width_scale=MAX_WIDTH_SCALE))
    stored_texts.covered |= texts
    return {_UNKNOWN_COVER} if texts or is_uncertain else set()


def _find_covered_texts(drawings: set[Element], layout: Layout) -> tuple[set[Element], bool]:
    """Return the text elements under `drawings`, and whether others can be under them."""
    texts: set[Element] = set()
    is_uncertain = False
    indices = {count: _BlockIndex(blocks) for count, blocks in layout.blocks.items()}
    for drawing in drawings:
        if (origin := layout.origins.get(drawing)) is None:
            continue
        horizontal, vertical, is_on_page = _locate_drawing(drawing, origin)
        index, page = indices[origin.break_count], origin.page
        if is_on_page and not (
            _overlaps(vertical, Interval(0, page.text_height))
            and _overlaps(horizontal, Interval(0, page.text_width))
        ):
            continue
        # Without a recorded break before the anchor, the top of its page is unknown.
        if is_on_page and (page.has_columns or origin.y > page.text_height):
            is_uncertain = True
            continue
        nearby = Interval(
            vertical.start * (1 - _ESTIMATE_ERROR), vertical.end * (1 + _ESTIMATE_ERROR)
        )
        if is_on_page and list(index.find_texts(horizontal, nearby)):
            is_uncertain = True
        texts.update(index.find_texts(horizontal, vertical))
    return texts, is_uncertain


class _BlockIndex:
    def __init__(self, blocks: list[TextBlock]) -> None:
        self._blocks = sorted(blocks, key=lambda block: block.vertical_extent)
        self._tops = [block.vertical_extent.start for block in self._blocks]
        self._bottoms = list(accumulate((block.vertical_extent.end for block in self._blocks), max))

    def find_texts(self, horizontal: Interval, vertical: Interval) -> Iterator[Element]:
        """Yield the text elements of the blocks of which an area covers half a line's height."""
        start, end = (
            bisect_right(self._bottoms, vertical.start),
            bisect_left(self._tops, vertical.end),
        )
        for block in self._blocks[start:end]:
            min_height = min(vertical.end - vertical.start, block.line_height) / 2
            if _overlaps(block.vertical_extent, vertical, min_height) and _overlaps(
                block.horizontal_extent, horizontal
            ):
                yield from (item for item in block.texts if (item.text or "").strip())


def _overlaps(first: Interval, second: Interval, min_length: float = 0) -> bool:
    return min(first.end, second.end) - max(first.start, second.start) > min_length


def _is_opaque(shape: Element, part: Part) -> bool:
    # The shapes of a VML group have the group's position.
    if not is_large_foreground_shape([shape, *shape.iterancestors(f"{VML}group")][-1]):
        return False
    image_data = shape.find(f"{VML}imagedata")
    if shape.tag != _PICTURE and image_data is None:
        return read_shape_fill(shape) is not None
    if any(next(shape.iter(qn(tag)), None) is not None for tag in ("a:clrChange", "a:alphaModFix")):
        return False
    if image_data is not None and image_data.get("chromakey"):
        return False
    try:
        reference = next(shape.iter(qn("a:blip"), f"{VML}imagedata"))
        image_id = reference.get(qn("r:embed")) or reference.get(qn("r:id"))
        with Image.open(
            BytesIO(part.related_parts[image_id].blob), formats=("PNG", "GIF")
        ) as image:
            return image.convert("RGBA").getchannel("A").getextrema() == (255, 255)
    except (StopIteration, KeyError, OSError, Image.DecompressionBombError):
        return True


def _locate_drawing(drawing: Element, origin: Position) -> tuple[Interval, Interval, bool]:
    """Return its horizontal and vertical extent, and whether it has a fixed height on the page."""
    page, (width, height) = origin.page, measure_drawing(drawing)
    horizontal, vertical = _read_placements(drawing)
    horizontal_frame = _select_frame(horizontal.frame, page.horizontal_extent, page.text_width)
    vertical_frame = _select_frame(vertical.frame, page.vertical_extent, page.text_height)
    return (
        _place_extent(horizontal, horizontal_frame or origin.column, width),
        _place_extent(vertical, vertical_frame or Interval(origin.y, origin.y + height), height),
        vertical_frame is not None,
    )


def _select_frame(name: str, page_extent: Interval, text_size: float) -> Interval | None:
    """Return None for a frame that moves with the text."""
    if name.startswith(("left", "top", "in")):
        return Interval(page_extent.start, 0)
    if name.startswith(("right", "bottom", "out")):
        return Interval(text_size, page_extent.end)
    return {"page": page_extent, "margin": Interval(0, text_size)}.get(name)


def _place_extent(placement: _Placement, frame: Interval, size: float) -> Interval:
    start = frame.start + placement.offset_points
    if placement.alignment not in (None, "absolute"):
        share = _ALIGNMENT_SHARES.get(placement.alignment or "", 0)
        start = frame.start + share * (frame.end - frame.start - size)
    return Interval(start, start + size)


def _read_placements(drawing: Element) -> Iterator[_Placement]:
    """Yield the horizontal placement, and then the vertical one."""
    style = read_vml_style(drawing)
    for tag, axis, side in (("positionH", "horizontal", "left"), ("positionV", "vertical", "top")):
        # A position in percent has an equivalent in its fallback.
        paths = (f"{{*}}{tag}", f"{{*}}AlternateContent/{{*}}Fallback/{{*}}{tag}")
        if (
            position := next((item for path in paths for item in drawing.iterfind(path)), None)
        ) is None:
            offset = sum(
                parse_length(style.get(name), POINTS_PER_PIXEL) for name in (side, f"margin-{side}")
            )
            name = f"mso-position-{axis}"
            yield _Placement(style.get(f"{name}-relative", ""), style.get(name), offset)
        else:
            offset = parse_length(position.findtext(qn("wp:posOffset")), POINTS_PER_EMU)
            yield _Placement(
                position.get("relativeFrom", ""), position.findtext(qn("wp:align")), offset
            )
