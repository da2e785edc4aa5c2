"""The rows of a Word table, in which each value keeps its column."""

from bisect import bisect_left
from collections.abc import Iterator, Sequence
from typing import Final, NamedTuple, TypeAlias

from venire.review.extraction.symbols import EMPTY_CELL
from venire.review.omissions import is_omission_notice
from venire.review.structure import CELL_SEPARATOR, SPANNED_CELL, parse_section_number

_MERGED_CELL: Final = "[as above]"


class Cell(NamedTuple):
    # Empty if the cell is merged with the one above it.
    paragraphs: list[str]
    column_count: int


# Each cell that has text or is merged, by ascending index of its first grid column.
Row: TypeAlias = dict[int, Cell]


def format_rows(rows: Sequence[Row]) -> Iterator[str]:
    """A cell's first paragraph continues the row. Its other paragraphs stay separate."""
    # A column without any text only adds space.
    columns = sorted({column for row in rows for column in row if row[column].paragraphs})
    indices = {column: index for index, column in enumerate(columns)}
    filled_columns: set[int] = set()
    for row in rows:
        filled_columns = {
            column for column in row if row[column].paragraphs or column in filled_columns
        }
        markers = {
            index: SPANNED_CELL if row[column].paragraphs else _MERGED_CELL
            for column in filled_columns
            for index in range(
                indices[column] + bool(row[column].paragraphs),
                bisect_left(columns, column + row[column].column_count),
            )
        }
        texts: dict[int, str] = {}
        is_continuation = False
        for column in (column for column in row if row[column].paragraphs):
            texts[indices[column]], *others = row[column].paragraphs
            for paragraph in others:
                yield from _join_cells(texts, markers, is_continuation=is_continuation)
                texts, is_continuation = {indices[column]: paragraph}, True
        yield from _join_cells(texts, markers, is_continuation=is_continuation)


def _join_cells(
    texts: dict[int, str], markers: dict[int, str], *, is_continuation: bool
) -> Iterator[str]:
    text = CELL_SEPARATOR.join(texts.values())
    # A notice must stay a paragraph of its own.
    if len(texts) == 1 and (is_continuation or is_omission_notice(text)):
        yield text
        return
    # Empty cells before a section number indent it.
    is_section = text[-1:] in ".:;" and parse_section_number(text) is not None
    start = min(texts, default=0) if is_section else 0
    cells = (
        texts.get(index, markers.get(index, EMPTY_CELL))
        for index in range(start, max(texts, default=-1) + 1)
    )
    yield CELL_SEPARATOR.join(cells)
