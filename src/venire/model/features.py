"""The reference definition of how a text's bytes select rows of the embedding table.

A word is a run of ASCII letters, ASCII digits and bytes above 127, or one other byte that is not
ASCII whitespace. Only `bytes` operations are used, so no Unicode table is involved.
"""

import re
from typing import Final

from venire.model.architecture import ARITHMETIC_VERSION, BUCKET_BITS, EARLIER_ARITHMETIC_VERSION

# The no-break spaces and curly quotation marks that word processors insert.
ASCII_REPLACEMENTS: Final = {
    "\u00a0".encode(): b" ",
    "\u202f".encode(): b" ",
    "\u2018".encode(): b"'",
    "\u2019".encode(): b"'",
    "\u201c".encode(): b'"',
    "\u201d".encode(): b'"',
}
# Unicode's other white space in UTF-8: U+0085, U+1680, U+2000 to U+200A, U+2028, U+2029, U+205F
# and U+3000. Arithmetic version 1 reads it as letters.
SPACE_PATTERN: Final = re.compile(
    rb"\xc2\x85|\xe1\x9a\x80|\xe2\x80[\x80-\x8a\xa8\xa9]|\xe2\x81\x9f|\xe3\x80\x80"
)
WORD_PATTERN: Final = re.compile(rb"[A-Za-z0-9\x80-\xff]+|[^ \t\n\v\f\r]")
# Byte translation tables. A word is in ASCII lowercase; in a stem every digit is also "0".
WORD_TRANSLATION: Final = bytes(range(256)).lower()
STEM_TRANSLATION: Final = re.sub(rb"[0-9]", b"0", WORD_TRANSLATION)
STEM_SIZE_BYTES: Final = 5

# The hash is 32-bit FNV-1a, with a second offset basis for stems.
HASH_PRIME: Final = 0x01000193
WORD_SEED: Final = 0x811C9DC5
STEM_SEED: Final = 0x050C5D1F
HASH_MASK: Final = 0xFFFFFFFF
# Fibonacci hashing moves the entropy into the high bits, which select the bucket.
MIX_MULTIPLIER: Final = 0x9E3779B1
BUCKET_SHIFT: Final = 32 - BUCKET_BITS


def replace_typography(text: bytes, arithmetic_version: int) -> bytes:
    if not text.isascii():
        for sequence, replacement in ASCII_REPLACEMENTS.items():
            text = text.replace(sequence, replacement)
        if arithmetic_version != EARLIER_ARITHMETIC_VERSION:
            text = SPACE_PATTERN.sub(b" ", text)
    return text


def hash_bytes(data: bytes, seed: int) -> int:
    for byte in data:
        seed = (seed ^ byte) * HASH_PRIME & HASH_MASK
    return seed


def extract_buckets(text: bytes, arithmetic_version: int = ARITHMETIC_VERSION) -> list[int]:
    """Return the distinct buckets of all words, stems and stem bigrams, by first occurrence."""
    hashes = []
    previous_stem_hash = STEM_SEED
    for word in WORD_PATTERN.findall(replace_typography(text, arithmetic_version)):
        word_hash = hash_bytes(word.translate(WORD_TRANSLATION), WORD_SEED)
        stem_hash = hash_bytes(word[:STEM_SIZE_BYTES].translate(STEM_TRANSLATION), STEM_SEED)
        hashes += [word_hash, stem_hash, previous_stem_hash * MIX_MULTIPLIER + stem_hash]
        previous_stem_hash = stem_hash
    buckets = ((value * MIX_MULTIPLIER & HASH_MASK) >> BUCKET_SHIFT for value in hashes)
    return list(dict.fromkeys(buckets))
