"""Characters whose meaning depends on their font or their position, and placeholders."""

import re
from typing import Final

from venire.review.structure import SUPERSCRIPT_DIGITS

UNREADABLE: Final = "\N{REPLACEMENT CHARACTER}"
EMPTY_CELL: Final = "[empty]"
# Symbol fonts place each of their codes at this offset, in the private use area.
SYMBOL_OFFSET: Final = 0xF000
PRIVATE_USE: Final = re.compile(r"[\ue000-\uf8ff]")
_BULLET: Final = "\N{BULLET}"
# By the lowercase letters and digits of a font's name, and by code.
_SYMBOLS: Final = {
    "symbol": {
        **{ord(character): character for character in " !#%&()+,./0123456789:;<=>?[]_{|}"},
        0x2D: "-",
        0x6D: "\u03bc",
        0xA3: "\u2264",
        0xB0: "\xb0",
        0xB1: "\xb1",
        0xB3: "\u2265",
        0xB4: "\xd7",
        0xB7: _BULLET,
        0xB8: "\xf7",
        0xB9: "\u2260",
        0xBE: "\u2014",
        0xD2: "\xae",
        0xD3: "\xa9",
        0xD4: "\u2122",
        0xE2: "\xae",
        0xE3: "\xa9",
        0xE4: "\u2122",
    },
    "wingdings": {
        **dict.fromkeys((0x6C, 0x76, 0x9F, 0xA7, 0xD8), _BULLET),
        **dict.fromkeys((0x6F, 0x70, 0x71, 0x72, 0xA8), "\u2610"),
        0x20: " ",
        0x78: "\u2612",
        0xFB: "\u2717",
        0xFC: "\u2713",
        0xFD: "\u2612",
        0xFE: "\u2611",
    },
    "wingdings2": {
        0x4F: "\u2717",
        0x50: "\u2713",
        0x52: "\u2611",
        0x53: "\u2612",
        0x54: "\u2612",
        0xA3: "\u2610",
    },
}
_FONT_NAME_NOISE: Final = re.compile(r"^[A-Z]{6}\+|MT$|Regular$|[ ,-]")
_SUPERSCRIPTS: Final = str.maketrans(
    "0123456789+-\u2212",
    f"{SUPERSCRIPT_DIGITS}\u207a\u207b\u207b",
)
_ORDINAL_SUFFIX: Final = re.compile(r"(?i:st|nd|rd|th)\b")


def decode_symbol(font_name: str, code: int) -> str:
    """Return the character of `code` in a symbol font, or UNREADABLE."""
    characters = _SYMBOLS.get(_FONT_NAME_NOISE.sub("", font_name).lower(), {})
    return characters.get(code - SYMBOL_OFFSET if code >= SYMBOL_OFFSET else code, UNREADABLE)


def format_superscript(text: str) -> str:
    """Keep a footnote mark or an exponent from continuing the number or the word before it."""
    has_letter = text[:1].isalpha() and not _ORDINAL_SUFFIX.match(text)
    return "^" * has_letter + text.translate(_SUPERSCRIPTS)
