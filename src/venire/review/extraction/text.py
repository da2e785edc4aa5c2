"""Paragraphs of a plain text file."""

import codecs
import re
from typing import Final

import webencodings

from venire.review.errors import DocumentError
from venire.review.extraction.pagination import Page, separate_running_lines, split_labeled_pages
from venire.review.extraction.provenance import Extraction, GuessedText, SourceLine
from venire.review.extraction.repagination import separate_embedded_lines
from venire.review.extraction.wrapping import unwrap_lines
from venire.review.limits import check_character_count

# A short cell between tabs or wide gaps that follow no label or sentence.
_MIDDLE_CELL: Final = re.compile(
    r"(?<=[^\s.:;)])(?=[ \t]{3}| ?\t)[ \t]++.{0,30}[^\s.:;](?: {3}| ?\t)[ \t]*+\S"
)


def extract_text_lines(content: bytes, encoding: str) -> Extraction:
    named_encoding = webencodings.lookup(encoding)
    if named_encoding and not named_encoding.name.startswith("utf") and _is_unmarked_utf8(content):
        raise DocumentError(
            f"the file is valid UTF-8, which {encoding=} would garble: review it without --encoding"
        )
    try:
        text, _ = webencodings.decode(content, encoding, errors="strict")
    except LookupError as error:
        raise DocumentError(f"{encoding=} is not a known encoding") from error
    except UnicodeDecodeError as error:
        raise DocumentError(
            f"byte {error.start} is not valid {error.encoding}: name the file's encoding, "
            "for example with --encoding windows-1252, which applies to every file of a run"
        ) from error
    if "\0" in text:
        raise DocumentError("the file has NUL characters: it is binary, or needs --encoding utf-16")
    check_character_count(len(text))
    source_lines, pages = _read_pages(text)
    pages, running_lines = separate_running_lines(pages)
    lines, embedded_lines = separate_embedded_lines([line for page in pages for line in page])
    return Extraction(source_lines, lines, unwrap_lines([lines]), running_lines + embedded_lines)


def _read_pages(text: str) -> tuple[list[SourceLine], list[Page]]:
    """Return all lines, and the pages without the numbers and markers that separate them."""
    source_lines: list[SourceLine] = []
    pages: list[Page] = []
    labeled_pages = split_labeled_pages(text)
    for number, (texts, labels) in enumerate(labeled_pages, start=int(len(labeled_pages) > 1)):
        lines = [SourceLine(item, number) for item in [*texts, *labels]]
        for line in lines[len(texts) :]:
            line.is_page_label = True
        for line in lines:
            if _MIDDLE_CELL.search(line):
                line.guesses = (GuessedText("table"),)
        source_lines += lines
        pages.append([*lines[: len(texts)]])
    return source_lines, pages


def _is_unmarked_utf8(content: bytes) -> bool:
    """Text outside ASCII in another encoding is almost never valid UTF-8."""
    is_valid = content.decode(errors="replace").encode() == content
    return is_valid and not content.isascii() and not content.startswith(codecs.BOM_UTF8)
