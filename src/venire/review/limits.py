"""Limits on documents and bundles. Exceeding one raises DocumentError or BundleError."""

from typing import Final

from venire.review.errors import DocumentError

# Also bounds the uncompressed size of a .docx archive.
MAX_FILE_SIZE_BYTES: Final = 128 * 2**20
# About 2,500 pages.
MAX_CHARACTER_COUNT: Final = 8_000_000
MAX_CLAUSE_COUNT: Final = 20_000
# A text file can have a page break after each clause.
MAX_PAGE_COUNT: Final = MAX_CLAUSE_COUNT
# For the process that reads one file. An XML tree takes over 10 times the size of its source.
MAX_EXTRACTION_MEMORY_BYTES: Final = 16 * MAX_FILE_SIZE_BYTES
# A contract of MAX_CHARACTER_COUNT characters takes longest as a scan, whose pages are rendered.
MAX_EXTRACTION_CPU_TIME_S: Final = 600
# The page images of one report: about 200 full pages. Later guesses have no image.
MAX_IMAGES_SIZE_BYTES: Final = 16 * 2**20
# MAX_CLAUSE_COUNT replies of up to 8 KiB, their texts and the epoch records.
MAX_BUNDLE_SIZE_BYTES: Final = 256 * 2**20


def check_page_count(page_count: int) -> None:
    if page_count > MAX_PAGE_COUNT:
        raise DocumentError(f"the file has {page_count=}, more than {MAX_PAGE_COUNT=}")


def check_character_count(character_count: int) -> None:
    if character_count > MAX_CHARACTER_COUNT:
        raise DocumentError(f"the file has more text than {MAX_CHARACTER_COUNT=}")
