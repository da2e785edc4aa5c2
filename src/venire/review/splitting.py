"""Splitting of paragraphs into clauses: sentences, headings and table rows.

A line or page break can hide or imitate the end of a paragraph, so boundaries depend on the words
wherever possible. Changing a rule changes the clauses that `verify_document` expects.
"""

import re
import unicodedata
from collections.abc import Iterable, Iterator
from typing import Final

from venire.protocol.limits import MAX_TEXT_SIZE_BYTES
from venire.review.omissions import is_omission_notice
from venire.review.structure import (
    CELL_SEPARATOR,
    CLAUSE_BREAK,
    FUNCTION_WORD,
    MAX_HEADING_WORD_COUNT,
    SUPERSCRIPT_DIGITS,
    is_heading,
    parse_section_number,
)

# A sentence of more characters ends at its next semicolon. 99% of the training clauses are shorter.
_LONG_CLAUSE_LENGTH: Final = 1_500
# A clause ends at the word that reaches this length, and a longer word is cut. With 4 bytes per
# character at most, every clause fits a request.
_MAX_CLAUSE_LENGTH: Final = MAX_TEXT_SIZE_BYTES // 8
# An unpunctuated paragraph of more words continues in the next one, unless it is a heading.
_MAX_CAPTION_WORD_COUNT: Final = 8
# Enough for "Section 4 - Fees".
_LOOKAHEAD_WORD_COUNT: Final = 4

_WORD: Final = re.compile(rf"\S{{1,{_MAX_CLAUSE_LENGTH}}}")
# Control characters, soft hyphens, zero-width spaces and overrides of the text direction.
_INVISIBLE: Final = re.compile(
    r"[\x00-\x08\x0e-\x1b\x7f-\x84\x86-\x9f\xad\u200b\u202a-\u202e\u2060\u2066-\u2069\ufeff]"
)
_HYPHEN: Final = re.compile(r"[\u2010\u2011]")
_LAYOUT: Final = re.compile(rf"[-=\s\u2010{_INVISIBLE.pattern[1:-1]}]+")
_LIGATURE: Final = re.compile(r"[\ufb00-\ufb06]")
# NFC takes quadratic time in the number of consecutive combining marks, which this bounds.
_COMPOSABLE_RUN: Final = re.compile(r".?[^\x00-\x7f]{1,256}")
# These two look behind only after their first character, so that `re` can scan for it.
_HORIZONTAL_RULE: Final = re.compile(r"[-=](?<!\S.)[-=]{3,}(?!\S)")
_SPACE_AFTER_HYPHEN: Final = re.compile(
    # A rating, such as "A-" or "BBB-", is a whole word, but "Exhibit A-1" can be wrapped.
    r"-(?<=\w-)(?:(?<!\b[AB]-)(?<!\bAA-|\bBB-)(?<!\bBBB-)|(?= \d)) (?!(?:and|or) )(?=\w)"
)
_SENTENCE_END: Final = re.compile(
    rf"[.!?][\"'\u201d\u2019)\]]{{0,3}}(?:[{SUPERSCRIPT_DIGITS},]{{0,8}}[{SUPERSCRIPT_DIGITS}])?$"
)
# Inside a paragraph, only a word with such an end can be the last of a sentence or a list item.
_BOUNDARY_SUFFIXES: Final = (*".!?\"'\u201d\u2019)]:;", *SUPERSCRIPT_DIGITS, "and", "or")
_ENUMERATOR: Final = re.compile(r"\(?(?:\d{1,3}(?:\.\d{1,3})*|[A-Za-z]|[ivx]{2,5}|[IVX]{2,5})[.)]")
_LABEL: Final = re.compile(rf"{_ENUMERATOR.pattern}|[\d.]+|\u2022")
_ABBREVIATION: Final = re.compile(
    r"[\"\u201c(]*(?:(?:[a-z]{1,2}\.){2,}|(?:approx|art|assn|attn|ave|blvd|bros|cf|cir|civ|co|corp"
    r"|dept|dr|esq|ext|fed|inc|jr|ltd|messrs|mr|mrs|ms|no|nos|para|pte|pty|rd|reg|rev|sec|seq|sr"
    r"|st|stat|ste|tel|v|vol|vs|jan|feb|mar|apr|jun|jul|aug|sept?|oct|nov|dec"
    # Redaction recognizes the value after these only in the same clause.
    r"|acct|apt|nr|rs)\.)",
    re.IGNORECASE,
)
_INITIAL: Final = re.compile(r"[A-Z]\.")


