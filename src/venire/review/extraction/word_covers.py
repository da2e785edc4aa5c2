"""Word's drawings that are hidden, and the paragraphs that a picture or a text box may cover.

A file records no layout, so the positions of the paragraphs after a drawing's anchor are estimated.
"""

import math
from collections.abc import Iterator
from io import BytesIO
from itertools import chain, islice, zip_longest
from typing import Final

from docx.opc.part import Part
from docx.oxml.ns import qn
from PIL import Image

from venire.review.extraction.colors import SHAPE_TAGS, read_shape_fill
from venire.review.extraction.elements import Element, parse_integer
from venire.review.extraction.visibility import EMUS_PER_POINT, is_large_foreground_shape

_PARAGRAPH, _TEXT, _ANCHOR, _PICTURE = map(qn, ("w:p", "w:t", "wp:anchor", "pic:pic"))
_BREAK, _BREAK_BEFORE = map(qn, ("w:br", "w:pageBreakBefore"))
# Of 11 pt text on a portrait page.
_LINE_HEIGHT_POINTS: Final = 14
_LINE_WIDTH_POINTS: Final = 468
_CHARACTER_WIDTH_POINTS: Final = 5.5
_PAGE_MARGIN_POINTS: Final = 72
_MAX_PAGE_LINE_COUNT: Final = 60
_ALIGNMENT_SHARES: Final = {"center": 0.5, "right": 1, "outside": 1}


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


def remove_covered_text(root: Element, part: Part) -> bool:
    """Empty the paragraphs that an opaque drawing may cover, and return whether any had text."""
    has_removed, anchors = False, list(root.iter(_ANCHOR))
    page_indices = _count_page_breaks(root) if anchors else {}
    for anchor in anchors:
        if any(_is_opaque(item, part) for item in anchor.iter(_PICTURE, *SHAPE_TAGS)):
            for element in list(_find_covered_texts(anchor)):
                if page_indices[element] == page_indices[anchor]:
                    has_removed |= bool((element.text or "").strip())
                    element.text = ""
    return has_removed


def _count_page_breaks(root: Element) -> dict[Element, int]:
    """Return the number of explicit page and section breaks before each text and anchor."""
    counts, break_count, page_starts = {}, 0, set(_find_section_page_starts(root))
    for element in root.iter(_PARAGRAPH, _TEXT, _ANCHOR, _BREAK, _BREAK_BEFORE):
        if element.tag == _PARAGRAPH:
            break_count += element in page_starts
        elif element.tag == _BREAK:
            break_count += element.get(qn("w:type")) == "page"
        elif element.tag == _BREAK_BEFORE:
            break_count += element.get(qn("w:val")) not in ("0", "false", "off")
        else:
            counts[element] = break_count
    return counts


def _find_section_page_starts(root: Element) -> Iterator[Element]:
    """Yield the first top-level paragraph of each later section that starts on a new page."""
    # A section's properties are in its last paragraph, and their type tells how it starts.
    sections = [
        item for item in root.iter(qn("w:sectPr")) if item.getparent().tag != qn("w:sectPrChange")
    ]
    for section, next_section in zip_longest(sections, sections[1:]):
        paragraph = next(section.iterancestors(_PARAGRAPH), None)
        if paragraph is None or paragraph.getparent().tag != qn("w:body"):
            continue
        start_type = None if next_section is None else next_section.find(qn("w:type"))
        if start_type is None or start_type.get(qn("w:val")) not in ("continuous", "nextColumn"):
            yield from islice(paragraph.itersiblings(_PARAGRAPH), 1)


def _is_opaque(shape: Element, part: Part) -> bool:
    if not is_large_foreground_shape(shape):
        return False
    if shape.tag != _PICTURE:
        return read_shape_fill(shape) is not None
    if any(next(shape.iter(qn(tag)), None) is not None for tag in ("a:clrChange", "a:alphaModFix")):
        return False
    try:
        image_id = next(shape.iter(qn("a:blip"))).get(qn("r:embed"))
        with Image.open(
            BytesIO(part.related_parts[image_id].blob), formats=("PNG", "GIF")
        ) as image:
            return image.convert("RGBA").getchannel("A").getextrema() == (255, 255)
    except (StopIteration, KeyError, OSError, Image.DecompressionBombError):
        return True


def _find_covered_texts(anchor: Element) -> Iterator[Element]:
    paragraph, position = (
        next(anchor.iterancestors(_PARAGRAPH), None),
        anchor.find(qn("wp:positionV")),
    )
    if (
        paragraph is None
        or position is None
        or position.get("relativeFrom") not in ("paragraph", "line")
    ):
        return
    extent = anchor.find(qn("wp:extent"))
    width, height = (parse_integer(extent.get(name)) / EMUS_PER_POINT for name in ("cx", "cy"))
    top, left = _read_offset(position, 0), _read_offset(anchor.find(qn("wp:positionH")), width)
    following = chain([paragraph], paragraph.itersiblings(_PARAGRAPH))
    for direction, paragraphs in (
        (1, following),
        (-1, paragraph.itersiblings(_PARAGRAPH, preceding=True)),
    ):
        edge = 0.0
        for item in islice(paragraphs, _MAX_PAGE_LINE_COUNT):
            texts = [
                text for text in item.iter(_TEXT) if next(text.iterancestors(_PARAGRAPH)) is item
            ]
            length = _CHARACTER_WIDTH_POINTS * sum(len(text.text or "") for text in texts)
            line_count = max(math.ceil(length / _LINE_WIDTH_POINTS), 1)
            start, end = sorted((edge, edge := edge + direction * line_count * _LINE_HEIGHT_POINTS))
            # Tabs and alignment move a short line to the right.
            is_moved = any(
                next(item.iter(qn(tag)), None) is not None for tag in ("w:tab", "w:jc", "w:ind")
            )
            right = _LINE_WIDTH_POINTS if is_moved else min(length, _LINE_WIDTH_POINTS)
            overlap = min(end, top + height) - max(start, top)
            if (
                overlap >= min(height, _LINE_HEIGHT_POINTS) / 2
                and left < right
                and left + width > 0
            ):
                yield from texts


def _read_offset(position: Element | None, width: float) -> float:
    """Return the distance in points from the start of the text."""
    if position is None:
        return 0
    if alignment := position.findtext(qn("wp:align")):
        return _ALIGNMENT_SHARES.get(alignment, 0) * (_LINE_WIDTH_POINTS - width)
    offset = parse_integer(position.findtext(qn("wp:posOffset"))) / EMUS_PER_POINT
    return offset - _PAGE_MARGIN_POINTS if position.get("relativeFrom") == "page" else offset
