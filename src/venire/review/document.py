"""Reading of a contract file into its identity and clauses."""

import hashlib
import os
from itertools import islice
from pathlib import Path
from typing import Final, NamedTuple

from venire.protocol.encoding import Hash, Record
from venire.review.errors import DocumentError
from venire.review.limits import MAX_CLAUSE_COUNT, MAX_FILE_SIZE_BYTES
from venire.review.splitting import split_clauses
from venire.review.structure import is_omission_notice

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
    content = path.read_bytes()
    paragraphs = _extract_paragraphs(content, suffix=suffix, encoding=encoding)
    clauses = list(islice(split_clauses(paragraphs), MAX_CLAUSE_COUNT + 1))
    if all(map(is_omission_notice, clauses)):
        raise DocumentError("the file has no text: run OCR first if it is a scan")
    if len(clauses) > MAX_CLAUSE_COUNT:
        raise DocumentError(f"the file has more clauses than {MAX_CLAUSE_COUNT=}")
    identity = DocumentIdentity(
        name=os.fsencode(path.name).decode(errors="replace"),
        sha256=hashlib.sha256(content).digest(),
        encoding=encoding if suffix == ".txt" else "",
    )
    return Document(identity, clauses)


def _extract_paragraphs(content: bytes, *, suffix: str, encoding: str) -> list[str]:
    # Each format's library is imported only if a file needs it.
    if suffix == ".docx":
        from venire.review.extraction.word import extract_word_paragraphs

        return extract_word_paragraphs(content)
    if suffix == ".pdf":
        from venire.review.extraction.pdf import extract_pdf_paragraphs

        return extract_pdf_paragraphs(content)
    from venire.review.extraction.text import extract_text_paragraphs

    return extract_text_paragraphs(content, encoding)
