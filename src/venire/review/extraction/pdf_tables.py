"""The empty cells of a PDF's tables, which tell the column of a value."""

import math
import re
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator, Sequence
from functools import cache
from itertools import groupby, pairwise
from statistics import median_low
from typing import Final, TypeAlias

from venire.review.extraction.pdf_cells import Row, Span, join_spans, list_rows, list_words
from venire.review.extraction.pdf_columns import Table, count_empty_cells, find_tables
from venire.review.extraction.pdf_glyphs import SPACE
from venire.review.extraction.pdf_layout import Field, Line
from venire.review.extraction.pdf_objects import (
    Bounds,
    Point,
    Subpath,
    contains_center,
    enclose_points,
    rotate_point,
)
from venire.review.extraction.symbols import EMPTY_CELL
from venire.review.structure import FUNCTION_WORD

# The text of each cell that has some, by the cell's bounds.
_RuledRow: TypeAlias = dict[Bounds, Span]
# The position on the axis that it crosses, and the start and end on the other.
_Rule: TypeAlias = tuple[float, float, float]

_MAX_RULE_THICKNESS_POINTS: Final = 3
_MAX_DASH_LENGTH_POINTS: Final = 10
_MAX_DASH_GAP_POINTS: Final = 4
# A narrower area lies between the borders of two cells.
_MIN_CELL_SIZE_POINTS: Final = 8
_MAX_COORDINATE: Final = 1e9
# A cell with fewer words holds a value, which does not continue on the next page.
_MIN_PROSE_WORD_COUNT: Final = 3
# In units of the font size: more than the spaces of a justified line.
_MIN_COLUMN_GAP: Final = 1.5
_LABEL_OR_SENTENCE: Final = re.compile(r".*[.:;)]|\W|(?i:article |section |\xa7 ?)?[\d.IVX]+")


class Tables:
    """Reads the pages of one file in their order, because a row can continue on the next."""

    def __init__(self) -> None:
        # Whether the column of a value on the last page is uncertain.
        self.has_unplaced_value = False
        # The last page's characters in rows whose columns no rules show, or with placeholders.
        self.guessed_indices: set[int] = set()
        # Those of a header that it repeats inside a sentence.
        self.repeated_indices: set[int] = set()
        self._table: Table | None = None
        self._last_row: _RuledRow = {}
        self._header_texts: set[tuple[str, ...]] = set()

    def mark_empty_cells(
        self,
        lines: Sequence[Line],
        subpaths: Sequence[Subpath],
        fields: Sequence[Field],
        page_bounds: Bounds,
    ) -> list[Line]:
        """Return `lines` with EMPTY_CELL before a cell's text for each empty cell before it."""
        angle = median_low(
            [item.angle for line in lines for item in line if item is not SPACE] or [0]
        )
        words, grid = list_words(lines, angle), _Grid(subpaths, angle)
        visible_words = [
            word for word in words if not all(item.is_omitted for item in word.words[0])
        ]
        centers = [word.first.center for word in visible_words]
        centers += [
            ((left + right) / 2, (bottom + top) / 2) for (left, bottom, right, top), _ in fields
        ]
        centers = [rotate_point(center, -angle) for center in centers]
        rows = list(list_rows(words))
        tables, self._table = find_tables(rows, self._table, page_bounds)
        counts: dict[int, int] = {}
        self.has_unplaced_value = False
        for table, row in ((item, row) for item in tables for row in item.rows):
            # A single cell can be a wrapped line.
            if len(row) == 1 or grid.separates_cells(row):
                continue
            row_counts = count_empty_cells(row, table.columns, centers)
            if row_counts is None or (
                any(row_counts)
                and (
                    table.is_interrupted
                    or _is_wrapped_row(row, has_label=row_counts[0] == 0)
                    or _can_be_justified_line(row, table)
                )
            ):
                self.has_unplaced_value = True
            else:
                indices = (cell.first.character_index for cell in row)
                counts.update(zip(indices, row_counts, strict=True))
        ruled_rows = grid.list_rows(visible_words)
        continued_rows = self._find_continued_rows(ruled_rows)
        # A repeated header would stand inside the sentence that continues under it.
        self.repeated_indices = {
            item.character_index
            for row in continued_rows[:-1]
            for cell in row.values()
            for word in cell.words
            for item in word
        }
        counts |= grid.count_empty_cells(ruled_rows[len(continued_rows) :], centers)
        guessed_rows = [row for row in rows if _has_columns(row) and not grid.separates_cells(row)]
        for table in tables:
            if not any(map(grid.separates_cells, table.rows)):
                guessed_rows += table.rows
        self.guessed_indices = {index for index, count in counts.items() if count} | {
            word[0].character_index for row in guessed_rows for cell in row for word in cell.words
        }
        marked_lines = []
        for line in lines:
            marked_lines.append(marked_line := Line())
            for item in line:
                if count := counts.get(item.character_index):
                    marker = item._replace(text=EMPTY_CELL, right=item.left, character_index=-1)
                    marked_line += [marker, SPACE] * count
                is_omitted = item.character_index in self.repeated_indices
                marked_line.append(item._replace(is_omitted=True) if is_omitted else item)
        return marked_lines

    def _find_continued_rows(self, rows: list[_RuledRow]) -> list[_RuledRow]:
        """Return the row that continues the previous page's last, after any repeated header.

        It has only one cell, under the last cell of that row. Any other row needs its placeholders.
        """
        previous_row, self._last_row = self._last_row, rows[-1] if rows else {}
        texts = [tuple(cell.text for cell in row.values()) for row in rows]
        header_count = int(len(rows) > 1 and texts[0] in self._header_texts)
        bottom = math.inf
        for row, row_texts in zip(rows, texts, strict=True):
            if len(row) > 1 and bottom - max(cell[3] for cell in row) > _MIN_CELL_SIZE_POINTS:
                self._header_texts.add(row_texts)
            bottom = min(cell[1] for cell in row)
        if not rows or len(rows[header_count]) > 1:
            return []
        # A row that is a table by itself has no columns that an empty cell could tell apart.
        if not previous_row:
            return rows if len(rows) == 1 else []
        [(bounds, cell)], previous_bounds = rows[header_count].items(), max(previous_row)
        previous_cell = previous_row[previous_bounds]
        is_continued = (
            abs(bounds[0] - previous_bounds[0]) <= _MAX_RULE_THICKNESS_POINTS
            and max(len(cell.words), len(previous_cell.words)) >= _MIN_PROSE_WORD_COUNT
            and _continues_text(cell, previous_cell, previous_bounds)
        )
        return rows[: header_count + 1] if is_continued else []


