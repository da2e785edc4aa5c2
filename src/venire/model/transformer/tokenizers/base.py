"""The steps that every tokenizer shares: literal tokens, and the offsets of tokens in the text."""

import re
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Iterator
from functools import lru_cache
from itertools import accumulate
from typing import AnyStr, Final, NamedTuple, TypeAlias

from venire.model.transformer.tokenizers.tables import TokenizerTables

# A token's ID, and its start and end as indices of characters.
Piece: TypeAlias = tuple[int, int, int]
# The pieces of recent short words take at most 4 MB.
_MAX_CACHED_WORD_LENGTH: Final = 16
_CACHED_WORD_COUNT: Final = 2048


class LocatedToken(NamedTuple):
    token_id: int
    # Byte offsets of whole characters, which several tokens may share.
    start: int
    end: int
    is_word_start: bool


class Tokenizer(ABC):
    """Any bytes have tokens. Those that are not valid UTF-8 are dropped before offsets count."""

    def __init__(self, tables: TokenizerTables) -> None:
        self._token_ids = {token: index for index, token in enumerate(tables.vocabulary)}
        self.start_id = self._token_ids[tables.start_token]
        self.end_id = self._token_ids[tables.end_token]
        self._unknown_id = self._token_ids[tables.unknown_token]
        self._literal_pattern = re.compile("|".join(escape_literals(tables.literal_tokens)))

    def encode_text(self, text: bytes) -> list[int]:
        """Return the IDs of all tokens of `text`, between the start token and the end token."""
        token_ids = [self.start_id]
        for _, part, literal in self._split_literals(text.decode(errors="ignore")):
            token_ids += self._list_token_ids(self._normalize_text(part))
            if literal:
                token_ids.append(self._token_ids[literal[0]])
        return [*token_ids, self.end_id]

    def locate_tokens(self, data: bytes) -> list[LocatedToken]:
        """Return the tokens of `data`, without the start token and the end token."""
        text, tokens = data.decode(errors="ignore"), []
        offsets = list(accumulate(map(len, map(str.encode, text)), initial=0))
        for index, part, literal in self._split_literals(text):
            # For each normalized character, the offsets of its source.
            starts, ends, results = [], [], []
            for unit in self._split_units(part):
                results.append(result := self._normalize_text(unit))
                starts += [offsets[index]] * len(result)
                index += len(unit)
                ends += [offsets[index]] * len(result)
            starts.append(offsets[index])
            for pieces in self._encode_words("".join(results)):
                tokens += [
                    LocatedToken(
                        token_id,
                        starts[start],
                        ends[end - 1] if start < end else starts[start],
                        piece_index == 0,
                    )
                    for piece_index, (token_id, start, end) in enumerate(pieces)
                ]
            if literal:
                start, end = offsets[literal.start()], offsets[literal.end()]
                tokens.append(LocatedToken(self._token_ids[literal[0]], start, end, True))
        return tokens

    def _split_literals(self, text: str) -> Iterator[tuple[int, str, re.Match[str] | None]]:
        """Yield the index and the characters of each part, and the literal token after it."""
        index = 0
        for literal in self._literal_pattern.finditer(text):
            yield index, self._trim_part(text[index : literal.start()], literal[0]), literal
            index = literal.end()
        yield index, text[index:], None

    def _trim_part(self, part: str, next_literal: str) -> str:
        return part

    def _split_units(self, text: str) -> Iterable[str]:
        """Return the shortest parts of `text` that are normalized independently."""
        return text

    def _normalize_text(self, text: str) -> str:
        return text

    @abstractmethod
    def _list_token_ids(self, text: str) -> list[int]:
        """Return only the IDs of `_encode_words`, which takes several times as long."""

    @abstractmethod
    def _encode_words(self, text: str) -> Iterator[list[Piece]]:
        """Yield the pieces of each word of the normalized `text`, with their indices in it."""


def cache_short_words(
    split_word: Callable[[AnyStr], Iterable[Piece]],
) -> Callable[[AnyStr], Iterable[Piece]]:
    split_short_word = lru_cache(_CACHED_WORD_COUNT)(lambda word: tuple(split_word(word)))
    return lambda word: (
        split_short_word(word) if len(word) <= _MAX_CACHED_WORD_LENGTH else split_word(word)
    )


def escape_literals(tokens: Iterable[str]) -> list[str]:
    """Return the alternatives of a pattern that matches the longest of `tokens`."""
    return list(map(re.escape, sorted(tokens, key=len, reverse=True)))
