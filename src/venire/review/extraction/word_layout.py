"""An estimate of where Word places the paragraphs of a file, which records no layout."""

import math
from collections import defaultdict
from collections.abc import Iterator
from typing import Final, NamedTuple

from docx.oxml.ns import qn

from venire.review.extraction.elements import (
    DISABLED_VALUES,
    POINTS_PER_EMU,
    POINTS_PER_PIXEL,
    POINTS_PER_TWIP,
    VML,
    Element,
    get_attribute,
    get_value,
    parse_length,
)
from venire.review.extraction.styles import StyleSheet

_PARAGRAPH, _TABLE, _ROW, _CELL, _TEXT = map(qn, ("w:p", "w:tbl", "w:tr", "w:tc", "w:t"))
_BREAK, _RENDERED_BREAK, _SECTION = map(qn, ("w:br", "w:lastRenderedPageBreak", "w:sectPr"))
_ANCHOR, _INLINE = map(qn, ("wp:anchor", "wp:inline"))
_VML_TAGS: Final = {VML + name for name in ("shape", "rect", "roundrect", "oval", "group")}
_CONTENT_TAGS: Final = {_TEXT, _BREAK, _RENDERED_BREAK, _ANCHOR, _INLINE, *_VML_TAGS}
_SKIPPED_TAGS: Final = {
    *map(qn, ("w:pPr", "w:del", "w:moveFrom", "w:txbxContent")),
    "{http://schemas.openxmlformats.org/markup-compatibility/2006}Fallback",
}
# Averages for the common fonts, in units of the font size.
_LINE_HEIGHT: Final = 1.18
_CHARACTER_WIDTH: Final = 0.43
_CAPITAL_WIDTH: Final = 0.66
# Wide fonts, such as Verdana and Courier, exceed those widths by at most this factor.
MAX_WIDTH_SCALE: Final = 1.5
# A line spacing of "auto" is in 240ths of a line.
_SINGLE_SPACING_POINTS: Final = 240 * POINTS_PER_TWIP
_CELL_PADDING_POINTS: Final = 5.4
_LETTER_SIZE_POINTS: Final = (612, 792)
_DEFAULT_MARGIN_POINTS: Final = 72


class Interval(NamedTuple):
    start: float
    end: float


class Page(NamedTuple):
    """Distances are in points, from the top left corner of the area inside the margins."""

    text_width: float
    text_height: float
    horizontal_extent: Interval
    vertical_extent: Interval
    has_columns: bool


class Position(NamedTuple):
    # The number of recorded page breaks before it. `y` continues beyond any others.
    break_count: int
    y: float
    column: Interval
    page: Page


class TextBlock(NamedTuple):
    """The part of a paragraph between two recorded page breaks."""

    vertical_extent: Interval
    horizontal_extent: Interval
    line_height: float
    texts: list[Element]


