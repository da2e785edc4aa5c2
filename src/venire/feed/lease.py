"""The lease under which a gateway serves stored data and accepts API keys.

A gateway reads the log's end position. Once it has applied that position, it holds the lease until
LEASE_DURATION_S after the read began. No lease that outlasts LEASE_WAIT_S from now can therefore
lack an entry that is durable now. Only durations on monotonic clocks are compared.
"""

import asyncio
import math
from collections import deque
from contextlib import suppress
from typing import Final, NamedTuple

from venire.clock import read_boot_time_ms
from venire.feed.errors import UnavailableError
from venire.log.interface import LogUnavailableError, OrderedLog
from venire.protocol.header import Header
from venire.protocol.policy import Policy

# Longer than a renewal interval, a log operation's timeout and the idle heartbeat together.
LEASE_DURATION_S: Final = 5.0
# The margin exceeds the difference between the rates of any two real clocks.
LEASE_WAIT_S: Final = 1.01 * LEASE_DURATION_S
NO_LEASE_DETAIL: Final = (
    "the gateway is behind the log or not in the policy, so it may have missed a revocation or "
    "an erasure"
)
_RENEWAL_INTERVAL_S: Final = 0.5
# The shortest of this many reads has probably not queued, even on a busy gateway.
_ROUND_TRIP_SAMPLE_COUNT: Final = 30


class _Renewal(NamedTuple):
    log_position: int
    end_ms: float


class Lease:
    def __init__(self, log: OrderedLog) -> None:
        self._log = log
        # By `read_boot_time_ms`, which all processes of a machine share.
        self.end_ms = -math.inf
        self.applied_round = 0
        self.applied_position = 0
        self.max_position = 0  # Unlike `applied_position`, it never falls.
        self._is_listed = False
        self._policy: Policy | None = None
        self._retired_end_ms = -math.inf
        # Reads do not wait for earlier renewals, so a steady lag below the duration is harmless.
        self._renewals: deque[_Renewal] = deque(maxlen=int(LEASE_DURATION_S / _RENEWAL_INTERVAL_S))
        self._read_durations_ms: deque[float] = deque(maxlen=_ROUND_TRIP_SAMPLE_COUNT)

    def estimate_log_round_trip_ms(self) -> float:
        """Return infinity before the first read."""
        return min(self._read_durations_ms, default=math.inf)

    def is_valid(self) -> bool:
        return read_boot_time_ms() < self.end_ms

    def require_validity(self) -> None:
        if not self.is_valid():
            raise UnavailableError(NO_LEASE_DETAIL)

    def may_have_retired_holder(self) -> bool:
        """Return whether a lease may outlast its gateway's entry in the policy.

        Confirmations of the listed gateways then end no wait for the leases.
        """
        return read_boot_time_ms() < self._retired_end_ms

    def awaits_header(self, header: Header) -> bool:
        """Return whether `handle_round` would renew or end the lease."""
        is_renewal = self._renewals and self._renewals[0].log_position <= header.log_position
        return bool(is_renewal and self._is_listed) or header.log_position < self.applied_position

    def handle_round(self, header: Header, *, policy: Policy, is_listed: bool) -> None:
        """Called once the store holds the round, with the policy that is in force."""
        if policy is not self._policy and _may_drop_gateway(self._policy, policy):
            self._retired_end_ms = read_boot_time_ms() + 1000 * LEASE_WAIT_S
        self._policy = policy
        # The new source of a light gateway can be behind the previous one.
        if header.log_position < self.applied_position or not is_listed:
            self.end_ms = -math.inf
            self._renewals = deque(maxlen=self._renewals.maxlen)  # Also omits a read in flight.
        self.applied_round, self.applied_position = header.round, header.log_position
        self.max_position = max(self.max_position, header.log_position)
        self._is_listed = is_listed
        self._apply_renewals()

    async def run(self) -> None:
        while True:
            renewals, start_ms = self._renewals, read_boot_time_ms()
            with suppress(LogUnavailableError):
                end_position = await self._log.get_end_position()
                self._read_durations_ms.append(read_boot_time_ms() - start_ms)
                renewals.append(_Renewal(end_position, start_ms + 1000 * LEASE_DURATION_S))
                self._apply_renewals()
            await asyncio.sleep(_RENEWAL_INTERVAL_S - (read_boot_time_ms() - start_ms) / 1000)

    def _apply_renewals(self) -> None:
        renewals = self._renewals
        while self._is_listed and renewals and renewals[0].log_position <= self.applied_position:
            self.end_ms = renewals.popleft().end_ms


def _may_drop_gateway(previous: Policy | None, policy: Policy) -> bool:
    """A policy that this process has not seen, before its start too, may have listed any."""
    if previous is None:
        return policy.sequence > 0
    roles = {(spec.name, spec.has_ledger) for spec in policy.gateways}
    return policy.sequence > previous.sequence + 1 or any(
        (spec.name, spec.has_ledger) not in roles for spec in previous.gateways
    )
