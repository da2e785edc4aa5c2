"""Names of organizations, people, products and places.

The recognizer reads the first occurrence of each capitalized phrase and rare word. A name that it
finds there, with its legal form and the short name that the text defines, is then found everywhere.
"""

import re
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import groupby
from typing import Final

from venire.review.redaction.public_terms import (
    GIVEN_NAME_JURISDICTIONS,
    JURISDICTIONS,
    ROLE,
    is_defined_party,
    is_public_term,
)
from venire.review.redaction.replacements import Replacement
from venire.review.redaction.rules import WORD, is_in_class, is_ordinary_word, is_proper_noun
from venire.review.structure import is_heading

# On each side of a phrase. The recognizer's time is proportional to it.
_CONTEXT_WORD_COUNT: Final = 6
# Such an excerpt fits the recognizer's input at four tokens a word.
_MAX_EXCERPT_WORD_COUNT: Final = 128
_MAX_NAME_WORD_COUNT: Final = 8
# The recognizer was trained on news, and misses more names in the wording of a contract.
_NEUTRAL_SENTENCE: Final = "We spoke to {} yesterday."
_QUOTED_TERM: Final = re.compile('["\u201c]([^"\u201c\u201d]{1,60})["\u201d]')

_LEGAL_FORM: Final = re.compile(
    r"(?i:inc|corp|ltd|l\.?l\.?[cp]|l\.?p|plc|gmbh|s\.?a\.?r\.?l|s\.p\.a|s\.r\.l|pty|pte|sdn|bhd)"
    r"|A\.?G|S\.?A|[NB]\.?V|N\.A|K\.?[GK]"
)
# These also occur in prose, so they only continue a name.
_NAME_ENDING: Final = re.compile(
    "incorporated|corporation|company|co|limited|trust|fund|group|holdings|partners|i{1,3}"
)
_NAME_SEPARATOR: Final = re.compile(r"\s{1,3}|[-/_*]|\s?[&+]\s?|\s\(|\)\s|['\u2019](?:[sS]\s)?")
# The recognizer misses many names with an ampersand or a digit, and domains.
_IRREGULAR_NAME: Final = re.compile(
    r"\b(?!R&D|M&A|P&L|T&C)[A-Z]{1,4}&[A-Z]{1,4}\b|\b[\w-]{1,63}\.(?i:com|net|org)\b"
    r"|(?<![\w.-])(?:[A-Za-z][\w-]{0,62}\.){0,3}[A-Za-z][\w-]{2,62}(?:\.(?:com?|org|ac))?"
    r"\.(?:(?!of|to|or|an|on|if)[a-z]{2}|app|biz|dev|edu|info|tech|xyz|cloud|online)(?![\w-])"
    r"|(?<![\w.$/-])(?![2-5][DG]\b)\d(?:[A-Z]\b(?![.(-]\w)|-(?!Day|Week|Month|Year|Hour)[A-Z][a-z]+\b(?!-\d))"
)
# The recognizer reads only the Latin script.
_FOREIGN_LETTER: Final = re.compile(r"[^\W\d\x00-\u036f\u1e00-\u1eff]")
_REFERENCE: Final = re.compile(
    r"(?i)\b(?:section|clause|article|paragraph|exhibit|schedule|annex|appendix|attachment|form|rule"
    r"|item|phase|part|table)s?\b(?:[ ,]|and|or|\d\w{0,2}+){1,12}$"
)
_ENUMERATORS: Final = re.compile(r"(?:(?:\d[\d.]{0,12}|\(?\w{1,4}[.)]|\u2022) ?){1,3}")
# What follows the subject of a sentence, or an entry in a list of parties.
_PREDICATE: Final = re.compile(
    r"\.? (?:shall|will|may|must|hereby|agrees|is (?:an?|the))\b"
    r"|\.?, (?:an?|whose|incorporated|registered)\b"
)
_LAW_PREFIX: Final = re.compile(r"\blaws? of(?: the(?: \w+ of)?)?$")
# The first term that is defined after a name, or after its description.
_DEFINITION: Final = re.compile(
    r"[., ]{0,3}(?:(?:an?|with|having|whose|located) (?:[^()\"\u201c]|\([^()\"\u201c]*\)){0,350})?"
    r'\((?:[^()"\u201c]{0,60}["\u201c](?P<term>[^"\u201d]{2,40})["\u201d]|(?P<bare_term>[\w&]{2,20})\))'
)


