"""A gateway's share of the log's space and of the signers' time, at one member."""

import asyncio
import math
import time
from collections import deque
from collections.abc import Awaitable, Callable
from typing import Final

from venire.log.buffer import RECORD_OVERHEAD_BYTES
from venire.log.config import LogMemberConfig
from venire.log.signer_reports import SignerReports
from venire.protocol.entries import estimate_record_cost

# Other gateways' entries queue behind at most this much of one gateway's `estimate_record_cost`,
# per member. The signers' round trip is added, because their reports take that long to arrive.
MAX_UNREAD_COST_MS: Final = 128
# A write that alone exceeds the limit, which no honest client sends, is followed by a pause of
# this multiple of the excess.
_EXCESS_PAUSE_FACTOR: Final = 10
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

    def release_charges(self, through_position: float) -> None:
        while self._charges and self._charges[0][0] <= through_position:
            self.total -= self._charges.popleft()[1]


class GatewayQuota:
    """Through all members together, one gateway can fill at most half of `quota_size_bytes`."""

    def __init__(
        self, config: LogMemberConfig, reads: SignerReports, get_end_position: Callable[[], int]
    ) -> None:
        member_count = len(config.members) if config.backend == "etcd" else 1
        self._untrimmed = _Window(config.quota_size_bytes // (2 * member_count))
        self._unread = _Window(MAX_UNREAD_COST_MS)
        self._reads = reads
        self._get_end_position = get_end_position
        self._lock = asyncio.Lock()
        self._pause_end_s = 0.0
        # Why an append is waiting, if one is.
        self.wait_reason: str | None = None

    async def admit_write(self, records: list[bytes], write: Callable[[], Awaitable[int]]) -> None:
        """Call `write`, which returns the position of `records`, once they fit the share."""
        size_bytes = sum(len(data) + RECORD_OVERHEAD_BYTES for data in records)
        cost_ms = sum(map(estimate_record_cost, records))
        async with self._lock:
            while reason := self._find_wait_reason(cost_ms):
                self.wait_reason = reason
                await asyncio.sleep(_POLL_INTERVAL_S)
            self.wait_reason = None
            self._untrimmed.total += size_bytes
            self._unread.total += cost_ms
            excess_s = (cost_ms - MAX_UNREAD_COST_MS) / 1000
            self._pause_end_s = time.monotonic() + _EXCESS_PAUSE_FACTOR * excess_s
        position = 0
        try:
            position = await write()
        finally:
            self._untrimmed.schedule_release(position or self._get_end_position(), size_bytes)
            self._unread.schedule_release(position or self._get_end_position(), cost_ms)

    def needs_progress(self) -> bool:
        """Return whether the signers' next reports could spare this gateway a wait."""
        self._release_read_charges()
        return self._unread.total >= MAX_UNREAD_COST_MS // 4 or self.wait_reason is not None

    def release_space(self, trimmed_position: int) -> None:
        self._untrimmed.release_charges(trimmed_position)

    def _release_read_charges(self) -> None:
        read_position = self._reads.get_agreed_position()
        self._unread.release_charges(math.inf if read_position is None else read_position)

    def _find_wait_reason(self, cost_ms: int) -> str | None:
        self._release_read_charges()
        limit_ms = MAX_UNREAD_COST_MS + self._reads.get_round_trip_ms()
        if self._untrimmed.is_full:
            return "this gateway's share of the log's space is exhausted until the next trim"
        if self._unread.total > max(limit_ms - cost_ms, 0) or time.monotonic() < self._pause_end_s:
            return "the signers have not read this gateway's earlier records"
        return None
