"""The failures of the on-disk store."""

import errno
import os
from contextlib import suppress
from pathlib import Path
from types import TracebackType
from typing import Final

from venire.errors import VenireError
from venire.ledger.payload_files import DamagedPayloadFileError

# This file marks a store in which a checksum failed.
CORRUPTION_MARKER_NAME: Final = "CORRUPT"


class StoreError(VenireError):
    """The store cannot be opened or written. The replica stops rather than acknowledge."""


class CorruptStoreError(StoreError):
    """A file of the store is missing, truncated or does not match its checksum."""


class DiskFullError(StoreError):
    """A write found no space. That of a background flush is reported only at the next call."""


class IncompletePurgeError(StoreError):
    """The files may still hold deleted payloads. The store remains usable."""

    def __init__(self, cause: object) -> None:
        super().__init__(f"erased data may remain, and the disk may be nearly full: {cause}")


class ErrorTranslator:
    """A context manager that gives the errors of a store's files a type, and records corruption."""

    def __init__(self, directory: Path, *, is_read_only: bool) -> None:
        self._directory = directory
        self._is_read_only = is_read_only
        self.corruption: CorruptStoreError | None = None

    def __enter__(self) -> None:
        pass

    def __exit__(
        self, error_type: object, error: BaseException | None, traceback: TracebackType | None
    ) -> None:
        is_damage = isinstance(error, DamagedPayloadFileError)
        if error_type is Exception:  # rocksdict raises no subclass.
            is_damage = self._is_damage(str(error))
        elif not (is_damage or isinstance(error, OSError)):
            return
        if not is_damage:
            raised_type = DiskFullError if os.strerror(errno.ENOSPC) in str(error) else StoreError
            raise raised_type(f"the store in {self._directory} failed: {error}") from error
        self.corruption = CorruptStoreError(f"the store in {self._directory} is corrupt: {error}")
        if not self._is_read_only:
            with suppress(OSError):
                (self._directory / CORRUPTION_MARKER_NAME).write_text(str(error))
        raise self.corruption from error

    def _is_damage(self, message: str) -> bool:
        """A missing file of the store is damage too, unlike other I/O errors."""
        return "Corruption" in message or os.strerror(errno.ENOENT) in message
