"""Limits on documents and bundles. Exceeding one raises DocumentError or BundleError."""

from typing import Final

from venire.review.errors import DocumentError

# Also bounds the uncompressed size of a .docx archive.
MAX_FILE_SIZE_BYTES: Final = 128 * 2**20
# About 2,500 pages.
MAX_CHARACTER_COUNT: Final = 8_000_000
MAX_CLAUSE_COUNT: Final = 20_000
# MAX_CLAUSE_COUNT replies of up to 8 KiB, their texts and the epoch records.
MAX_BUNDLE_SIZE_BYTES: Final = 256 * 2**20


def check_character_count(character_count: int) -> None:
    if character_count > MAX_CHARACTER_COUNT:
        raise DocumentError(f"the file has more text than {MAX_CHARACTER_COUNT=}")
