"""Typed access to the values of WordprocessingML elements."""

import re
from typing import Any, Final, TypeAlias

from docx.oxml.ns import nsmap, qn

from venire.review.errors import DocumentError

# An lxml element. lxml ships no type annotations.
Element: TypeAlias = Any

VML: Final = "{urn:schemas-microsoft-com:vml}"
_NAMESPACES: Final = {"w": nsmap["w"]}
_VALUE: Final = qn("w:val")
# Word's integers have 32 bits. The bound also limits the length of a paragraph's label.
_INTEGER: Final = re.compile(r"\s*[-+]?\d{1,10}\s*")


def get_value(parent: Element, path: str) -> str | None:
    element = parent.find(path, _NAMESPACES)
    return None if element is None else str(element.get(_VALUE, ""))


def is_enabled(parent: Element, path: str) -> bool:
    return get_value(parent, path) not in (None, "0", "false", "off")


def parse_integer(value: str | None, *, default: int = 0) -> int:
    if not value:
        return default
    if not _INTEGER.fullmatch(value):
        raise DocumentError(
            f"the file is damaged: a list has {value=!r:.40}, expected an integer of 1 to 10 digits"
        )
    return int(value)
