"""The reading order of a PDF page.

The stored order keeps columns and table cells apart, so it is kept. Only the values of fields, drop
caps, and words that were positioned into another line, move to where a reader sees them.
"""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import groupby, pairwise, takewhile
from statistics import median_low
from typing import Final, NamedTuple, TypeAlias
from unicodedata import bidirectional

from venire.review.extraction.pdf_glyphs import SPACE, Glyph
from venire.review.extraction.pdf_objects import Bounds, enclose_points, rotate_point
from venire.review.extraction.symbols import format_superscript
from venire.review.redaction.rules import is_ordinary_word

Line: TypeAlias = list[Glyph]

_RIGHT_TO_LEFT_CLASSES: Final = ("R", "AL", "AN")
# Of the narrower glyph's width. A glyph over other text, such as underscores, overlaps it more.
_MAX_OVERLAP_RATIO: Final = 1 / 3
_MIN_PARAGRAPH_SPACING_RATIO: Final = 1.4
# The remaining distances are in units of the font size. A wider gap separates fragments of a line.
_MAX_WORD_GAP: Final = 1.0
_MAX_SPACE_WIDTH: Final = 0.65
_MAX_BASELINE_OFFSET: Final = 0.45
_MAX_OVERLAP: Final = 0.3
_MAX_LINE_SPACING: Final = 2.5
_SUPERSCRIPT_RISES: Final = (0.15, 0.75)
_MAX_SUPERSCRIPT_SIZE: Final = 0.9
_MAX_SUPERSCRIPT_GAP: Final = 0.5
_MIN_DROP_CAP_SIZE: Final = 1.8
_DROP_CAP_HEIGHT: Final = 0.75
# The lines that a fragment can join have their baselines within this distance.
_MAX_BASELINE_OFFSET_POINTS: Final = 8
# The baseline of a footer, and of a header, is at most this far from the edge of its page.
_BOTTOM_MARGIN_POINTS: Final = 70
_TOP_MARGIN_POINTS: Final = 54


class Field(NamedTuple):
    """A form field or a typed annotation."""

    bounds: Bounds
    # The state of a field that draws no text of its own.
    text: str = ""


class _Extent(NamedTuple):
    angle: int
    left: float
    right: float
    baseline: float
    size: float


def sort_interleaved_glyphs(line: Line) -> Line:
    """Return `line` from left to right, if some of its glyphs fill gaps between earlier ones.

    LibreOffice stores the glyphs of a fallback font, such as check boxes, in a separate object.
    """
    glyphs = _list_inked(line)
    if not any(
        glyph.left < glyph.right and (glyph.left + glyph.right) / 2 < previous.left
        for previous, glyph in pairwise(glyphs)
    ) or any(bidirectional(item.text[0]) in _RIGHT_TO_LEFT_CLASSES for item in glyphs):
        return line
    indices = [index for index, item in enumerate(line) if item is not SPACE]
    next_indices = dict(pairwise(indices))
    indices.sort(key=lambda index: line[index].left)
    sorted_line = [line[indices[0]]]
    for previous_index, index in pairwise(indices):
        previous, glyph = line[previous_index], line[index]
        gap, size = glyph.left - previous.right, max(previous.size, glyph.size)
        if next_indices.get(previous_index) == index:
            sorted_line += line[previous_index + 1 : index + 1]
        elif (
            glyph.angle == previous.angle
            and abs(glyph.baseline - previous.baseline) <= _MAX_BASELINE_OFFSET * size
            and -gap
            <= _MAX_OVERLAP_RATIO * min(item.right - item.left for item in (previous, glyph))
        ):
            sorted_line += [*[SPACE] * (gap > _MAX_OVERLAP * size / 2), glyph]
        else:
            return line
    return sorted_line


def arrange_lines(lines: Sequence[Line], values: Sequence[tuple[Field, Line]]) -> list[Line]:
    lines = _join_superscripts(_join_drop_caps([list(line) for line in lines if _list_inked(line)]))
    _move_stray_fragments(lines)
    lines = [line for line in lines if _list_inked(line)]
    for field, value in values:
        _insert_value(lines, field, value)
    return lines


def find_paragraph_ends(lines: Sequence[Line]) -> list[bool]:
    """Return for each line whether the next one is unusually far from it."""
    gaps = [upper.baseline - lower.baseline for upper, lower in pairwise(map(_measure, lines))]
    line_spacing = median_low([gap for gap in gaps if gap > 0] or [0])
    return [gap > _MIN_PARAGRAPH_SPACING_RATIO * line_spacing for gap in [*gaps, 0][: len(lines)]]


def is_in_margin(line: Line, page_bounds: Bounds) -> bool:
    if (glyph := next((item for item in line if item is not SPACE), None)) is None:
        return False
    corners = (page_bounds[:2], page_bounds[2:])
    _, bottom, _, top = enclose_points([rotate_point(point, -glyph.angle) for point in corners])
    return not bottom + _BOTTOM_MARGIN_POINTS < glyph.baseline < top - _TOP_MARGIN_POINTS


