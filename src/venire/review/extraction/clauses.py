"""Conversion of a file's content into clauses, in the calling process."""

from itertools import islice
from typing import NamedTuple

from venire.review.errors import DocumentError
from venire.review.extraction.provenance import Extraction, trace_clauses
from venire.review.limits import MAX_CLAUSE_COUNT
from venire.review.omissions import is_omission_notice
from venire.review.reading import PageImage, Reading
from venire.review.splitting import split_clauses


class Content(NamedTuple):
    clauses: list[str]
    reading: Reading
    images: list[PageImage]
    struck_texts: list[tuple[int, str]]


def extract_content(content: bytes, *, suffix: str, encoding: str) -> Content:
    # Each format's library is imported only if a file needs it.
    if suffix == ".pdf":
        from venire.review.extraction.pdf import extract_pdf_lines

        extraction, render_regions = extract_pdf_lines(content)
    elif suffix == ".docx":
        from venire.review.extraction.word import extract_word_lines

        extraction = extract_word_lines(content)
    else:
        from venire.review.extraction.text import extract_text_lines

        extraction = extract_text_lines(content, encoding)
    clauses = _split_extraction(extraction)
    reading, regions, struck_texts = trace_clauses(extraction, clauses)
    # Only the lines of a PDF have positions.
    images = list(render_regions(regions)) if regions else []
    return Content(clauses, reading, images, struck_texts)


def _split_extraction(extraction: Extraction) -> list[str]:
    paragraphs = [*extraction.paragraphs, *extraction.running_lines]
    clauses = list(islice(split_clauses(paragraphs), MAX_CLAUSE_COUNT + 1))
    if all(map(is_omission_notice, clauses)):
        raise DocumentError("the file has no text: run OCR first if it is a scan")
    if len(clauses) > MAX_CLAUSE_COUNT:
        raise DocumentError(f"the file has more clauses than {MAX_CLAUSE_COUNT=}")
    return clauses
