"""Defects of a PDF file's objects, which PDFium reads past without reporting an error."""

import base64
import re
import zlib
from collections.abc import Iterator
from io import BytesIO
from typing import Final

import pypdfium2

from venire.review.extraction.pdf_syntax import is_valid_content

_FLATE_FILTER: Final = re.compile(rb"/Filter\[?(/ASCII85Decode)?/FlateDecode")
# An encrypted file can store the last two in clear, and PDFium's copy then corrupts them.
_TEXTLESS_STREAM: Final = re.compile(rb"/Subtype/Image|/Type/XRef|/Type/Metadata")
_EMBEDDED_FILE: Final = b"/Type/EmbeddedFile"
# Lost disk blocks read as NUL bytes, which are white space in a page's content.
_ERASED_BYTES: Final = bytes(16)
_TEXT_OPERATORS: Final = re.compile(rb"[)>\]] ?T[jJ]\s.{0,99}?(?<=\s)ET\s", re.DOTALL)
_INLINE_IMAGE: Final = re.compile(rb"\sID\s")
_PAGE_TYPE: Final = re.compile(rb"/Type/Page\b")
# A simple font without a descriptor. Its encoding selects the glyphs of a standard font.
_STANDARD_FONT: Final = re.compile(
    rb"<<(/BaseFont/(?:Helvetica|Times|Courier|Arial)[\w,-]*"
    rb"(?:/Encoding(?:/\w+| \d+ 0 R ?|<<[^<>]*>>))?(?:/(?:FirstChar|LastChar) \d+|/Name/\w+)*"
    rb"/Subtype/(?:Type1|TrueType))/ToUnicode"
)


def save_uniform_copy(document: pypdfium2.PdfDocument) -> bytes:
    """PDFium exposes no objects, but its copy of a file is decrypted and has a uniform syntax."""
    document.save(buffer := BytesIO(), flags=pypdfium2.raw.FPDF_REMOVE_SECURITY)
    return buffer.getvalue()


def has_damaged_stream(uniform_copy: bytes) -> bool:
    """Return whether a stream that can hold text is truncated, erased or corrupt."""
    # The copy compresses the streams that the file does not.
    for dictionary, data in _split_objects(uniform_copy):
        match = _FLATE_FILTER.search(dictionary)
        if match and not _TEXTLESS_STREAM.search(dictionary):
            try:
                data = zlib.decompress(
                    base64.a85decode(data.strip(), adobe=True) if match[1] else data
                )
            except (ValueError, zlib.error):
                return True
            if (
                _TEXT_OPERATORS.search(data)
                and not _INLINE_IMAGE.search(data)
                and _EMBEDDED_FILE not in dictionary
                and (_ERASED_BYTES in data or not is_valid_content(data))
            ):
                return True
    return False


def has_irregular_page_tree(uniform_copy: bytes, page_count: int) -> bool:
    """PDFium trusts the declared `page_count`, and flattening discards inherited resources."""
    dictionaries = [dictionary for dictionary, _ in _split_objects(uniform_copy)]
    return sum(bool(_PAGE_TYPE.search(item)) for item in dictionaries) > page_count or (
        any(b"/Type/Pages" in item and b"/Resources" in item for item in dictionaries)
        and any(b"/Annots" in item for item in dictionaries)
    )


def disable_standard_font_mappings(uniform_copy: bytes) -> bytes:
    """PDFium prefers a font's Unicode mapping even to the encoding that selects its glyphs."""
    # The length stays, and so do the offsets of all objects.
    return _STANDARD_FONT.sub(rb"<<\1/ToUnicodX", uniform_copy)


def _split_objects(uniform_copy: bytes) -> Iterator[tuple[bytes, bytes]]:
    """Yield each object without its stream's data, and that data."""
    for pdf_object in uniform_copy.split(b"\r\nendobj\r\n"):
        dictionary, _, remainder = pdf_object.partition(b">>stream\r\n")
        yield dictionary, remainder.removesuffix(b"\r\nendstream")
