"""BERT's WordPiece: the longest known pieces of each word, from left to right."""

import re
import sys
from collections.abc import Iterator, Sequence
from itertools import compress, count, repeat
from operator import is_
from typing import Any, Final

from venire.model.transformer.tokenizers.base import Piece, Tokenizer, escape_literals
from venire.model.transformer.tokenizers.tables import MAX_WORD_LENGTH, TokenizerTables

CONTINUATION_PREFIX: Final = "##"


class WordPieceTokenizer(Tokenizer):
    def __init__(self, tables: TokenizerTables) -> None:
        super().__init__(tables)
        self._continuation_ids = {
            token.removeprefix(CONTINUATION_PREFIX): index
            for token, index in self._token_ids.items()
            if token.startswith(CONTINUATION_PREFIX)
        }
        for token in [token for token in self._token_ids if len(token) > MAX_WORD_LENGTH]:
            del self._token_ids[token]
        self._max_continuation_length = max(map(len, self._continuation_ids), default=0)
        self._deleted_pattern = re.compile(f"[^{_format_complement(tables.deleted_ranges)}]")
        self._replacements = tables.replacements
        word_class = _format_complement([*tables.isolated_ranges, (ord(" "), ord(" "))])
        literals = escape_literals(tables.normalized_literal_tokens)
        self._word_pattern = re.compile("|".join([*literals, f"[{word_class}]+", "[^ ]"]))

    def _normalize_text(self, text: str) -> str:
        return self._deleted_pattern.sub("", text).translate(self._replacements)

    def _list_token_ids(self, text: str) -> list[int]:
        words = self._word_pattern.findall(text)
        word_ids, token_ids, start = list(map(self._token_ids.get, words)), list[Any](), 0
        for index in compress(count(), map(is_, word_ids, repeat(None))):
            token_ids += word_ids[start:index]
            token_ids += [
                piece[0] for piece in self._split_word(words[index], 0, len(words[index]))
            ]
            start = index + 1
        return token_ids + word_ids[start:]

    def _encode_words(self, text: str) -> Iterator[list[Piece]]:
        return (self._split_word(text, *item.span()) for item in self._word_pattern.finditer(text))

    def _split_word(self, text: str, word_start: int, word_end: int) -> list[Piece]:
        pieces, piece_ids, start = [], self._token_ids, word_start
        end = word_end if word_end - start <= MAX_WORD_LENGTH else start
        while start < end:
            if (token_id := piece_ids.get(text[start:end])) is None:
                end -= 1
                continue
            pieces.append((token_id, start, end))
            start, end = end, min(word_end, end + self._max_continuation_length)
            piece_ids = self._continuation_ids
        return pieces if start == word_end else [(self._unknown_id, word_start, word_end)]


def _format_complement(ranges: Sequence[tuple[int, int]]) -> str:
    """Return the class of all other characters. In `re`, a match is faster than a mismatch."""
    parts, start = [], 0
    for first, last in sorted([*ranges, (sys.maxunicode + 1, 0)]):
        if start < first:
            parts.append(f"\\U{start:08x}-\\U{first - 1:08x}")
        start = max(start, last + 1)
    return "".join(parts)
