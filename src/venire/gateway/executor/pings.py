"""Pings the members that have been quiet, so that an idle network knows its pool."""

import math
from collections import deque
from collections.abc import Sequence
from typing import Final

from venire.gateway.executor.failure_detector import FailureDetector, NodeRecord, NodeState
from venire.gateway.executor.latency import compute_timeout_ms
from venire.gateway.executor.window import TARGET_DELAY_MS
from venire.protocol.limits import DISHONEST_DIVISOR

# A member is pinged at most this often. That costs it about 0.01% of a core.
PING_INTERVAL_MS: Final = 2_000
# Fewer pings than this wait for more, up to the delay, since a wakeup costs more than a ping.
_MIN_PING_COUNT: Final = 32
_MAX_PING_DELAY_MS: Final = 300


class Pinger:
    """The gateways divide the roster, and learn of the other parts from each other's reports."""

    def __init__(self, detector: FailureDetector, now_ms: float) -> None:
        self._detector = detector
        self._sweep: deque[NodeRecord] = deque()
        self._sweep_size = self._assigned_count = 0
        self._sweep_time_ms = now_ms - PING_INTERVAL_MS
        self._is_failure_widespread = False
        # This gateway's position among those that exchange reports, and their number.
        self._index, self._gateway_count = 0, 1

    def set_gateways(self, name: str, other_names: Sequence[str]) -> None:
        self._index = sum(other < name for other in other_names)
        self._gateway_count = len(other_names) + 1

    def collect_targets(self, now_ms: float, *, is_busy: bool) -> list[bytes]:
        """Return the members to ping now. A sweep is spread over its interval.

        A suspected member is pinged too, in case its reply was lost. If the reports cannot cover
        the failures, the gateway sweeps the whole roster, at first without delay.
        """
        detector = self._detector
        suspected = detector.list_members(NodeState.SUSPECTED)
        own_count = sum(map(self._is_assigned, suspected))
        was_widespread = self._is_failure_widespread
        self._is_failure_widespread = detector.has_ignored_reports or (
            own_count > 2 * self._assigned_count / DISHONEST_DIVISOR
        )
        is_urgent = self._is_failure_widespread and not was_widespread
        if is_urgent or (not self._sweep and now_ms >= self._sweep_time_ms + PING_INTERVAL_MS):
            eligible = detector.list_members(NodeState.ELIGIBLE)
            assigned = list(filter(self._is_assigned, eligible))
            self._assigned_count = len(assigned) + own_count
            eligible = eligible if self._is_failure_widespread else assigned
            self._sweep = deque(eligible if is_urgent else eligible + suspected)
            self._sweep_size, self._sweep_time_ms = len(self._sweep), now_ms
        elapsed_share = 1.0 if is_urgent else (now_ms - self._sweep_time_ms) / PING_INTERVAL_MS
        due_count = len(self._sweep) - self._sweep_size * max(1 - elapsed_share, 0.0)
        min_count = min(_MIN_PING_COUNT, self._sweep_size * _MAX_PING_DELAY_MS / PING_INTERVAL_MS)
        if due_count < min_count and elapsed_share < 1:
            return []
        public_keys = []
        for _ in range(math.ceil(due_count)):
            node = self._sweep.popleft()
            grace_ms = compute_timeout_ms(
                TARGET_DELAY_MS / 2,
                round_trip_ms=detector.get_round_trip_ms(node),
                round_trip_count=2,
            )
            # While a member gets tasks this often, one of them finds its failure before a ping.
            has_voted = node.vote_time_ms > max(now_ms - PING_INTERVAL_MS, 0)
            if is_busy and has_voted and not (self._is_failure_widespread or node.timeout):
                continue
            if now_ms - node.message_time_ms > grace_ms:
                detector.record_timeout(node, now_ms, grace_ms=grace_ms)
                public_keys.append(node.public_key)
        return public_keys

    def _is_assigned(self, node: NodeRecord) -> bool:
        return node.public_key[-1] % self._gateway_count == self._index
