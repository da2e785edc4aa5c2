"""The characters of a PDF page's text layer, with their positions."""

import ctypes
import math
import re
from collections.abc import Iterator
from typing import Final, NamedTuple

import pypdfium2
from pypdfium2 import raw

from venire.review.extraction.pdf_mappings import FontShapes
from venire.review.extraction.pdf_objects import Point, rotate_point
from venire.review.extraction.pdf_strikes import read_character_angle
from venire.review.extraction.symbols import PRIVATE_USE, UNREADABLE, decode_symbol

# PDFium replaces a hyphen and the line break after it with U+FFFE.
_LINE: Final = re.compile(r"[^\n\ufffe]*[\n\ufffe]|.+")
_CONTROL_CHARACTER: Final = re.compile(r"[\x00-\x08\x0b\x0c\x0e-\x1f]")
_ENGLISH_WORD: Final = re.compile(r"\b(?:the|and)\b")
_MAX_FONT_NAME_SIZE_BYTES: Final = 256


class Glyph(NamedTuple):
    text: str
    # The counterclockwise angle of its baseline in degrees, and its position when it is upright.
    angle: int = 0
    left: float = 0
    right: float = 0
    baseline: float = 0
    size: float = 0
    # In the coordinates of the page.
    center: Point = (0, 0)
    character_index: int = -1
    is_omitted: bool = False
    is_unmapped: bool = False


# All white space. It has no position.
SPACE: Final = Glyph(" ")


def read_lines(text_page: pypdfium2.PdfTextPage, omitted_indices: set[int]) -> list[list[Glyph]]:
    """Return the lines in their stored order. A character without a meaning is UNREADABLE."""
    shapes = FontShapes(text_page)
    lines = list(_read_raw_lines(text_page, omitted_indices, shapes))
    if fonts := shapes.find_mismapped_fonts():
        lines = [
            [
                item._replace(is_unmapped=True)
                if item is not SPACE and _get_font_address(text_page, item.character_index) in fonts
                else item
                for item in line
            ]
            for line in lines
        ]
    # PDFium returns the code of a glyph that has no Unicode mapping, which can be its ASCII code.
    unmapped_text = "".join(
        item.text if item.is_unmapped else " " for line in lines for item in line
    )
    if _ENGLISH_WORD.search(unmapped_text):
        return lines
    # One symbol that only starts lines is a bullet. Several can be checked and empty boxes.
    initials = {line[0].text for line in lines if _starts_with_symbol(line)}
    for line in lines:
        if len(initials) == 1 and _starts_with_symbol(line):
            line[0] = line[0]._replace(text="\N{BULLET}", is_unmapped=False)
    return [
        [item._replace(text=UNREADABLE) if item.is_unmapped else item for item in line]
        for line in lines
    ]


def _starts_with_symbol(line: list[Glyph]) -> bool:
    return len(line) > 2 and line[0].is_unmapped and line[1] is SPACE and not line[2].is_unmapped


def _read_raw_lines(
    text_page: pypdfium2.PdfTextPage, omitted_indices: set[int], shapes: FontShapes
) -> Iterator[list[Glyph]]:
    handle, text_index = text_page.raw, 0
    x, y, box = ctypes.c_double(), ctypes.c_double(), raw.FS_RECTF()
    # By a text object's address: its angle, its font size and its font's address.
    styles: dict[bytes, tuple[int, float, bytes]] = {}
    for line in _LINE.findall(text_page.get_text_range(errors="replace")):
        glyphs = []
        for text in line:
            index = raw.FPDFText_GetCharIndexFromTextIndex(handle, text_index)
            # The index counts UTF-16 code units.
            text_index += 1 + (ord(text) > 0xFFFF)
            is_unmapped = raw.FPDFText_HasUnicodeMapError(handle, index) == 1
            if text.isspace() and not is_unmapped:
                glyphs.append(SPACE)
                continue
            if PRIVATE_USE.match(text):
                symbol = decode_symbol(_read_font_name(text_page, index), ord(text))
                text, is_unmapped = (text, True) if symbol == UNREADABLE else (symbol, False)
            elif _CONTROL_CHARACTER.match(text):
                text, is_unmapped = UNREADABLE, True
            if (address := bytes(raw.FPDFText_GetTextObject(handle, index))) not in styles:
                size = _compute_font_size(text_page, index)
                font = _get_font_address(text_page, index)
                styles[address] = read_character_angle(text_page, index), size, font
            angle, size, font = styles[address]
            raw.FPDFText_GetCharOrigin(handle, index, x, y)
            raw.FPDFText_GetLooseCharBox(handle, index, box)
            center = (box.left + box.right) / 2, (box.bottom + box.top) / 2
            left, baseline = rotate_point((x.value, y.value), -angle)
            right = max(2 * rotate_point(center, -angle)[0] - left, left)
            text, is_omitted = text.replace("\ufffe", "-"), index in omitted_indices
            if not (is_unmapped or is_omitted):
                shapes.add_character(font, text, index, angle=angle, baseline=baseline, size=size)
            glyphs.append(
                Glyph(
                    text, angle, left, right, baseline, size, center, index, is_omitted, is_unmapped
                )
            )
        yield glyphs


def _get_font_address(text_page: pypdfium2.PdfTextPage, index: int) -> bytes:
    return bytes(raw.FPDFTextObj_GetFont(raw.FPDFText_GetTextObject(text_page.raw, index)))


def _compute_font_size(text_page: pypdfium2.PdfTextPage, index: int) -> float:
    raw.FPDFText_GetMatrix(text_page.raw, index, matrix := raw.FS_MATRIX())
    size: float = raw.FPDFText_GetFontSize(text_page.raw, index)
    return abs(size) * math.hypot(matrix.c, matrix.d)


def _read_font_name(text_page: pypdfium2.PdfTextPage, index: int) -> str:
    name = ctypes.create_string_buffer(_MAX_FONT_NAME_SIZE_BYTES)
    raw.FPDFText_GetFontInfo(text_page.raw, index, name, len(name), None)
    return name.value.decode("latin-1")
