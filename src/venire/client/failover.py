"""Tracks which gateways are healthy, and spreads calls across them."""

import asyncio
import random
from collections.abc import Sequence
from typing import Any, Final

from venire.client.endpoint import Endpoint
from venire.client.errors import GatewayError
from venire.errors import VenireError
from venire.runtime import cancel_tasks

_PROBE_INTERVAL_S: Final = 0.5
# The timeout doubles after each failed probe, so a distant gateway eventually passes one.
_MIN_PROBE_TIMEOUT_S: Final = 0.4
_MAX_PROBE_TIMEOUT_S: Final = 5.0
_MIN_BACKOFF_S: Final = 0.05
_MAX_BACKOFF_S: Final = 0.5
# An attempt that lost to its hedge may still finish within this time, and keep its connection.
DRAIN_TIMEOUT_S: Final = 3.0
_HEDGES_PER_SECOND: Final = 10
_HEDGE_BURST_SIZE: Final = 32
# A call is not late until it has taken this multiple of the fastest call so far, or this long.
_LATENESS_FACTOR: Final = 3
_MAX_LATENESS_S: Final = 3.0


def compute_backoff_s(error: VenireError, failure_count: int) -> float:
    backoff_s = min(_MIN_BACKOFF_S * 2.0 ** min(failure_count, 16), _MAX_BACKOFF_S)
    retry_after_s = error.retry_after_s if isinstance(error, GatewayError) else 0.0
    return max(backoff_s, retry_after_s) * random.uniform(1.0, 1.5)


class HedgeBudget:
    """Limits the hedges for which nothing shows that another gateway would do better.

    A hedge needs another connection, and so often a TLS handshake that costs a gateway more
    than a request. Without a limit, a network that is slow as a whole never recovers.
    """

    def __init__(self) -> None:
        self._refill_time_s = float("-inf")
        self.min_delay_s = 0.0

    def record_latency(self, latency_s: float) -> None:
        # The floor keeps a call within one tick of the loop's clock from resetting the minimum.
        delay_s = max(_LATENESS_FACTOR * latency_s, _MIN_BACKOFF_S)
        self.min_delay_s = min(delay_s, self.min_delay_s or _MAX_LATENESS_S)

    def claim_hedge(self, now_s: float) -> bool:
        refill_time_s = max(self._refill_time_s, now_s) + 1 / _HEDGES_PER_SECOND
        if refill_time_s - now_s > _HEDGE_BURST_SIZE / _HEDGES_PER_SECOND:
            return False
        self._refill_time_s = refill_time_s
        return True


class GatewayPool:
    def __init__(self, endpoints: Sequence[Endpoint]) -> None:
        self.endpoints = list(endpoints)
        self._rotation = random.randrange(len(endpoints))
        self.success_times_s = dict.fromkeys(endpoints, 0.0)
        self.hedge_budget = HedgeBudget()
        self._draining_tasks: dict[asyncio.Task[Any], asyncio.TimerHandle] = {}
        # An unhealthy gateway is tried last, until its task sees it ready.
        self._recovery_tasks: dict[Endpoint, asyncio.Task[None]] = {}

    async def close(self) -> None:
        await cancel_tasks(*self._recovery_tasks.values(), *self._draining_tasks)

    def drain_attempt(self, task: asyncio.Task[Any]) -> None:
        """Discard the result of `task`. Cancelling it at once would close its connection."""
        self._draining_tasks[task] = task.get_loop().call_later(DRAIN_TIMEOUT_S, task.cancel)
        task.add_done_callback(self._discard_attempt)

    def _discard_attempt(self, task: asyncio.Task[Any]) -> None:
        self._draining_tasks.pop(task).cancel()
        if not task.cancelled():
            task.exception()

    def order_endpoints(self) -> list[Endpoint]:
        """Return the healthy gateways in round-robin order, followed by the others."""
        healthy = [endpoint for endpoint in self.endpoints if self.is_healthy(endpoint)]
        self._rotation += 1
        offset = self._rotation % max(len(healthy), 1)
        unhealthy = random.sample(list(self._recovery_tasks), len(self._recovery_tasks))
        return healthy[offset:] + healthy[:offset] + unhealthy

    def is_healthy(self, endpoint: Endpoint) -> bool:
        return endpoint not in self._recovery_tasks

    def mark_unhealthy(self, endpoint: Endpoint) -> None:
        if self.is_healthy(endpoint):
            self._recovery_tasks[endpoint] = asyncio.create_task(self._await_recovery(endpoint))

    async def probe_readiness(
        self, endpoint: Endpoint, timeout_s: float = _MIN_PROBE_TIMEOUT_S
    ) -> bool:
        try:
            async with asyncio.timeout(timeout_s):
                await endpoint.fetch_value("/readyz", dict)
        except (GatewayError, TimeoutError):
            return False
        return True

    async def _await_recovery(self, endpoint: Endpoint) -> None:
        timeout_s = _MIN_PROBE_TIMEOUT_S
        while True:
            await asyncio.sleep(_PROBE_INTERVAL_S)
            if await self.probe_readiness(endpoint, timeout_s):
                del self._recovery_tasks[endpoint]
                return
            timeout_s = min(2 * timeout_s, _MAX_PROBE_TIMEOUT_S)