def split_clauses(paragraphs: Iterable[str]) -> Iterator[str]:
    """Yield the clauses in order. Together they hold every word of `paragraphs`."""
    words: list[str] = []
    paragraph_ends, forced_boundaries = set(), set()
    for raw_paragraph in paragraphs:
        paragraph, start_index = normalize_text(raw_paragraph), len(words)
        words += _WORD.findall(paragraph)
        paragraph_ends.add(len(words))
        if (
            raw_paragraph == CLAUSE_BREAK
            or CELL_SEPARATOR in paragraph
            or is_omission_notice(paragraph)
        ):
            forced_boundaries |= {start_index, len(words)}
    clause: list[str] = []
    length = 0
    for end_index, word in enumerate(words, start=1):
        clause.append(word)
        length += len(word) + 1
        if not (
            word.endswith(_BOUNDARY_SUFFIXES)
            or end_index in paragraph_ends
            or length >= _MAX_CLAUSE_LENGTH
        ):
            continue
        next_words = words[end_index : end_index + _LOOKAHEAD_WORD_COUNT]
        if (
            not next_words
            or end_index in forced_boundaries
            or length >= (_LONG_CLAUSE_LENGTH if word.endswith(";") else _MAX_CLAUSE_LENGTH)
            or _is_punctuated_boundary(clause, next_words)
            or (end_index in paragraph_ends and _is_paragraph_boundary(clause, next_words))
        ):
            yield _SPACE_AFTER_HYPHEN.sub("-", " ".join(clause))
            clause, length = [], 0


def select_characters(text: str) -> str:
    """Return the characters of `text` that no joining, normalizing or splitting of it changes."""
    return _LAYOUT.sub("", unicodedata.normalize("NFKD", text))


def count_characters(text: str) -> int:
    return len(select_characters(text))


def normalize_text(text: str) -> str:
    text = _HORIZONTAL_RULE.sub("", _INVISIBLE.sub("", text))
    text = _HYPHEN.sub("-", text)
    # NFKC on all text would change amounts: it turns a superscript into a digit.
    text = _LIGATURE.sub(lambda match: unicodedata.normalize("NFKC", match[0]), text)
    if not unicodedata.is_normalized("NFC", text):
        text = _COMPOSABLE_RUN.sub(lambda match: unicodedata.normalize("NFC", match[0]), text)
    return _SPACE_AFTER_HYPHEN.sub("-", " ".join(text.split()))


def _is_punctuated_boundary(clause: list[str], next_words: list[str]) -> bool:
    """Return whether `clause` ends a sentence, or a list item before a numbered section."""
    if _SENTENCE_END.search(clause[-1]):
        if _ABBREVIATION.fullmatch(clause[-1]):
            return _starts_subsection(next_words) and len(clause) > 1
        return _can_start_sentence(next_words[0]) and _is_sentence(clause)
    return _precedes_list_item(clause) and _starts_subsection(next_words)


def _is_paragraph_boundary(clause: list[str], next_words: list[str]) -> bool:
    """Return whether `clause`, which is no sentence, ends with its paragraph."""
    last_word = clause[-1]
    if FUNCTION_WORD.fullmatch(last_word) or (len(clause) == 1 and _LABEL.fullmatch(last_word)):
        return False
    if parse_section_number(" ".join(next_words)):
        return True
    if len(clause) > MAX_HEADING_WORD_COUNT or last_word.endswith((",", ";", "-")):
        return False
    text = " ".join(clause)
    if last_word.endswith(":"):
        return is_heading(text) and parse_section_number(text) is not None
    is_caption = len(clause) <= _MAX_CAPTION_WORD_COUNT or is_heading(text)
    return is_caption and _can_start_sentence(next_words[0])


def _precedes_list_item(words: list[str]) -> bool:
    return " ".join(words[-2:]).endswith((":", ";", "; and", "; or"))


def _starts_subsection(words: list[str]) -> bool:
    # A plain number after a colon is as likely a value, as in "Quantity: 20. Delivery is free."
    section_number = parse_section_number(" ".join(words))
    return section_number is not None and not section_number.isdigit()


def _can_start_sentence(word: str) -> bool:
    return not word.lstrip("\"'\u201c\u2018([")[:1].islower() or bool(_ENUMERATOR.fullmatch(word))


def _is_sentence(words: list[str]) -> bool:
    """Return False if the last full stop belongs to an initial, enumerator or section number."""
    word = words[-1]
    ending = " ".join(words[-2:])
    if parse_section_number(ending) == ending[:-1]:
        # "Section 4." starts a heading, but ends the sentence "See Section 4."
        return len(words) > 2
    if not _ENUMERATOR.fullmatch(word):
        return True
    if len(words) == 1 or words[-2] == CELL_SEPARATOR.strip() or _precedes_list_item(words[-3:-1]):
        return False
    return not _INITIAL.fullmatch(word)
