"""Paragraphs of a plain text file."""

import codecs

import webencodings

from venire.review.errors import DocumentError
from venire.review.extraction.pagination import separate_running_lines, split_pages
from venire.review.extraction.repagination import separate_embedded_lines
from venire.review.extraction.wrapping import unwrap_lines
from venire.review.limits import check_character_count


def extract_text_paragraphs(content: bytes, encoding: str) -> list[str]:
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
    pages, running_lines = separate_running_lines(split_pages(text))
    lines, embedded_lines = separate_embedded_lines([line for page in pages for line in page])
    return unwrap_lines([lines]) + running_lines + embedded_lines


def _is_unmarked_utf8(content: bytes) -> bool:
    """Text outside ASCII in another encoding is almost never valid UTF-8."""
    is_valid = content.decode(errors="replace").encode() == content
    return is_valid and not content.isascii() and not content.startswith(codecs.BOM_UTF8)
