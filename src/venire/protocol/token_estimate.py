"""An estimate of a text's token count, for processes that have no tokenizer.

It only schedules work, so no result depends on it. Its error: journal/model-inputs-and-outputs.md.
"""

from typing import Final

# English contract clauses average 4.8 bytes per WordPiece token. The minimum is 1.
TYPICAL_TOKEN_SIZE_BYTES: Final = 5
# The tokens per occurrence in a text whose bytes are replaced by their classes. A word has at least
# one token, and a run of consonants is rarely in a vocabulary.
_PATTERN_WEIGHTS: Final = {
    **dict.fromkeys([b"p", b" v", b" c", b"pv", b"pc", b"dv", b"dc"], 1.0),
    b"d": 0.6,
    b"u": 0.55,
    b"cccc": 3.5,
}


def _classify_byte(byte: bytes) -> bytes:
    """Return the initial of vowel, consonant, digit, Unicode or punctuation, or a space."""
    if byte.isalpha():
        return b"v" if byte.lower() in b"aeiouy" else b"c"
    if byte.isspace():
        return b" "
    return b"d" if byte.isdigit() else b"p" if byte.isascii() else b"u"


_BYTE_CLASSES: Final = b"".join(_classify_byte(bytes([value])) for value in range(256))


def estimate_token_count(text: bytes) -> int:
    """No text counts as less than prose, because some tokenizers have a token for each space."""
    classes = text.translate(_BYTE_CLASSES)
    count = sum([weight * classes.count(pattern) for pattern, weight in _PATTERN_WEIGHTS.items()])
    return max(int(count), len(text) // TYPICAL_TOKEN_SIZE_BYTES)
