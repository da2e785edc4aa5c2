"""Recognition of section numbers, headings and table rows from their text alone."""

import re
from typing import Final

CELL_SEPARATOR: Final = " | "
# A column of a Word table that the cell to its left spans.
SPANNED_CELL: Final = "[as left]"
# A paragraph that only ends a clause. No extracted text contains a NUL character.
CLAUSE_BREAK: Final = "\0"
SUPERSCRIPT_DIGITS: Final = "\u2070\xb9\xb2\xb3\u2074\u2075\u2076\u2077\u2078\u2079"
# Lowercase in a title, and never the last word of one.
FUNCTION_WORD: Final = re.compile(
    r"a|(?i:an|and|any|as|at|by|for|from|in|not|of|on|or|the|this|to|under|upon|with|without)"
)
ATTACHMENT_KINDS: Final = ("schedule", "exhibit", "annex", "appendix", "attachment")
_DIVISION_PATTERN: Final = (
    # An indenture numbers the sections of its tenth article from 1001.
    r"(?i:article|section|clause) \d{4}(?:\.\d{1,3})*"
    rf"|(?i:article|section|clause|part|{'|'.join(ATTACHMENT_KINDS)})"
    r" (?:\d{1,3}(?:\.\d{1,3})*|[IVXL]{1,7}|[A-Z](?:-\d{1,2})?)"
)
# Without a keyword, "2025." is a year, and "5000." and "1250.50" are amounts.
_DECIMAL_PATTERN: Final = r"\d{1,3}(?:\.\d{1,3})+|(?:\d{1,3}|(?!0|19|20|\d\d00)\d{4})(?=\.)"
# The capital distinguishes "Section 3 Fees" from the reference in "Section 3 survives".
_SECTION_NUMBER: Final = re.compile(
    rf"({_DIVISION_PATTERN}|{_DECIMAL_PATTERN})[.:]?"
    r"(?:$| (?:[-\u2013\u2014|] |\(\w\) )?[\"\u201c\u2018'\[]?[A-Z])"
)
MAX_HEADING_WORD_COUNT: Final = 12
# More words without a lowercase letter are as likely a sentence, whose verb no list can cover.
_MAX_TITLE_WORD_COUNT: Final = 4
_WORD_WITH_LETTER: Final = re.compile("[A-Za-z][^ ]*")
# Distinguishes a short sentence in capitals from a heading.
_VERB: Final = re.compile(r"\b(?:shall|will|may|must|is|are|waives?|disclaims?)\b", re.IGNORECASE)


def parse_section_number(text: str) -> str | None:
    """Return the number that starts `text`, such as "3.4" or "Exhibit A"."""
    match = _SECTION_NUMBER.match(text)
    return match[1] if match else None


def is_heading(text: str) -> bool:
    """Return whether `text` is a short phrase in title case or capitals."""
    words = text.split(maxsplit=MAX_HEADING_WORD_COUNT)
    return (
        len(words) <= MAX_HEADING_WORD_COUNT
        and CELL_SEPARATOR not in text
        and not _VERB.search(text)
        and all(not word[0].islower() or FUNCTION_WORD.fullmatch(word) for word in words)
    )


def is_title(text: str) -> bool:
    """Return whether `text` is a heading so short that a report counts no category for it."""
    words = _WORD_WITH_LETTER.findall(text, len(parse_section_number(text) or ""))
    return len(words) <= _MAX_TITLE_WORD_COUNT and is_heading(text)
