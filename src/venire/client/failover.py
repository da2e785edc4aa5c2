"""Tracks which gateways are healthy, and spreads calls across them."""

import asyncio
import math
import random
from collections.abc import Sequence
from typing import Any, Final

from venire.client.balancer import LoadBalancer
from venire.client.endpoint import Endpoint
from venire.client.errors import GatewayError
from venire.client.hedge_policy import HedgePolicy
from venire.errors import VenireError
from venire.runtime import cancel_tasks

_PROBE_INTERVAL_S: Final = 0.5
# The timeout doubles after each failed probe, so a distant gateway eventually passes one.
_MIN_PROBE_TIMEOUT_S: Final = 0.4
_MAX_PROBE_TIMEOUT_S: Final = 5.0
# A probe may take this multiple of the last successful one, since it may need a new connection.
_PROBE_TIMEOUT_FACTOR: Final = 4
_MIN_BACKOFF_S: Final = 0.05
_MAX_BACKOFF_S: Final = 0.5
# An attempt that lost to its hedge may still finish within this time, and keep its connection.
DRAIN_TIMEOUT_S: Final = 3.0


def compute_backoff_s(error: VenireError, failure_count: int) -> float:
    backoff_s = min(_MIN_BACKOFF_S * 2.0 ** min(failure_count, 16), _MAX_BACKOFF_S)
    retry_after_s = error.retry_after_s if isinstance(error, GatewayError) else 0.0
    return max(backoff_s, retry_after_s) * random.uniform(1.0, 1.5)


class GatewayPool:
    def __init__(self, endpoints: Sequence[Endpoint]) -> None:
        self.endpoints = list(endpoints)
        self.balancer = LoadBalancer[Endpoint]()
        self.hedge_policy = HedgePolicy(endpoints)
        self._probe_timeouts_s = dict.fromkeys(endpoints, _MIN_PROBE_TIMEOUT_S)
        self._ready_times_s: dict[Endpoint, float] = {}  # The start of the last successful probe.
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
        """Return the healthy gateways in order of preference, followed by the others."""
        healthy = [endpoint for endpoint in self.endpoints if self.is_healthy(endpoint)]
        unhealthy = random.sample(list(self._recovery_tasks), len(self._recovery_tasks))
        return self.balancer.rank_by_load(healthy) + unhealthy

    def is_healthy(self, endpoint: Endpoint) -> bool:
        return endpoint not in self._recovery_tasks

    def mark_unhealthy(self, endpoint: Endpoint) -> None:
        if self.is_healthy(endpoint):
            self._recovery_tasks[endpoint] = asyncio.create_task(self._await_recovery(endpoint))

    async def check_readiness(self, endpoint: Endpoint, *, max_age_s: float) -> bool:
        """Like `probe_readiness`, but one recent success serves all of a job's silent calls."""
        now_s = asyncio.get_running_loop().time()
        is_recent = now_s - self._ready_times_s.get(endpoint, -math.inf) < max_age_s
        return is_recent or await self.probe_readiness(endpoint)

    async def probe_readiness(self, endpoint: Endpoint, min_timeout_s: float = 0.0) -> bool:
        loop = asyncio.get_running_loop()
        start_time_s = loop.time()
        try:
            async with asyncio.timeout(max(min_timeout_s, self._probe_timeouts_s[endpoint])):
                await endpoint.fetch_value("/readyz", dict)
        except (GatewayError, TimeoutError):
            return False
        self._ready_times_s[endpoint] = start_time_s
        timeout_s = max(_PROBE_TIMEOUT_FACTOR * (loop.time() - start_time_s), _MIN_PROBE_TIMEOUT_S)
        self._probe_timeouts_s[endpoint] = min(timeout_s, _MAX_PROBE_TIMEOUT_S)
        return True

    async def _await_recovery(self, endpoint: Endpoint) -> None:
        timeout_s = _MIN_PROBE_TIMEOUT_S
        while True:
            await asyncio.sleep(_PROBE_INTERVAL_S)
            if await self.probe_readiness(endpoint, timeout_s):
                del self._recovery_tasks[endpoint]
                return
            timeout_s = min(2 * timeout_s, _MAX_PROBE_TIMEOUT_S)
