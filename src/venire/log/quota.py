"""A gateway's share of the log's space and of the signers' time, at one member."""

import asyncio
from collections import deque
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from typing import Final

from venire.log.buffer import RECORD_OVERHEAD_BYTES
from venire.log.config import LogMemberConfig
from venire.log.signer_reports import SignerReports
from venire.protocol.entries import estimate_record_cost

# Other gateways' entries queue behind at most this many of one gateway's, per member. Signers
# report at each heartbeat, so the limit permits about 2,000 records or 32 MiB a second. A record
# counts as its `estimate_record_cost`.
MAX_UNREAD_RECORD_COUNT: Final = 128
# Consecutive charges are merged, so that a window holds about this many.
_CHARGE_COUNT: Final = 64
_POLL_INTERVAL_S: Final = 0.01


class _Window:
    """An amount that is charged for appended records until a position passes them."""

    def __init__(self, limit: int) -> None:
        self._limit = limit
        self._charges: deque[tuple[int, int]] = deque()
        self.total = 0

    @property
    def is_full(self) -> bool:
        return self.total >= self._limit

    def schedule_release(self, position: int, amount: int) -> None:
        if self._charges and self._charges[-1][1] < self._limit // _CHARGE_COUNT:
            amount += self._charges.pop()[1]
        self._charges.append((position, amount))

    def release_charges(self, through_position: int) -> None:
        while self._charges and self._charges[0][0] <= through_position:
            self.total -= self._charges.popleft()[1]


class GatewayQuota:
    """Through all members together, one gateway can fill at most half of `quota_size_bytes`."""

    def __init__(
        self, config: LogMemberConfig, reads: SignerReports, get_end_position: Callable[[], int]
    ) -> None:
        member_count = len(config.members) if config.backend == "etcd" else 1
        self._untrimmed = _Window(config.quota_size_bytes // (2 * member_count))
        self._unread = _Window(MAX_UNREAD_RECORD_COUNT)
        self._reads = reads
        self._get_end_position = get_end_position
        self._lock = asyncio.Lock()

    @asynccontextmanager
    async def charge_records(self, records: list[bytes]) -> AsyncIterator[None]:
        """Wait until the gateway is within its share. The body appends `records`."""
        size_bytes = sum(len(data) + RECORD_OVERHEAD_BYTES for data in records)
        record_count = sum(map(estimate_record_cost, records))
        async with self._lock:
            while self.describe_excess():
                await asyncio.sleep(_POLL_INTERVAL_S)
            self._untrimmed.total += size_bytes
            self._unread.total += record_count
        try:
            yield
        finally:
            self._untrimmed.schedule_release(self._get_end_position(), size_bytes)
            self._unread.schedule_release(self._get_end_position(), record_count)

    def release_space(self, trimmed_position: int) -> None:
        self._untrimmed.release_charges(trimmed_position)

    def describe_excess(self) -> str | None:
        """Return why the gateway's appends wait, or None if they do not."""
        read_position = self._reads.get_agreed_position()
        self._unread.release_charges(
            self._get_end_position() if read_position is None else read_position
        )
        if self._untrimmed.is_full:
            return "this gateway's share of the log's space is exhausted until the next trim"
        if self._unread.is_full:
            return f"the signers have not read this gateway's last {self._unread.total} records"
        return None
