"""Congestion control: the number of requests that one lane may have in flight."""

import math
from typing import Final

from venire.protocol.limits import SEGMENT_COUNT

# A batch slower than this is too large for the pool, whatever else is in flight.
_SLOW_BATCH_MS: Final = 2_500
_MIN_SIZE: Final = 8
_DECREASE_FACTOR: Final = 0.85
_BASE_TIME_WEIGHT: Final = 0.1
# TCP's initial window holds the activations of this many requests, and doubles each round trip.
_INITIAL_TCP_WEIGHT: Final = 8
# A batch is sent to each segment's workers and back, and then to the checkers.
_TRANSFER_COUNT: Final = 2 * SEGMENT_COUNT - 1
_MAX_TRANSFER_TIME_MS: Final = 2_000
# A distant committee's median vote takes at most this many round trips, besides slow start.
_VOTE_ROUND_TRIP_COUNT: Final = 3
_MIN_DISTANT_SIZE: Final = 32
# A batch goes to all of its checkers at once, so it is only a part of the window.
_MIN_DISTANT_BATCH_COUNT: Final = 8


class Window:
    """Grows until tasks queue at the nodes, which shows as a rise in the median vote time.

    Work beyond that point adds no throughput. It widens the spread of reply times, which makes
    honest nodes look absent, and each skipped node enlarges a quorum.
    """

    def __init__(self, *, normal_size: int, max_size: int, max_queueing_ms: float) -> None:
        """Queueing alone never takes the window below `normal_size`."""
        self._normal_size = self.size = min(normal_size, max_size)
        self._max_size = max_size
        self._max_queueing_ms = max_queueing_ms
        self._base_time_ms = float("inf")

    def compute_batch_limit(self, round_trip_ms: float) -> int:
        """Distant nodes get many small batches, because each transfer is in TCP's slow start."""
        if not round_trip_ms:
            return self.size
        doubling_count = _MAX_TRANSFER_TIME_MS / _TRANSFER_COUNT / round_trip_ms
        limit = int(_INITIAL_TCP_WEIGHT * max(2**doubling_count - 1, 1))
        return min(limit, math.ceil(self.size / _MIN_DISTANT_BATCH_COUNT))

    def record_batch(
        self, *, weight: int, duration_ms: float, vote_time_ms: float | None, round_trip_ms: float
    ) -> None:
        """`vote_time_ms` is None if no committee of the batch had half of its replies."""
        if round_trip_ms:
            round_trip_count = _VOTE_ROUND_TRIP_COUNT + math.log2(1 + weight / _INITIAL_TCP_WEIGHT)
            limit_ms = round_trip_count * round_trip_ms + self._max_queueing_ms
            # Many small batches report one congestion, so each adjusts only its own share.
            is_congested = vote_time_ms is None or vote_time_ms > limit_ms
            change = -math.ceil(weight / 2) if is_congested else math.ceil(weight / 3)
            self.size = min(max(self.size + change, _MIN_DISTANT_SIZE), self._max_size)
        elif duration_ms > _SLOW_BATCH_MS:
            self.size = max(self.size // 2, min(_MIN_SIZE, self._normal_size))
        elif vote_time_ms is not None:
            self._base_time_ms = min(self._base_time_ms, vote_time_ms)
            queueing_ms = vote_time_ms - self._base_time_ms
            if self.size < self._normal_size:
                self.size = min(2 * self.size, self._normal_size)
            elif queueing_ms <= self._max_queueing_ms + self._base_time_ms:
                self.size = min(self.size + max(weight // 2, 1), self._max_size)
            elif self.size > self._normal_size:
                self.size = max(int(self.size * _DECREASE_FACTOR), self._normal_size)
            else:
                # The smallest window is this slow, so the cause is distance or slow machines.
                self._base_time_ms += queueing_ms * _BASE_TIME_WEIGHT
