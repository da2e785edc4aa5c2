"""Line numbers, and page numbers other than plain digits, in the margins of a PDF's pages."""

import re
from collections.abc import Sequence
from itertools import pairwise
from typing import Final

from venire.review.extraction.pdf_cells import Span, list_words
from venire.review.extraction.pdf_layout import Line
from venire.review.extraction.pdf_objects import Bounds

_LINE_NUMBER: Final = re.compile(r"[0-9]{1,5}")
_MAX_LEFT_MARGIN_POINTS: Final = 100
_MIN_LINE_NUMBER_COUNT: Final = 2
# Of the numbered lines, this share must continue a sentence with at least this many words.
_MIN_PROSE_LINE_RATIO: Final = 1 / 3
_MIN_PROSE_WORD_COUNT: Final = 8
# A Roman numeral, or the number of an exhibit's page.
_PAGE_LABEL: Final = re.compile(
    r"(?:[-\u2013\u2014] ?|[Pp]age )?(?:([ivx]{1,7}|[IVX]{1,7})|([A-Z])-([0-9]{1,3}))"
    r"(?: ?[-\u2013\u2014])?"
)
_UNITS: Final = ("", "i", "ii", "iii", "iv", "v", "vi", "vii", "viii", "ix")
_ROMAN_NUMBERS: Final = {"x" * (value // 10) + _UNITS[value % 10]: value for value in range(1, 40)}


def remove_line_numbers(lines: list[Line], page_bounds: Bounds) -> list[Line]:
    """Remove evenly rising numbers left of all other text, unless they number a table's rows."""
    words = list_words(lines, angle=0)
    is_number = [_LINE_NUMBER.fullmatch(word.text) is not None for word in words]
    text_start = min(
        (word.left for word, flag in zip(words, is_number, strict=True) if not flag),
        default=page_bounds[0],
    )
    margin_end = min(text_start, page_bounds[0] + _MAX_LEFT_MARGIN_POINTS)
    indices = [
        index for index, word in enumerate(words) if is_number[index] and word.right < margin_end
    ]
    steps = {
        int(words[second].text) - int(words[first].text) for first, second in pairwise(indices)
    }
    if len(indices) < _MIN_LINE_NUMBER_COUNT or len(steps) > 1 or min(steps) <= 0:
        return lines
    # A table stores each number with its row.
    is_block = indices[-1] - indices[0] < len(indices)
    if not is_block and not _is_numbered_prose(words, indices):
        return lines
    removed = {item.character_index for index in indices for item in words[index].words[0]}
    return [[item for item in line if item.character_index not in removed] for line in lines]


def _is_numbered_prose(words: list[Span], indices: list[int]) -> bool:
    prose_count = sum(
        end - start > _MIN_PROSE_WORD_COUNT and words[start + 1].first.text.islower()
        for start, end in pairwise([*indices, len(words)])
    )
    return prose_count >= _MIN_PROSE_LINE_RATIO * len(indices)


def find_page_labels(margin_lines: Sequence[Sequence[str]]) -> list[set[str]]:
    """Return for each page the lines of its margins, such as "ii" or "A-2", that count pages."""
    labels = [
        {label: line for line in lines if (label := _parse_label(line))} for lines in margin_lines
    ]
    neighbors = zip([{}, *labels], labels, [*labels[1:], {}], strict=False)
    return [
        {
            line
            for (series, number), line in current.items()
            if (series, number - 1) in previous or (series, number + 1) in following
        }
        for previous, current, following in neighbors
    ]


def _parse_label(line: str) -> tuple[str, int] | None:
    """Return an exhibit's letter or "", and the page's number."""
    if not (match := _PAGE_LABEL.fullmatch(line.strip())):
        return None
    number = _ROMAN_NUMBERS.get(match[1].lower()) if match[1] else int(match[3])
    return (match[2] or "", number) if number else None
