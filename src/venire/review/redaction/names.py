"""Names of organizations and people.

A capitalized word is a name unless it is known to be ordinary. A name made of ordinary words is
learned from one place that identifies it, such as a legal form, and is then found everywhere.
"""

import re
from collections import defaultdict
from collections.abc import Container, Iterable, Iterator, Sequence
from functools import cached_property
from itertools import takewhile
from typing import Final

from venire.review.redaction.replacements import Replacement
from venire.review.redaction.rules import WORD, is_ordinary_word

_MAX_NAME_WORD_COUNT: Final = 8
# The description between a party's name and its short name can hold an address.
_MAX_DEFINITION_DISTANCE: Final = 400

_LEGAL_FORM: Final = re.compile(
    r"(?i:inc|corp|ltd|l\.?l\.?[cp]|l\.?p|plc|gmbh|s\.?a\.?r\.?l|s\.p\.a|s\.r\.l|pty|pte|sdn|bhd)"
    r"|(?=[A-Z])(?i:incorporated|corporation|company|co|limited|trust|fund|bank|university"
    r"|foundation|association|institute|group|holdings|partners|partnership)"
    r"|A\.?[GB]|S\.?A|[NB]\.?V|N\.A|K\.?[GK]|SE|SAS|P\.C"
)
# Such a word precedes or follows a name, even in a title or in capitals.
_BOUNDARY_WORD: Final = re.compile(
    r"a|an|the|this|that|these|such|each|any|all|its|and|or|by|between|among|with|to|from|for|in|on"
    r"|at|as|is|are|if|no|not|shall|will|whereas|whereof|agreement|contract|exhibit|schedule|section"
    r"|dated|date|name|title|attn|attention|signature|address|source|president|chief|vice|director"
    r"|officer|secretary|counsel|manager|email|fax|tel|iban|ceo|cfo|esq|s|[\d.]+",
    re.IGNORECASE,
)
# As a short name, it states a party's role even if the full name contains it.
_ROLE: Final = re.compile(
    r"(?:company|corporation|bank|trust|fund|partner(?:ship)?|party|parties|agent|advis[eo]r|parent"
    r"|distributor|supplier|manufacturer|customer|client|consultant|contractor|buyer|(?:re)?seller"
    r"|purchaser|vendor|provider|sponsor|owner|developer|shipper|carrier|issuer|investor|lender"
    r"|borrower|landlord|tenant|executive|employe[er]|member|manager|affiliate|operator|recipient"
    r"|(?:licens|franchis|less|assign|grant|guarant|trust)(?:or|ee)|you|agreement|date|service"
    r"|product|insurance|license|marketing|technology|software)s?",
    re.IGNORECASE,
)
_PARTICLES: Final = ("of", "de", "van", "von")
_NAME_SEPARATOR: Final = re.compile(r"\s{1,3}|[-/_*]|\s?[&+]\s?|\s\(|\)\s|['\u2019][sS]\s")
_PERSON_PREFIX: Final = re.compile(
    r"(?:/[sS]/|\b(?:(?P<title>Mrs?|Ms|Dr|Prof|Miss|Sir|MRS?\.|DR\.)\.?|Dear"
    r"|[Ss]igned by|represented by|(?i:by|name|attn|attention|contact|witness)\.?\s?:))[\s_]{0,40}"
)
_PERSON_SUFFIX: Final = re.compile(
    r",? \(?(?:an individual|individually|a natural person|residing|a resident"
    r"|Esq|Jr|Ph\.?D|M\.D)\b"
)
_INITIAL: Final = re.compile(r"[A-Z]\. ")
_INITIALISM: Final = re.compile(r"\b(?!R&D|M&A|P&L|T&C)[A-Z]{1,4}&[A-Z]{1,4}\b")
_PARTY_PREFIX: Final = re.compile(r"\b(?i:between|among|and):?\s(?:\(\w\)\s)?")
_PARTY_SUFFIX: Final = re.compile(r"\.?$|,?\s(?:\(|(?:an?|and|of|with|having|whose|located)\s)")
_PREAMBLE: Final = re.compile(
    r"(?i)\b(?:made|entered|dated|agreement|is)\b.{0,300}?\b(?=between|among)"
)
# The first term that is defined after a name, or after its description.
_PARTY_DEFINITION: Final = re.compile(
    r"[., ]{0,3}(?:(?:an?|with|having|whose|located) [^()\"\u201c]{0,350})?"
    r'\([^()"\u201c]{0,40}["\u201c](?P<term>[^"\u201d]{2,40})["\u201d]'
)
_INSTITUTIONS: Final = ("bank", "university", "institute", "college", "city", "town", "county")
_QUOTED_TERM: Final = re.compile('["\u201c]([a-z-]+)[,.]?(?=["\u201d])')
_SHORT_NAME: Final = re.compile(
    r'["\u201c(]([^\s"\u201c\u201d()][^"\u201c\u201d()]{0,40})["\u201d)]'
)