def _has_columns(row: Row) -> bool:
    """Return whether `row` has a wide gap that follows neither a label nor a sentence."""
    return any(
        following.left - cell.right >= _MIN_COLUMN_GAP * cell.size
        and not _LABEL_OR_SENTENCE.fullmatch(cell.text)
        for cell, following in pairwise(row)
    )


def _is_wrapped_row(row: Row, *, has_label: bool) -> bool:
    """Return whether a row without rules can hold the later lines of the sentences above it."""
    return (not has_label or row[0].first.text.islower()) and any(
        cell.first.text.islower() and len(cell.words) >= _MIN_PROSE_WORD_COUNT for cell in row
    )


def _can_be_justified_line(row: Row, table: Table) -> bool:
    """The words of a justified cell can pass for a header, and for rows that all lack a label."""
    return row[0].first.text.islower() and all(
        other[0].left > table.columns[0].right for other in table.rows
    )


def _continues_text(cell: Span, previous_cell: Span, previous_bounds: Bounds) -> bool:
    """Return whether `previous_cell` breaks off inside a sentence that `cell` can continue."""
    last_word, next_word = Span(previous_cell.words[-1:]), Span(cell.words[:1])
    if last_word.text.endswith((".", "!", "?")):
        return cell.first.text.islower()
    padding = previous_cell.left - previous_bounds[0]
    free_width = previous_bounds[2] - padding - last_word.right
    return bool(
        cell.first.text.islower()
        or last_word.text.endswith((",", ";", ":"))
        or FUNCTION_WORD.fullmatch(last_word.text)
        or free_width < next_word.right - next_word.left + cell.size / 2
    )


def _join_dashes(dashes: list[_Rule]) -> Iterator[_Rule]:
    """Yield the rules that a file draws as separate dashes or dots."""
    for position, group in groupby(sorted(dashes), lambda dash: dash[0]):
        # The start, the end and the number of gaps.
        runs: list[tuple[float, float, int]] = []
        for _, start, end in group:
            if runs and start - runs[-1][1] <= _MAX_DASH_GAP_POINTS:
                run_start, run_end, gap_count = runs.pop()
                runs.append((run_start, max(run_end, end), gap_count + (start > run_end)))
            else:
                runs.append((start, end, 0))
        for start, end, gap_count in runs:
            if gap_count > 1 and end - start >= _MIN_CELL_SIZE_POINTS:
                yield position, start, end


