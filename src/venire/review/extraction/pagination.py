"""Detection of page breaks, page numbers and running headers and footers.

Only page numbers and exact repetitions are dropped. A number that may be a value stays.
"""

import re
from collections import Counter
from collections.abc import Container, Iterator, Sequence
from itertools import chain, pairwise
from typing import Final, TypeAlias

from venire.review.limits import check_page_count
from venire.review.structure import parse_section_number

Page: TypeAlias = list[str]
# A line's text, or the text around a number and that number's offset from the page index.
_LineKey: TypeAlias = str | tuple[str, int, str]

# A form feed, a page number between NUL characters, the marker of SEC filings, or the four or more
# blank lines that converters leave.
_PAGE_BREAK: Final = re.compile(r"(\f|\0[^\0]*\0|^<PAGE>(?: +\d+)?$|\n{5,})", re.MULTILINE)
_PAGE_NUMBER_PATTERN: Final = (
    r"(?:[-\u2013\u2014\[] ?)?(?:page +)?(\d{1,4})"
    r"(?:(?: of | ?/ ?)\d{1,4})?(?: ?[-\u2013\u2014\]])?"
)
_PAGE_NUMBER: Final = re.compile(_PAGE_NUMBER_PATTERN, re.IGNORECASE)
_ISOLATED_PAGE_NUMBER: Final = re.compile(
    rf"(?<=\n\n) *{_PAGE_NUMBER_PATTERN}(?=\n\n|\n?\f|\n?\Z)", re.IGNORECASE
)
_NUMBER: Final = re.compile(r"(?<![\d.,])\d{1,4}(?![\d.,])")
_PAGE_LABEL: Final = re.compile(r"\b(?:page|pg?\.) ?\Z", re.IGNORECASE)
# One of Word's built-in footers is "1 | Page", with or without letter spacing.
_PAGE_SUFFIX: Final = re.compile(r" ?\| ?p ?a ?g ?e", re.IGNORECASE)
_PAGE_TOTAL: Final = re.compile(r"(?: of | ?/ ?)\d{1,4}")
_MARKED_PAGE_NUMBER: Final = re.compile(r".*page.*|[-\u2013\u2014].*[-\u2013\u2014]", re.IGNORECASE)
# A line of prose that breaks off. A label, such as "Notice period in months", is shorter.
_UNFINISHED_LINE: Final = re.compile(
    r"(?:\S+ +){7}\S*[a-z,]\Z|(?<!\S)(?:[^\sa-z]+ +){7}[A-Z]+\Z|\b(?:the|an?|any|and|or)\Z"
)
# A unit, such as "months", is shorter.
_CONTINUING_LINE: Final = re.compile(r"[a-z](?:\S* +\S+ +\S|.*[.,;:])")
_CONTEXT_LENGTH: Final = 200
# A centered page number has at least this indentation.
_PAGE_NUMBER_INDENT: Final = " " * 8
# Consecutive numbers that are closer than this are content, such as the cells of a table.
_MIN_PAGE_CHARACTER_COUNT: Final = 200
# A header or a footer has at most this many lines, each of at most this length.
MAX_RUNNING_LINE_COUNT: Final = 3
_MAX_RUNNING_LINE_LENGTH: Final = 300
# An excerpt can start at any page, but a larger number that rises with the pages is a year.
_MAX_FIRST_PAGE_NUMBER: Final = 999
# The first page often has no number. A sequence that starts later must be long.
_MAX_USUAL_FIRST_NUMBER: Final = 2
_MIN_LONG_SEQUENCE_LENGTH: Final = 5
MIN_PAGE_NUMBER_COUNT: Final = 3
# A few schedules may end with the same provision, so a sentence must be on more pages.
_MIN_SENTENCE_REPEAT_COUNT: Final = 5


def split_pages(text: str) -> list[Page]:
    return [page for page, _ in split_labeled_pages(text)]


