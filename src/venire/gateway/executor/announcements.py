"""Lets one gateway check a batch whose requests were sent to several at the same time.

Announcements also show the gateways' rates. They are advisory: a false one delays a commit by a
bounded time, binds a running request early, or lets batches queue for a bounded time longer.
"""

from collections import defaultdict, deque
from collections.abc import Iterator, Sequence
from typing import Annotated, Final

from msgspec import Meta

from venire.gateway.executor.latency import MIN_TTL_MS
from venire.gateway.executor.request import Request
from venire.protocol.limits import MAX_CERTIFIED_BATCH_SIZE
from venire.protocol.messages import Message

MAX_DEFERRAL_MS: Final = MIN_TTL_MS
# A false match only delays a commit.
_PREFIX_SIZE_BYTES: Final = 8
MAX_PREFIXES_SIZE_BYTES: Final = MAX_CERTIFIED_BATCH_SIZE * _PREFIX_SIZE_BYTES
_MAX_RANK: Final = 255
_MAX_COUNT_PER_GATEWAY: Final = 64
# Per maintenance interval, so that a rate covers about 1.5 s.
_RATE_DECAY: Final = 15 / 16


class BatchAnnouncement(Message, frozen=True):
    """A batch that has started or settled. The lowest rank and gateway name take precedence."""

    # Above that of each batch which was then known to contain this one.
    rank: Annotated[int, Meta(ge=0, le=_MAX_RANK)]
    # Of the input commitments, which only a gateway that knows the texts can compute.
    prefixes: Annotated[bytes, Meta(max_length=MAX_PREFIXES_SIZE_BYTES)]
    is_settled: bool = False


def contains_requests(announcement: BatchAnnouncement, requests: Sequence[Request]) -> bool:
    for request in requests:
        if request.input_commitment[:_PREFIX_SIZE_BYTES] not in announcement.prefixes:
            return False
    return True


class PeerBatches:
    def __init__(self, gateway_name: str) -> None:
        self._name = gateway_name
        # By gateway name: its latest announcements, with their arrival times.
        self._announcements: defaultdict[str, deque[tuple[float, BatchAnnouncement]]] = defaultdict(
            lambda: deque(maxlen=_MAX_COUNT_PER_GATEWAY)
        )
        # By gateway name, this one's included: the requests in the batches that it has started.
        self._started_counts: defaultdict[str, float] = defaultdict(float)

    def add_announcement(self, name: str, announcement: BatchAnnouncement, now_ms: float) -> None:
        self._announcements[name].append((now_ms, announcement))
        if not announcement.is_settled:
            self._started_counts[name] += len(announcement.prefixes) / _PREFIX_SIZE_BYTES

    def update_rate_ratio(self) -> float:
        """Return the upper quartile of the other gateways' recent rates, over this one's.

        Each call ages the rates.
        """
        counts = self._started_counts
        others = sorted([count for name, count in counts.items() if name != self._name]) or [0.0]
        ratio = others[len(others) * 3 // 4] / max(counts[self._name], 1)
        for name in counts:
            counts[name] *= _RATE_DECAY
        return ratio

    def expire_announcements(self, now_ms: float) -> None:
        for announcements in self._announcements.values():
            while announcements and announcements[0][0] < now_ms - MAX_DEFERRAL_MS:
                announcements.popleft()

    def build_announcement(self, requests: Sequence[Request]) -> BatchAnnouncement:
        self._started_counts[self._name] += len(requests)
        ranks = [item.rank + 1 for _, _, item in self._iterate_matches(requests)]
        prefixes = [request.input_commitment[:_PREFIX_SIZE_BYTES] for request in requests]
        return BatchAnnouncement(min(max(ranks, default=0), _MAX_RANK), b"".join(prefixes))

    def is_settled(self, requests: Sequence[Request]) -> bool:
        return any(item.is_settled for _, _, item in self._iterate_matches(requests))

    def compute_commit_time_ms(
        self, requests: Sequence[Request], *, rank: int, timeout_ms: float
    ) -> float:
        """Return when each gateway with precedence has had `timeout_ms`, in turn, to settle.

        Only its first announcement counts, so repeating a batch does not extend its time.
        """
        start_times_ms: dict[str, float] = {}
        for name, time_ms, item in self._iterate_matches(requests):
            if (item.rank, name) < (rank, self._name):
                start_times_ms.setdefault(name, time_ms)
        end_ms = 0.0
        for time_ms in sorted(start_times_ms.values()):
            end_ms = max(end_ms, time_ms) + timeout_ms
        return end_ms

    def _iterate_matches(
        self, requests: Sequence[Request]
    ) -> Iterator[tuple[str, float, BatchAnnouncement]]:
        """Yield the batches that contain all of `requests`. One more request shares the checks."""
        for name, announcements in self._announcements.items():
            for time_ms, item in announcements:
                if contains_requests(item, requests):
                    yield name, time_ms, item
