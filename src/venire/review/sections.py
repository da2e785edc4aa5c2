"""The section reference of each clause, such as "§ 3.4" or "Exhibit A, § 1".

web/src/sections.js has the same rules.
"""

import re
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field, replace
from typing import Final

from venire.review.citations import Citation, remove_guessed_sections
from venire.review.section_numbers import ROMAN_NUMERAL, is_successor, parse_numbers
from venire.review.structure import (
    ATTACHMENT_KINDS,
    CELL_SEPARATOR,
    is_heading,
    parse_section_number,
)

# These forms are too ambiguous to split clauses on, so `parse_section_number` omits them.
_TITLE_START: Final = r" (?:[-\u2013\u2014|] )?[\"\u201c\u2018'\[]?[A-Z]"
_SIGNED_NUMBER: Final = re.compile(
    rf"\xa7 ?(\d{{1,4}}[a-z]?(?:\.\d{{1,3}})*)[.:]?(?:$|{_TITLE_START})"
)
_BARE_NUMBER: Final = re.compile(rf"(\d{{1,3}}){_TITLE_START}")
_LETTER_LABEL: Final = re.compile(rf"([IVX]{{2,7}}|[A-Z])\.{_TITLE_START}")
# No punctuation follows the number, as in "Article 28 GDPR applies".
_POSSIBLE_REFERENCE: Final = re.compile(r"[A-Za-z]+ [0-9.]*[0-9] [A-Z]")
_DIVISION: Final = re.compile(r"(?i:article|part) |\xa7 [IVXL]", re.ASCII)
_LOWERCASE_LETTER: Final = re.compile("[a-z]")
_DIGIT: Final = re.compile("[0-9]")
_DATE: Final = re.compile(
    r"[0-9]+ (?i:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[A-Za-z]{0,6}[.,]? [0-9]{4}",
    re.ASCII,
)
_MAX_SKIPPED_SECTION_COUNT: Final = 10
# The label that must precede a letter for it to be a Roman numeral.
_PRECEDING_NUMERALS: Final = {"V": "IV", "X": "IX"}


