"""What a replacement is, and what it may remove: "Replacements" in docs/bundle.md.

Verifiers apply these rules to stored bundles, so a change needs a new bundle version.
"""

import re
from collections.abc import Iterable, Iterator, Set
from typing import Final, Literal, TypeAlias

from venire.protocol.encoding import Record, Uint

Kind: TypeAlias = Literal["name", "address", "email", "url", "phone", "account", "amount"]

MAX_REPLACED_LENGTH: Final = 256
NUMBER_WORD_PATTERN: Final = (
    "zero|one|two|three|four|five|six|seven|eight|nine|ten|eleven|twelve|thirteen|fourteen|fifteen"
    "|sixteen|seventeen|eighteen|nineteen|twenty|thirty|forty|fifty|sixty|seventy|eighty|ninety"
    "|hundred|thousand|million|billion|half"
)
NAME_PARTICLE_PATTERN: Final = "of|and|de|del|der|di|du|da|la|le|van|von|bin|al|rue|plc|inc|ltd|llc"

# A word includes its inner full stops and apostrophes. U+2000 to U+2BFF are not letters.
_LETTER: Final = r"A-Za-z0-9\u00c0-\u1fff\u2c00-\U0010ffff"
WORD: Final = re.compile(
    rf"[{_LETTER}]+(?:\.[{_LETTER}]+|['\u2019](?![sS](?![{_LETTER}]))[{_LETTER}]+)*"
)
# Negations, modal verbs, conditions and restrictions.
_PROTECTED_WORD: Final = re.compile(
    "no|not|non|none|nor|neither|never|nothing|cannot|[a-z]+n['\u2019]t|without|shall|will|may|must"
    "|can|should|if|unless|until|except|excluding|notwithstanding|only|sole|solely|exclusive"
    "|nonexclusive|unlimited|irrevocable|revocable|perpetual|liable|or",
    re.IGNORECASE | re.ASCII,
)
_LOWERCASE_WORD: Final = re.compile("[a-z'\u2019]+")
_NAME_PARTICLE: Final = re.compile(NAME_PARTICLE_PATTERN)
_NUMERIC_WORDS: Final = {
    "phone": re.compile(r".*[0-9].*"),
    "account": re.compile(r".*[0-9].*|[A-Z]+"),
    "amount": re.compile(rf".*[0-9].*|and|{NUMBER_WORD_PATTERN}", re.IGNORECASE | re.ASCII),
}
_IDENTIFIERS: Final = {
    "email": re.compile(r"[^\x00-\x20@]+@[^\x00-\x20@]+"),
    "url": re.compile(r"(?:https?://|www\.)[!-~]+", re.IGNORECASE | re.ASCII),
}
_QUOTED_WORD: Final = re.compile('["\u201c]([a-z-]+)[,.]?(?=["\u201d])')


class Replacement(Record, frozen=True):
    """`text[start:end]` is replaced. The offsets count code points."""

    start: Uint
    end: Uint
    kind: Kind


class Redaction(Record, frozen=True):
    """An original text, and the replacements that derive the submitted text from it."""

    text: str
    replacements: tuple[Replacement, ...]

    @property
    def redacted_text(self) -> str:
        return "".join(f"[{kind.upper()}]" if kind else part for part, kind in self.split_text())

    def split_text(self) -> Iterator[tuple[str, Kind | None]]:
        """Yield the consecutive parts of `text`, each with its kind if it is replaced."""
        offset = 0
        for replacement in self.replacements:
            yield self.text[offset : replacement.start], None
            yield self.text[replacement.start : replacement.end], replacement.kind
            offset = replacement.end
        yield self.text[offset:], None


def collect_quoted_words(texts: Iterable[str]) -> set[str]:
    """Return the lowercase words that a document defines in quotation marks, such as a brand."""
    return {
        word for text in texts for term in _QUOTED_WORD.findall(text) for word in term.split("-")
    }


def is_replaceable_word(word: str, kind: Kind, quoted_words: Set[str]) -> bool:
    if kind in _IDENTIFIERS:
        return True
    if _PROTECTED_WORD.fullmatch(word):
        return False
    if kind in _NUMERIC_WORDS:
        return _NUMERIC_WORDS[kind].fullmatch(word) is not None
    return (
        not _LOWERCASE_WORD.fullmatch(word)
        or _NAME_PARTICLE.fullmatch(word) is not None
        or word in quoted_words
    )


def is_replaceable(part: str, kind: Kind, quoted_words: Set[str]) -> bool:
    if len(part) > MAX_REPLACED_LENGTH:
        return False
    if kind in _IDENTIFIERS:
        return _IDENTIFIERS[kind].fullmatch(part) is not None
    return all(is_replaceable_word(word, kind, quoted_words) for word in WORD.findall(part))


def check_replacements(redaction: Redaction, quoted_words: Set[str]) -> None:
    """Raise ValueError unless each replacement removes whole words that its kind allows."""
    words = list(WORD.finditer(redaction.text)) if redaction.replacements else []
    starts, ends = {word.start() for word in words}, {word.end() for word in words}
    previous_end = 0
    for replacement in redaction.replacements:
        start, end, kind = replacement.start, replacement.end, replacement.kind
        if not (previous_end <= start < end and start in starts and end in ends):
            raise ValueError(f"{replacement} is out of order or does not cover whole words")
        if not is_replaceable(part := redaction.text[start:end], kind, quoted_words):
            raise ValueError(f"{part!r:.300} may not be replaced as {kind=}")
        previous_end = end