class Layout:
    def __init__(self, root: Element, styles: StyleSheet, *, width_scale: float = 1) -> None:
        self._styles, self._width_scale = styles, width_scale
        # By the number of recorded page breaks before them.
        self.blocks: defaultdict[int, list[TextBlock]] = defaultdict(list)
        # By drawing: the top of the paragraph that anchors it.
        self.origins: dict[Element, Position] = {}
        break_count, y = 0, 0.0
        for section, elements in _split_sections(root):
            page = _read_page(section)
            position = Position(break_count, y, Interval(0, page.text_width), page)
            if get_value(section, "w:type") not in ("continuous", "nextColumn"):
                position = _start_page(position)
            break_count, y, _, _ = self._place_blocks(elements, position)

    def _place_blocks(self, elements: list[Element], position: Position) -> Position:
        space_after, previous_style = 0.0, None
        for element in elements:
            if element.tag == _TABLE:
                position = self._place_table(element, _move_down(position, space_after))
                space_after, previous_style = 0, None
                continue
            style = get_value(element, "w:pPr/w:pStyle") or ""
            if self._is_enabled(element, "w:pageBreakBefore") or _starts_rendered_page(element):
                position, space_after = _start_page(position), 0
            if style != previous_style or not self._is_enabled(element, "w:contextualSpacing"):
                space_before = self._read_length(element, "w:spacing", "w:before")
                position = _move_down(position, max(space_before, space_after))
            position = self._place_paragraph(element, position)
            space_after = self._read_length(element, "w:spacing", "w:after") * (position.y > 0)
            previous_style = style
        return _move_down(position, space_after)

    def _place_table(self, table: Element, position: Position) -> Position:
        grid = table.iterfind(f"{qn('w:tblGrid')}/{qn('w:gridCol')}")
        widths = [parse_length(item.get(qn("w:w")), POINTS_PER_TWIP) for item in grid]
        for row in _find_descendants(table, {_ROW}):
            if _starts_rendered_page(row):
                position = _start_page(position)
            height = parse_length(get_value(row, "w:trPr/w:trHeight"), POINTS_PER_TWIP)
            ends = [_move_down(position, height)]
            (left, right), cells = position.column, list(_find_descendants(row, {_CELL}))
            equal_width, index = (right - left) / max(len(cells), 1), 0
            for cell in cells:
                span = max(int(parse_length(get_value(cell, "w:tcPr/w:gridSpan"), 1)), 1)
                width = sum(widths[index : index + span]) or equal_width
                column = Interval(left, left + width - 2 * _CELL_PADDING_POINTS)
                elements = list(_find_descendants(cell, {_PARAGRAPH, _TABLE}))
                ends.append(self._place_blocks(elements, position._replace(column=column)))
                left, index = left + width, index + span
            position = max(ends)._replace(column=position.column)
        return position

    def _place_paragraph(self, paragraph: Element, position: Position) -> Position:
        items: list[Element] = []
        has_break = False
        for item in _find_descendants(paragraph, _CONTENT_TAGS):
            is_rendered = item.tag == _RENDERED_BREAK
            if item.get(qn("w:type")) == "page" or (is_rendered and _has_text(items)):
                position = _start_page(self._place_lines(paragraph, items, position))
                items, has_break = [], True
            elif not is_rendered:
                items.append(item)
        return (
            position if has_break and not items else self._place_lines(paragraph, items, position)
        )

    def _place_lines(
        self, paragraph: Element, items: list[Element], position: Position
    ) -> Position:
        texts = [item for item in items if item.tag == _TEXT]
        sizes = [self._styles.resolve_font_size(item.getparent()) for item in texts]
        line_height = self._compute_line_height(
            paragraph, max(sizes, default=0) or self._styles.resolve_font_size(paragraph)
        )
        lengths, picture_height = [0.0], 0.0
        for item in items:
            if item.tag == _TEXT:
                size, text = self._styles.resolve_font_size(item.getparent()), item.text or ""
                lengths[-1] += (
                    size * (_CAPITAL_WIDTH if text.isupper() else _CHARACTER_WIDTH) * len(text)
                )
            elif item.tag == _BREAK:
                lengths.append(0)
            elif item.tag == _ANCHOR or read_vml_style(item).get("position") == "absolute":
                self.origins[item] = position
            else:
                picture_height = max(picture_height, measure_drawing(item)[1] - line_height)
        left, right = position.column
        left += self._read_length(paragraph, "w:ind", "w:left")
        line_length = max(right - left, 1) / self._width_scale
        line_count = sum(max(math.ceil(length / line_length), 1) for length in lengths)
        end = _move_down(position, picture_height + line_count * line_height)
        # Tabs, numbers and alignment move a short line to the right.
        alignment = self._styles.resolve_attribute(paragraph, "w:pPr/w:jc")
        if alignment in (None, "left", "start", "both") and not any(
            paragraph.find(f".//{qn(tag)}") is not None for tag in ("w:tab", "w:ind", "w:numPr")
        ):
            right = min(right, left + MAX_WIDTH_SCALE * max(lengths))
        extents = Interval(position.y, end.y), Interval(position.column.start, right)
        self.blocks[position.break_count].append(TextBlock(*extents, line_height, texts))
        return end

    def _compute_line_height(self, paragraph: Element, font_size: float) -> float:
        height = _LINE_HEIGHT * font_size
        spacing = abs(self._read_length(paragraph, "w:spacing", "w:line"))
        rule = self._styles.resolve_attribute(paragraph, "w:pPr/w:spacing", "w:lineRule")
        if spacing and rule in (None, "auto"):
            return height * spacing / _SINGLE_SPACING_POINTS
        return spacing if spacing and rule == "exact" else max(height, spacing)

    def _read_length(self, paragraph: Element, tag: str, name: str) -> float:
        value = self._styles.resolve_attribute(paragraph, f"w:pPr/{tag}", name)
        return parse_length(value, POINTS_PER_TWIP)

    def _is_enabled(self, paragraph: Element, tag: str) -> bool:
        return self._styles.resolve_attribute(paragraph, f"w:pPr/{tag}") not in DISABLED_VALUES


