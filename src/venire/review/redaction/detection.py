"""Selection of the replacements for the texts of one document."""

import re
from collections.abc import Iterable, Iterator
from itertools import groupby, takewhile
from typing import Final

from venire.review.errors import RedactionError
from venire.review.redaction.names import NameFinder
from venire.review.redaction.patterns import find_formatted_values
from venire.review.redaction.replacements import Redaction, Replacement
from venire.review.redaction.rules import (
    IDENTIFIERS,
    LETTER,
    MAX_REPLACED_LENGTH,
    WORD,
    ClauseWords,
    ReplacementRules,
)
from venire.review.structure import SUPERSCRIPT_DIGITS

# A footnote mark ends a value, as a space does.
_WHITESPACE: Final = re.compile(rf"[^\S ]|[{SUPERSCRIPT_DIGITS}]")


def redact_texts(texts: Iterable[str], *, names: Iterable[str] = ()) -> list[Redaction]:
    """Return the redaction of each text, whose `redacted_text` is the one to submit.

    Pass the texts of a document together, because a name that one of them identifies is replaced in
    all. `names` are replaced in addition, in any case, except as ordinary lowercase words.
    RedactionError is raised if one of them would remain, or a name that was recognized in capitals.

    This needs the extra `review`, and downloads the recognizer's model on its first use.
    """
    if isinstance(texts, str) or isinstance(names, str):
        raise ValueError("texts and names must each be an iterable of strings, not one string")
    texts, names = list(texts), list(filter(str.strip, names))
    # The offsets stay the same.
    spaced_texts = [_WHITESPACE.sub(" ", text) for text in texts]
    finder = NameFinder(spaced_texts, names)
    clauses = list(map(ClauseWords, texts))
    candidates = [
        [*values, *_find_hyphenated_names(text, names), *finder.find_names(text)]
        for text, values in zip(spaced_texts, find_formatted_values(spaced_texts), strict=True)
    ]
    redactions: list[Redaction] = []
    # The names of the first pass become replaceable in sentences in capitals.
    for _ in range(2):
        rules = ReplacementRules(redactions)
        redactions = [
            Redaction(clause.text, tuple(_resolve_candidates(clause, items, rules)))
            for clause, items in zip(clauses, candidates, strict=True)
        ]
    for name in names:
        _check_hyphenated_name_removed(name, redactions)
    for name in (*names, *finder.uppercase_names):
        _check_removed(name, redactions)
    return redactions


def compile_name_pattern(name: str) -> re.Pattern[str]:
    """Match the words of `name` in any case, with any punctuation between them.

    A line's end can put a hyphen inside a word.
    """
    words = r"[\W_]+".join("-?".join(map(re.escape, word)) for word in WORD.findall(name) or [name])
    return re.compile(rf"(?<!{LETTER}){words}(?!{LETTER})", re.IGNORECASE)


def _find_hyphenated_names(text: str, names: Iterable[str]) -> Iterator[Replacement]:
    for name in names if "-" in text else ():
        for match in compile_name_pattern(name).finditer(text):
            is_hyphenated = len(WORD.findall(match[0])) > max(len(WORD.findall(name)), 1)
            if is_hyphenated and (name.islower() or not match[0].islower()):
                yield Replacement(*match.span(), "name")


def _check_hyphenated_name_removed(name: str, redactions: list[Redaction]) -> None:
    """The "look" of "Over-look" is an ordinary word, which no replacement may remove."""
    for number, redaction in enumerate(redactions, start=1):
        for match in _find_hyphenated_names(redaction.text, [name]):
            for word in WORD.finditer(redaction.text, match.start, match.end):
                if not any(
                    item.start <= word.start() < item.end for item in redaction.replacements
                ):
                    raise RedactionError(
                        f"{name=} cannot be replaced in clause {number}, where a hyphen makes "
                        f"{word[0]!r} an ordinary word: review a copy without that hyphenation"
                    )


def _check_removed(name: str, redactions: list[Redaction]) -> None:
    pattern = compile_name_pattern(name)
    for number, redaction in enumerate(redactions, start=1):
        for part in (part for part, kind in redaction.split_text() if kind is None):
            # The name "Apple" does not cover the fruit.
            if any(name.islower() or not item.islower() for item in pattern.findall(part)):
                raise RedactionError(
                    f"{name=} cannot be replaced in clause {number}, because verifiers reject the "
                    "removal of negations, and of ordinary words that case does not mark as a "
                    "name: in a copy of the document, write it with only initial capitals"
                )


def _resolve_candidates(
    clause: ClauseWords, candidates: list[Replacement], rules: ReplacementRules
) -> Iterator[Replacement]:
    """Assign each word to the first candidate that may replace it, and join adjacent words."""
    owners: dict[int, Replacement] = {}
    for candidate in candidates:
        words, kind = clause.list_words(candidate.start, candidate.end), candidate.kind
        if kind in IDENTIFIERS:
            # An identifier is one replacement, and ends before any word of the sentence around it.
            words = list(takewhile(lambda word: word.start() not in owners, words))
            while words and not rules.is_replaceable(
                clause, words[0].start(), words[-1].end(), kind
            ):
                words.pop()
        else:
            words = [word for word in words if rules.is_replaceable(clause, *word.span(), kind)]
        for word in words:
            owners.setdefault(word.start(), candidate)
    for owner, group in groupby(clause.matches, lambda word: owners.get(word.start())):
        if owner is not None:
            first_word, *other_words = group
            start, end = first_word.span()
            for word in other_words:
                if word.end() - start > MAX_REPLACED_LENGTH:
                    yield Replacement(start, end, owner.kind)
                    start = word.start()
                end = word.end()
            yield Replacement(start, end, owner.kind)
