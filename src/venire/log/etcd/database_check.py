"""Finds the damage to a bbolt file that etcd does not report.

etcd lists every page that a page's overflow count claims, silently, until its memory is exhausted.
"""

import fcntl
import mmap
import os
import struct
from contextlib import suppress
from pathlib import Path
from typing import Final

_PAGE_HEADER: Final = struct.Struct("=QHHI")  # ID, flags, element count, overflow count.
# Magic number, version, page size, root page ID, page count, transaction ID, checksum.
_META: Final = struct.Struct("=III4xQ16xQQQ")
_EXPECTED_FORMAT: Final = [0xED0CDAED, 2, mmap.PAGESIZE]
_BRANCH_ELEMENT: Final = struct.Struct("=8xQ")  # The child's page ID.
_LEAF_ELEMENT: Final = struct.Struct("=4xII4x")  # The key's offset and size. Its value follows.
_BUCKET: Final = struct.Struct("=Q")  # The root page ID, or 0 for an inline bucket.
_BRANCH_FLAG: Final = 1


def has_excessive_overflow(database_path: Path) -> bool:
    """Return whether a page in use extends beyond the last one. Other faults are left to etcd."""
    with (
        suppress(OSError, ValueError, OverflowError, struct.error),
        database_path.open("rb") as file,
    ):
        fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)  # A running etcd changes the pages.
        return _check_pages(file.fileno())
    return False


def _check_pages(descriptor: int) -> bool:
    _, root_id, page_count = max(filter(None, (_read_meta(descriptor, index) for index in (0, 1))))
    # Each page, and whether it belongs to the root bucket. etcd has no nested buckets.
    pending_pages, visited_ids = [(root_id, True)], {0}
    while pending_pages:
        page_id, is_root_bucket = pending_pages.pop()
        if page_id in visited_ids:
            continue
        visited_ids.add(page_id)
        offset = page_id * mmap.PAGESIZE
        _, flags, element_count, overflow_count = _read_struct(descriptor, _PAGE_HEADER, offset)
        if page_id + overflow_count >= page_count:
            return True
        for index in range(element_count if flags == _BRANCH_FLAG or is_root_bucket else 0):
            element_offset = offset + _PAGE_HEADER.size + index * _BRANCH_ELEMENT.size
            if flags == _BRANCH_FLAG:
                [child_id] = _read_struct(descriptor, _BRANCH_ELEMENT, element_offset)
                pending_pages.append((child_id, is_root_bucket))
            else:
                value_offset = sum(_read_struct(descriptor, _LEAF_ELEMENT, element_offset))
                [child_id] = _read_struct(descriptor, _BUCKET, element_offset + value_offset)
                pending_pages.append((child_id, False))
    return False


def _read_meta(descriptor: int, page_id: int) -> tuple[int, int, int] | None:
    """Return the transaction ID, the root page ID and the page count, if the page is intact."""
    data = os.pread(descriptor, _META.size, page_id * mmap.PAGESIZE + _PAGE_HEADER.size)
    *file_format, root_id, page_count, transaction_id, checksum = _META.unpack(data)
    is_intact = file_format == _EXPECTED_FORMAT and checksum == _compute_fnv1a(data[:-8])
    return (transaction_id, root_id, page_count) if is_intact else None


def _read_struct(descriptor: int, layout: struct.Struct, offset: int) -> tuple[int, ...]:
    return layout.unpack(os.pread(descriptor, layout.size, offset))


def _compute_fnv1a(data: bytes) -> int:
    value = 0xCBF29CE484222325
    for byte in data:
        value = (value ^ byte) * 0x100000001B3 % 2**64
    return value
