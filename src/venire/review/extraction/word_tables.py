"""The rows of a Word table, in which each value keeps its column."""

from collections.abc import Iterator, Sequence
from typing import Final, TypeAlias

from venire.review.extraction.symbols import EMPTY_CELL
from venire.review.omissions import is_omission_notice
from venire.review.structure import CELL_SEPARATOR, parse_section_number

# The paragraphs of each cell that has text, by ascending index of its first grid column.
# A cell that is merged with the one above it has an empty list.
Row: TypeAlias = dict[int, list[str]]

_MERGED_CELL: Final = "[as above]"


def format_rows(rows: Sequence[Row]) -> Iterator[str]:
    """A cell's first paragraph continues the row. Its other paragraphs stay separate."""
    # A column without any text only adds space.
    columns = sorted({column for row in rows for column in row if row[column]})
    indices = {column: index for index, column in enumerate(columns)}
    filled_columns: set[int] = set()
    for row in rows:
        filled_columns = {column for column in row if row[column] or column in filled_columns}
        merged_indices = {indices[column] for column in filled_columns if not row[column]}
        texts: dict[int, str] = {}
        is_continuation = False
        for column in filter(row.get, row):
            texts[indices[column]], *others = row[column]
            for paragraph in others:
                yield from _join_cells(texts, merged_indices, is_continuation=is_continuation)
                texts, is_continuation = {indices[column]: paragraph}, True
        yield from _join_cells(texts, merged_indices, is_continuation=is_continuation)


def _join_cells(
    texts: dict[int, str], merged_indices: set[int], *, is_continuation: bool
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
        texts.get(index, _MERGED_CELL if index in merged_indices else EMPTY_CELL)
        for index in range(start, max(texts, default=-1) + 1)
    )
    yield CELL_SEPARATOR.join(cells)
