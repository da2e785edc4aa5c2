"""What a replacement may remove: "Replacements" in docs/bundle.md.

Verifiers apply these rules to stored bundles, so a change to this module, to rules.json or to
vocabulary.json needs a new bundle version. The browser verifier reads the same two files.
"""

import json
import re
from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator
from functools import lru_cache
from importlib.resources import files
from itertools import groupby
from typing import Final

from venire.review.redaction.replacements import Kind, Redaction

MAX_REPLACED_LENGTH: Final = 256
# More ordinary words in capitals are a sentence.
_MAX_NAME_WORD_COUNT: Final = 6
# More than the longest `currency_prefix`, and than a usual given name.
_PREFIX_LENGTH: Final = 32
# A legal form or a street type marks itself and four preceding words as a name or an address.
_MAX_SUFFIXED_WORD_COUNT: Final = 5

_DIRECTORY: Final = files(__package__)
PATTERNS: Final[dict[str, str]] = {
    name: "|".join(lines)
    for name, lines in json.loads(_DIRECTORY.joinpath("rules.json").read_bytes()).items()
}
_VOCABULARY: Final = frozenset(
    " ".join(json.loads(_DIRECTORY.joinpath("vocabulary.json").read_bytes())["words"]).split()
)
_CLASSES: Final = {
    name: re.compile(pattern, re.IGNORECASE | re.ASCII) for name, pattern in PATTERNS.items()
}

# U+2000 to U+2BFF are not letters.
LETTER: Final = r"[A-Za-z0-9\u00c0-\u1fff\u2c00-\U0010ffff]"
APOSTROPHE: Final = rf"['\u2019](?![sS](?!{LETTER}))"
# A full stop joins "12.5", "U.S" and "acme.com", but not two sentences without a space.
_FULL_STOP: Final = (
    rf"(?<=[0-9])\.(?=[0-9])|(?<!{LETTER}{LETTER})\.(?={LETTER}(?!{LETTER}))"
    rf"|\.(?=(?:com|net|org|COM|NET|ORG)(?!{LETTER}))"
)
WORD: Final = re.compile(rf"{LETTER}+(?:(?:{_FULL_STOP}|{APOSTROPHE}){LETTER}+)*")
IDENTIFIERS: Final = {
    "email": re.compile(rf"(?:{LETTER}|[_.+'-])+@(?:{LETTER}|[_.-])+"),
    "url": re.compile(r"(?:https?://|www\.)[\w#%&+./:=?@~-]+", re.IGNORECASE | re.ASCII),
}
_NEXT_SENTENCE: Final = re.compile(r"[a-z]\.[A-Z][A-Za-z]*\Z")
_COUNTRY_CODE: Final = re.compile("[a-z]{2}")
_ENGLISH_WORD: Final = re.compile("[A-Za-z'\u2019]+")
_LOWERCASE_LETTER: Final = re.compile("[a-z]")
_CAPITALIZED_WORD: Final = re.compile("[A-Z][a-z]+")
# A capitalized word other than a unit of time, or a title or an initial.
_NAME_START: Final = re.compile(
    r"(?<![A-Za-z])(?!(?:Hour|Day|Week|Month|Year)s? )(?:[A-Z][A-Za-z]+|(?:Mrs?|Ms|Dr|[A-Z])\.) \Z"
)
DIGIT: Final = re.compile("[0-9]")
# A long contract has about as many distinct words.
_CACHED_WORD_COUNT: Final = 4096


@lru_cache(_CACHED_WORD_COUNT)
def is_in_class(word: str, *class_names: str) -> bool:
    return any(_CLASSES[name].fullmatch(word) for name in class_names)


@lru_cache(_CACHED_WORD_COUNT)
def is_ordinary_word(word: str) -> bool:
    """Return whether `word` is known to be English, in any case."""
    if not _ENGLISH_WORD.fullmatch(word):
        return False
    stem = re.sub("^(?:un|non)|s$", "", key := word.lower())
    return key in _VOCABULARY or stem in _VOCABULARY or is_in_class(key, "derived_word")


class ClauseWords:
    def __init__(self, text: str) -> None:
        self.text = text
        self.matches = list(WORD.finditer(text))
        self.prose_starts = set(_find_capitalized_prose(self.matches))
        self.has_birth_label = any(is_in_class(match[0], "birth_label") for match in self.matches)

    def list_words(self, start: int, end: int) -> list[re.Match[str]]:
        """Return the words that overlap `text[start:end]`."""
        first_index = bisect_right(self.matches, start, key=re.Match.end)
        return self.matches[first_index : bisect_left(self.matches, end, key=re.Match.start)]


def _find_capitalized_prose(words: Iterable[re.Match[str]]) -> Iterator[int]:
    """Yield the start of each word of a sentence in capitals, where case does not mark names."""
    for has_lowercase, group in groupby(
        words, lambda word: bool(_LOWERCASE_LETTER.search(word[0]))
    ):
        run = list(group)
        if has_lowercase or not _is_sentence([word[0] for word in run]):
            continue
        suffixed_count = 0
        for word in reversed(run):
            if is_in_class(word[0], "name_suffix"):
                suffixed_count = _MAX_SUFFIXED_WORD_COUNT
            elif is_in_class(word[0], "prose_word"):
                suffixed_count = 0
            if suffixed_count <= 0:
                yield word.start()
            suffixed_count -= 1


