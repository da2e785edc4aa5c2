"""Reading of a contract file into its identity and clauses."""

import hashlib
import os
from collections.abc import Sequence
from pathlib import Path
from typing import Final, NamedTuple

from venire.protocol.encoding import Hash, Record
from venire.review.errors import DocumentError
from venire.review.extraction.isolation import extract_content_in_child
from venire.review.limits import MAX_FILE_SIZE_BYTES
from venire.review.reading import PageImage, Reading

DOCUMENT_SUFFIXES: Final = (".txt", ".docx", ".pdf")
# Word keeps a file with this prefix beside each open document.
LOCK_FILE_PREFIX: Final = "~$"


class DocumentIdentity(Record, frozen=True):
    name: str
    sha256: Hash
    encoding: str


class Document(NamedTuple):
    identity: DocumentIdentity
    clauses: list[str]
    reading: Reading = Reading((), ())
    images: Sequence[PageImage] = ()
    # Each struck text, with the `count_characters` of the clauses' text before it.
    struck_texts: Sequence[tuple[int, str]] = ()


def hash_file(path: Path) -> bytes:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").digest()


def read_document(path: Path, *, encoding: str = "utf-8") -> Document:
    """Split the file at `path`. `encoding` applies to a .txt file without a byte order mark."""
    suffix = path.suffix.lower()
    if suffix not in DOCUMENT_SUFFIXES:
        raise DocumentError(f"the file type {suffix!r} is unsupported: save as .docx, .pdf or .txt")
    if path.name.startswith(LOCK_FILE_PREFIX):
        raise DocumentError("the file is Word's lock file for an open document, not the document")
    if path.stat().st_size > MAX_FILE_SIZE_BYTES:
        raise DocumentError(f"the file is larger than {MAX_FILE_SIZE_BYTES=}")
    if not path.is_file():
        raise DocumentError("the path is not a regular file")
    content = path.read_bytes()
    extracted = extract_content_in_child(content, suffix=suffix, encoding=encoding)
    identity = DocumentIdentity(
        name=os.fsencode(path.name).decode(errors="replace"),
        sha256=hashlib.sha256(content).digest(),
        encoding=encoding if suffix == ".txt" else "",
    )
    return Document(identity, *extracted)
