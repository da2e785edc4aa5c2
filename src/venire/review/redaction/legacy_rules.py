"""What a replacement may remove in a bundle of release 0.2.0: "Version 2" in docs/bundle.md."""

import re
from collections.abc import Iterable, Iterator
from typing import Final

from venire.review.redaction.replacements import Kind, Redaction
from venire.review.redaction.rules import (
    APOSTROPHE,
    DIGIT,
    LETTER,
    MAX_REPLACED_LENGTH,
    is_in_class,
)

LEGACY_WORD: Final = re.compile(rf"{LETTER}+(?:(?:\.|{APOSTROPHE}){LETTER}+)*")
_IDENTIFIERS: Final = {
    "email": re.compile(r"[^\x00-\x20@,;]+@[^\x00-\x20@,;]+"),
    "url": re.compile(r"(?:https?://|www\.)[!-~]+", re.IGNORECASE | re.ASCII),
}
_QUOTED_TERM: Final = re.compile('["\u201c]([a-z-]+)[,.]?(?=["\u201d])')


class LegacyReplacementRules:
    def __init__(self, redactions: Iterable[Redaction]) -> None:
        terms = (term for item in redactions for term in _QUOTED_TERM.findall(item.text))
        self._quoted_words = {word for term in terms for word in term.split("-")}

    def find_violations(self, redaction: Redaction) -> Iterator[str]:
        for part, kind in redaction.split_text():
            if kind and not self._is_replaceable(part, kind):
                yield f"{part!r:.300} may not be replaced as {kind=}"

    def _is_replaceable(self, part: str, kind: Kind) -> bool:
        if len(part) > MAX_REPLACED_LENGTH or kind == "date":
            return False
        if kind in _IDENTIFIERS:
            return _IDENTIFIERS[kind].fullmatch(part) is not None
        return all(self._is_replaceable_word(word, kind) for word in LEGACY_WORD.findall(part))

    def _is_replaceable_word(self, word: str, kind: Kind) -> bool:
        if is_in_class(word, "protected_word"):
            return False
        if kind in ("name", "address"):
            return (
                not re.fullmatch("[a-z'\u2019]+", word)
                or is_in_class(word, "name_particle")
                or word in self._quoted_words
            )
        return bool(
            DIGIT.search(word)
            or (kind == "account" and re.fullmatch("[A-Z]+", word))
            or (kind == "amount" and (is_in_class(word, "number_word") or word.lower() == "and"))
        )
