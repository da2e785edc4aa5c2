"""WordPiece tokenization. Every character property comes from the model file, not the host."""

import re
import sys
from collections.abc import Sequence
from typing import Annotated, Final, TypeAlias

from msgspec import Meta

from venire.protocol.encoding import Record

CONTINUATION_PREFIX: Final = "##"
# A word with more characters is the unknown token.
MAX_WORD_LENGTH: Final = 100
MAX_VOCABULARY_SIZE: Final = 1 << 18

CodePoint: TypeAlias = Annotated[int, Meta(ge=0, le=sys.maxunicode)]
# Inclusive, sorted and disjoint.
Ranges: TypeAlias = Annotated[tuple[tuple[CodePoint, CodePoint], ...], Meta(max_length=1024)]
Token: TypeAlias = Annotated[str, Meta(min_length=1, max_length=MAX_WORD_LENGTH)]


class TokenizerTables(Record, frozen=True, kw_only=True):
    # A token's ID is its index.
    vocabulary: Annotated[tuple[str, ...], Meta(max_length=MAX_VOCABULARY_SIZE)]
    start_token: Token
    end_token: Token
    unknown_token: Token
    # These are matched in the original text, before any other step.
    literal_tokens: Annotated[tuple[Token, ...], Meta(min_length=1, max_length=256)]
    # The steps of normalization, in order. Afterward a space separates words.
    deleted_ranges: Ranges
    replacements: dict[CodePoint, Annotated[str, Meta(max_length=12)]]
    # Each of these characters is a word.
    isolated_ranges: Ranges

    def __post_init__(self) -> None:
        tokens = {self.start_token, self.end_token, self.unknown_token, *self.literal_tokens}
        if missing_tokens := tokens.difference(self.vocabulary):
            raise ValueError(f"the vocabulary lacks the token {min(missing_tokens)!r}")
        for ranges in (self.deleted_ranges, self.isolated_ranges):
            bounds = [bound for first, last in ranges for bound in (first, last + 1)]
            if bounds != sorted(set(bounds)) or bounds == [0, sys.maxunicode + 1]:
                raise ValueError(
                    "character ranges must be sorted and disjoint, and omit a character"
                )
        # The manifest's cost assumes at most one token per byte.
        for code_point, replacement in self.replacements.items():
            if len(replacement.replace(" ", "")) > len(chr(code_point).encode(errors="ignore")):
                raise ValueError(f"U+{code_point:04X} expands to more characters than it has bytes")


class Tokenizer:
    def __init__(self, tables: TokenizerTables) -> None:
        self._token_ids = {token: index for index, token in enumerate(tables.vocabulary)}
        self._start_id = self._token_ids[tables.start_token]
        self._end_id = self._token_ids[tables.end_token]
        self._unknown_id = self._token_ids[tables.unknown_token]
        self._continuation_ids = {
            token.removeprefix(CONTINUATION_PREFIX): index
            for token, index in self._token_ids.items()
            if token.startswith(CONTINUATION_PREFIX)
        }
        self._max_continuation_length = max(map(len, self._continuation_ids), default=0)
        literals = sorted(tables.literal_tokens, key=len, reverse=True)
        self._literal_pattern = re.compile(f"({'|'.join(map(re.escape, literals))})")
        self._deleted_pattern = re.compile(f"[^{_format_complement(tables.deleted_ranges)}]")
        self._replacements = tables.replacements
        word_class = _format_complement([*tables.isolated_ranges, (ord(" "), ord(" "))])
        self._word_pattern = re.compile(f"[{word_class}]+|[^ ]")

    def encode_text(self, text: bytes) -> list[int]:
        """Return the IDs of all tokens of `text`, less any bytes that are not valid UTF-8."""
        token_ids = [self._start_id]
        for index, part in enumerate(self._literal_pattern.split(text.decode(errors="ignore"))):
            for word in [part] if index % 2 else self.split_words(part):
                token_ids += self._encode_word(word)
        return [*token_ids, self._end_id]

    def split_words(self, text: str) -> list[str]:
        normalized = self._deleted_pattern.sub("", text).translate(self._replacements)
        return self._word_pattern.findall(normalized)

    def _encode_word(self, word: str) -> list[int]:
        """Split `word` into the longest pieces, from left to right."""
        if len(word) > MAX_WORD_LENGTH:
            return [self._unknown_id]
        token_ids = []
        piece_ids, piece = self._token_ids, word
        while piece:
            if piece in piece_ids:
                token_ids.append(piece_ids[piece])
                word = word[len(piece) :]
                piece_ids, piece = self._continuation_ids, word[: self._max_continuation_length]
            else:
                piece = piece[:-1]
        return [self._unknown_id] if word else token_ids


def _format_complement(ranges: Sequence[tuple[int, int]]) -> str:
    """Return the class of all other characters. In `re`, a match is faster than a mismatch."""
    parts, start = [], 0
    for first, last in sorted([*ranges, (sys.maxunicode + 1, 0)]):
        if start < first:
            parts.append(f"\\U{start:08x}-\\U{first - 1:08x}")
        start = max(start, last + 1)
    return "".join(parts)
