"""The empty cells of a PDF's tables without ruled cells, whose header row gives their columns."""

import math
import re
from collections.abc import Sequence
from itertools import pairwise
from typing import Final, NamedTuple, TypeAlias

from venire.review.extraction.pdf_cells import Row, Span
from venire.review.extraction.pdf_layout import is_in_margin
from venire.review.extraction.pdf_objects import Bounds, Point

# The left and right end of the text in each column.
Columns: TypeAlias = list[tuple[float, float]]

# With two columns, an empty cell looks like an indentation.
_MIN_COLUMN_COUNT: Final = 3
_MAX_HEADER_WORD_COUNT: Final = 6
_MAX_ALIGNMENT_OFFSET_POINTS: Final = 1
# In units of the font size.
_MAX_ROW_GAP: Final = 4
# Of the gaps above two consecutive rows.
_MAX_GAP_RATIO: Final = 1.5
# A list's label, a page number, a sentence, or a form's label or blank.
_NON_HEADER: Final = re.compile(
    r"\(?(?:\d{1,3}(?:\.\d+)*|[A-Za-z]|[ivx]+|[IVX]+)[.)]|\d{1,3}(?:\.\d+)*|[^\w#%$]"
    r"|.*(?:[:;,]|[a-z]{5}\.|__.*)"
)


class Table(NamedTuple):
    columns: Columns
    # The rows under the header.
    rows: list[Row]


def find_tables(
    rows: Sequence[Row], previous_columns: Columns, page_bounds: Bounds
) -> tuple[list[Table], Columns]:
    """Return a page's tables, and the columns of one that can continue on the next page.

    `previous_columns` is the second result for the previous page.
    """
    tables: list[Table] = []
    table = Table(previous_columns, []) if previous_columns else None
    previous_row: Row = []
    previous_gap = math.inf
    for row, next_row in pairwise([*rows, []]):
        is_outside = all(is_in_margin(cell.words[0], page_bounds) for cell in row)
        if is_outside and len(row) == 1:
            continue
        gap = _measure_gap(previous_row, row) if previous_row else _MAX_ROW_GAP
        columns = _extend_columns(row, table.columns) if table and 0 < gap <= _MAX_ROW_GAP else []
        # Another table, or the page's header or footer, can overlap the columns by chance.
        is_separate = is_outside or len(previous_row) <= 1 or gap > _MAX_GAP_RATIO * previous_gap
        if (
            table
            and columns
            and (len(row) == 1 or not is_separate or _is_aligned_row(row, table.columns))
        ):
            if not table.rows:
                tables.append(table)
            if len(row) > 1:
                table.columns[:] = columns
            table.rows.append(row)
            previous_gap = gap
        elif columns := _read_header(row, next_row):
            table, previous_gap = Table(columns, []), math.inf
        elif is_outside:
            continue
        else:
            table = None
        previous_row = row
    return tables, list(table.columns) if table and previous_row else []


def count_empty_cells(row: Row, columns: Columns, centers: Sequence[Point]) -> list[int] | None:
    """Return the number of empty cells before each cell, or None if one is under no header.

    `centers` holds the position of every word and field of the page.
    """
    if len(row) == len(columns):
        return [0] * len(row)
    indices = [index for cell in row for index in _list_overlapped_columns(cell, columns)]
    if len(indices) != len(row):
        return None
    bottom, top = min(cell.bottom for cell in row), max(cell.top + cell.size for cell in row)
    return [
        sum(
            not any(left <= x <= right and bottom <= y <= top for x, y in centers)
            for left, right in columns[previous + 1 : index]
        )
        for previous, index in pairwise([-1, *indices])
    ]


def _measure_gap(upper_row: Row, row: Row) -> float:
    """Return the distance between the nearest baselines, in units of the font size."""
    gap = min(cell.bottom for cell in upper_row) - max(cell.top for cell in row)
    return gap / (upper_row[0].size or 1)


def _is_aligned_row(row: Row, columns: Columns) -> bool:
    return all(any(_is_aligned(cell, *column) for column in columns) for cell in row)


def _read_header(row: Row, next_row: Row) -> Columns:
    """Return the columns that `row` names, or [] if it is no header."""
    if len(row) == 1 or any(
        len(cell.words) > _MAX_HEADER_WORD_COUNT or _NON_HEADER.fullmatch(cell.text) for cell in row
    ):
        return []
    # The column of the rows' labels can lack a header.
    cells = [next_row[0], *row] if _has_unheaded_label(next_row, row) else row
    return [(cell.left, cell.right) for cell in cells] if len(cells) >= _MIN_COLUMN_COUNT else []


def _has_unheaded_label(row: Row, header: Row) -> bool:
    return (
        len(row) > 1
        and row[0].right < header[0].left
        and not _NON_HEADER.fullmatch(row[0].text)
        and (
            len(row) > len(header)
            or (
                row[0].right + _MAX_ROW_GAP * row[0].size < header[0].left
                and _is_aligned_row(row[1:], [(cell.left, cell.right) for cell in header])
            )
        )
    )


def _is_aligned(cell: Span, left: float, right: float) -> bool:
    offsets = cell.left - left, cell.right - right
    return min(*map(abs, offsets), abs(sum(offsets)) / 2) <= _MAX_ALIGNMENT_OFFSET_POINTS


def _list_overlapped_columns(cell: Span, columns: Columns) -> list[int]:
    return [index for index, column in enumerate(columns) if cell.overlaps(*column)]


def _extend_columns(row: Row, columns: Columns) -> Columns:
    """Return `columns`, widened to the cells of `row`, or [] if it is no row of their table."""
    if len(row) > len(columns):
        return []
    extended, last_index = list(columns), -math.inf
    for position, cell in enumerate(row):
        is_full = len(row) == len(columns)
        for index in [position] if is_full else _list_overlapped_columns(cell, columns):
            if index <= last_index:
                return []
            left, right = columns[index]
            extended[index], last_index = (min(left, cell.left), max(right, cell.right)), index
    return extended if all(left[1] < right[0] for left, right in pairwise(extended)) else []
