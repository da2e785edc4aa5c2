"""Detects a database that lacks an acknowledged record: an older copy, or one that lost its WAL."""

import os
from pathlib import Path
from typing import Final

from venire.files import write_file_atomically

_FILE_NAME: Final = "log-end-position"
# The position fits one sector, so overwriting it is atomic and allocates no space.
_POSITION_SIZE_BYTES: Final = 8


class EndPositionFile:
    """A second copy of the database's end position, outside the data directory."""

    def __init__(self, state_directory: Path) -> None:
        path = state_directory / _FILE_NAME
        if not path.exists():
            write_file_atomically(path, bytes(_POSITION_SIZE_BYTES))
        self._descriptor = os.open(path, os.O_RDWR | os.O_DSYNC)

    def read_position(self) -> int:
        return int.from_bytes(os.pread(self._descriptor, _POSITION_SIZE_BYTES, 0))

    def write_position(self, position: int) -> None:
        """Durable on return. No client may learn of a record at `position` earlier."""
        os.pwrite(self._descriptor, position.to_bytes(_POSITION_SIZE_BYTES), 0)

    def close(self) -> None:
        os.close(self._descriptor)