class _Grid:
    def __init__(self, subpaths: Sequence[Subpath], angle: int) -> None:
        # By the axis that they cross.
        self._rules: tuple[list[_Rule], ...] = ([], [])
        dashes: tuple[list[_Rule], ...] = ([], [])
        for subpath in subpaths:
            points = [rotate_point(point, -angle) for point in subpath.points]
            for segment in pairwise(points) if subpath.stroke_width else [points]:
                bounds = enclose_points(segment)
                for axis in (0, 1):
                    (low, high), (start, end) = bounds[axis::2], bounds[1 - axis :: 2]
                    if high - low <= _MAX_RULE_THICKNESS_POINTS < end - start:
                        self._rules[axis].append(((low + high) / 2, start, end))
                    if high - low <= _MAX_RULE_THICKNESS_POINTS and (
                        0 < end - start <= _MAX_DASH_LENGTH_POINTS
                    ):
                        dashes[axis].append((round((low + high) / 2, 1), start, end))
        for rules, items in zip(self._rules, dashes, strict=True):
            rules += _join_dashes(items)
        self._has_columns = len(self._rules[0]) > 2
        self._angle = angle
        self._list_edges = cache(self._compute_edges)

    def separates_cells(self, row: Row) -> bool:
        cells = (
            {self.find_cell(self._locate_span(item)) for item in row} if self._has_columns else ()
        )
        return len(cells) > 1

    def list_rows(self, words: Sequence[Span]) -> list[_RuledRow]:
        """Return from top to bottom the rows that have text and more than one cell."""
        words_by_cell = defaultdict(list)
        for word in words if self._has_columns else ():
            point = self._locate_span(word)
            if len(self._list_edges(0, round(point[1]))) > 2 and (cell := self.find_cell(point)):
                words_by_cell[cell].append(word)
        rows: list[_RuledRow] = []
        top = math.inf
        for cell in sorted(words_by_cell, key=lambda cell: -cell[3]):
            if not rows or top - cell[3] > _MAX_RULE_THICKNESS_POINTS:
                rows.append({})
                top = cell[3]
            rows[-1][cell] = join_spans(words_by_cell[cell])
        return rows

    def count_empty_cells(self, rows: list[_RuledRow], centers: Sequence[Point]) -> dict[int, int]:
        """Return the number of empty cells before a cell, by the index of its first character."""
        counts: defaultdict[int, int] = defaultdict(int)
        for cell, span in (item for row in rows for item in row.items()):
            # A cell without a top border started on the previous page.
            if cell[3] == _MAX_COORDINATE:
                continue
            first = next(item for item in span.words[0] if not item.is_omitted)
            for other in self.list_preceding_cells(cell, self._locate_span(span)[1]):
                if any(contains_center(other, center * 2) for center in centers):
                    break
                counts[first.character_index] += 1
        return counts

    def _locate_span(self, span: Span) -> Point:
        return rotate_point(span.first.center, -self._angle)

    def find_cell(self, point: Point) -> Bounds | None:
        ranges = []
        for axis in (0, 1):
            edges = self._list_edges(axis, round(point[1 - axis]))
            # A row that crosses a page can lack its border there.
            if axis == 1:
                edges = [-_MAX_COORDINATE, *edges, _MAX_COORDINATE]
            if not 0 < (index := bisect_left(edges, point[axis])) < len(edges):
                return None
            ranges.append(edges[index - 1 : index + 1])
        (left, right), (bottom, top) = ranges
        return left, bottom, right, top

    def list_preceding_cells(self, cell: Bounds, y: float) -> Iterator[Bounds]:
        """Yield the cells of the same row, from `cell` to the left."""
        edges = [edge for edge in self._list_edges(0, round(y)) if edge <= cell[0]]
        for right, left in pairwise(reversed(edges)):
            if right - left >= _MIN_CELL_SIZE_POINTS:
                other = self.find_cell(((left + right) / 2, y))
                if other is None or abs(other[3] - cell[3]) > _MAX_RULE_THICKNESS_POINTS:
                    return
                yield other

    def _compute_edges(self, axis: int, position: int) -> list[float]:
        return sorted(edge for edge, start, end in self._rules[axis] if start <= position <= end)
