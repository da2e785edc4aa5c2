"""Files of concatenated payloads. Unlike a table file, each can drop one without being rewritten.

A file has no structure of its own. Its index, which the caller stores, locates each payload.
"""

import os
import struct
import time
import zlib
from bisect import bisect_left
from collections.abc import Iterable, Iterator, Mapping
from functools import cache
from pathlib import Path
from typing import TypeAlias, cast

from msgspec import Struct

from venire.errors import VenireError

# A payload's offset, its size and its checksum.
Location: TypeAlias = tuple[int, int, int]


class DamagedPayloadFileError(VenireError):
    """A payload file is missing or truncated, or a payload does not match its checksum."""


class FileIndex(Struct, frozen=True, array_like=True, gc=False):
    """Its records have one size, so that a lookup decodes only a few."""

    number: int
    size_bytes: int = 0  # An interrupted update can leave more, which the next one removes.
    max_key_size_bytes: int = 0
    records: bytes = b""  # Each key with its location, in key order.

    def count_payloads(self) -> int:
        return len(self.records) // _get_record_format(self.max_key_size_bytes).size

    def get_key(self, record_index: int) -> bytes:
        record_format = _get_record_format(self.max_key_size_bytes)
        offset = record_index * record_format.size
        return cast("bytes", record_format.unpack_from(self.records, offset)[0])

    def get_last_key(self) -> bytes:
        return self.get_key(self.count_payloads() - 1)

    def find_record_index(self, start: bytes) -> int:
        return bisect_left(range(self.count_payloads()), start, key=self.get_key)

    def iterate_locations(self, start: bytes = b"") -> Iterator[tuple[bytes, Location]]:
        """Yield the keys from `start` on."""
        record_format = _get_record_format(self.max_key_size_bytes)
        first = self.find_record_index(start)
        records = record_format.iter_unpack(memoryview(self.records)[first * record_format.size :])
        return ((record[0], record[1:]) for record in records)


@cache
def _get_record_format(max_key_size_bytes: int) -> struct.Struct:
    return struct.Struct(f">{max_key_size_bytes + 1}pIII")


def format_file_name(number: int) -> str:
    return f"{number:09d}.payloads"


def _compute_checksum(key: bytes, payload: bytes) -> int:
    return zlib.crc32(payload, zlib.crc32(key))


def read_payloads(
    directory: Path, number: int, locations: Iterable[tuple[bytes, Location]]
) -> Iterator[tuple[bytes, bytes]]:
    path = f"{directory}/{format_file_name(number)}"  # A `Path` would double the cost of a lookup.
    try:
        descriptor = os.open(path, os.O_RDONLY)
    except FileNotFoundError:
        raise DamagedPayloadFileError(f"{path} is missing") from None
    try:
        for key, (offset, size_bytes, checksum) in locations:
            payload = os.pread(descriptor, size_bytes, offset)
            if len(payload) != size_bytes or _compute_checksum(key, payload) != checksum:
                raise DamagedPayloadFileError(f"checksum mismatch in {path} at {offset=}")
            yield key, payload
    finally:
        os.close(descriptor)


def update_file(
    directory: Path, index: FileIndex, kept: Mapping[bytes, Location], added: Mapping[bytes, bytes]
) -> FileIndex:
    """Durably zero the payloads of `index` that are not `kept`, and append the `added` ones.

    An empty `index` creates the file. After an interruption, `kept` is intact.
    """
    locations, size_bytes = dict(kept), index.size_bytes
    for key, payload in added.items():
        locations[key] = size_bytes, len(payload), _compute_checksum(key, payload)
        size_bytes += len(payload)
    mode = "r+b" if index.size_bytes else "wb"
    with (directory / format_file_name(index.number)).open(mode) as file:
        for key, (offset, dropped_size_bytes, _) in index.iterate_locations():
            if key not in kept:
                file.seek(offset)
                file.write(bytes(dropped_size_bytes))
        file.seek(index.size_bytes)
        file.write(b"".join(added.values()))
        file.truncate()
        # A backup recognizes a changed file by this time. The kernel's advances only in ticks.
        os.utime(file.fileno(), ns=(time.time_ns(),) * 2)
        os.fsync(file.fileno())
    record_format = _get_record_format(max_key_size_bytes := max(map(len, locations)))
    records = b"".join([record_format.pack(key, *locations[key]) for key in sorted(locations)])
    return FileIndex(index.number, size_bytes, max_key_size_bytes, records)
