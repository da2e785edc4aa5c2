"""Opening of the ZIP package of a .docx file."""

import re
import zipfile
from io import BytesIO
from typing import Final

import docx
from docx.document import Document

from venire.review.errors import DocumentError
from venire.review.limits import MAX_FILE_SIZE_BYTES

# Word 97-2003 documents and encrypted packages are both OLE compound files.
_COMPOUND_FILE_SIGNATURE: Final = bytes.fromhex("d0cf11e0a1b11ae1")
# Strict Open XML names the same elements and relationships with other URIs.
_STRICT_URI: Final = re.compile(rb'(?<==")http://purl\.oclc\.org/ooxml/(\w+)/')
_TRANSITIONAL_URI: Final = rb"http://schemas.openxmlformats.org/\1/2006/"


def open_word_document(content: bytes) -> Document:
    if content.startswith(_COMPOUND_FILE_SIGNATURE):
        raise DocumentError(
            "the file is password-protected or a Word 97-2003 document: "
            "save a copy as .docx without a password"
        )
    with zipfile.ZipFile(BytesIO(content)) as archive:
        if sum(member.file_size for member in archive.infolist()) > MAX_FILE_SIZE_BYTES:
            raise DocumentError(f"the file expands to more than {MAX_FILE_SIZE_BYTES=}")
        if len(set(archive.namelist())) < len(archive.namelist()):
            raise DocumentError("the file is damaged: two of its parts have the same name")
        is_strict = _STRICT_URI.search(archive.read("_rels/.rels"))
        return docx.Document(_convert_strict_package(archive) if is_strict else BytesIO(content))


def _convert_strict_package(archive: zipfile.ZipFile) -> BytesIO:
    buffer = BytesIO()
    with zipfile.ZipFile(buffer, "w") as converted:
        for name in archive.namelist():
            converted.writestr(name, _STRICT_URI.sub(_TRANSITIONAL_URI, archive.read(name)))
    return buffer