class _Words:
    def __init__(self, text: str) -> None:
        self.text = text
        self.matches = list(WORD.finditer(text))
        self.words = [match[0] for match in self.matches]
        self.keys = [word.casefold() for word in self.words]

    def is_joined(self, index: int) -> bool:
        """Return whether the words at `index - 1` and `index` can belong to one name."""
        if not 0 < index < len(self.words):
            return False
        separator = self.text[self.matches[index - 1].end() : self.matches[index].start()]
        if _LEGAL_FORM.fullmatch(self.words[index]):
            separator = separator.lstrip(".,") or " "
        elif len(self.words[index - 1].rpartition(".")[2]) == 1:
            separator = separator.removeprefix(".")
        return _NAME_SEPARATOR.fullmatch(separator) is not None

    def is_name_word(self, index: int) -> bool:
        word = self.words[index]
        if len(word) == 1 and word.islower():
            return self.text.startswith("-", self.matches[index].end())
        return not (word.isdigit() or (word.islower() and is_ordinary_word(word)))

    def names_law(self, indices: range) -> bool:
        """Return whether the words at `indices` stand as in "PRC Law" or "laws of Peru"."""
        preceding_text = " ".join(self.keys[max(indices.start - 5, 0) : indices.start])
        next_keys = self.keys[indices.stop : indices.stop + 1]
        return bool(_LAW_PREFIX.search(preceding_text)) or next_keys in (["law"], ["laws"], ["act"])

    def group_indices(self, indices: Iterable[int]) -> Iterator[range]:
        """Yield the longest runs of joined words among the ascending `indices`."""
        run = range(0)
        for index in indices:
            if run and (index != run.stop or not self.is_joined(index)):
                yield run
                run = range(0)
            run = range(run.start if run else index, index + 1)
        if run:
            yield run


class NameFinder:
    def __init__(self, texts: Sequence[str], known_names: Iterable[str]) -> None:
        all_words = list(map(_Words, texts))
        self._lowercase_words = {
            word for item in all_words for word in item.words if word.islower()
        }
        # The case-folded words of each name, and by first word the lengths that occur.
        self._names: set[tuple[str, ...]] = set()
        self._lengths: defaultdict[str, set[int]] = defaultdict(set)
        self._rare_name_words: set[str] = set()
        # The names of several words that were recognized in capitals.
        self.uppercase_names: list[str] = []
        for name in known_names:
            self._add_name(_Words(name).keys)
        for words, indices, label in _recognize_entities(all_words, self._lowercase_words):
            if self._is_confidential(words, indices, label):
                self._learn_name(words, indices)
                parts = words.words[indices.start : indices.stop]
                if label in ("ORG", "PER") and parts[1:] and all(map(_is_uppercase_noun, parts)):
                    self.uppercase_names.append(" ".join(parts))
        for words in all_words:
            for indices in (*_find_companies(words), *_find_jurisdiction_names(words)):
                self._learn_name(words, indices)

    def find_names(self, text: str) -> Iterator[Replacement]:
        words, indices = _Words(text), set[int]()
        for index, key in enumerate(words.keys):
            if _FOREIGN_LETTER.search(key) and len(key) > 1 and not words.words[index].islower():
                indices.add(index)
            for length in self._lengths.get(key, ()):
                name_indices = range(len(words.keys))[index : index + length]
                if tuple(words.keys[index : index + length]) in self._names and (
                    words.is_name_word(index) or words.is_name_word(name_indices[-1])
                ):
                    indices.update(name_indices)
            # A line's end can hyphenate a word of a name.
            if words.text.startswith("-", words.matches[index].end()) and (
                "".join(words.keys[index : index + 2]) in self._rare_name_words
            ):
                indices.update(range(len(words.keys))[index : index + 2])
        for run in words.group_indices(sorted(indices)):
            yield Replacement(words.matches[run[0]].start(), words.matches[run[-1]].end(), "name")
        for match in _IRREGULAR_NAME.finditer(text):
            if not _REFERENCE.search(text, max(match.start() - 40, 0), match.start()):
                yield Replacement(*match.span(), "name")

    def _is_confidential(self, words: _Words, indices: range, label: str) -> bool:
        keys = words.keys[indices.start : indices.stop]
        # A surname can be a public term, as in "Margaret Court".
        if label == "PER" and len(keys) > 1 and keys[-1] != "act" and not ROLE.fullmatch(keys[-1]):
            return True
        if label == "ORG" and is_defined_party(keys, _read_defined_term(words, indices[-1])):
            return True
        if is_public_term(keys) or (words.names_law(indices) and label in ("LOC", "MISC")):
            return False
        if all(words.words[index].islower() for index in indices):
            return label in ("ORG", "PER")
        if len(keys) == 1 and is_ordinary_word(keys[0]):
            return label != "MISC" and keys[0] not in self._lowercase_words
        return True

    def _add_name(self, keys: Sequence[str]) -> None:
        if keys:
            self._names.add(tuple(keys))
            self._lengths[keys[0]].add(len(keys))
            self._rare_name_words.update(key for key in keys if not is_ordinary_word(key))

    def _learn_name(self, words: _Words, indices: range) -> None:
        start, stop = indices.start, indices.stop
        while words.is_joined(stop) and words.is_name_word(stop) and _is_ending(words.words[stop]):
            stop += 1
        if stop - start > 1 and (
            is_in_class(words.words[start], "condition_word")
            or (
                _is_ending(words.words[stop - 1])
                and _starts_list_item(words, start)
                and not _is_subject(words, range(start, stop))
            )
        ):
            start += 1
        keys = words.keys[start:stop]
        self._add_name(keys)
        core = [word.casefold() for word in words.words[start:stop] if not _is_ending(word)]
        if core and not is_public_term(core) and (len(core) > 1 or not is_ordinary_word(core[0])):
            self._add_name(core)
        term = _read_defined_term(words, stop - 1)
        if term and not is_public_term(term) and _is_short_name(term, keys):
            self._add_name(term)


