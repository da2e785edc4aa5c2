"""The syntax of a PDF's content stream. PDFium skips what violates it, and so the text there."""

import re
from functools import reduce
from typing import Final

_MAX_STRING_DEPTH: Final = 16
_OPERATORS: Final = (
    rb"BDC|BMC|EMC|SCN|scn|B[TX]|E[TX]|T[*cdDfjJLmrswz]|[BbfW]\*|CS|cs|SC|sc|RG|rg|d[01]|D[oP]|MP"
    rb"|cm|gs|re|ri|sh|[BbcdFfGghiJjKklMmnQqSsvWwy'\"]|true|false|null"
)
# Parentheses in a string need no escape if they are balanced.
_STRING: Final = reduce(
    lambda inner, _: rb"\((?:[^()\\]++|\\.|%s)*+\)" % inner, range(_MAX_STRING_DEPTH), rb"(?!)"
)
_SPACE: Final = rb"(?:[\s\0]|%[^\r\n]*+)"
# A string is shown, or is part of an array or a dictionary.
_STRING_SUCCESSOR: Final = rb"(?=%s*+(?:Tj|['\"\]>/(<\d.+-]|\Z))" % _SPACE
_CONTENT: Final = re.compile(
    rb"(?:%s++|[-+.\d]++(?:[eE][-+]?\d+)?|/[^\s\0()<>\[\]/%%]*+|<<|>>|[\[\]]|(?:%s|<[\da-fA-F\s]*+>)%s"
    rb"|(?:%s)(?![A-Za-z]))*+" % (_SPACE, _STRING, _STRING_SUCCESSOR, _OPERATORS),
    re.DOTALL,
)
_COMPATIBILITY_SECTION: Final = re.compile(rb"\bBX\b")


def is_valid_content(data: bytes) -> bool:
    """Any operator is valid in a stream with a compatibility section."""
    return bool(_CONTENT.fullmatch(data) or _COMPATIBILITY_SECTION.search(data))
