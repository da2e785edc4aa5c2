"""BERT's WordPiece: the longest known pieces of each word, from left to right."""

import re
import sys
from collections.abc import Iterator, Sequence
from typing import Final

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
        self._max_continuation_length = max(map(len, self._continuation_ids), default=0)
        self._deleted_pattern = re.compile(f"[^{_format_complement(tables.deleted_ranges)}]")
        self._replacements = tables.replacements
        word_class = _format_complement([*tables.isolated_ranges, (ord(" "), ord(" "))])
        literals = escape_literals(tables.normalized_literal_tokens)
        self._word_pattern = re.compile("|".join([*literals, f"[{word_class}]+", "[^ ]"]))

    def _normalize_text(self, text: str) -> str:
        return self._deleted_pattern.sub("", text).translate(self._replacements)

    def _list_token_ids(self, text: str) -> list[int]:
        token_ids, get_id = [], self._token_ids.get
        for word in self._word_pattern.findall(text):
            if (token_id := get_id(word)) is not None and len(word) <= MAX_WORD_LENGTH:
                token_ids.append(token_id)
            else:
                token_ids += [piece[0] for piece in self._split_word(word, 0, len(word))]
        return token_ids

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
