"""The description of a tokenizer in a model file."""

import struct
import sys
from collections.abc import Mapping
from typing import Annotated, Final, Literal, TypeAlias, TypeVar

from msgspec import Meta

from venire.protocol.encoding import Record
from venire.protocol.manifest import MAX_TOKENS_PER_BYTE

# A longer word is WordPiece's unknown token.
MAX_WORD_LENGTH: Final = 100
MAX_VOCABULARY_SIZE: Final = 1 << 18
# SentencePiece's default is 16. The time of the Unigram search is proportional to it.
MAX_PIECE_LENGTH: Final = 32
# `tokenizers` looks a grapheme cluster up as a whole only if it has at most this size.
MAX_CLUSTER_SIZE_BYTES: Final = 5
SCORE_FORMAT: Final = struct.Struct("<d")

CodePoint: TypeAlias = Annotated[int, Meta(ge=0, le=sys.maxunicode)]
# Inclusive, sorted and disjoint.
Ranges: TypeAlias = Annotated[tuple[tuple[CodePoint, CodePoint], ...], Meta(max_length=1024)]
Token: TypeAlias = Annotated[str, Meta(min_length=1, max_length=MAX_WORD_LENGTH)]
Tokens: TypeAlias = Annotated[tuple[Token, ...], Meta(max_length=256)]
TokenId: TypeAlias = Annotated[int, Meta(ge=0, lt=MAX_VOCABULARY_SIZE)]
ClassName = TypeVar("ClassName", bound=str)

_PRINTABLE_BYTES: Final = (*range(0x21, 0x7F), *range(0xA1, 0xAD), *range(0xAE, 0x100))
_OTHER_BYTES: Final = sorted(set(range(256)).difference(_PRINTABLE_BYTES))
# The character that stands for each byte in a byte-level vocabulary.
BYTE_CHARACTERS: Final = "".join(
    chr(byte if byte in _PRINTABLE_BYTES else 256 + _OTHER_BYTES.index(byte)) for byte in range(256)
)


class BytePairTables(Record, frozen=True, kw_only=True):
    # Letters, numbers and whitespace.
    classes: dict[Literal["L", "N", "W"], Ranges]
    # The pairs of tokens that are joined, in the order of priority.
    merges: tuple[tuple[TokenId, TokenId], ...]
    # Whether a space is added to a text that starts without one.
    has_prefix_space: bool


class UnigramTables(Record, frozen=True, kw_only=True):
    # The properties of Unicode's rules for grapheme clusters: Control, Prepend, SpacingMark,
    # Extended_Pictographic (X), ZWJ, a conjunct's consonant (K) and linker (V), and the other
    # characters with Extend that do (E) and do not (N) continue a conjunct.
    classes: dict[Literal["C", "P", "S", "X", "Z", "K", "V", "E", "N"], Ranges]
    whitespace: Annotated[str, Meta(max_length=64)]
    # A short grapheme cluster that starts with a key becomes its value, and so does a character.
    replacements: dict[Token, str]
    # Each token's logarithmic probability in SCORE_FORMAT.
    scores: bytes

    def __post_init__(self) -> None:
        # One further token is the word prefix.
        for key, value in self.replacements.items():
            if len(value) >= MAX_TOKENS_PER_BYTE * len(key.encode()):
                raise ValueError(f"{key!a} expands to {len(value)} characters")


