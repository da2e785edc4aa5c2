"""Line numbers, and page numbers other than plain digits, in the margins of a PDF's pages."""

import re
from collections.abc import Sequence
from itertools import pairwise
from typing import Final

from venire.review.extraction.pagination import is_inside_sentence
from venire.review.extraction.pdf_cells import Span, list_words
from venire.review.extraction.pdf_layout import Line, is_in_margin
from venire.review.extraction.pdf_objects import Bounds

_LINE_NUMBER: Final = re.compile(r"[0-9]{1,5}")
_MAX_LEFT_MARGIN_POINTS: Final = 100
_MIN_LINE_NUMBER_COUNT: Final = 2
# In units of the font size.
_MIN_LINE_SPACING: Final = 0.8
_MAX_LINE_SPACING: Final = 3
# The end of an item of a list.
_ITEM_END: Final = re.compile(r"(?:[.;:]|[;,] (?:and|or))\Z")
# A Roman numeral, or the number of an exhibit's page.
_PAGE_LABEL: Final = re.compile(
    r"(?:[-\u2013\u2014] ?|[Pp]age )?(?:([ivx]{1,7}|[IVX]{1,7})|([A-Z])-([0-9]{1,3}))"
    r"(?: ?[-\u2013\u2014])?"
)
_UNITS: Final = ("", "i", "ii", "iii", "iv", "v", "vi", "vii", "viii", "ix")
_ROMAN_NUMBERS: Final = {"x" * (value // 10) + _UNITS[value % 10]: value for value in range(1, 40)}


def remove_line_numbers(lines: list[Line], page_bounds: Bounds) -> list[Line]:
    """Remove numbers left of all other text that count lines and are stored outside the body.

    A number that is stored with its line can be a value, so it stays.
    """
    words = list_words(lines, angle=0)
    indices = _find_margin_numbers(words, page_bounds)
    if len(indices) < _MIN_LINE_NUMBER_COUNT or indices[-1] - indices[0] >= len(indices):
        return lines
    numbers = words[indices[0] : indices[-1] + 1]
    step = int(numbers[1].text) - int(numbers[0].text)
    counts_lines = step > 0 and all(
        int(lower.text) - int(upper.text) == step
        and upper.top - lower.top >= step * _MIN_LINE_SPACING * upper.size
        for upper, lower in pairwise(numbers)
    )
    is_outside_body = any(
        all(is_in_margin(word.words[0], page_bounds) for word in side)
        for side in (words[: indices[0]], words[indices[-1] + 1 :])
    )
    if not (counts_lines and is_outside_body):
        return lines
    removed = {item.character_index for number in numbers for item in number.words[0]}
    return [[item for item in line if item.character_index not in removed] for line in lines]


def has_line_numbers_in_sentences(lines: list[Line], page_bounds: Bounds) -> bool:
    """Return whether numbers in the left margin rise with the lines and interrupt a sentence."""
    words = list_words(lines, angle=0)
    indices = [*_find_margin_numbers(words, page_bounds), len(words)]
    for start, index, end in zip(indices, indices[1:], indices[2:], strict=False):
        upper, lower = words[start], words[index]
        step, distance = int(lower.text) - int(upper.text), upper.top - lower.top
        before = " ".join(word.text for word in words[start + 1 : index])
        after = " ".join(word.text for word in words[index + 1 : end])
        if (
            step * _MIN_LINE_SPACING < distance / (upper.size or 1) < step * _MAX_LINE_SPACING
            and is_inside_sentence(before, after)
            and not _ITEM_END.search(before)
        ):
            return True
    return False


def find_margin_indices(lines: list[Line], page_bounds: Bounds) -> set[int]:
    """Return the index of the first character of each number that is left of all other text."""
    words = list_words(lines, angle=0)
    return {
        words[index].first.character_index for index in _find_margin_numbers(words, page_bounds)
    }


def _find_margin_numbers(words: Sequence[Span], page_bounds: Bounds) -> list[int]:
    """Return the indices of the numbers that are left of all other text."""
    is_number = [_LINE_NUMBER.fullmatch(word.text) is not None for word in words]
    text_start = min(
        (word.left for word, flag in zip(words, is_number, strict=True) if not flag),
        default=page_bounds[0],
    )
    margin_end = min(text_start, page_bounds[0] + _MAX_LEFT_MARGIN_POINTS)
    return [
        index for index, word in enumerate(words) if is_number[index] and word.right < margin_end
    ]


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