@dataclass
class _Outline:
    attachment: str = ""
    # Empty if it is uncertain.
    section: str = ""
    # The parts of the last section number.
    numbers: tuple[int, ...] = ()
    # Those of the last number with several parts, and of the last that was out of sequence.
    decimal_numbers: tuple[int, ...] = ()
    rejected_numbers: tuple[int, ...] = ()
    # Those of the last number that could be a statute's.
    statute_numbers: tuple[int, ...] = ()
    top_level_number: int = 0
    list_item_number: int = 0
    # Whether the last top-level number had a full stop, a keyword or a section sign.
    has_marked_numbers: bool = False
    has_roman_sections: bool = False
    # Whether a section had a label such as "§ 3", and one such as "3" without a full stop.
    has_signed_sections: bool = False
    has_bare_sections: bool = False
    last_letter: str = ""
    last_numeral: str = ""
    # The attachments whose titles directly precede this one's, as in a list, and this one.
    adjacent_labels: set[str] = field(default_factory=set)

    @property
    def is_listed(self) -> bool:
        """An attachment that follows empty ones is uncertain until it has a section."""
        return len(self.adjacent_labels) > 1 and not self.section

    def is_list_continued_by(self, label: str) -> bool:
        kind = self.attachment.lower().partition(" ")[0]
        # An exhibit can start with its own "Schedule 1".
        return label.lower() not in self.adjacent_labels and (
            self.is_listed or (not self.section and label.lower().partition(" ")[0] == kind)
        )

    def parse_label(self, clause: str) -> str:
        """Return the marked section number that starts `clause`, or ""."""
        if match := _SIGNED_NUMBER.match(clause):
            return f"\xa7 {match[1]}"
        if not (match := _LETTER_LABEL.match(clause)):
            return parse_section_number(clause) or ""
        label = match[1]
        if (
            len(label) > 1
            or (label == "I" and self.last_letter != "H")
            or _PRECEDING_NUMERALS.get(label) == self.last_numeral
        ):
            self.last_numeral, self.last_letter = label, ""
            return f"\xa7 {label}"
        self.last_letter = label
        return ""

    def is_continued_by(self, numbers: tuple[int, ...]) -> bool:
        return () < self.numbers < numbers < (self.numbers[0] + 2,) and max(numbers) > 1

    def is_out_of_sequence(self, label: str, clause: str) -> bool:
        """Return whether `label` can be a value, such as "99.5", or a reference in a sentence."""
        numbers = parse_numbers(label)
        # A table's values can follow each other too, but their rows are no sentences.
        is_value_row = (
            CELL_SEPARATOR in clause
            and not clause.endswith((".", ":", ";"))
            and len(self.numbers) > 0
            and numbers[:1] > (self.numbers[0] + _MAX_SKIPPED_SECTION_COUNT,)
        )
        rejected_numbers = () if is_value_row else self.rejected_numbers
        predecessors = (self.numbers, self.decimal_numbers, rejected_numbers)
        if any(is_successor(numbers, item) for item in predecessors if item):
            return False
        if not label[0].isdigit():
            # The first section of an article need not continue the article's number.
            division = _DIVISION.match(self.section)
            if division and not label.lower().startswith(division[0].lower()):
                return False
            return bool(
                self.numbers and _POSSIBLE_REFERENCE.match(clause) and not is_heading(clause)
            )
        top_level_number = self.numbers[0] if self.numbers else 1
        return (
            len(numbers) > 1
            and not top_level_number <= numbers[0] <= top_level_number + 1
            and not is_successor(numbers, ())
            # An excerpt can start at any section.
            and (CELL_SEPARATOR in clause or (len(self.numbers) > 0 and numbers[-1] != 1))
            and not (is_heading(clause) and clause.endswith("."))
        )

    def add_label(self, label: str, clause: str) -> None:
        numbers = parse_numbers(label)
        is_roman = ROMAN_NUMERAL.fullmatch(label.removeprefix("\xa7 ")) is not None
        is_capitalized_heading = is_heading(clause) and not _LOWERCASE_LETTER.search(clause)
        if self.is_out_of_sequence(label, clause):
            self.section, self.rejected_numbers = "", numbers
        elif label[0] == "\xa7" and self._can_be_statute(numbers, is_roman=is_roman):
            self.section, self.statute_numbers = "", numbers
        elif is_roman and self.numbers and not (self.has_roman_sections or is_capitalized_heading):
            self.section = ""  # It can be a list's item, or a person's initial.
        elif label == "\xa7 I" and self.top_level_number > 0 and not is_heading(clause):
            self.section = ""  # It can be a person's initial.
        elif not label[0].isdigit():
            self.section, self.numbers, self.top_level_number = label, numbers, 0
            self.has_marked_numbers = not label.lower().startswith("part")
            self.has_roman_sections |= is_roman
            self.has_signed_sections |= label[0] == "\xa7" and not is_roman
        elif (
            label.isdigit()
            and not is_heading(clause)
            and numbers[0] != self.top_level_number + 1
            and (numbers[0] <= self.top_level_number or numbers[0] == self.list_item_number + 1)
        ):
            self.list_item_number = numbers[0]
        else:
            self._start_section(label)
            self.has_marked_numbers |= label.isdigit()
        if len(self.numbers) > 1:
            self.decimal_numbers = self.numbers

    def _can_be_statute(self, numbers: tuple[int, ...], *, is_roman: bool) -> bool:
        """Return whether `numbers`, after a section sign, skips too many to be the next section."""
        number = numbers[0]
        if self.top_level_number or is_roman or self.has_signed_sections or not self.numbers:
            return 0 < self.top_level_number < number - 1
        if is_successor(numbers, self.statute_numbers):
            return False
        # Article 2 can start with "§ 201".
        return self.numbers[0] < number - 1 and number != 100 * self.numbers[0] + 1

    def add_bare_number(self, label: str, clause: str, *, has_body_started: bool) -> None:
        """Only its sequence tells "3 Governing law" from "3 Main Street" or a table's row."""
        number = int(label)
        is_next, is_subsection = number == self.top_level_number + 1, len(self.numbers) > 1
        if self.has_marked_numbers:
            if is_next and number > 1:
                self.section = ""
        elif clause.count(CELL_SEPARATOR) <= 1 and (
            (number == 1 and not has_body_started)
            or (is_next and not 0 < self.list_item_number == number - 1)
        ):
            self._start_section(label)
            # After "1.2", the first bare number can also start an address.
            if is_subsection and number > 1 and not self.has_bare_sections:
                self.section = ""
            self.has_bare_sections = True
        else:
            self.section, self.list_item_number = "", number

    def _start_section(self, label: str) -> None:
        # The sign also keeps a spreadsheet from reading 3.10 as a number or a date.
        self.section, self.numbers = f"\xa7 {label}", parse_numbers(label)
        self.top_level_number, self.list_item_number = self.numbers[0], 0