def _read_defined_term(words: _Words, index: int) -> list[str]:
    """Return the case-folded words of the term that is defined after the word at `index`."""
    match = _DEFINITION.match(words.text, words.matches[index].end())
    term = _Words(match["term"] or match["bare_term"]).keys if match else []
    return term[1:] if term[:1] == ["the"] else term


def _is_uppercase_noun(word: str) -> bool:
    return word.isupper() and not is_in_class(
        word, "prose_word", "protected_word", "operative_word", "condition_word"
    )


def _is_ending(word: str) -> bool:
    return bool(_LEGAL_FORM.fullmatch(word) or _NAME_ENDING.fullmatch(word.casefold()))


def _is_short_name(term: list[str], name: list[str]) -> bool:
    """Return whether a defined term is coined, consists of a name's words, or is its initials."""
    return not ROLE.fullmatch(term[-1]) and (
        not all(map(is_ordinary_word, term))
        or set(term) <= set(name)
        or "".join(key[0] for key in name if key not in ("of", "and")).startswith(term[0])
    )


def _find_companies(words: _Words) -> Iterator[range]:
    """Yield the capitalized words that end in a legal form."""
    for index, word in enumerate(words.words):
        start = index
        while (
            _LEGAL_FORM.fullmatch(word)
            and index - start < _MAX_NAME_WORD_COUNT
            and words.is_joined(start)
            and words.is_name_word(start - 1)
            and not _is_prose(words, start - 1)
        ):
            start -= 1
        if start < index:
            yield range(start, index + 1)


def _find_jurisdiction_names(words: _Words) -> Iterator[range]:
    """Yield each party such as "Virginia Washington", which the recognizer does not read."""
    for index, key in enumerate(words.keys[:-1]):
        if (
            key in GIVEN_NAME_JURISDICTIONS
            and words.keys[index + 1] in JURISDICTIONS
            and words.text[words.matches[index].end() : words.matches[index + 1].start()] == " "
            and any(map(ROLE.fullmatch, _read_defined_term(words, index + 1)))
        ):
            yield range(index, index + 2)


def _is_prose(words: _Words, index: int) -> bool:
    """Return whether a word's capital may only mark a sentence's start, or a text in capitals."""
    word = words.words[index]
    return not is_proper_noun(words.matches[index]) and (
        is_in_class(word, "prose_word", "protected_word", "condition_word")
        or word.casefold() in ("the", "and", "of", "for", "between", "whereas", "agreement")
        or (index == 0 and is_ordinary_word(word))
        or _starts_list_item(words, index)
    )


def _starts_list_item(words: _Words, index: int) -> bool:
    """Tell the verb of "(a) Inform Quillon Ltd" from the name in "(1) Clear Power Ltd"."""
    word, next_word = words.words[index : index + 2]
    return (
        is_ordinary_word(word)
        and not (is_ordinary_word(next_word) or _LEGAL_FORM.fullmatch(next_word))
        and _ENUMERATORS.fullmatch(words.text, 0, words.matches[index].start()) is not None
    )


