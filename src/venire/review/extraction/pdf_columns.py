"""The empty cells of a PDF's tables without ruled cells, whose header row gives their columns."""

import math
import re
from collections.abc import Sequence
from itertools import pairwise
from typing import Final, NamedTuple

from venire.review.extraction.pdf_cells import Row, Span
from venire.review.extraction.pdf_layout import is_in_margin
from venire.review.extraction.pdf_objects import Bounds, Point
from venire.review.structure import FUNCTION_WORD, MAX_HEADING_WORD_COUNT

# With two columns, an empty cell looks like an indentation.
_MIN_COLUMN_COUNT: Final = 3
_MAX_HEADER_WORD_COUNT: Final = 6
_MAX_ALIGNMENT_OFFSET_POINTS: Final = 1
# In units of the font size.
_MAX_ROW_GAP: Final = 4
_MAX_SUBHEADING_HEIGHT: Final = 2
_MIN_HEADER_GAP: Final = 1.5
# Of the gaps above two consecutive rows.
_MAX_GAP_RATIO: Final = 1.5
_LIST_LABEL: Final = re.compile(r"\(?(?:\d{1,3}(?:\.\d+)*|[A-Za-z]|[ivx]+|[IVX]+)[.)]|\u2022")
_AMOUNT: Final = re.compile(r"(?:[A-Z]{2,3} ?)?\W{0,2}\d")
# A list's label, a page number, a sentence, or a form's label or blank.
_NON_HEADER: Final = re.compile(
    rf"{_LIST_LABEL.pattern}|\d{{1,3}}(?:\.\d+)*|[^\w#%$]"
    r"|.*(?:[:;,]|[a-z]{5}\.|__.*)"
)


class Column(NamedTuple):
    # The left and right end of the text in all of its cells.
    left: float
    right: float
    header: Span


class Table(NamedTuple):
    columns: list[Column]
    # The rows under the header.
    rows: list[Row]
    # Whether a subheading or a large gap precedes `rows`, which can be beyond the table's end.
    is_interrupted: bool = False


def find_tables(
    rows: Sequence[Row], previous_table: Table | None, page_bounds: Bounds
) -> tuple[list[Table], Table | None]:
    """Return a page's tables, and one that can continue on the next page.

    `previous_table` is the second result for the previous page.
    """
    tables: list[Table] = []
    table = previous_table
    previous_row: Row = []
    previous_gap = math.inf
    values: set[str] = set()
    for row, next_row in pairwise([*rows, []]):
        is_outside = all(is_in_margin(cell.words[0], page_bounds) for cell in row)
        if is_outside and len(row) == 1:
            continue
        gap = _measure_gap(previous_row, row) if previous_row else _MAX_ROW_GAP
        follows_interruption = table is not None and table.is_interrupted and not table.rows
        is_adjacent = gap > 0 and (gap <= _MAX_ROW_GAP or follows_interruption)
        columns = _extend_columns(row, table.columns) if table and is_adjacent else []
        header_columns = _read_header(row, next_row)
        # Another table, or the page's header or footer, can overlap the columns by chance.
        is_separate = is_outside or len(previous_row) <= 1 or gap > _MAX_GAP_RATIO * previous_gap
        if (
            table
            and columns
            # A header with fewer columns can be a row with empty cells.
            and not (follows_interruption and len(header_columns) >= len(columns))
            and (len(row) == 1 or not is_separate or _is_aligned_row(row, table.columns))
        ):
            if not table.rows:
                tables.append(table)
            if len(row) > 1:
                table.columns[:] = columns
            table.rows.append(row)
            values.update(cell.text for cell in row[1:])
            previous_gap = gap
        elif (
            table
            and gap > 0
            and not is_outside
            and _has_distinct_header(table)
            and (
                _can_resume_table(row, table, values)
                or (is_adjacent and not is_separate and _has_spanning_cell(row, table))
            )
        ):
            tables.append(table := Table(list(table.columns), [row], is_interrupted=True))
            previous_gap = math.inf
        elif header_columns:
            table, previous_gap = Table(header_columns, []), math.inf
        elif is_outside:
            continue
        elif table and not follows_interruption and _is_subheading(row):
            table = Table(table.columns, [], is_interrupted=True)
        else:
            table = None
        previous_row = row
    if table is None or not previous_row:
        return tables, None
    return tables, table._replace(columns=list(table.columns), rows=[])


def count_empty_cells(
    row: Row, columns: list[Column], centers: Sequence[Point]
) -> list[int] | None:
    """Return the number of empty cells before each cell, or None if a cell's column is uncertain.

    `centers` holds the position of every word and field of the page.
    """
    if len(row) == len(columns):
        return [0] * len(row)
    indices = [index for cell in row for index in _list_overlapped_columns(cell, columns)]
    if len(indices) != len(row) or (indices[0] > 0 and _LIST_LABEL.fullmatch(row[0].text)):
        return None
    # A value that is centered between two empty columns can span all three.
    empty_indices = set(range(len(columns))).difference(indices)
    if any(
        {index - 1, index + 1} <= empty_indices and _can_be_centered(cell, columns[index].header)
        for cell, index in zip(row, indices, strict=True)
    ):
        return None
    # So can the only value of a row, if it is aligned right in the last of three or more.
    if (
        indices == [0, len(columns) - 1]
        and len(empty_indices) > 1
        and _is_aligned_right(row[1], columns[-1].header)
    ):
        return None
    bottom, top = min(cell.bottom for cell in row), max(cell.top + cell.size for cell in row)
    return [
        sum(
            not any(left <= x <= right and bottom <= y <= top for x, y in centers)
            for left, right, _ in columns[previous + 1 : index]
        )
        for previous, index in pairwise([-1, *indices])
    ]


