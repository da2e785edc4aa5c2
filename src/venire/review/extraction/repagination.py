"""Headers, footers and page numbers that an earlier layout left inside the text.

They remain when a contract is copied or converted into a new document, whose pages end elsewhere.
"""

import re
from collections import Counter, defaultdict
from itertools import accumulate, groupby, pairwise
from statistics import median_low
from typing import Final

from venire.review.extraction.pagination import (
    MAX_RUNNING_LINE_COUNT,
    MIN_PAGE_NUMBER_COUNT,
    counts_pages,
    is_inside_sentence,
    parse_page_number,
)
from venire.review.redaction.rules import is_in_class
from venire.review.structure import is_heading, parse_section_number

# The characters of a page of running text.
_PAGE_LENGTHS: Final = range(1_000, 10_000)
_MIN_REPEAT_COUNT: Final = 5
# A heading or a field of a repeated form does not stand inside this many different sentences.
_MIN_INTERRUPTION_COUNT: Final = 2
_NUMBER: Final = re.compile(r"\W?\d{1,3}(?:[,.]\d{1,3})*%?")
_SENTENCE_FRAGMENT: Final = re.compile(r"[A-Za-z]+,? [a-z]{2,},?")
_SENTENCE_BOUNDARY: Final = re.compile(r"\. [^a-z]")


def separate_embedded_lines(lines: list[str]) -> tuple[list[str], list[str]]:
    """Return `lines` without those of an earlier layout, and one copy of each header or footer."""
    line_indices = [index for index, line in enumerate(lines) if line.strip()]
    texts = [" ".join(lines[index].split()) for index in line_indices]
    offsets = list(accumulate(map(len, texts), initial=0))
    replacements: dict[int, list[str]] = {
        line_indices[index]: [] for index in _find_page_numbers(texts, offsets)
    }
    running_lines: list[str] = []
    for block, starts in _find_repeated_blocks(texts).items():
        gaps = [offsets[second] - offsets[first] for first, second in pairwise(starts)]
        covered_length = sum(gap for gap in gaps if gap < _PAGE_LENGTHS.stop)
        if len(starts) < _MIN_REPEAT_COUNT or 2 * covered_length <= offsets[-1]:
            continue
        is_running = _is_running_block(block, starts, texts)
        # The first line of a table's wrapped cell also recurs between lowercase words.
        if _can_start_value(block) or (is_running and median_low(gaps) < _PAGE_LENGTHS.start):
            continue
        if is_running:
            running_lines += (lines[index] for index in line_indices[starts[0] :][: len(block)])
        elif not all(map(is_heading, block)):
            continue
        for start in starts:
            for index in line_indices[start : start + len(block)]:
                # A line that may be a heading stays, as a paragraph of its own.
                replacements[index] = [] if is_running else ["", lines[index], ""]
    body = [text for index, line in enumerate(lines) for text in replacements.get(index, [line])]
    return body, running_lines


def _find_page_numbers(texts: list[str], offsets: list[int]) -> list[int]:
    """Return the indices of the lines that hold consecutive numbers, each a page apart."""
    sequences: list[list[int]] = []
    sequences_by_last_number: dict[int, list[int]] = {}
    for index, number in enumerate(map(parse_page_number, texts)):
        if number is None:
            continue
        sequence = sequences_by_last_number.get(number - 1)
        if sequence and offsets[index] - offsets[sequence[-1]] in _PAGE_LENGTHS:
            del sequences_by_last_number[number - 1]
        else:
            sequences.append(sequence := [])
        sequence.append(index)
        sequences_by_last_number[number] = sequence
    return [index for item in sequences if _is_page_sequence(item, texts) for index in item]


def _is_page_sequence(indices: list[int], texts: list[str]) -> bool:
    return len(indices) >= MIN_PAGE_NUMBER_COUNT and counts_pages(
        [texts[index] for index in indices],
        has_page_position=any(
            is_inside_sentence(texts[index - 1], texts[index + 1])
            # A value has a label, and a section has only one number.
            or (texts[index - 1].endswith(".") and parse_section_number(texts[index + 1]))
            for index in indices
            if 0 < index < len(texts) - 1
        ),
    )


def _find_repeated_blocks(texts: list[str]) -> dict[tuple[str, ...], list[int]]:
    """Return the start indices of each short run of repeated lines."""
    repeated_texts = {
        text
        for text, count in Counter(texts).items()
        if count >= _MIN_REPEAT_COUNT
        and not text[0].islower()
        and parse_section_number(text) is None
    }
    starts_by_block = defaultdict(list)
    start = 0
    for is_repeated, group in groupby(texts, repeated_texts.__contains__):
        block = tuple(group)
        if is_repeated and len(block) <= MAX_RUNNING_LINE_COUNT:
            starts_by_block[block].append(start)
        start += len(block)
    return starts_by_block


def _can_start_value(block: tuple[str, ...]) -> bool:
    """Return whether `block` resembles the "Not" of "Not included", or the "12" of "12 hours"."""
    return (
        " " not in block[0]
        and len(" ".join(block).split()) <= 2
        and (_NUMBER.fullmatch(block[0]) is not None or is_in_class(block[0], "protected_word"))
    )


def _is_running_block(block: tuple[str, ...], starts: list[int], texts: list[str]) -> bool:
    adjacent_words = {
        f"{texts[start - 1].split()[-1]} {texts[start + len(block)].split()[0]}"
        for start in starts
        if 0 < start < len(texts) - len(block)
    }
    interruption_count = sum(bool(_SENTENCE_FRAGMENT.fullmatch(words)) for words in adjacent_words)
    # Prose that never stands between two sentences is a part of a repeated sentence.
    return interruption_count >= _MIN_INTERRUPTION_COUNT and (
        all(map(is_heading, block)) or any(map(_SENTENCE_BOUNDARY.search, adjacent_words))
    )
