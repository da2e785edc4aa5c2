"""The lease under which a gateway serves stored data and accepts API keys.

A gateway reads the log's end position. Once it has applied that position, it holds the lease until
LEASE_DURATION_S after the read began. No lease that outlasts LEASE_WAIT_S from now can therefore
lack an entry that is durable now. Only durations on monotonic clocks are compared.
"""

import asyncio
import math
import time
from collections import deque
from contextlib import suppress
from typing import Final, NamedTuple

from venire.gateway.errors import UnavailableError
from venire.log.interface import LogUnavailableError, OrderedLog
from venire.protocol.header import Header

# Longer than a renewal interval, a log operation's timeout and the idle heartbeat together.
LEASE_DURATION_S: Final = 5.0
# The margin exceeds the difference between the rates of any two real clocks.
LEASE_WAIT_S: Final = 1.01 * LEASE_DURATION_S
NO_LEASE_DETAIL: Final = (
    "the gateway is behind the log or not in the policy, so it may have missed a revocation or "
    "an erasure"
)
_RENEWAL_INTERVAL_S: Final = 0.5


def read_boot_time_ms() -> float:
    """Unlike `time.monotonic`, this clock also advances while the machine is suspended."""
    return time.clock_gettime(time.CLOCK_BOOTTIME) * 1000


class _Renewal(NamedTuple):
    log_position: int
    end_ms: float


class Lease:
    def __init__(self, log: OrderedLog) -> None:
        self._log = log
        # By `read_boot_time_ms`, which all processes of a machine share.
        self.end_ms = -math.inf
        self.applied_round = 0
        self._applied_position = 0
        self._is_listed = False
        # Reads do not wait for earlier renewals, so a steady lag below the duration is harmless.
        self._renewals: deque[_Renewal] = deque(maxlen=int(LEASE_DURATION_S / _RENEWAL_INTERVAL_S))

    def is_valid(self) -> bool:
        return read_boot_time_ms() < self.end_ms

    def require_validity(self) -> None:
        if not self.is_valid():
            raise UnavailableError(NO_LEASE_DETAIL)

    def handle_round(self, header: Header, *, is_listed: bool) -> None:
        """Called once the store holds the round. Commands wait only for the listed gateways."""
        # The new source of a light gateway can be behind the previous one.
        if header.log_position < self._applied_position or not is_listed:
            self.end_ms = -math.inf
            self._renewals = deque(maxlen=self._renewals.maxlen)  # Also omits a read in flight.
        self.applied_round, self._applied_position = header.round, header.log_position
        self._is_listed = is_listed
        self._apply_renewals()

    async def run(self) -> None:
        while True:
            renewals, start_ms = self._renewals, read_boot_time_ms()
            with suppress(LogUnavailableError):
                end_position = await self._log.get_end_position()
                renewals.append(_Renewal(end_position, start_ms + 1000 * LEASE_DURATION_S))
                self._apply_renewals()
            await asyncio.sleep(_RENEWAL_INTERVAL_S - (read_boot_time_ms() - start_ms) / 1000)

    def _apply_renewals(self) -> None:
        renewals = self._renewals
        while self._is_listed and renewals and renewals[0].log_position <= self._applied_position:
            self.end_ms = renewals.popleft().end_ms