def _is_subject(words: _Words, indices: range) -> bool:
    """Return whether the name that starts a list's item is no object, so that it has no verb."""
    if _PREDICATE.match(words.text, words.matches[indices[-1]].end()):
        return True
    # A lowercase label can continue a sentence, as in '(a) Appoint Quillon Ltd (the "Agent")'.
    term = [] if words.words[0].islower() else _read_defined_term(words, indices[-1])
    return bool(term) and (
        ROLE.fullmatch(term[-1]) is not None
        or set(term) <= set(words.keys[indices.start : indices.stop])
    )


def _recognize_entities(
    all_words: Sequence[_Words], lowercase_words: set[str]
) -> Iterator[tuple[_Words, range, str]]:
    """Yield the indices of each entity's words, and its label."""
    # Verifiers import this package too, and a client install lacks the recognizer's dependencies.
    from venire.review.redaction.recognizer import tag_entities

    excerpts = list(_select_excerpts(all_words, lowercase_words))
    # An excerpt keeps the punctuation before its first word and after its last.
    offsets = [words.matches[item.start - 1].end() if item.start else 0 for words, item in excerpts]
    texts = [
        words.text[
            offset : words.matches[item.stop].start() if item.stop < len(words.words) else None
        ]
        for (words, item), offset in zip(excerpts, offsets, strict=True)
    ]
    for (words, excerpt), offset, tags in zip(excerpts, offsets, tag_entities(texts), strict=True):
        labels = {
            index: label
            for index in excerpt
            if (label := tags.get(words.matches[index].start() - offset))
        }
        for run in words.group_indices(labels):
            is_cut = (run.start == excerpt.start and words.is_joined(run.start)) or (
                run.stop == excerpt.stop and words.is_joined(run.stop)
            )
            if not is_cut and (indices := list(filter(words.is_name_word, run))):
                yield words, range(indices[0], indices[-1] + 1), labels[indices[0]]


def _may_be_name(keys: Sequence[str], lowercase_words: set[str]) -> bool:
    is_common_word = len(keys) == 1 and keys[0] in lowercase_words and is_ordinary_word(keys[0])
    # "Acme Agreement" is public as a whole, and "Bank of America" word by word.
    is_public = is_public_term(keys) and all(is_public_term([key]) for key in keys)
    return not (is_common_word or is_public)


def _is_proper_phrase(phrase: str) -> bool:
    """Return whether `phrase` is a rare capitalized word, or two or three capitalized words."""
    words = phrase.split()
    return (
        len(words) <= 3
        and all(word[0].isupper() and not word.isupper() for word in words)
        and (len(words) > 1 or not any(map(is_ordinary_word, WORD.findall(phrase))))
    )


def _select_excerpts(
    all_words: Sequence[_Words], lowercase_words: set[str]
) -> Iterator[tuple[_Words, range]]:
    terms = (term for words in all_words for term in _QUOTED_TERM.findall(words.text))
    # The phrases that the recognizer has read in the text, and in _NEUTRAL_SENTENCE.
    read_phrases, probed_phrases = set(), {tuple(_Words(term).keys) for term in terms}
    for words in all_words:
        indices: set[int] = set()
        # A signature line resembles a heading.
        is_title = is_heading(words.text) and not re.search(":|/[sS]/", words.text)
        for run in words.group_indices(filter(words.is_name_word, range(len(words.words)))):
            keys = tuple(words.keys[run.start : run.stop])
            if not _may_be_name(keys, lowercase_words):
                continue
            if keys not in read_phrases:
                read_phrases.add(keys)
                start, stop = run.start - _CONTEXT_WORD_COUNT, run.stop + _CONTEXT_WORD_COUNT
                indices.update(range(max(start, 0), min(stop, len(words.words))))
            if run[1:] and _is_ending(words.words[run[-1]]) and _starts_list_item(words, run.start):
                continue
            phrase = words.text[words.matches[run.start].start() : words.matches[run[-1]].end()]
            if (
                keys not in probed_phrases
                and _is_proper_phrase(phrase)
                and not (is_title or words.names_law(run))
            ):
                probed_phrases.add(keys)
                sentence = _Words(_NEUTRAL_SENTENCE.format(phrase))
                yield sentence, range(len(sentence.words))
        for _, group in groupby(enumerate(sorted(indices)), lambda item: item[1] - item[0]):
            first, *others = (index for _, index in group)
            excerpt = range(first, first + 1 + len(others))
            # Consecutive parts overlap by a name's length.
            for offset in range(0, len(excerpt), _MAX_EXCERPT_WORD_COUNT - _MAX_NAME_WORD_COUNT):
                yield words, excerpt[offset : offset + _MAX_EXCERPT_WORD_COUNT]
