"""The contract that every back end of the ordered log implements."""

from abc import ABC, abstractmethod
from collections.abc import AsyncGenerator
from typing import Final

import msgspec

from venire.errors import VenireError

# Below etcd's default request limit of 1.5 MiB. `append` rejects a larger record.
MAX_RECORD_SIZE_BYTES: Final = 1 << 20


class LogRecord(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Positions are at least 1 and strictly increasing. They are not necessarily consecutive."""

    position: int
    data: bytes
    # Whether a later record belongs to the same write, equally for every subscriber. A back end may
    # always give False. Only a member of release 0.4.0 gives None.
    is_deferred: bool | None = None


class LogError(VenireError):
    """An operation on the ordered log failed."""


class LogUnavailableError(LogError):
    """An operation was not confirmed within its timeout. It may still take effect."""


class LogTrimmedError(LogError):
    """Records after `after_position` were trimmed. Subscribing at `trimmed_position` works."""

    def __init__(self, *, after_position: int, trimmed_position: int) -> None:
        super().__init__(f"cannot subscribe with {after_position=}: {trimmed_position=}")
        self.after_position = after_position
        self.trimmed_position = trimmed_position


class RecordTooLargeError(LogError, ValueError):
    """A record exceeds MAX_RECORD_SIZE_BYTES and was not appended."""

    def __init__(self, *, size_bytes: int) -> None:
        super().__init__(f"record has {size_bytes=}, expected at most {MAX_RECORD_SIZE_BYTES}")
        self.size_bytes = size_bytes


class OrderedLog(ABC):
    """A durable, totally ordered sequence of records.

    `append`, `get_end_position` and `trim` retry internally, and raise LogUnavailableError after
    `LogClientConfig.operation_timeout_s`.
    """

    @abstractmethod
    async def append(self, data: bytes) -> None:
        """Add one record, durable on return. One call adds at most one record.

        Calls may be concurrent. Those that begin in one iteration of the event loop and succeed
        keep their order, and the order of others is unspecified.
        """

    @abstractmethod
    def subscribe(self, after_position: int) -> AsyncGenerator[list[LogRecord], None]:
        """Yield every record after `after_position` once, in order, in non-empty batches.

        Position 0 precedes the first record. The iterator waits through outages and buffers a
        bounded amount. It raises LogTrimmedError if the next record has been trimmed.
        """

    @abstractmethod
    async def get_end_position(self) -> int:
        """Return the position of the last record, trimmed or not, or 0. Linearizable."""

    @abstractmethod
    async def trim(self, through_position: int) -> None:
        """Vote to discard the records up to `through_position`, capped at the end position.

        They are discarded once a threshold of signers has voted for them. A back end may retain a
        few of them until a later trim.
        """

    @abstractmethod
    async def close(self) -> None:
        """Release the connections. Cancel the tasks that use this log first."""
