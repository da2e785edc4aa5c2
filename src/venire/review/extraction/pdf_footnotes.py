"""The footnotes of a PDF, which can stand inside the sentence that crosses their page."""

import re
from collections.abc import Sequence
from statistics import median_low
from typing import Final

from venire.review.extraction.pagination import Page, is_inside_sentence
from venire.review.extraction.pdf_glyphs import SPACE
from venire.review.extraction.pdf_layout import Line, format_line
from venire.review.extraction.symbols import format_superscript
from venire.review.structure import SUPERSCRIPT_DIGITS

_LABEL: Final = re.compile(r" ?([0-9]{1,3})(?![0-9]|[.,][0-9])")
_MARK: Final = re.compile(f"[{SUPERSCRIPT_DIGITS}]+")


def list_footnote_lines(lines: Sequence[Line]) -> list[Line]:
    """Return the run of small lines that starts with the number of a mark in a larger line."""
    sizes = [median_low([item.size for item in line if item is not SPACE] or [0]) for line in lines]
    sizes_by_mark: dict[str, float] = {}
    for index, text in enumerate(map(format_line, lines)):
        label = _LABEL.match(text)
        body_size = sizes_by_mark.get(format_superscript(label[1]), 0) if label else 0
        if round(sizes[index], 1) < round(body_size, 1):
            ends = (end for end in range(index, len(lines)) if sizes[end] >= body_size)
            return list(lines[index : next(ends, None)])
        sizes_by_mark |= dict.fromkeys(_MARK.findall(text), sizes[index])
    return []


def has_interrupting_footnote(pages: Sequence[Page], footnotes: Sequence[list[str]]) -> bool:
    """Return whether one of `footnotes` ends its page or its column inside a sentence.

    A table in small type can look the same, so the lines must stay in place.
    """
    for page, next_page, lines in zip(pages, [*pages[1:], []], footnotes, strict=True):
        if not (lines and lines[0] in page):
            continue
        start = len(page) - 1 - page[::-1].index(lines[0])
        previous_line = next(filter(None, reversed(page[:start])), "")
        # The first can be a footer, or start the next column.
        next_lines = [
            *[line for line in page[start:] if line not in ("", *lines)][:1],
            *next_page[:1],
        ]
        if any(is_inside_sentence(previous_line, line) for line in next_lines):
            return True
    return False
