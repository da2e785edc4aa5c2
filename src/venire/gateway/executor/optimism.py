"""Decides when a gateway leaves a batch's signatures to the signers, which verify them anyway.

A wrong guess costs a rejected `Settle` and one repeated batch: journal/operator-cost.md.
"""

import math
from collections.abc import Iterable
from typing import Final
from weakref import WeakSet

from venire.gateway.executor.failure_detector import NodeRecord

# After a wrong guess, every signature is verified for a period that doubles between these limits.
MIN_PERIOD_MS: Final = 10_000
_MAX_PERIOD_MS: Final = 600_000
# A batch with more arithmetic per task is too expensive to repeat.
_MAX_REFERENCE_MS: Final = 20.0


class OptimisticMode:
    def __init__(self) -> None:
        # The nodes that have contributed to a verified aggregate.
        self.proven_nodes: WeakSet[NodeRecord] = WeakSet()
        self._period_ms: float = MIN_PERIOD_MS
        self._resume_time_ms = -math.inf

    def may_skip_verification(
        self, nodes: Iterable[NodeRecord], *, reference_ms: float, now_ms: float
    ) -> bool:
        return (
            now_ms >= self._resume_time_ms
            and reference_ms <= _MAX_REFERENCE_MS
            and all(map(self.proven_nodes.__contains__, nodes))
        )

    def record_rejection(self, now_ms: float) -> None:
        """The rejections of the batches that were in flight together count once."""
        if now_ms < self._resume_time_ms:
            return
        if now_ms > self._resume_time_ms + _MAX_PERIOD_MS:
            self._period_ms = MIN_PERIOD_MS
        self._resume_time_ms = now_ms + self._period_ms
        self._period_ms = min(2 * self._period_ms, _MAX_PERIOD_MS)