class _Words:
    def __init__(self, text: str) -> None:
        self.text = text
        self.matches = list(WORD.finditer(text))
        self.words = [match[0] for match in self.matches]
        self.keys = [word.casefold() for word in self.words]

    @cached_property
    def indices_by_start(self) -> dict[int, int]:
        return {match.start(): index for index, match in enumerate(self.matches)}

    @cached_property
    def indices_by_end(self) -> dict[int, int]:
        return {match.end(): index for index, match in enumerate(self.matches)}

    def get_separator(self, index: int) -> str:
        """Return the text between the words at `index - 1` and `index`."""
        return self.text[self.matches[index - 1].end() : self.matches[index].start()]

    def is_joined(self, index: int) -> bool:
        """Return whether the words at `index - 1` and `index` can belong to one name."""
        if not 0 < index < len(self.words):
            return False
        separator = self.get_separator(index)
        if _LEGAL_FORM.fullmatch(self.words[index]) and not _ROLE.fullmatch(self.words[index]):
            separator = separator.lstrip(".,") or " "
        elif len(self.words[index - 1].rpartition(".")[2]) == 1:
            separator = separator.removeprefix(".")
        return _NAME_SEPARATOR.fullmatch(separator) is not None

    def is_middle_initial(self, index: int) -> bool:
        return (
            self.is_joined(index)
            and self.is_joined(index + 1)
            and _INITIAL.match(self.text, self.matches[index].start()) is not None
        )

    def is_name_word(self, index: int) -> bool:
        word = self.words[index]
        start, end = self.matches[index].span()
        is_initial = self.text.startswith(".", start + 1) or self.text.startswith("&", end)
        return (is_initial and word.isupper()) or not (
            word.islower() or _BOUNDARY_WORD.fullmatch(word)
        )

    def find_name_start(self, last_index: int, particles: Container[str] = _PARTICLES) -> int:
        start = last_index
        while self.is_joined(start) and last_index - start < _MAX_NAME_WORD_COUNT:
            if self.is_name_word(start - 1):
                start -= 1
            elif (self.keys[start - 1] in particles or self.keys[start - 1].isdigit()) and (
                self.is_joined(start - 1) and self.is_name_word(start - 2)
            ):
                start -= 2
            else:
                break
        return start + (self.keys[start] == "of")

    def find_name_stop(self, start: int) -> int:
        indices = range(start, min(start + _MAX_NAME_WORD_COUNT, len(self.words)))
        for index in indices:
            if not self.is_name_word(index) or (
                index > start and (not self.is_joined(index) or "(" in self.get_separator(index))
            ):
                return index
        return indices.stop


