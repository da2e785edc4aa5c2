"""Selection of the replacements for the texts of one document."""

import re
from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator, Set
from typing import Final

from venire.review.errors import RedactionError
from venire.review.redaction.names import NameFinder
from venire.review.redaction.patterns import find_formatted_values
from venire.review.redaction.replacements import (
    MAX_REPLACED_LENGTH,
    WORD,
    Redaction,
    Replacement,
    collect_quoted_words,
    is_replaceable,
    is_replaceable_word,
)

_WHITESPACE: Final = re.compile(r"[^\S ]")


def redact_texts(texts: Iterable[str], *, names: Iterable[str] = ()) -> list[Redaction]:
    """Return the redaction of each text, whose `redacted_text` is the one to submit.

    Pass the texts of a document together, because a name that one of them identifies is replaced in
    all. `names` are replaced in addition, wherever they are capitalized. RedactionError is raised
    if one of them would remain as it is written.
    """
    if isinstance(texts, str) or isinstance(names, str):
        raise ValueError("texts and names must each be an iterable of strings, not one string")
    texts, names = list(texts), list(filter(str.strip, names))
    # The offsets stay the same.
    spaced_texts = [_WHITESPACE.sub(" ", text) for text in texts]
    finder = NameFinder(spaced_texts, names)
    quoted_words = collect_quoted_words(texts)
    redactions = []
    for text, spaced_text in zip(texts, spaced_texts, strict=True):
        candidates = [*find_formatted_values(spaced_text), *finder.find_names(spaced_text)]
        replacements = (
            item
            for item in _resolve_candidates(text, candidates, quoted_words)
            if is_replaceable(text[item.start : item.end], item.kind, quoted_words)
        )
        redactions.append(Redaction(text, tuple(replacements)))
    for name in names:
        _check_removed(name, redactions)
    return redactions


def _check_removed(name: str, redactions: list[Redaction]) -> None:
    pattern = re.compile(rf"(?<!\w){re.escape(name)}(?!\w)")
    for number, redaction in enumerate(redactions, start=1):
        if any(pattern.search(part) for part, kind in redaction.split_text() if kind is None):
            raise RedactionError(
                f"{name=} cannot be replaced in clause {number}, because verifiers reject the "
                "removal of lowercase words, negations and modal verbs: edit a copy of the document"
            )


def _resolve_candidates(
    text: str, candidates: list[Replacement], quoted_words: Set[str]
) -> Iterator[Replacement]:
    """Assign each word to the first candidate that may replace it, and join adjacent words."""
    words = list(WORD.finditer(text)) if candidates else []
    owners: dict[int, Replacement] = {}
    for candidate in candidates:
        first_index = bisect_right(words, candidate.start, key=re.Match.end)
        for index in range(first_index, bisect_left(words, candidate.end, key=re.Match.start)):
            if is_replaceable_word(words[index][0], candidate.kind, quoted_words):
                owners.setdefault(index, candidate)
    start = None
    for index, owner in sorted(owners.items()):
        start = words[index].start() if start is None else start
        if owners.get(index + 1) != owner or words[index + 1].end() - start > MAX_REPLACED_LENGTH:
            yield Replacement(start, words[index].end(), owner.kind)
            start = None