def split_labeled_pages(text: str) -> list[tuple[Page, list[str]]]:
    """Split `text` at page breaks, and at isolated numbers that count pages.

    Return each page with the numbers and markers that end it, or that precede the first page.
    """
    text = "\n".join(line.rstrip(" \t\xa0") for line in re.split(r"\r{0,2}\n|\r", text))
    page_number_offsets = _find_page_numbers(text)
    text = _ISOLATED_PAGE_NUMBER.sub(
        lambda match: f"\0{match[0]}\0" if match.start() in page_number_offsets else match[0], text
    )
    pages: list[tuple[Page, list[str]]] = []
    labels: list[str] = []
    for index, part in enumerate(_PAGE_BREAK.split(text)):
        if index % 2:
            labels += filter(None, [part.strip("\0\f\n ")])
        elif part.strip():
            labels = [] if pages else labels
            pages.append((part.splitlines(), labels))
    check_page_count(len(pages))
    return pages


def separate_running_lines(
    pages: list[Page], margin_lines: Container[str] = ()
) -> tuple[list[Page], list[str]]:
    """Strip blank lines, and lines that most pages repeat, from each page's top and bottom.

    Also return one copy of each stripped line that is more than a page number: it may be a term.
    A line with a number that only may count pages is stripped where it interrupts a sentence,
    or if it is one of `margin_lines`, which are printed outside the body.
    """
    bodies, _ = _strip_edges(pages, set(range(len(pages) + 1)), margin_lines)
    return _strip_edges(
        pages,
        {
            index
            for index, (previous, page) in enumerate(pairwise(bodies), start=1)
            if previous and page and is_inside_sentence(previous[-1], page[0])
        },
        margin_lines,
    )


def is_inside_sentence(previous_line: str, next_line: str) -> bool:
    return bool(
        _UNFINISHED_LINE.search(previous_line.rstrip()[-_CONTEXT_LENGTH:])
        or _CONTINUING_LINE.match(next_line.lstrip()[:_CONTEXT_LENGTH])
    )


def counts_pages(lines: Sequence[str], *, has_page_position: bool) -> bool:
    """Return whether `lines`, which hold consecutive numbers, are page numbers and not values.

    `has_page_position` means that they stand where no value would, as inside a sentence.
    """
    return all(map(_is_marked_page_number, lines)) or (
        has_page_position
        and (
            len(lines) >= _MIN_LONG_SEQUENCE_LENGTH
            or (parse_page_number(lines[0]) or 0) <= _MAX_USUAL_FIRST_NUMBER
        )
    )


def parse_page_number(line: str) -> int | None:
    match = _PAGE_NUMBER.fullmatch(" ".join(line.split()))
    return int(match[1]) if match else None


def is_page_number(line: str) -> bool:
    return parse_page_number(line) is not None


def _is_marked_page_number(line: str) -> bool:
    return is_page_number(line) and _MARKED_PAGE_NUMBER.fullmatch(line.strip()) is not None


def _find_page_numbers(text: str) -> set[int]:
    """Return the offsets of the isolated numbers that count pages."""
    offsets: set[int] = set()
    for sequence in _find_number_sequences(text):
        is_centered = all(match[0].startswith(_PAGE_NUMBER_INDENT) for match in sequence)
        interrupts_sentence = len(sequence) >= MIN_PAGE_NUMBER_COUNT and any(
            is_inside_sentence(
                text[max(start - _CONTEXT_LENGTH, 0) : start], text[end : end + _CONTEXT_LENGTH]
            )
            for start, end in map(re.Match.span, sequence)
        )
        lines = [match[0] for match in sequence]
        if counts_pages(lines, has_page_position=is_centered or interrupts_sentence):
            offsets.update(match.start() for match in sequence)
    return offsets


def _find_number_sequences(text: str) -> Iterator[list[re.Match[str]]]:
    """Yield the runs of two or more isolated numbers that are consecutive and a page apart."""
    matches = list(_ISOLATED_PAGE_NUMBER.finditer(text))
    text_end = len(text.rstrip())
    # By the index of their last member.
    sequences: dict[int, list[re.Match[str]]] = {}
    for index, first in enumerate(matches):
        # Page n cannot end before n pages of text, which excludes years and most quantities.
        if first.start() < int(first[1]) * _MIN_PAGE_CHARACTER_COUNT:
            continue
        # One isolated number that is content may lie between two page numbers.
        for next_index, second in enumerate(matches[index + 1 : index + 3], start=index + 1):
            page_text = text[first.end() : second.start()].strip()
            min_length = 1 if second.end() == text_end else _MIN_PAGE_CHARACTER_COUNT
            if int(second[1]) == int(first[1]) + 1 and len(page_text) >= min_length:
                sequences[next_index] = sequences.pop(index, [first])
                sequences[next_index].append(second)
                break
    yield from sequences.values()