def _is_sentence(words: list[str]) -> bool:
    return sum(map(is_ordinary_word, words)) > _MAX_NAME_WORD_COUNT or any(
        is_in_class(word, "prose_word", "protected_word", "operative_word") for word in words
    )


def _get_prefix(word: re.Match[str]) -> str:
    return word.string[max(word.start() - _PREFIX_LENGTH, 0) : word.start()]


def is_proper_noun(word: re.Match[str]) -> bool:
    """Return whether the context shows that "Prior" or "May" is a name or a month."""
    if not _CAPITALIZED_WORD.fullmatch(word[0]):
        return False
    return bool(
        _CLASSES["month_use"].match(word.string, word.start())
        or (
            _CLASSES["name_use"].match(word.string, word.start())
            and _NAME_START.search(_get_prefix(word))
        )
    )


class ReplacementRules:
    """The rules for the `redactions` of one document."""

    def __init__(self, redactions: Iterable[Redaction], *, is_version_3: bool = False) -> None:
        self._is_version_3 = is_version_3
        # The words that are replaced in a name or an address outside of sentences in capitals.
        self._name_words: set[str] = set()
        for redaction in redactions:
            if items := [
                item for item in redaction.replacements if item.kind in ("name", "address")
            ]:
                clause = ClauseWords(redaction.text)
                self._name_words.update(
                    word[0].lower()
                    for item in items
                    for word in clause.list_words(item.start, item.end)
                    if word.start() not in clause.prose_starts and _ENGLISH_WORD.fullmatch(word[0])
                )

    def find_violations(self, redaction: Redaction) -> Iterator[str]:
        """Describe each replacement that removes more than its kind allows."""
        clause = ClauseWords(redaction.text if redaction.replacements else "")
        for item in redaction.replacements:
            if not self.is_replaceable(clause, item.start, item.end, item.kind):
                part = redaction.text[item.start : item.end]
                yield f"{part!r:.300} may not be replaced as kind={item.kind!r}"

    def is_replaceable(self, clause: ClauseWords, start: int, end: int, kind: Kind) -> bool:
        words, part = clause.list_words(start, end), clause.text[start:end]
        if not words or len(part) > MAX_REPLACED_LENGTH:
            return False
        if kind not in IDENTIFIERS:
            return all(self._is_replaceable_word(clause, word, kind) for word in words)
        last_word = words[-1][0]
        return (
            IDENTIFIERS[kind].fullmatch(part) is not None
            and _NEXT_SENTENCE.search(part) is None
            and (
                not is_in_class(last_word, "protected_word")
                or bool(_COUNTRY_CODE.fullmatch(last_word))
            )
        )

    def _is_replaceable_word(self, clause: ClauseWords, match: re.Match[str], kind: Kind) -> bool:
        word = match[0]
        has_digit = DIGIT.search(word) is not None
        is_number = has_digit or is_in_class(word, "number_word", "scale_word")
        if is_number and self._is_period(clause.text, match):
            return False
        if not self._is_version_3:
            if kind in ("name", "address") and is_proper_noun(match):
                return True
            if is_in_class(word, "condition_word"):
                return False
        if kind == "date":
            return clause.has_birth_label and (has_digit or is_in_class(word, "month"))
        if is_in_class(word, "protected_word", "operative_word"):
            return False
        if kind == "phone":
            return has_digit
        if kind == "amount":
            return is_number or word.lower() == "and"
        if match.start() in clause.prose_starts and is_in_class(word, "prose_word"):
            return False
        if not is_ordinary_word(word):
            return True
        if kind == "account":
            return len(word) <= 2 and not is_in_class(word, "prose_word")
        if is_in_class(word, "name_particle"):
            return True
        if match.start() in clause.prose_starts:
            return word.lower() in self._name_words
        return not word.islower()

    def _is_period(self, text: str, number: re.Match[str]) -> bool:
        end = number.end()
        unit = _CLASSES["period_unit"].match(text, end)
        # "USD 30 days" is a period, and "USD 950 day rate" an amount.
        if self._is_version_3 or (unit and unit[0][-1] in "sS"):
            return unit is not None
        return bool(
            _CLASSES["qualified_period_unit"].match(text, end)
            and not _CLASSES["currency_prefix"].search(_get_prefix(number))
        )


def check_boundaries(redaction: Redaction, word_pattern: re.Pattern[str]) -> None:
    """Raise ValueError unless the replacements are in order and cover whole words."""
    words = list(word_pattern.finditer(redaction.text)) if redaction.replacements else []
    starts, ends = {word.start() for word in words}, {word.end() for word in words}
    previous_end = 0
    for item in redaction.replacements:
        if not (
            previous_end <= item.start < item.end and item.start in starts and item.end in ends
        ):
            raise ValueError(f"{item} is out of order or does not cover whole words")
        previous_end = item.end
