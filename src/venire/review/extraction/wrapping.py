"""Joining of hard-wrapped lines into paragraphs."""

from itertools import chain, pairwise
from typing import Final

from venire.review.extraction.pagination import Page

# A document with longer lines is not wrapped: each line is a paragraph.
_MAX_WRAP_WIDTH: Final = 200
# In a proportional font, a full line of capitals has about 70% of a full line's characters.
_MIN_FULL_LINE_RATIO: Final = 0.6


def unwrap_lines(pages: list[Page]) -> list[str]:
    """Return the paragraphs. One ends at a blank line, or where the next word would have fitted."""
    lines = [line.rstrip() for line in chain.from_iterable(pages)]
    lengths = sorted(len(line) for line in lines if line)
    if not lengths:
        return []
    wrap_width = lengths[len(lengths) * 9 // 10]
    paragraphs = []
    start_index = 0
    for end_index, (line, next_line) in enumerate(pairwise([*lines, ""]), start=1):
        if line and next_line and wrap_width <= _MAX_WRAP_WIDTH:
            next_word = next_line.split(maxsplit=1)[0]
            if len(line.lstrip("-=")) + len(next_word) >= _MIN_FULL_LINE_RATIO * wrap_width:
                continue
        if line:
            paragraphs.append(" ".join(lines[start_index:end_index]))
        start_index = end_index
    return paragraphs
