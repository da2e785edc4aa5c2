"""Joining of hard-wrapped lines into paragraphs."""

import re
from collections.abc import Iterator
from itertools import chain, pairwise
from typing import Final

from venire.review.extraction.pagination import Page
from venire.review.extraction.symbols import EMPTY_CELL
from venire.review.section_numbers import is_successor
from venire.review.structure import ATTACHMENT_KINDS, parse_section_number

# A document with longer lines is not wrapped: each line is a paragraph.
_MAX_WRAP_WIDTH: Final = 200
# In a proportional font, a full line of capitals has about 70% of a full line's characters.
_MIN_FULL_LINE_RATIO: Final = 0.6
# A number after one of these words is a reference, as in "Sections 3.1 and 3.2".
_REFERENCE_PREFIX: Final = re.compile(
    rf"\(?(?:sub-?)?(?:article|section|clause|paragraph|{'|'.join(ATTACHMENT_KINDS)})s?"
    r"|\(?\xa7+|and|or|in|of|to|through|under|see|.*,",
    re.IGNORECASE,
)


def unwrap_lines(pages: list[Page]) -> list[str]:
    """Return the paragraphs. One ends at a blank line, or where the next word would have fitted.

    A line that starts the next numbered section also starts a paragraph.
    """
    lines = [line.rstrip() for line in chain.from_iterable(pages)]
    lengths = sorted(len(_remove_placeholders(line)) for line in lines if line)
    if not lengths:
        return []
    wrap_width = lengths[len(lengths) * 9 // 10]
    section_indices = set(_find_section_starts(lines))
    paragraphs = []
    start_index = 0
    for end_index, (line, next_line) in enumerate(pairwise([*lines, ""]), start=1):
        if (
            line
            and next_line
            and wrap_width <= _MAX_WRAP_WIDTH
            and end_index not in section_indices
        ):
            next_word = _remove_placeholders(next_line).split(maxsplit=1)[0]
            length = len(_remove_placeholders(line).lstrip("-="))
            if length + len(next_word) >= _MIN_FULL_LINE_RATIO * wrap_width:
                continue
        if line:
            paragraphs.append(" ".join(lines[start_index:end_index]))
        start_index = end_index
    return paragraphs


def _remove_placeholders(line: str) -> str:
    """EMPTY_CELL is not printed, so it does not count toward the width of `line`."""
    return line.replace(f"{EMPTY_CELL} ", "")


def _find_section_starts(lines: list[str]) -> Iterator[int]:
    """Yield the index of each line whose decimal section number follows the previous one."""
    previous: tuple[int, ...] = ()
    for index, (previous_line, line) in enumerate(pairwise(["", *lines])):
        label = parse_section_number(line.lstrip())
        if not label or not label[0].isdigit():
            continue
        number = tuple(map(int, label.split(".")))
        is_next = is_successor(number, previous)
        is_reference = _REFERENCE_PREFIX.fullmatch(previous_line.rpartition(" ")[2])
        # A plain number as likely ends a sentence, as in "during Phase 2. The Buyer pays."
        if is_next and not is_reference and len(number) > 1:
            yield index
        if is_next or not is_reference:
            previous = number