def _strip_edges(
    pages: list[Page], break_indices: set[int], margin_lines: Container[str]
) -> tuple[list[Page], list[str]]:
    """`break_indices` holds the index of each page that starts inside a sentence."""
    footer_indices = {index - 1 for index in break_indices}
    reversed_pages, footers = _strip_leading_lines(
        [page[::-1] for page in pages], footer_indices, margin_lines
    )
    pages, headers = _strip_leading_lines(
        [page[::-1] for page in reversed_pages], break_indices, margin_lines
    )
    return pages, [*chain.from_iterable(headers), *chain.from_iterable(map(reversed, footers))]


def _strip_leading_lines(
    pages: list[Page], interrupted_indices: set[int], margin_lines: Container[str]
) -> tuple[list[Page], list[Page]]:
    """Return each page's remainder, and its stripped lines that no earlier page has."""
    page_counts: Counter[_LineKey] = Counter()
    for page_index, page in enumerate(pages):
        lines = [line for line in page if line.strip()]
        middle_lines = lines[MAX_RUNNING_LINE_COUNT:-MAX_RUNNING_LINE_COUNT]
        middle_texts = {" ".join(line.split()) for line in middle_lines}
        # A body line that recurs in the middle of its page is content, such as a table's value.
        page_counts.update(
            {
                key
                for line in lines[:MAX_RUNNING_LINE_COUNT]
                for key in _list_line_keys(line, page_index)
                if line in margin_lines or key not in middle_texts
            }
        )

    def list_common_keys(line: str, page_index: int) -> list[_LineKey]:
        repeat_count = _MIN_SENTENCE_REPEAT_COUNT if line.rstrip().endswith(".") else 2
        min_page_count = max(repeat_count, len(pages) // 2 + 1)
        return [
            key for key in _list_line_keys(line, page_index) if page_counts[key] >= min_page_count
        ]

    def find_running_key(line: str, page_index: int) -> _LineKey | None:
        """Return what identifies `line` among the running lines, or None for a line of the body."""
        if _is_marked_page_number(line) and parse_page_number(line) == page_index + 1:
            return line
        keys = list_common_keys(line, page_index)
        for key in keys:
            if isinstance(key, str) or _PAGE_LABEL.search(key[0]) or _is_marked_page_number(line):
                return key
            if _PAGE_SUFFIX.fullmatch(key[2]):
                return key
            if key[1] == 1 and _PAGE_TOTAL.fullmatch(key[2]) and key[2].endswith(str(len(pages))):
                return key
            # Cover pages have no number, so page numbers can only lag behind the pages.
            if is_page_number(line) and key[1] <= 1:
                return key
        return (
            line if keys and (page_index in interrupted_indices or line in margin_lines) else None
        )

    stripped_pages = []
    running_lines: list[Page] = [[] for _ in pages]
    seen_keys: set[_LineKey] = set()
    for page_index, page in enumerate(pages):
        line_indices = [index for index, line in enumerate(page) if line.strip()]
        body_index, has_page_number = 0, False
        for index in line_indices[:MAX_RUNNING_LINE_COUNT]:
            key = find_running_key(line := page[index], page_index)
            # A page has one number, so a second one is a value.
            if key is None or (has_page_number and line.strip().isdigit()):
                break
            if is_page_number(line):
                has_page_number = True
            elif key not in seen_keys:
                seen_keys.add(key)
                running_lines[page_index].append(line)
            body_index += 1
        body = page[[*line_indices, len(page)][body_index] :]
        # A line that stays although it may count pages is a paragraph of its own.
        if body and not is_page_number(body[0]) and list_common_keys(body[0], page_index):
            body = ["", body[0], "", *body[1:]]
        stripped_pages.append(body)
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
