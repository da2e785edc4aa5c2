"""Removal of the section references that the document's own numbering does not confirm.

The rules of `sections` can take a value for a label, and miss a label. Either error breaks the
sequence of numbers, whatever its cause. web/src/citations.js has the same check.
"""

import re
from collections.abc import Sequence
from itertools import groupby
from typing import Final, NamedTuple

from venire.review.section_numbers import ROMAN_NUMERAL, is_successor, parse_numbers

# A number that can be a label: at the start of a clause, or before its end or a capital.
_POSSIBLE_LABEL: Final = re.compile(
    r"^[0-9]{1,4}(?:\.[0-9]{1,3})*(?=[.)]|(?<=\.[0-9]) )"
    r"|(?<= )(?:[0-9]{1,4}(?:\.[0-9]{1,3})+[.:]?|[0-9]{1,4}[.)]|[IVXL]{1,7}\.?)(?=$| [A-Z])"
)


class Citation(NamedTuple):
    attachment: str = ""
    section: str = ""


class _Section(NamedTuple):
    citation: Citation
    clause_indices: list[int]
    # The label's first word, such as "article" or the section sign.
    keyword: str
    numbers: tuple[int, ...]


def remove_guessed_sections(
    citations: Sequence[Citation], clauses: Sequence[str]
) -> list[Citation]:
    results = list(citations)
    sections = []
    indices = (index for index, item in enumerate(citations) if item.section)
    for citation, group in groupby(indices, citations.__getitem__):
        keyword = citation.section.partition(" ")[0].lower()
        sections.append(_Section(citation, list(group), keyword, parse_numbers(citation.section)))
    # By keyword and depth: the last confirmed numbers. Also those of a label that was just missed.
    predecessors: dict[tuple[str, int], tuple[int, ...]] = {}
    for section, following in zip(sections, [*sections[1:], None], strict=False):
        numbers, guessed_indices = section.numbers, section.clause_indices
        if (
            not (predecessors and numbers)
            or any(is_successor(numbers, item) for item in ((), *predecessors.values()))
            or (following and is_successor(following.numbers, numbers))
        ):
            predecessors[section.keyword, len(numbers)] = numbers
            missed_numbers, guessed_indices = _find_missed_label(section, following, clauses)
            predecessors["missed", 0] = missed_numbers
        for index in guessed_indices:
            results[index] = Citation(section.citation.attachment)
    return results


def _find_missed_label(
    section: _Section, following: _Section | None, clauses: Sequence[str]
) -> tuple[tuple[int, ...], list[int]]:
    """Return a successor of `section` that the next label skips, and the clauses after it."""
    is_roman = ROMAN_NUMERAL.fullmatch(section.citation.section.rpartition(" ")[2])
    # "Article 2" does not continue "Section 1".
    is_continued = following and (following.keyword == section.keyword or len(section.numbers) > 1)
    next_numbers = following.numbers if following and is_continued else ()
    missed_numbers: tuple[int, ...] = ()
    for position, index in enumerate(section.clause_indices):
        for match in _POSSIBLE_LABEL.finditer(clauses[index]):
            numbers = parse_numbers(match[0].rstrip(".:)"))
            if (
                (is_roman or match[0][0].isdigit())
                and is_successor(numbers, section.numbers)
                and not (following and following.numbers == numbers and len(numbers) > 1)
                and not section.numbers < next_numbers <= numbers
            ):
                # Section 3 is still the right citation after a missed 3.1.
                if numbers[:-1] == section.numbers:
                    missed_numbers = numbers
                    continue
                start = position + (match.end() == len(clauses[index]))
                return numbers, section.clause_indices[start:]
    return missed_numbers, []
