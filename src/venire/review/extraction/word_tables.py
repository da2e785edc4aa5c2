"""The rows of a Word table, in which each value keeps its column."""

from collections.abc import Iterator, Sequence
from typing import TypeAlias

from venire.review.extraction.symbols import EMPTY_CELL
from venire.review.omissions import is_omission_notice
from venire.review.structure import CELL_SEPARATOR, parse_section_number

# The paragraphs of each cell that has text, by ascending index of its first grid column.
Row: TypeAlias = dict[int, list[str]]


def format_rows(rows: Sequence[Row]) -> Iterator[str]:
    """A cell's first paragraph continues the row. Its other paragraphs stay separate."""
    # A column without any text only adds space.
    columns = sorted({column for row in rows for column in row})
    indices = {column: index for index, column in enumerate(columns)}
    for row in rows:
        texts: dict[int, str] = {}
        is_continuation = False
        for column, (first, *others) in row.items():
            texts[indices[column]] = first
            for paragraph in others:
                yield from _join_cells(texts, is_continuation=is_continuation)
                texts, is_continuation = {indices[column]: paragraph}, True
        yield from _join_cells(texts, is_continuation=is_continuation)


def _join_cells(texts: dict[int, str], *, is_continuation: bool) -> Iterator[str]:
    text = CELL_SEPARATOR.join(texts.values())
    # A notice must stay a paragraph of its own.
    if len(texts) == 1 and (is_continuation or is_omission_notice(text)):
        yield text
        return
    # Empty cells before a section number indent it.
    is_section = text[-1:] in ".:;" and parse_section_number(text) is not None
    start = min(texts, default=0) if is_section else 0
    cells = (texts.get(index, EMPTY_CELL) for index in range(start, max(texts, default=-1) + 1))
    yield CELL_SEPARATOR.join(cells)