def _find_bare_labels(clauses: Sequence[str]) -> list[str]:
    """Return each clause's bare number, or "". A 1 counts only if the numbering continues it."""
    labels, is_continued = [], False
    for clause in reversed(clauses):
        match = None if _DATE.match(clause) else _BARE_NUMBER.match(clause)
        label = match[1] if match else ""
        labels.append(label if label != "1" or is_continued else "")
        if label == "2" or (parse_section_number(clause) or "").startswith("1."):
            is_continued = True
        # A table's row has other numbers too.
        elif label == "1" and is_heading(clause) and not _DIGIT.search(clause, 1):
            is_continued = False
    return labels[::-1]


def assign_sections(clauses: Iterable[str]) -> list[str]:
    """Return for each clause the last section number at or before it, or "" if it is uncertain."""
    citations: list[Citation] = []
    outline = _Outline()
    # The outline before the attachments that have no section yet, and the index of their first.
    previous_outline, attachment_index = None, 0
    # Before the first numbered sentence, "Exhibit A" is a filing label or in a table of contents.
    has_body_started = False
    # In a list, at most a heading separates an attachment's label from the next one.
    title_index, max_adjacent_index = 0, -1
    clauses = list(clauses)
    for index, (clause, bare_label) in enumerate(
        zip(clauses, _find_bare_labels(clauses), strict=True)
    ):
        label = outline.parse_label(clause)
        if label.lower().startswith(ATTACHMENT_KINDS):
            if previous_outline is None and has_body_started and not outline.attachment:
                previous_outline, attachment_index = outline, index
            labels = set()
            if index <= max_adjacent_index and outline.is_list_continued_by(label):
                labels = outline.adjacent_labels
                citations[title_index:] = [Citation()] * (index - title_index)
            labels.add(label.lower())
            attachment = label if has_body_started else ""
            outline = _Outline(
                attachment, last_numeral=outline.last_numeral, adjacent_labels=labels
            )
            title_index, max_adjacent_index = index, index + 1
        elif label or bare_label:
            if previous_outline and (label or not previous_outline.has_marked_numbers):
                # The numbering continues, so the attachments were only listed.
                if previous_outline.is_continued_by(parse_numbers(label or bare_label)):
                    outline = replace(previous_outline, last_numeral=outline.last_numeral)
                    citations[attachment_index:] = [Citation()] * (index - attachment_index)
                previous_outline = None
            if label:
                outline.add_label(label, clause)
            else:
                outline.add_bare_number(bare_label, clause, has_body_started=has_body_started)
        if outline.section and clause.endswith(".") and not is_heading(clause):
            has_body_started = True
        if index == title_index + 1 == max_adjacent_index and is_heading(clause):
            max_adjacent_index += 1
        parts = () if outline.is_listed else (outline.attachment, outline.section)
        citations.append(Citation(*parts))
    return [", ".join(filter(None, item)) for item in remove_guessed_sections(citations, clauses)]
