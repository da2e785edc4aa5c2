"""RoBERTa's byte-level BPE: the bytes of each word, joined pairwise in a fixed order."""

import re
from collections.abc import Iterator
from heapq import heapify, heappop, heappush
from itertools import pairwise
from typing import Final

from venire.model.transformer.tokenizers.base import Piece, Tokenizer, cache_short_words
from venire.model.transformer.tokenizers.tables import (
    BYTE_CHARACTERS,
    BytePairTables,
    TokenizerTables,
    build_class_table,
)

_CONTRACTION_LETTERS: Final = "delmrstv"
# GPT-2's words, in a text whose characters are replaced by the names of their classes.
_WORD_PATTERN: Final = re.compile(
    f"'(?:[dmst]|[rv]e|ll)| ?[L{_CONTRACTION_LETTERS}]+| ?N+| ?[O']+|[W ]+(?![^W ])|[W ]+"
)
_JOINED: Final = -1


class BytePairTokenizer(Tokenizer):
    def __init__(self, tables: TokenizerTables, byte_pairs: BytePairTables) -> None:
        super().__init__(tables)
        self._class_table = build_class_table(byte_pairs.classes, f"' {_CONTRACTION_LETTERS}")
        self._has_prefix_space = byte_pairs.has_prefix_space
        self._stripping_literals = tables.stripping_literal_tokens
        self._byte_ids = [self._token_ids[character] for character in BYTE_CHARACTERS]
        self._merges = byte_pairs.merges
        self._ranks = {pair: rank for rank, pair in enumerate(byte_pairs.merges)}
        self._merged_ids = [
            self._token_ids[tables.vocabulary[left] + tables.vocabulary[right]]
            for left, right in byte_pairs.merges
        ]
        self._split_word = cache_short_words(self._merge_bytes)

    def _trim_part(self, part: str, next_literal: str) -> str:
        if next_literal not in self._stripping_literals:
            return part
        return part[: len(part.translate(self._class_table).rstrip("W "))]

    def _choose_prefix(self, text: str) -> str:
        return " " if self._has_prefix_space and text[:1] not in ("", " ") else ""

    def _list_token_ids(self, text: str) -> list[int]:
        text = self._choose_prefix(text) + text
        return [
            piece[0]
            for match in _WORD_PATTERN.finditer(text.translate(self._class_table))
            for piece in self._split_word(text[match.start() : match.end()].encode())
        ]

    def _encode_words(self, text: str) -> Iterator[list[Piece]]:
        text = (prefix := self._choose_prefix(text)) + text
        for match in _WORD_PATTERN.finditer(text.translate(self._class_table)):
            word = text[match.start() : match.end()]
            data, word_start = word.encode(), match.start() - len(prefix)
            # For each byte, the index of its character.
            indices = (
                range(word_start, word_start + len(word))
                if len(data) == len(word)
                else [index for index, item in enumerate(word, word_start) for _ in item.encode()]
            )
            # A token's offsets omit the space before its word.
            yield [
                (token_id, indices[start] + (data[start] == 0x20), indices[end - 1] + 1)
                for token_id, start, end in self._split_word(data)
            ]

    def _merge_bytes(self, data: bytes) -> Iterator[Piece]:
        """Join the pair of the lowest rank, the leftmost first, in O(n log n) time for n bytes."""
        ranks, size = self._ranks, len(data)
        # A doubly linked list of tokens, each stored at the index of its first byte.
        token_ids = [self._byte_ids[byte] for byte in data]
        next_starts, previous_starts = list(range(1, size + 1)), list(range(-1, size))
        heap = [
            (ranks[pair], start) for start, pair in enumerate(pairwise(token_ids)) if pair in ranks
        ]
        heapify(heap)
        token_ids.append(_JOINED)  # It follows the last token and, as index -1, precedes the first.
        while heap:
            rank, start = heappop(heap)
            middle = next_starts[start]
            if (token_ids[start], token_ids[middle]) != self._merges[rank]:
                continue
            token_ids[start], token_ids[middle] = self._merged_ids[rank], _JOINED
            next_starts[start] = end = next_starts[middle]
            previous_starts[end] = start
            for left, right in ((previous_starts[start], start), (start, end)):
                if (pair := (token_ids[left], token_ids[right])) in ranks:
                    heappush(heap, (ranks[pair], left))
        start = 0
        while start < size:
            yield token_ids[start], start, next_starts[start]
            start = next_starts[start]
