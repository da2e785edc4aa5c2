"""Typed access to the values of WordprocessingML elements."""

import re
from typing import Any, Final, TypeAlias

from docx.oxml.ns import nsmap, qn

from venire.review.errors import DocumentError

# An lxml element. lxml ships no type annotations.
Element: TypeAlias = Any

VML: Final = "{urn:schemas-microsoft-com:vml}"
_NAMESPACES: Final = {"w": nsmap["w"]}
DISABLED_VALUES: Final = (None, "0", "false", "off")
POINTS_PER_EMU: Final = 1 / 12_700
POINTS_PER_TWIP: Final = 1 / 20
POINTS_PER_PIXEL: Final = 0.75
_POINTS_BY_UNIT: Final = {
    "pt": 1,
    "pc": 12,
    "pi": 12,
    "in": 72,
    "cm": 72 / 2.54,
    "mm": 72 / 25.4,
    "px": POINTS_PER_PIXEL,
}
_LENGTH: Final = re.compile(r"(-?(?:\d{1,10}(?:\.\d*)?|\.\d+))([a-z]{2})?")
# Word's integers have 32 bits. The bound also limits the length of a paragraph's label.
_INTEGER: Final = re.compile(r"\s*[-+]?\d{1,10}\s*")


def get_value(parent: Element, path: str) -> str | None:
    return get_attribute(parent, path, "w:val")


def get_attribute(parent: Element, path: str, name: str) -> str | None:
    """Return None if there is no element at `path`, and "" if it lacks the attribute."""
    element = parent.find(path, _NAMESPACES)
    return None if element is None else str(element.get(qn(name), ""))


def is_enabled(parent: Element, path: str) -> bool:
    return get_value(parent, path) not in DISABLED_VALUES


def parse_integer(value: str | None, *, default: int = 0) -> int:
    if not value:
        return default
    if not _INTEGER.fullmatch(value):
        raise DocumentError(
            f"the file is damaged: a list has {value=!r:.40}, expected an integer of 1 to 10 digits"
        )
    return int(value)


def parse_length(value: str | None, points_per_unit: float) -> float:
    """Return a length in points, or 0 if it is invalid. `value` can name another unit."""
    match = _LENGTH.fullmatch((value or "").strip())
    return float(match[1]) * _POINTS_BY_UNIT.get(match[2], points_per_unit) if match else 0
