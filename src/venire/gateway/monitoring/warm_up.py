"""Whether a gateway that has just started should leave the requests to its peers.

It can form quorums with a third of the roster, but its committees are then nearly three times as
large, which overloads the pool that all gateways share: journal/recovery.md.
"""

from typing import Final

WARM_UP_ERROR: Final = "nodes are still connecting to the gateway"
_CONNECTED_SHARE: Final = 0.9
# The others are absent if less than this share of the roster connects within this time. Nodes
# redial every 2 to 4 s.
_MIN_GROWTH_SHARE: Final = 0.02
_GROWTH_TIMEOUT_MS: Final = 2_000


class WarmUp:
    """It ends once and for all, so two gateways never wait for each other."""

    def __init__(self) -> None:
        self.is_active = True
        self._connected_count = 0
        self._growth_time_ms = 0.0

    def update(
        self, *, connected_count: int, roster_size: int, has_serving_peer: bool, now_ms: float
    ) -> None:
        """Call this only while the gateway could serve."""
        if connected_count > self._connected_count + _MIN_GROWTH_SHARE * roster_size:
            self._connected_count, self._growth_time_ms = connected_count, now_ms
        self.is_active &= (
            has_serving_peer
            and connected_count < _CONNECTED_SHARE * roster_size
            and now_ms < self._growth_time_ms + _GROWTH_TIMEOUT_MS
        )
