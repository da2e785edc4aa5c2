"""Detection of page breaks, page numbers and running headers and footers."""

import re
from collections import Counter
from typing import Final, TypeAlias

from venire.review.limits import check_page_count
from venire.review.structure import parse_section_number

Page: TypeAlias = list[str]
# A line's text, or the text around a number and that number's offset from the page index.
_LineKey: TypeAlias = str | tuple[str, int, str]

# A form feed, the marker of SEC filings, or the four or more blank lines that converters leave.
_PAGE_BREAK: Final = re.compile(r"\f|^<PAGE>(?: +\d+)?$|\n{5,}", re.MULTILINE)
_PAGE_NUMBER_PATTERN: Final = (
    r"(?:[-\u2013\u2014\[] ?)?(?:page +)?(\d{1,4})"
    r"(?:(?: of | ?/ ?)\d{1,4})?(?: ?[-\u2013\u2014\]])?"
)
_PAGE_NUMBER: Final = re.compile(_PAGE_NUMBER_PATTERN, re.IGNORECASE)
_ISOLATED_PAGE_NUMBER: Final = re.compile(
    rf"(?<=\n\n) *{_PAGE_NUMBER_PATTERN}(?=\n\n|\n?\f|\n?\Z)", re.IGNORECASE
)
_NUMBER: Final = re.compile(r"(?<![\d.,])\d{1,4}(?![\d.,])")
# Consecutive numbers that are closer than this are content, such as the cells of a table.
_MIN_PAGE_CHARACTER_COUNT: Final = 200
# A header or a footer has at most this many lines, each of at most this length.
MAX_RUNNING_LINE_COUNT: Final = 3
_MAX_RUNNING_LINE_LENGTH: Final = 300
# An excerpt can start at any page, but a larger number that rises with the pages is a year.
_MAX_FIRST_PAGE_NUMBER: Final = 999
# A few schedules may end with the same provision, so a sentence must be on more pages.
_MIN_SENTENCE_REPEAT_COUNT: Final = 5


def split_pages(text: str) -> list[Page]:
    """Split `text` at page breaks, and at isolated numbers that count pages."""
    text = "\n".join(line.rstrip(" \t\xa0") for line in re.split(r"\r{0,2}\n|\r", text))
    page_number_offsets = _find_page_numbers(text)
    text = _ISOLATED_PAGE_NUMBER.sub(
        lambda match: "\f" if match.start() in page_number_offsets else match[0], text
    )
    page_texts = list(filter(str.strip, _PAGE_BREAK.split(text)))
    check_page_count(len(page_texts))
    return [page_text.splitlines() for page_text in page_texts]


def separate_running_lines(pages: list[Page]) -> tuple[list[Page], list[str]]:
    """Strip blank lines, and lines that most pages repeat, from each page's top and bottom.

    Also return one copy of each stripped line that is more than a page number: it may be a term.
    """
    reversed_pages, footers = _strip_leading_lines([page[::-1] for page in pages])
    pages, headers = _strip_leading_lines([page[::-1] for page in reversed_pages])
    return pages, headers + footers[::-1]


def parse_page_number(line: str) -> int | None:
    match = _PAGE_NUMBER.fullmatch(" ".join(line.split()))
    return int(match[1]) if match else None


def is_page_number(line: str) -> bool:
    return parse_page_number(line) is not None


def _find_page_numbers(text: str) -> set[int]:
    """Return the offsets of isolated numbers that are consecutive and a page apart."""
    matches = list(_ISOLATED_PAGE_NUMBER.finditer(text))
    text_end = len(text.rstrip())
    offsets: set[int] = set()
    for index, first in enumerate(matches):
        # Page n cannot end before n pages of text, which excludes years and most quantities.
        if first.start() < int(first[1]) * _MIN_PAGE_CHARACTER_COUNT:
            continue
        # One isolated number that is content may lie between two page numbers.
        for second in matches[index + 1 : index + 3]:
            page_text = text[first.end() : second.start()].strip()
            min_length = 1 if second.end() == text_end else _MIN_PAGE_CHARACTER_COUNT
            if int(second[1]) == int(first[1]) + 1 and len(page_text) >= min_length:
                offsets |= {first.start(), second.start()}
    return offsets


def _strip_leading_lines(pages: list[Page]) -> tuple[list[Page], list[str]]:
    page_counts: Counter[_LineKey] = Counter()
    for page_index, page in enumerate(pages):
        lines = [line for line in page if line.strip()][:MAX_RUNNING_LINE_COUNT]
        page_counts.update({key for line in lines for key in _list_line_keys(line, page_index)})

    def is_body_line(line: str, page_index: int) -> bool:
        match = _PAGE_NUMBER.fullmatch(line.strip())
        if match and int(match[1]) == page_index + 1:
            # On the only page, a bare "1" is as likely a quantity or a section number.
            return len(pages) == 1 and match[0].isdigit()
        repeat_count = _MIN_SENTENCE_REPEAT_COUNT if line.rstrip().endswith(".") else 2
        min_page_count = max(repeat_count, len(pages) // 2 + 1)
        return all(page_counts[key] < min_page_count for key in _list_line_keys(line, page_index))

    stripped_pages, running_lines = [], []
    seen_keys: set[_LineKey] = set()
    for page_index, page in enumerate(pages):
        line_indices = (index for index, line in enumerate(page) if line.strip())
        body_indices = (
            index
            for line_count, index in enumerate(line_indices, start=1)
            if line_count > MAX_RUNNING_LINE_COUNT or is_body_line(page[index], page_index)
        )
        body_index = next(body_indices, len(page))
        stripped_pages.append(page[body_index:])
        for line in filter(str.strip, page[:body_index]):
            keys = _list_line_keys(line, page_index)
            if seen_keys.isdisjoint(keys) and not is_page_number(line):
                running_lines.append(line)
            seen_keys.update(keys)
    return stripped_pages, running_lines


def _list_line_keys(line: str, page_index: int) -> list[_LineKey]:
    """Return keys of which two lines share one if they differ only in their page numbers."""
    text = " ".join(line.split())
    if len(text) > _MAX_RUNNING_LINE_LENGTH:
        return []
    # A number that several pages repeat unchanged is content.
    keys: list[_LineKey] = [] if is_page_number(text) else [text]
    # A document may start "Schedule 1" on one page, "Schedule 2" on the next, and so on.
    if parse_section_number(text) is None:
        # A page number is near an end of its line, which bounds the number of keys.
        matches = list(_NUMBER.finditer(text))
        keys += [
            (text[: match.start()], int(match[0]) - page_index, text[match.end() :])
            for match in matches[:2] + matches[-2:]
            if int(match[0]) - page_index <= _MAX_FIRST_PAGE_NUMBER
        ]
    return keys
