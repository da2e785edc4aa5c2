"""Markers with which a store proves, when it is opened, that it lacks no write but the latest ones.

RocksDB replays whichever WAL files it finds over whichever table files the MANIFEST lists. A lost,
truncated or older file can therefore leave a gap in a column family without any error. So write n
also adds marker n to each marked family, and deletes marker n - 1 unless that is 0. Each then holds
exactly the markers 0 and n: a gap leaves one more, and a missing start or end leaves others.

Ingested files bypass the WAL. After them, one more file records the number of ingestions, and later
markers repeat it. The MANIFEST lists files in order, so it cannot keep that file without them.
"""

from collections.abc import Mapping, Sequence
from typing import Final, NamedTuple

# These keys follow every table, so marker 0 ends a scan before the tombstones of later markers.
INGESTION_COUNT_KEY: Final = b"\xffi"
MARKER_KEY_RANGE: Final = (b"\xffm", b"\xffn")


def _encode_marker_key(write_count: int) -> bytes:
    return MARKER_KEY_RANGE[0] + write_count.to_bytes(8)


class StoreProgress(NamedTuple):
    write_count: int = 0
    ingestion_count: int = 0

    def build_marker_changes(self) -> dict[bytes, bytes | None]:
        """Return what the next write changes in each marked family."""
        return {
            _encode_marker_key(self.write_count): None if self.write_count else b"",
            _encode_marker_key(self.write_count + 1): self.ingestion_count.to_bytes(8),
        }


def verify_markers(
    markers: Mapping[str, Sequence[tuple[bytes, bytes]]], *, ingestion_count: int
) -> StoreProgress:
    """Raise ValueError unless the `markers`, by family name, show the same writes.

    A new store has no markers, and neither has one that only release 0.3.0 or earlier has written.
    """
    numbers = {
        name: [int.from_bytes(key[-8:]) for key, _ in rows] for name, rows in markers.items()
    }
    write_count = max((number for values in numbers.values() for number in values), default=0)
    expected = [0, write_count] if write_count else []
    if any(values != expected for values in numbers.values()):
        raise ValueError(f"writes are missing: its markers are {numbers}, expected {expected}")
    min_count = max(int.from_bytes(rows[-1][1]) if rows else 0 for rows in markers.values())
    if ingestion_count < min_count:
        raise ValueError(f"table files are missing: {ingestion_count=}, expected {min_count}")
    return StoreProgress(write_count, ingestion_count)