def _measure_gap(upper_row: Row, row: Row) -> float:
    """Return the distance between the nearest baselines, in units of the font size."""
    gap = min(cell.bottom for cell in upper_row) - max(cell.top for cell in row)
    return gap / (upper_row[0].size or 1)


def _is_subheading(row: Row) -> bool:
    return len(row) == 1 and row[0].top - row[0].bottom <= _MAX_SUBHEADING_HEIGHT * row[0].size


def _has_distinct_header(table: Table) -> bool:
    """The words of a justified line can pass for a header too."""
    return all(
        second.left - first.right >= _MIN_HEADER_GAP * first.size
        and not FUNCTION_WORD.fullmatch(second.text)
        and not second.text.islower()
        for first, second in pairwise(column.header for column in table.columns)
    )


def _can_resume_table(row: Row, table: Table, values: set[str]) -> bool:
    """Return whether `row`, after a gap or a subheading, can belong to `table`.

    `values` holds the texts of earlier rows' cells, apart from their labels.
    """
    return (
        len(row) > 1
        and len(_read_header(row, [])) < len(table.columns)
        and bool(_extend_columns(row, table.columns))
        and (
            _is_aligned_row(row, table.columns)
            or any(cell.text in values or _AMOUNT.match(cell.text) for cell in row[1:])
        )
    )


def _has_spanning_cell(row: Row, table: Table) -> bool:
    """Return whether `row` has a label in the first column, and a short value across others."""
    return (
        1 < len(row) < len(table.columns)
        and _is_aligned(row[0], table.columns[0])
        and _list_overlapped_columns(row[0], table.columns) == [0]
        and any(
            len(cell.words) <= MAX_HEADING_WORD_COUNT
            and len(_list_overlapped_columns(cell, table.columns)) > 1
            for cell in row
        )
    )


def _is_aligned_row(row: Row, columns: Sequence[Column | Span]) -> bool:
    return all(any(_is_aligned(cell, column) for column in columns) for cell in row)


def _read_header(row: Row, next_row: Row) -> list[Column]:
    """Return the columns that `row` names, or [] if it is no header."""
    if len(row) == 1 or any(
        len(cell.words) > _MAX_HEADER_WORD_COUNT or _NON_HEADER.fullmatch(cell.text) for cell in row
    ):
        return []
    # The column of the rows' labels can lack a header.
    cells = [next_row[0], *row] if _has_unheaded_label(next_row, row) else row
    columns = [Column(cell.left, cell.right, cell) for cell in cells]
    return columns if len(columns) >= _MIN_COLUMN_COUNT else []


def _has_unheaded_label(row: Row, header: Row) -> bool:
    return (
        len(row) > 1
        and row[0].right < header[0].left
        and not _NON_HEADER.fullmatch(row[0].text)
        and (
            len(row) > len(header)
            or (
                row[0].right + _MAX_ROW_GAP * row[0].size < header[0].left
                and _is_aligned_row(row[1:], header)
            )
        )
    )


def _is_aligned(cell: Span, column: Column | Span) -> bool:
    offsets = cell.left - column.left, cell.right - column.right
    return min(*map(abs, offsets), abs(sum(offsets)) / 2) <= _MAX_ALIGNMENT_OFFSET_POINTS


def _is_aligned_right(cell: Span, header: Span) -> bool:
    left_offset, right_offset = abs(cell.left - header.left), abs(cell.right - header.right)
    return right_offset <= _MAX_ALIGNMENT_OFFSET_POINTS < left_offset


def _can_be_centered(cell: Span, header: Span) -> bool:
    left, right = cell.left - header.left, cell.right - header.right
    edge_offset = min(abs(left), abs(right))
    # Under a left-aligned header, any indented value can be centered.
    return abs(left + right) / 2 < edge_offset or (
        left > 0 and edge_offset > _MAX_ALIGNMENT_OFFSET_POINTS
    )


def _list_overlapped_columns(cell: Span, columns: list[Column]) -> list[int]:
    return [index for index, (left, right, _) in enumerate(columns) if cell.overlaps(left, right)]


def _extend_columns(row: Row, columns: list[Column]) -> list[Column]:
    """Return `columns`, widened to the cells of `row`, or [] if it is no row of their table."""
    if len(row) > len(columns):
        return []
    extended, last_index = list(columns), -math.inf
    for position, cell in enumerate(row):
        is_full = len(row) == len(columns)
        for index in [position] if is_full else _list_overlapped_columns(cell, columns):
            if index <= last_index:
                return []
            left, right, header = columns[index]
            extended[index] = Column(min(left, cell.left), max(right, cell.right), header)
            last_index = index
    return (
        extended if all(first.right < second.left for first, second in pairwise(extended)) else []
    )
