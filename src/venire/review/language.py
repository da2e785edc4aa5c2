"""Detection of text that is not English, for which no rule and no shipped model is made."""

import re
from collections.abc import Iterable, Iterator
from typing import Final

from venire.review.structure import CELL_SEPARATOR

# Frequent in English, and rare in the other languages that use the Latin alphabet.
_ENGLISH_WORD: Final = re.compile(
    "the|and|or|to|shall|any|by|with|this|that|such|be|not|from|which|its|under|other|you|your"
)
# Tables, headings and addresses have few lowercase words, so only these count as prose.
_WORD: Final = re.compile(r"[^\W\d_]{2,}")
_NON_LATIN_LETTER: Final = re.compile(r"[^\W\d\x00-\u036f\u1e00-\u2bff]")
_MIN_PASSAGE_LETTER_COUNT: Final = 50
# English contracts have one of these words in about 15 letters of prose.
_MAX_LETTERS_PER_ENGLISH_WORD: Final = 100
_MIN_FOREIGN_SHARE: Final = 0.2


def is_foreign_language(clauses: Iterable[str]) -> bool:
    """Return whether at least a fifth of the prose is not English, as in a bilingual contract."""
    letter_count = foreign_letter_count = 0
    for passage_letter_count, english_word_count in _iterate_passages(clauses):
        letter_count += passage_letter_count
        if passage_letter_count > _MAX_LETTERS_PER_ENGLISH_WORD * english_word_count:
            foreign_letter_count += passage_letter_count
    return foreign_letter_count > _MIN_FOREIGN_SHARE * letter_count


def _iterate_passages(clauses: Iterable[str]) -> Iterator[tuple[int, int]]:
    """Yield the counts of letters and of English words. A short clause or cell joins the next one.

    Other scripts form one passage, because a translation can share a clause with its original.
    """
    letter_count = english_word_count = non_latin_count = 0
    for cell in (cell for clause in clauses for cell in clause.split(CELL_SEPARATOR)):
        latin_text, count = _NON_LATIN_LETTER.subn(" ", cell)
        non_latin_count += count
        words = [word for word in _WORD.findall(latin_text) if word == word.lower()]
        letter_count += sum(map(len, words))
        english_word_count += sum(_ENGLISH_WORD.fullmatch(word) is not None for word in words)
        if letter_count >= _MIN_PASSAGE_LETTER_COUNT:
            yield letter_count, english_word_count
            letter_count = english_word_count = 0
    if non_latin_count >= _MIN_PASSAGE_LETTER_COUNT:
        yield non_latin_count, 0
