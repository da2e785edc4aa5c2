"""The record of what a dishonest node has falsely signed: the ground truth for evictions."""

from pathlib import Path
from typing import Final

from venire.protocol.encoding import HASH_SIZE_BYTES

_FILE_NAME: Final = "forgeries.v1"
# A segment index and an input root.
_RECORD_SIZE_BYTES: Final = 1 + HASH_SIZE_BYTES


def record_forgery(data_directory: Path, *, segment_index: int, input_root: bytes) -> None:
    with (data_directory / _FILE_NAME).open("ab", buffering=0) as file:
        file.write(bytes([segment_index]) + input_root)


def read_forgeries(data_directory: Path) -> set[tuple[int, bytes]]:
    """Return each (segment index, input root) for which the node signed a wrong output."""
    try:
        data = (data_directory / _FILE_NAME).read_bytes()
    except FileNotFoundError:
        return set()
    return {
        (data[offset], data[offset + 1 : offset + _RECORD_SIZE_BYTES])
        for offset in range(0, len(data), _RECORD_SIZE_BYTES)
    }