class TokenizerTables(Record, frozen=True, kw_only=True, omit_defaults=True):
    """A WordPiece tokenizer, unless `byte_pairs` or `unigram` is set."""

    # A token's ID is its index.
    vocabulary: Annotated[tuple[str, ...], Meta(max_length=MAX_VOCABULARY_SIZE)]
    start_token: Token
    end_token: Token
    unknown_token: Token
    # These are matched in the original text, before any other step.
    literal_tokens: Annotated[tuple[Token, ...], Meta(min_length=1, max_length=256)]
    # WordPiece's steps of normalization, in order. Afterward a space separates words.
    deleted_ranges: Ranges
    replacements: dict[CodePoint, Annotated[str, Meta(max_length=12)]]
    # Each of these characters is a word.
    isolated_ranges: Ranges
    # The remaining fields require arithmetic version 2. WordPiece matches these after normalizing.
    normalized_literal_tokens: Tokens = ()
    # The literal tokens that absorb the whitespace before them, which is a token in byte-level BPE.
    stripping_literal_tokens: Tokens = ()
    byte_pairs: BytePairTables | None = None
    unigram: UnigramTables | None = None

    def __post_init__(self) -> None:
        tokens = {self.start_token, self.end_token, self.unknown_token, *self.literal_tokens}
        tokens.update(self.normalized_literal_tokens)
        all_ranges = [self.deleted_ranges, self.isolated_ranges]
        if self.byte_pairs:
            all_ranges += self.byte_pairs.classes.values()
            tokens.update(BYTE_CHARACTERS)
            tokens.update(self._list_merged_tokens(self.byte_pairs))
        if self.unigram:
            all_ranges += self.unigram.classes.values()
            self._check_pieces(self.unigram)
        if missing_tokens := tokens.difference(self.vocabulary):
            raise ValueError(f"the vocabulary lacks the token {min(missing_tokens)!r}")
        for ranges in all_ranges:
            bounds = [bound for first, last in ranges for bound in (first, last + 1)]
            if bounds != sorted(set(bounds)) or bounds == [0, sys.maxunicode + 1]:
                raise ValueError(
                    "character ranges must be sorted and disjoint, and omit a character"
                )
        # The manifest of arithmetic version 1 assumes at most one token per byte.
        for code_point, replacement in self.replacements.items():
            if len(replacement.replace(" ", "")) > len(chr(code_point).encode(errors="ignore")):
                raise ValueError(f"U+{code_point:04X} expands to more characters than it has bytes")

    @property
    def has_extensions(self) -> bool:
        """Unlike `is_extended`, this does not visit the vocabulary."""
        return bool(
            self.normalized_literal_tokens
            or self.stripping_literal_tokens
            or self.byte_pairs
            or self.unigram
        )

    def _list_merged_tokens(self, tables: BytePairTables) -> list[str]:
        if max(map(max, tables.merges), default=0) >= len(self.vocabulary):
            raise ValueError(f"a merge has a token ID of {len(self.vocabulary)} or more")
        return [self.vocabulary[left] + self.vocabulary[right] for left, right in tables.merges]

    def _check_pieces(self, tables: UnigramTables) -> None:
        if self.byte_pairs:
            raise ValueError("a tokenizer cannot have both byte_pairs and unigram")
        if len(tables.scores) != SCORE_FORMAT.size * len(self.vocabulary):
            raise ValueError(f"scores must have {SCORE_FORMAT.size} bytes for each token")
        # No sum of scores can then overflow, or be NaN.
        if not all(abs(score) < 1e9 for (score,) in SCORE_FORMAT.iter_unpack(tables.scores)):
            raise ValueError("the magnitude of each score must be below 1e9")
        if max(map(len, self.vocabulary), default=0) > MAX_PIECE_LENGTH:
            raise ValueError(f"a Unigram token is longer than {MAX_PIECE_LENGTH=}")


def build_class_table(classes: Mapping[ClassName, Ranges], literal_characters: str) -> str:
    """Return a table for `str.translate` that gives each character the name of its class.

    A character without a class becomes "O", and `literal_characters`, which are ASCII, stay.
    """
    table = bytearray(b"O") * (sys.maxunicode + 1)
    for name, ranges in classes.items():
        for first, last in ranges:
            table[first : last + 1] = name.encode() * (last + 1 - first)
    for byte in literal_characters.encode():
        table[byte] = byte
    return table.decode()
