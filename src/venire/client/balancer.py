"""Chooses the gateway whose batch starts next, or else the least loaded one."""

import random
from collections import Counter
from collections.abc import Sequence
from typing import Final, Generic

from venire.client.hedge_policy import Gateway
from venire.protocol.api import BatchHint

# A request that would arrive later than this before a batch starts might miss it.
_ARRIVAL_MARGIN_MS: Final = 5
# A hint expires this many intervals after its request, since the gateway may have stalled.
_HINT_INTERVAL_COUNT: Final = 4
# One full batch. The rest of a burst is spread by load.
_MAX_EXCESS_ATTEMPT_COUNT: Final = 128


class LoadBalancer(Generic[Gateway]):
    def __init__(self) -> None:
        self._attempt_counts: Counter[Gateway] = Counter()
        self._rotation = random.getrandbits(16)
        # The hint of each gateway's latest response, and when that request was sent.
        self._hints: dict[Gateway, tuple[BatchHint | None, float]] = {}

    def rank_by_load(self, gateways: Sequence[Gateway]) -> list[Gateway]:
        """Sort by attempts in progress. Successive calls break ties in round-robin order."""
        self._rotation += 1
        offset = self._rotation % max(len(gateways), 1)
        rotated = [*gateways[offset:], *gateways[:offset]]
        return sorted(rotated, key=self._attempt_counts.__getitem__)

    def rank_by_next_batch(self, gateways: Sequence[Gateway], now_s: float) -> list[Gateway]:
        """Sort by the start of the next batch, unless a gateway lacks a current hint."""
        delays_ms = {}
        for gateway in gateways:
            hint, send_time_s = self._hints.get(gateway, (None, 0.0))
            age_ms = (now_s - send_time_s) * 1000
            if hint is None or age_ms > _HINT_INTERVAL_COUNT * hint.interval_ms:
                return self.rank_by_load(gateways)
            delays_ms[gateway] = (hint.delay_ms - age_ms - _ARRIVAL_MARGIN_MS) % hint.interval_ms
        ranked = sorted(gateways, key=delays_ms.__getitem__)
        counts = [self._attempt_counts[gateway] for gateway in ranked]
        if counts and counts[0] - min(counts) >= _MAX_EXCESS_ATTEMPT_COUNT:
            return self.rank_by_load(gateways)
        return ranked

    def record_start(self, gateway: Gateway) -> None:
        self._attempt_counts[gateway] += 1

    def record_end(self, gateway: Gateway) -> None:
        self._attempt_counts[gateway] -= 1

    def record_hint(self, gateway: Gateway, hint: BatchHint | None, send_time_s: float) -> None:
        """A hint counts from the request's arrival, so the network delay cancels out."""
        self._hints[gateway] = hint, send_time_s
