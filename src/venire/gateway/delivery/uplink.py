"""Decides how much a gateway sends directly, from its budget and the queueing delay of its uplink.

The delay is that of small echo messages to random nodes, so it does not depend on the size or the
cost of tasks. As in LEDBAT, the rate rises until a standing queue appears.
"""

import math
import random
import time
from collections import deque
from collections.abc import Iterable
from typing import Final

from venire.gateway.delivery.links import Link, deliver_message
from venire.protocol.messages import Echo
from venire.transport.rates import BYTES_PER_MBIT

CONTROL_INTERVAL_S: Final = 0.1
# A counter that decays by this factor in each interval approximates the bytes of the last second.
_DECAY_FACTOR: Final = 1 - CONTROL_INTERVAL_S
_ECHOES_PER_INTERVAL: Final = 4
_SAMPLE_COUNT: Final = 12
_TARGET_DELAY_MS: Final = 25
_INITIAL_BYTES_PER_S: Final = 50 * BYTES_PER_MBIT
# Model downloads progress at this rate however busy the uplink is.
_MIN_BYTES_PER_S: Final = 4 * BYTES_PER_MBIT
_DECREASE_FACTOR: Final = 0.7
# The rate rises by this share per interval and per second since the last decrease, up to the cap.
_GROWTH_PER_SECOND: Final = 0.007
_MAX_GROWTH: Final = 0.1


class Uplink:
    def __init__(self, max_direct_mbit_s: float | None) -> None:
        self._budget_bytes_per_s = math.inf
        if max_direct_mbit_s is not None:
            self._budget_bytes_per_s = max_direct_mbit_s * BYTES_PER_MBIT
        self._limit_bytes_per_s: float = _INITIAL_BYTES_PER_S
        # Bytes per second: of tasks if all were sent directly, of those that are, and of models.
        self._demand_rate = self._task_rate = self._model_rate = 0.0
        self._next_chunk_time_s = 0.0
        self._decrease_time_s = -math.inf
        self._echo_times_s: dict[Link, float] = {}
        self._delays_ms: deque[float] = deque(maxlen=_SAMPLE_COUNT)

    def count_direct_copies(self, size_bytes: int, recipient_count: int) -> int:
        """Return how many recipients can get a task directly, if each task gets an equal share."""
        limit = min(self._limit_bytes_per_s, self._budget_bytes_per_s)
        share = limit / (self._demand_rate + size_bytes * recipient_count)
        affordable_count = (limit - self._task_rate) / size_bytes
        return int(max(0, min(recipient_count, share * recipient_count, affordable_count)))

    def count_affordable_copies(self, size_bytes: int) -> int:
        """Return how many copies the uplink has room for, whatever the budget."""
        return max(math.ceil((self._limit_bytes_per_s - self._task_rate) / size_bytes), 0)

    def charge_task(self, size_bytes: int, *, recipient_count: int, direct_count: int) -> None:
        self._demand_rate += size_bytes * recipient_count
        self._task_rate += size_bytes * direct_count

    def reserve_model_chunk(self, size_bytes: int, *, has_alternative: bool) -> bool:
        """Pace chunks within what tasks leave. The budget applies if a cache can serve instead."""
        rate = max(self._limit_bytes_per_s - self._task_rate, _MIN_BYTES_PER_S)
        if has_alternative:
            rate = min(rate, self._budget_bytes_per_s - self._task_rate)
        now_s = time.monotonic()
        if rate < _MIN_BYTES_PER_S or self._next_chunk_time_s > now_s:
            return False
        start_s = max(self._next_chunk_time_s, now_s - _TARGET_DELAY_MS / 1000)
        self._next_chunk_time_s = start_s + size_bytes / rate
        self._model_rate += size_bytes
        return True

    def send_echoes(self, links: Iterable[Link]) -> None:
        if self._demand_rate + self._model_rate < 1:
            return
        # Direct tasks go to the most distant nodes, whose route may have a bottleneck of its own.
        direct_share = (self._task_rate + 1) / (self._demand_rate + 1)
        candidates = list(links)
        sample_size = round(_ECHOES_PER_INTERVAL / max(direct_share, 1 / _ECHOES_PER_INTERVAL))
        sample = random.sample(candidates, min(sample_size, len(candidates)))
        for link in sorted(sample, key=lambda link: link.round_trip_ms)[-_ECHOES_PER_INTERVAL:]:
            if link.version > 1 and link not in self._echo_times_s:
                self._echo_times_s[link] = time.monotonic()
                deliver_message(Echo(), [link])

    def handle_echo(self, link: Link) -> None:
        sent_s = self._echo_times_s.pop(link, None)
        if sent_s is not None and sent_s > self._decrease_time_s:
            # The jitter of a long route alone can exceed the target delay.
            jitter_ms = max(link.round_trip_ms / 4 - _TARGET_DELAY_MS, 0)
            delay_ms = 1000 * (time.monotonic() - sent_s) - link.round_trip_ms
            self._delays_ms.append(delay_ms - jitter_ms)

    def handle_close(self, link: Link) -> None:
        self._echo_times_s.pop(link, None)

    def update_limit(self) -> None:
        """Call this every CONTROL_INTERVAL_S."""
        now_s, limit = time.monotonic(), self._limit_bytes_per_s
        rate = self._task_rate + self._model_rate
        if len(self._delays_ms) == _SAMPLE_COUNT:
            # A queue delays every echo, unlike slow or dishonest nodes.
            if sorted(self._delays_ms)[_SAMPLE_COUNT // 3] > _TARGET_DELAY_MS:
                # If direct delivery is far below its limit, the queue has another cause.
                if rate > limit / 3:
                    limit = _DECREASE_FACTOR * min(limit, max(rate, limit / 2))
                self._decrease_time_s = now_s
                self._delays_ms.clear()
            elif limit < max(2 * rate, _INITIAL_BYTES_PER_S):
                limit *= 1 + min(_GROWTH_PER_SECOND * (now_s - self._decrease_time_s), _MAX_GROWTH)
        self._limit_bytes_per_s = max(limit, _MIN_BYTES_PER_S)
        self._demand_rate *= _DECAY_FACTOR
        self._task_rate *= _DECAY_FACTOR
        self._model_rate *= _DECAY_FACTOR
