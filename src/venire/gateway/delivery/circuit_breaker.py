"""Stops the delivery of tasks through caches while they fail as a whole: journal/recovery.md.

A cache is excluded only after it has failed a blob. With hundreds of caches, every task would wait
for a fetch timeout until each of them had.
"""

import logging
from collections import deque
from collections.abc import Callable, Collection
from typing import Final

from venire.gateway.delivery.links import Link

logger = logging.getLogger(__name__)

# It opens once this many of _WINDOW_SIZE consecutive blobs have failed. If a fifth of the caches
# are dishonest and none is excluded yet, a blob has a chance of 1 in a million to complete that.
_FAILURE_COUNT: Final = 4
_WINDOW_SIZE: Final = 6
# Blobs fail out of order, because their timeouts differ.
_HISTORY_SIZE: Final = 64
# A failed probe delays one committee by a fetch timeout, so the interval doubles.
_MIN_PROBE_INTERVAL_S: Final = 1.0
_MAX_PROBE_INTERVAL_S: Final = 16.0


class CircuitBreaker:
    """While it is open, tasks go directly, except for an occasional committee as a probe."""

    def __init__(self) -> None:
        self.is_open = False
        self.open_listeners: list[Callable[[], None]] = []
        self._failed_indices: deque[int] = deque(maxlen=_HISTORY_SIZE)
        self._probe_interval_s = self._probe_time_s = 0.0
        self._probe_task_id = self._missing_vote_count = 0
        # The probe's recipients that have neither voted nor asked the gateway for the task.
        self._probe_links: set[Link] = set()

    def record_failure(self, blob_index: int, now_s: float) -> None:
        """Most checkers have fetched the blob with `blob_index` from the gateway.

        Blobs are numbered as their checkers get them, and not as they are published.
        """
        if self.is_open:
            return
        indices = self._failed_indices
        indices.append(blob_index)
        ordered = sorted(indices)
        runs = zip(ordered, ordered[_FAILURE_COUNT - 1 :], strict=False)
        if any(last - first < _WINDOW_SIZE for first, last in runs):
            logger.warning("most caches fail their nodes, so tasks go directly")
            self.is_open, self._probe_interval_s = True, _MIN_PROBE_INTERVAL_S
            self._probe_time_s = now_s + self._probe_interval_s
            indices.clear()
            for handle_opening in self.open_listeners:
                handle_opening()

    def is_probe_due(self, now_s: float) -> bool:
        return self.is_open and now_s >= self._probe_time_s

    def start_probe(self, task_id: int, links: Collection[Link], now_s: float) -> None:
        self._probe_interval_s = min(2 * self._probe_interval_s, _MAX_PROBE_INTERVAL_S)
        self._probe_time_s = now_s + self._probe_interval_s
        self._probe_task_id, self._probe_links = task_id, set(links)
        self._missing_vote_count = len(links) // 2 + 1

    def record_fallback(self, task_id: int, link: Link) -> None:
        if task_id == self._probe_task_id:
            self._probe_links.discard(link)

    def record_vote(self, task_id: int, link: Link) -> None:
        """It closes once the caches have served a majority of the probe's recipients."""
        if task_id == self._probe_task_id and link in self._probe_links:
            self._probe_links.remove(link)
            self._missing_vote_count -= 1
            if not self._missing_vote_count:
                logger.info("the caches deliver tasks again")
                self.is_open, self._probe_links = False, set()
