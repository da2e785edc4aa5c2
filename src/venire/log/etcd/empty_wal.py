"""Gives a new etcd its IDs, which no flag can do, in the WAL that it would create for them.

The format is the same from 3.4 to 3.6: frames of one protobuf record with a running CRC-32C.
"""

from pathlib import Path
from typing import Final

from venire.files import create_directory, write_file_atomically

_METADATA_TYPE: Final = 1
_CRC_TYPE: Final = 4
_SNAPSHOT_TYPE: Final = 5
_CRC_POLYNOMIAL: Final = 0x82F63B78
_CRC_MASK: Final = 0xFFFFFFFF


def write_empty_wal(member_directory: Path, *, cluster_id: int, member_id: int) -> None:
    """An etcd that starts with it learns the members and every entry from the leader."""
    content, crc = b"", 0
    for record_type, data in (
        (_CRC_TYPE, b""),
        (_METADATA_TYPE, _encode_integers(member_id, cluster_id)),
        (_SNAPSHOT_TYPE, _encode_integers(0, 0)),  # Its index and term.
    ):
        crc = _update_crc(crc, data)
        record = _encode_integers(record_type, crc) + b"\x1a" + _encode_varint(len(data)) + data
        padding = bytes(-len(record) % 8)
        content += len(record).to_bytes(7, "little")
        content += bytes([0x80 | len(padding) if padding else 0]) + record + padding
    for directory in (member_directory, member_directory / "wal"):
        create_directory(directory, mode=0o700)
    write_file_atomically(member_directory / "wal" / f"{0:016x}-{0:016x}.wal", content)


def _encode_integers(first: int, second: int) -> bytes:
    """Return them as the protobuf fields 1 and 2."""
    return b"\x08" + _encode_varint(first) + b"\x10" + _encode_varint(second)


def _encode_varint(value: int) -> bytes:
    if value < 0x80:
        return bytes([value])
    return bytes([0x80 | value & 0x7F]) + _encode_varint(value >> 7)


def _update_crc(crc: int, data: bytes) -> int:
    crc ^= _CRC_MASK
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ _CRC_POLYNOMIAL * (crc & 1)
    return crc ^ _CRC_MASK
