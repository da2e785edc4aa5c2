"""Chooses the least loaded gateway."""

import random
from collections import Counter
from collections.abc import Sequence
from typing import Generic

from venire.client.hedge_policy import Gateway


class LoadBalancer(Generic[Gateway]):
    def __init__(self) -> None:
        self._attempt_counts: Counter[Gateway] = Counter()
        self._rotation = random.getrandbits(16)

    def rank_by_load(self, gateways: Sequence[Gateway]) -> list[Gateway]:
        """Sort by attempts in progress. Successive calls break ties in round-robin order."""
        self._rotation += 1
        offset = self._rotation % max(len(gateways), 1)
        rotated = [*gateways[offset:], *gateways[:offset]]
        return sorted(rotated, key=self._attempt_counts.__getitem__)

    def record_start(self, gateway: Gateway) -> None:
        self._attempt_counts[gateway] += 1

    def record_end(self, gateway: Gateway) -> None:
        self._attempt_counts[gateway] -= 1