def read_vml_style(shape: Element) -> dict[str, str]:
    pairs = (item.partition(":") for item in shape.get("style", "").split(";"))
    return {name.strip(): value.strip() for name, _, value in pairs}


def measure_drawing(drawing: Element) -> tuple[float, float]:
    """Return the width and the height in points."""
    if (extent := drawing.find(qn("wp:extent"))) is not None:
        width, height = (parse_length(extent.get(name), POINTS_PER_EMU) for name in ("cx", "cy"))
    else:
        style = read_vml_style(drawing)
        width, height = (
            parse_length(style.get(name), POINTS_PER_PIXEL) for name in ("width", "height")
        )
    return width, height


def _find_descendants(parent: Element, tags: set[str]) -> Iterator[Element]:
    """Yield the outermost elements with one of `tags` that take part in the flow of the text."""
    for child in parent:
        if child.tag in tags:
            yield child
        elif child.tag not in _SKIPPED_TAGS:
            yield from _find_descendants(child, tags)


def _split_sections(root: Element) -> Iterator[tuple[Element, list[Element]]]:
    """Yield each section's properties, which are at its end, and its paragraphs and tables."""
    elements = []
    for element in _find_descendants(root, {_PARAGRAPH, _TABLE, _SECTION}):
        if element.tag != _SECTION:
            elements.append(element)
        section = element if element.tag == _SECTION else element.find(f"{qn('w:pPr')}/{_SECTION}")
        if section is not None:
            yield section, elements
            elements = []
    yield root.makeelement(_SECTION), elements


def _read_page(section: Element) -> Page:
    def read_length(tag: str, name: str, default: float) -> float:
        value = get_attribute(section, tag, name)
        return abs(parse_length(value, POINTS_PER_TWIP)) if value else default

    width, height = map(read_length, ["w:pgSz"] * 2, ("w:w", "w:h"), _LETTER_SIZE_POINTS)
    left, top, right, bottom = (
        read_length("w:pgMar", f"w:{side}", _DEFAULT_MARGIN_POINTS)
        for side in ("left", "top", "right", "bottom")
    )
    return Page(
        text_width=width - left - right,
        text_height=height - top - bottom,
        horizontal_extent=Interval(-left, width - left),
        vertical_extent=Interval(-top, height - top),
        has_columns=parse_length(get_attribute(section, "w:cols", "w:num"), 1) > 1,
    )


def _has_text(items: list[Element]) -> bool:
    return any(item.tag == _TEXT for item in items)


def _starts_rendered_page(element: Element) -> bool:
    """Word records where each page started when it last saved the file."""
    first = next(_find_descendants(element, {_TEXT, _RENDERED_BREAK}), None)
    return first is not None and first.tag == _RENDERED_BREAK


def _start_page(position: Position) -> Position:
    return position._replace(break_count=position.break_count + (position.y > 0), y=0)


def _move_down(position: Position, distance: float) -> Position:
    return position._replace(y=position.y + max(distance, 0))
