"""Detection of damaged PDF streams, of which PDFium reads a prefix without reporting an error."""

import base64
import re
import zlib
from io import BytesIO
from typing import Final

import pypdfium2

_FLATE_FILTER: Final = re.compile(rb"/Filter\[?(/ASCII85Decode)?/FlateDecode")
# An encrypted file can store the last two in clear, and PDFium's copy then corrupts them.
_TEXTLESS_STREAM: Final = re.compile(rb"/Subtype/Image|/Type/XRef|/Type/Metadata")


def save_uniform_copy(document: pypdfium2.PdfDocument) -> bytes:
    """PDFium exposes no objects, but its copy of a file is decrypted and has a uniform syntax."""
    document.save(buffer := BytesIO(), flags=pypdfium2.raw.FPDF_REMOVE_SECURITY)
    return buffer.getvalue()


def has_damaged_stream(uniform_copy: bytes) -> bool:
    """Return whether a compressed stream that can hold text is truncated or fails its checksum."""
    for pdf_object in uniform_copy.split(b"\r\nendobj\r\n"):
        dictionary, _, remainder = pdf_object.partition(b">>stream\r\n")
        data = remainder.removesuffix(b"\r\nendstream")
        match = _FLATE_FILTER.search(dictionary)
        if match and not _TEXTLESS_STREAM.search(dictionary):
            try:
                zlib.decompress(base64.a85decode(data.strip(), adobe=True) if match[1] else data)
            except (ValueError, zlib.error):
                return True
    return False
