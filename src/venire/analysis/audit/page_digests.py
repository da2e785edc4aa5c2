"""Tells whether an export still holds the records that an earlier audit has read."""

from hashlib import sha256
from itertools import islice
from pathlib import Path
from typing import Any, Final, NamedTuple

from venire.client.public_log import Series, read_page

_PAGES_PER_DIGEST: Final = 64


class PageDigest(NamedTuple):
    """Covers the records from the start of a page through `last_number`."""

    first_number: int
    last_number: int
    # While the files' metadata is the same, they need not be read. No program can set a ctime.
    metadata_hash: bytes
    content_hash: bytes


def _list_pages(
    log_directory: Path, series: Series[Any], first_number: int, last_number: int
) -> list[tuple[Path, range]]:
    pages = series.iterate_pages(last_number, from_number=first_number)
    return [
        (series.get_page_path(log_directory, numbers.start), numbers)
        for numbers in islice(pages, _PAGES_PER_DIGEST)
    ]


def _hash_metadata(pages: list[tuple[Path, range]]) -> bytes:
    statuses = [path.stat() for path, _ in pages if path.exists()]
    fields = [(item.st_ino, item.st_size, item.st_mtime_ns, item.st_ctime_ns) for item in statuses]
    return sha256(repr(fields).encode()).digest()


def _hash_content(pages: list[tuple[Path, range]]) -> bytes:
    hasher = sha256()
    for path, numbers in pages:
        hasher.update(sha256(b"\n".join(read_page(path)[: len(numbers)])).digest())
    return hasher.digest()


def extend_digests(
    digests: list[PageDigest],
    log_directory: Path,
    series: Series[Any],
    last_number: int,
    *,
    first_number: int = 0,
) -> list[PageDigest]:
    """Return digests of the records through `last_number`. `digests` cover the first of them."""
    extended, number = digests[:-1], digests[-1].first_number if digests else first_number
    while number <= last_number:
        pages = _list_pages(log_directory, series, number, last_number)
        stop = pages[-1][1].stop
        extended.append(PageDigest(number, stop - 1, _hash_metadata(pages), _hash_content(pages)))
        number = stop
    return extended


def confirm_digests(
    digests: list[PageDigest], log_directory: Path, series: Series[Any]
) -> list[PageDigest] | None:
    """Return `digests` with the files' present metadata, or None if a record has changed."""
    confirmed = []
    for digest in digests:
        pages = _list_pages(log_directory, series, digest.first_number, digest.last_number)
        metadata_hash = _hash_metadata(pages)
        if metadata_hash != digest.metadata_hash and _hash_content(pages) != digest.content_hash:
            return None
        confirmed.append(digest._replace(metadata_hash=metadata_hash))
    return confirmed