def _list_inked(line: Line) -> Line:
    return [item for item in line if item is not SPACE]


def _measure(line: Line) -> _Extent:
    glyphs = _list_inked(line)
    typical = sorted(glyphs, key=lambda item: item.size)[len(glyphs) // 2]
    left, right = min(item.left for item in glyphs), max(item.right for item in glyphs)
    return _Extent(typical.angle, left, right, typical.baseline, typical.size)


def _is_superscript(glyph: Glyph, base: Glyph) -> bool:
    low, high = _SUPERSCRIPT_RISES
    return (
        glyph.angle == base.angle
        and glyph.size <= _MAX_SUPERSCRIPT_SIZE * base.size
        and low * base.size <= glyph.baseline - base.baseline <= high * base.size
    )


def _is_adjacent(previous: Glyph, glyph: Glyph, size: float) -> bool:
    return abs(glyph.left - previous.right) <= _MAX_SUPERSCRIPT_GAP * size


def _join_drop_caps(lines: list[Line]) -> list[Line]:
    """Move each large initial to the first line beside it, wherever it is stored."""
    starts = [_list_inked(line)[0] for line in lines]
    indices = sorted(range(len(lines)), key=lambda index: starts[index].baseline)
    baselines = [starts[index].baseline for index in indices]
    moved_indices = set()
    for index, line in enumerate(lines):
        *prefix, cap = glyphs = _list_inked(line)
        if not cap.text.isupper() or any(item.text not in "\"'\u201c\u2018(" for item in prefix):
            continue
        low = bisect_left(baselines, cap.baseline)
        high = bisect_left(baselines, cap.baseline + _DROP_CAP_HEIGHT * cap.size)
        for host_index in reversed(indices[low:high]):
            start = starts[host_index]
            if (
                host_index not in moved_indices
                and start.angle == cap.angle
                and cap.size >= _MIN_DROP_CAP_SIZE * start.size
                and abs(start.left - cap.right) <= _MAX_WORD_GAP * start.size
            ):
                host = _strip_spaces(lines[host_index])
                word = "".join(
                    item.text for item in takewhile(lambda item: item.text.isalpha(), host)
                )
                # No space is stored between the initial and the next word in "A party".
                is_word = (word.istitle() and len(word) > 1) or (
                    cap.text in "AI"
                    and is_ordinary_word(word)
                    and not is_ordinary_word(cap.text + word)
                )
                lines[host_index] = [
                    *(item._replace(baseline=start.baseline, size=start.size) for item in glyphs),
                    *[SPACE] * is_word,
                    *host,
                ]
                moved_indices.add(index)
                break
    return [line for index, line in enumerate(lines) if index not in moved_indices]


def _join_superscripts(lines: list[Line]) -> list[Line]:
    """PDFium can start a line at a superscript and another after it, or where the font changes."""
    joined: list[Line] = []
    for line in lines:
        if joined:
            last, first = _list_inked(joined[-1])[-1], _list_inked(line)[0]
            size = max(last.size, first.size)
            if _is_adjacent(last, first, size) and (
                _is_superscript(first, last)
                or _is_superscript(last, first)
                or (first.angle, round(first.baseline)) == (last.angle, round(last.baseline))
            ):
                while joined[-1][-1] is SPACE:
                    joined[-1].pop()
                has_space = first.left - last.right > _MAX_OVERLAP * size / 2
                joined[-1] += [SPACE] * has_space + line
                continue
        joined.append(line)
    return joined


def format_line(line: Line) -> str:
    glyphs, flags = [item for item in line if not item.is_omitted], []
    base = previous = None
    for item in glyphs:
        is_raised = bool(
            base
            and previous
            and item is not SPACE
            and _is_superscript(item, base)
            and _is_adjacent(previous, item, base.size)
        )
        flags.append(is_raised)
        if item is not SPACE:
            base, previous = base if is_raised else item, item
    parts = []
    for is_raised, group in groupby(zip(glyphs, flags, strict=True), lambda pair: pair[1]):
        text = "".join(item.text for item, _ in group)
        parts.append(format_superscript(text) if is_raised else text)
    return "".join(parts).rstrip()


def _split_fragments(line: Line) -> Iterator[Line]:
    fragment: Line = []
    previous = None
    for item in line:
        if item is not SPACE:
            if previous and item.left - previous.right > _MAX_WORD_GAP * item.size:
                yield fragment
                fragment = []
            previous = item
        fragment.append(item)
    yield fragment


def _move_stray_fragments(lines: list[Line]) -> None:
    extents = list(map(_measure, lines))
    indices_by_row = defaultdict(list)
    for index, extent in enumerate(extents):
        indices_by_row[extent.angle, extent.baseline // _MAX_BASELINE_OFFSET_POINTS].append(index)
    # A value is typed after its form, so later lines move first.
    for index in reversed(range(len(lines))):
        remainder: Line = []
        for fragment in _split_fragments(lines[index]):
            extent = _measure(fragment)
            row = extent.baseline // _MAX_BASELINE_OFFSET_POINTS
            host_indices = (
                host_index
                for offset in (-1, 0, 1)
                for host_index in indices_by_row[extent.angle, row + offset]
                if host_index != index
                and abs(extents[host_index].baseline - extent.baseline)
                <= _MAX_BASELINE_OFFSET * extent.size
                and _belongs_to_line(extent, index, lines[host_index], host_index, extents)
            )
            if (host_index := next(host_indices, None)) is None:
                remainder += fragment
            else:
                _insert_fragment(lines[host_index], fragment, (extent.left + extent.right) / 2)
        lines[index] = remainder


def _belongs_to_line(
    extent: _Extent, index: int, host: Line, host_index: int, extents: list[_Extent]
) -> bool:
    """Return whether a fragment of the line at `index` fills a blank of `host`, or continues it."""
    margin = _MAX_OVERLAP * extent.size
    glyphs = [item for item in _list_inked(host) if not item.is_omitted]
    overlapped = {
        item.text
        for item in glyphs
        if item.right > extent.left + margin and item.left < extent.right - margin
    }
    if overlapped or not glyphs:
        return overlapped == {"_"}
    max_space = _MAX_SPACE_WIDTH * extent.size
    if (
        any(abs(extent.left - item.right) <= max_space for item in glyphs)
        and any(abs(item.left - extent.right) <= max_space for item in glyphs)
        and glyphs[0].left < extent.left < glyphs[-1].left
    ):
        return True
    # A line of a column, a cell or a text box has the next one directly below it.
    if any(
        abs(other.left - extent.left) <= margin
        and 0 < abs(other.baseline - extent.baseline) <= _MAX_LINE_SPACING * extent.size
        for other in extents[max(index - 1, 0) : index] + extents[index + 1 : index + 2]
        if other is not extents[host_index]
    ):
        return False
    host_extent = _measure(glyphs)
    distance = max(host_extent.left - extent.right, extent.left - host_extent.right)
    # Between two columns or cells, no line is stored that overlaps both.
    return distance < -margin or (
        host_index < index
        and distance <= _MAX_WORD_GAP * extent.size
        and any(
            other.left < min(extent.right, host_extent.right)
            and max(extent.left, host_extent.left) < other.right
            for other in extents[host_index + 1 : index]
        )
    )


def _insert_fragment(line: Line, fragment: Line, x: float) -> None:
    """Insert `fragment` at the position `x`, instead of the underscores of a blank there."""
    start = end = next(
        (index for index, item in enumerate(line) if item is not SPACE and item.left >= x),
        len(line),
    )
    while start > 0 and line[start - 1].text in " _":
        start -= 1
    while end < len(line) and line[end].text in " _":
        end += 1
    has_space = end == len(line) or line[end].text not in ".,;:)%"
    line[start:end] = [SPACE] * (start > 0) + _strip_spaces(fragment) + [SPACE] * has_space


def _strip_spaces(line: Line) -> Line:
    indices = [index for index, item in enumerate(line) if item is not SPACE]
    return line[indices[0] : indices[-1] + 1]


def _insert_value(lines: list[Line], field: Field, value: Line) -> None:
    """Put a value into the nearest line beside its field, or else after the nearest line above."""
    extents = list(map(_measure, lines))
    angle = _measure(value).angle if value else median_low([item.angle for item in extents] or [0])
    corners = (field.bounds[:2], field.bounds[2:])
    left, bottom, right, top = enclose_points([rotate_point(point, -angle) for point in corners])
    if not value:
        value = [Glyph(field.text, angle, left, right, bottom, top - bottom)]
    baseline, size = _list_inked(value)[0].baseline, _measure(value).size

    def compute_distance(index: int) -> float:
        extent = extents[index]
        return max(extent.left - right, left - extent.right, 0) + abs(extent.baseline - baseline)

    indices = [index for index, extent in enumerate(extents) if extent.angle == angle]
    beside = [
        index
        for index in indices
        if bottom - _MAX_OVERLAP * extents[index].size
        <= extents[index].baseline
        <= top - _MAX_OVERLAP * extents[index].size
    ]
    if beside:
        index = min(beside, key=compute_distance)
        # The value takes the baseline of its line, so that it is no superscript.
        row = extents[index].baseline
        value = [
            item if item is SPACE else item._replace(baseline=row, size=size, left=left, right=left)
            for item in value
        ]
        _insert_fragment(lines[index], value, (left + right) / 2)
    else:
        above = [index for index in indices if extents[index].baseline > baseline]
        lines.insert(min(above, key=compute_distance, default=-1) + 1, value)
