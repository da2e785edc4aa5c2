"""The queues, window and running batches of either interactive or bulk requests."""

from dataclasses import dataclass, field
from typing import Final

from venire.gateway.scheduling.batch import Batch
from venire.gateway.scheduling.config import SchedulingConfig
from venire.gateway.scheduling.queue import RequestQueue
from venire.gateway.scheduling.window import Window

# After a batch that took longer than this, requests are deferred unless they have a multiple of
# its duration left. Otherwise a backlog fills every batch with requests that expire during it.
_MIN_DEFERRAL_DURATION_MS: Final = 1_000
_DEFERRAL_DURATION_FACTOR: Final = 1.5


@dataclass(frozen=True, slots=True, kw_only=True)
class LaneLimits:
    # The full batches that the window holds even while tasks queue at the nodes.
    normal_batch_count: int
    # The rise in vote time at which a larger window shrinks.
    max_node_queueing_ms: float
    # Requests are shed while the queue is this long, or its head has waited this long.
    max_queue_length: int
    max_queue_time_ms: float


# One batch keeps the nodes busy while the other two wait for workers, a timeout or the log.
INTERACTIVE_LIMITS: Final = LaneLimits(
    normal_batch_count=3, max_node_queueing_ms=40, max_queue_length=1024, max_queue_time_ms=1_500
)
# Bulk tasks share the nodes with interactive ones, so their window shrinks at the first queueing.
BULK_LIMITS: Final = LaneLimits(
    normal_batch_count=1, max_node_queueing_ms=5, max_queue_length=16_384, max_queue_time_ms=20_000
)


@dataclass(slots=True, kw_only=True)
class Lane:
    """Interactive and bulk requests have separate queues and batches, so neither waits."""

    limits: LaneLimits
    window: Window
    queue: RequestQueue = field(default_factory=RequestQueue)
    deferred_queue: RequestQueue = field(default_factory=RequestQueue)
    last_duration_ms: float = 0.0
    batches: list[Batch] = field(default_factory=list)
    last_start_ms: float = float("-inf")
    last_arrival_ms: float = float("-inf")
    last_size: int = 0
    # The first end of the gateway's slot after `last_start_ms`.
    due_time_ms: float = float("-inf")

    def compute_free_size(self) -> int:
        return self.window.size - sum([batch.weight for batch in self.batches])

    def defer_expiring_requests(self, log_time_ms: int) -> None:
        """Defer the requests that are unlikely to finish, unless the lane has no other work."""
        if self.last_duration_ms <= _MIN_DEFERRAL_DURATION_MS:
            return
        min_deadline_ms = log_time_ms + _DEFERRAL_DURATION_FACTOR * self.last_duration_ms
        self.queue.move_requests(self.deferred_queue, max_deadline_ms=min_deadline_ms)
        if not self.queue and not self.batches:
            self.deferred_queue.move_requests(self.queue)


def create_lane(config: SchedulingConfig, limits: LaneLimits) -> Lane:
    window = Window(
        normal_size=limits.normal_batch_count * config.max_batch_size,
        max_size=config.max_window_size,
        max_queueing_ms=limits.max_node_queueing_ms,
    )
    return Lane(limits=limits, window=window)
