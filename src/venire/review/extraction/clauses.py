"""Conversion of a file's content into clauses, in the calling process."""

from itertools import islice

from venire.review.errors import DocumentError
from venire.review.limits import MAX_CLAUSE_COUNT
from venire.review.omissions import is_omission_notice
from venire.review.splitting import split_clauses


def extract_clauses(content: bytes, *, suffix: str, encoding: str) -> list[str]:
    paragraphs = _extract_paragraphs(content, suffix=suffix, encoding=encoding)
    clauses = list(islice(split_clauses(paragraphs), MAX_CLAUSE_COUNT + 1))
    if all(map(is_omission_notice, clauses)):
        raise DocumentError("the file has no text: run OCR first if it is a scan")
    if len(clauses) > MAX_CLAUSE_COUNT:
        raise DocumentError(f"the file has more clauses than {MAX_CLAUSE_COUNT=}")
    return clauses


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
