"""A second record of the latest headers that a signer has signed, which outlives its store."""

import os
import struct
import zlib
from pathlib import Path
from typing import Final

from venire.protocol.header import Header
from venire.replica.replica import LogContradictionError
from venire.replica.shares import SHARE_WINDOW_ROUND_COUNT

# A round number and its header's hash. A CRC-32 follows, so that a damaged slot is ignored.
_RECORD: Final = struct.Struct(">Q32s")
_SLOT_SIZE_BYTES: Final = _RECORD.size + 4
# More than the rounds that can lack a beacon signature.
_SLOT_COUNT: Final = SHARE_WINDOW_ROUND_COUNT


class HeaderGuard:
    """The file is not synced, because the store covers a power loss."""

    def __init__(self, data_directory: Path, signer_name: str) -> None:
        data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        path = data_directory / f"{signer_name}.headers-v1"
        self._descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)

    def record_header(self, header: Header) -> bool:
        """Return whether `header` may be signed, which is unknown once its slot is reused.

        Raise LogContradictionError if this signer has signed another header of the same round.
        """
        offset = header.round % _SLOT_COUNT * _SLOT_SIZE_BYTES
        slot = os.pread(self._descriptor, _SLOT_SIZE_BYTES, offset)
        header_hash = header.compute_hash()
        if len(slot) == _SLOT_SIZE_BYTES and slot == _append_checksum(slot[: _RECORD.size]):
            round_number, signed_hash = _RECORD.unpack_from(slot)
            if round_number > header.round:
                return False
            if round_number == header.round and signed_hash != header_hash:
                raise LogContradictionError(header)
        os.pwrite(
            self._descriptor, _append_checksum(_RECORD.pack(header.round, header_hash)), offset
        )
        return True

    def close(self) -> None:
        os.close(self._descriptor)


def _append_checksum(record: bytes) -> bytes:
    return record + zlib.crc32(record).to_bytes(4)