class NameFinder:
    def __init__(self, texts: Sequence[str], known_names: Iterable[str]) -> None:
        terms = (term for text in texts for term in _QUOTED_TERM.findall(text))
        self._quoted_words = {word for term in terms for word in term.split("-")}
        self._lowercase_words = {
            word for text in texts for word in WORD.findall(text) if word.islower()
        }
        # The case-folded words of each name, and by first word the lengths that occur.
        self._names: set[tuple[str, ...]] = set()
        self._lengths: defaultdict[str, set[int]] = defaultdict(set)
        for name in known_names:
            self._add_name(_Words(name).keys)
        for words in map(_Words, texts):
            for start, stop in (*self._find_organizations(words), *_find_parties(words)):
                self._learn_name(words, start, stop)
            self._learn_people(words)

    def find_names(self, text: str) -> Iterator[Replacement]:
        for match in _INITIALISM.finditer(text):
            yield Replacement(*match.span(), "name")
        words = _Words(text)
        flags = [self._can_start_name(word) and self._is_unknown(word) for word in words.words]
        for index in [index for index, flag in enumerate(flags) if flag]:
            for other in (index - 1, index + 1):
                if words.is_joined(max(index, other)) and self._is_name_part(words, other, index):
                    flags[other] = True
            # An initial joins a known part of a name to its other part, however ordinary.
            for step in (-1, 1):
                if words.is_middle_initial(index + step) and words.is_name_word(index + 2 * step):
                    flags[index + step] = flags[index + 2 * step] = True
        for index, key in enumerate(words.keys):
            flags[index] |= key.endswith((".com", ".net", ".org"))
            for length in (
                self._lengths.get(key, ()) if self._can_start_name(words.words[index]) else ()
            ):
                if (name := tuple(words.keys[index : index + length])) in self._names:
                    flags[index : index + length] = [True] * len(name)
        start = 0
        for index in (index for index, flag in enumerate(flags) if flag):
            if not (words.is_joined(index) and flags[index - 1]):
                start = words.matches[index].start()
            if not (words.is_joined(index + 1) and flags[index + 1]):
                yield Replacement(start, words.matches[index].end(), "name")

    def _can_start_name(self, word: str) -> bool:
        return not (word.islower() and word.isalpha()) or word in self._quoted_words

    def _is_unknown(self, word: str) -> bool:
        key = word.casefold().lstrip("0123456789.")
        return not all(
            sum(map(str.isalpha, part)) < 2 or is_ordinary_word(part) for part in key.split(".")
        )

    def _is_name_part(self, words: _Words, index: int, name_index: int) -> bool:
        """Return whether an ordinary word next to a name continues it, as "Mark" or "Baker" do."""
        return (
            len(words.words[index]) > 1
            and not (words.words[index] + words.words[name_index]).isupper()
            and words.is_name_word(index)
            and words.keys[index] not in self._lowercase_words
            and not _ROLE.fullmatch(words.keys[index])
        )

    def _add_name(self, keys: Sequence[str]) -> None:
        if keys:
            self._names.add(tuple(keys))
            self._lengths[keys[0]].add(len(keys))

    def _find_organizations(self, words: _Words) -> Iterator[tuple[int, int]]:
        for index, word in enumerate(words.words):
            if words.keys[index] in _INSTITUTIONS and words.keys[index + 1 : index + 2] == ["of"]:
                if (stop := words.find_name_stop(index + 2)) > index + 2:
                    yield index, stop
            elif _LEGAL_FORM.fullmatch(word) and words.is_joined(index):
                start = words.find_name_start(index)
                while words.is_joined(start) and words.words[start - 1] in self._quoted_words:
                    start -= 1
                # "A Delaware Corporation" describes a party.
                if words.keys[start - 1 : start] not in (["a"], ["an"]):
                    yield start, index + 1
                    if start < index:
                        yield words.find_name_start(index, (*_PARTICLES, "and")), index + 1

    def _learn_people(self, words: _Words) -> None:
        """Learn the names that a title, a signature line or a description marks as a person's."""
        for match in _PERSON_PREFIX.finditer(words.text):
            if (start := words.indices_by_start.get(match.end())) is not None:
                stop = words.find_name_stop(start)
                self._learn_name(words, start, stop)
                # A signature block runs on into a job title.
                if stop > start + 2 and len(words.words[start + 1]) > 1:
                    self._learn_name(words, start, start + 2)
                if match["title"] and stop > start:
                    self._add_name(words.keys[stop - 1 : stop])
                    self._add_name(words.keys[start - 1 : stop])
        for match in _PERSON_SUFFIX.finditer(words.text):
            index = words.indices_by_end.get(match.start())
            if index is not None and words.is_name_word(index):
                self._learn_name(words, words.find_name_start(index), index + 1)

    def _learn_name(self, words: _Words, start: int, stop: int) -> None:
        keys = words.keys[start:stop]
        if len(keys) < 2:
            return
        self._add_name(keys)
        core = list(
            takewhile(lambda word: not _LEGAL_FORM.fullmatch(word), words.words[start:stop])
        )
        if len(core) > 1 or (core and (self._is_unknown(core[0]) or not core[0].isalpha())):
            self._add_name(keys[: len(core)])
        offset = words.matches[stop - 1].end()
        definition = words.text[offset : offset + _MAX_DEFINITION_DISTANCE]
        for term in _SHORT_NAME.findall(definition):
            if _is_short_name(term, keys):
                self._add_name(_Words(term).keys)
        if match := _PARTY_DEFINITION.match(definition):
            term_keys = _Words(match["term"]).keys
            if term_keys and not _ROLE.fullmatch(term_keys[-1]):
                self._add_name(term_keys)


def _find_parties(words: _Words) -> Iterator[tuple[int, int]]:
    """Yield the index ranges of the names that a preamble lists."""
    if preamble := _PREAMBLE.search(words.text):
        for match in _PARTY_PREFIX.finditer(words.text, preamble.end()):
            if (start := words.indices_by_start.get(match.end())) is not None:
                stop = words.find_name_stop(start)
                if _PARTY_SUFFIX.match(words.text, words.matches[stop - 1].end()):
                    yield start, stop


def _is_short_name(term: str, name_keys: list[str]) -> bool:
    """Return whether a defined term consists of a name's words, or abbreviates the name."""
    keys = _Words(term).keys
    if not keys or len(term) < 2 or all(map(_ROLE.fullmatch, keys)):
        return False
    if set(keys) <= set(name_keys):
        return True
    letters = iter("".join(name_keys))
    return term.isupper() and all(letter in letters for letter in "".join(keys).replace(".", ""))
