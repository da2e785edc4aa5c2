"""Rejects a flood in the frontend, once the main process has rejected much of it.

A throttled flow may forward a call for each one that has ended without a 429, and a few more. It
thus keeps the throughput that the main process gives it, which still decides on every admission.
See journal/early-rejection.md.
"""

import asyncio
from typing import Final, TypeAlias

from venire.clock import read_clock_ms
from venire.feed.calls import Failure
from venire.protocol.api import Submission
from venire.transport.rates import TokenBucket

# Per flow: the rejections that are left to the main process, which can tell a retry from a new ID.
_REJECTIONS_PER_SECOND: Final = 50
_MAX_REJECTION_BURST: Final = 100
# The excess over 1 lets a flow's rate grow by that share in each latency.
_CREDIT_PER_RESULT: Final = 1.1
# A flow is forgotten after one to two such intervals without a 429 from the main process.
_EXPIRY_INTERVAL_S: Final = 0.45

# A tenant ID and what else the main process's decision depends on.
CallClass: TypeAlias = tuple[bytes, str | None, int, int, bool, bool]


def classify_call(
    tenant_id: bytes, first: Submission, text_count: int, *, is_bulk: bool, is_waiting: bool
) -> CallClass:
    """Deadlines and sizes count as equal within a factor of two."""
    deadline_class = (first.deadline_ms or 0).bit_length()
    return tenant_id, first.model, deadline_class, text_count.bit_length(), is_bulk, is_waiting


class _Flow:
    def __init__(self, failure: Failure) -> None:
        self.failure = failure  # The latest 429.
        self.is_recent = True  # Whether that came in the present interval.
        self.is_throttled = False
        self.bucket = TokenBucket(
            tokens_per_second=_REJECTIONS_PER_SECOND, capacity=_MAX_REJECTION_BURST
        )
        self.credit = 0.0
        self.reserved_count = 0  # The calls that are charged, and whose handlers have not started.

    def charge_call(self) -> bool:
        if self.credit >= 1:
            self.credit -= 1
            return True
        return self.bucket.take_token(read_clock_ms() / 1000)


class Throttle:
    def __init__(self) -> None:
        self.flows: dict[CallClass, _Flow] = {}

    def reserve_call(self, key: CallClass) -> Failure | None:
        """Like `admit_call`, which must follow unless the call is rejected.

        All requests of a loop iteration are parsed before their handlers start, so each must
        take its credit here.
        """
        flow = self.flows.get(key)
        if flow is None or not flow.is_throttled:
            return None
        if not flow.charge_call():
            return flow.failure
        flow.reserved_count += 1
        return None

    def admit_call(self, key: CallClass) -> Failure | None:
        """Return the 429 of a call of the class, or None if it may be forwarded."""
        flow = self.flows.get(key)
        if flow is None or not flow.is_throttled:
            return None
        if flow.reserved_count:
            flow.reserved_count -= 1
            return None
        return None if flow.charge_call() else flow.failure

    def record_result(self, key: CallClass, rejection: Failure | None) -> None:
        """A forwarded call has ended. `rejection` is a 429 that one of its texts got."""
        flow = self.flows.get(key)
        if rejection is None:
            if flow and flow.is_throttled:
                flow.credit += _CREDIT_PER_RESULT
            return
        if flow is None:
            if not self.flows:
                self._schedule_expiry()
            flow = self.flows[key] = _Flow(rejection)
        flow.failure, flow.is_recent = rejection, True
        if not flow.is_throttled:
            flow.is_throttled = not flow.bucket.take_token(read_clock_ms() / 1000)

    def _schedule_expiry(self) -> None:
        asyncio.get_running_loop().call_later(_EXPIRY_INTERVAL_S, self._expire_flows)

    def _expire_flows(self) -> None:
        self.flows = {key: flow for key, flow in self.flows.items() if flow.is_recent}
        for flow in self.flows.values():
            flow.is_recent = False
        if self.flows:
            self._schedule_expiry()
