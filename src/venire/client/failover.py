"""Tracks which gateways are healthy, and spreads, hedges and retries calls across them."""

import asyncio
import random
import time
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, Final, TypeVar

from venire.client.endpoint import Endpoint
from venire.client.errors import GatewayError, OverloadedError, UnavailableError
from venire.errors import VenireError
from venire.protocol.errors import VerificationError

Result = TypeVar("Result")

# By this time a live gateway has bound the request, so a hedge causes no second execution.
HEDGE_DELAY_S: Final = 0.5
_PROBE_INTERVAL_S: Final = 0.5
# The timeout doubles after each failed probe, so a distant gateway eventually passes one.
_MIN_PROBE_TIMEOUT_S: Final = 0.4
_MAX_PROBE_TIMEOUT_S: Final = 5.0
_MIN_BACKOFF_S: Final = 0.05
_MAX_BACKOFF_S: Final = 0.5


def compute_backoff_s(error: VenireError, failure_count: int) -> float:
    backoff_s = min(_MIN_BACKOFF_S * 2.0 ** min(failure_count, 16), _MAX_BACKOFF_S)
    retry_after_s = error.retry_after_s if isinstance(error, GatewayError) else 0.0
    return max(backoff_s, retry_after_s) * random.uniform(1.0, 1.5)


async def cancel_tasks(*tasks: asyncio.Task[Any]) -> None:
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)


class GatewayPool:
    def __init__(self, endpoints: Sequence[Endpoint]) -> None:
        self.endpoints = list(endpoints)
        self._rotation = random.randrange(len(endpoints))
        self._response_times_s = dict.fromkeys(endpoints, 0.0)
        # An unhealthy gateway is tried last, until its task sees it ready.
        self._recovery_tasks: dict[Endpoint, asyncio.Task[None]] = {}

    async def close(self) -> None:
        await cancel_tasks(*self._recovery_tasks.values())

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

    async def call_with_failover(
        self, call_gateway: Callable[[Endpoint], Coroutine[Any, Any, Result]], *, timeout_s: float
    ) -> Result:
        """Return the first result of the idempotent `call_gateway`.

        Another gateway is called as soon as one fails, and after each HEDGE_DELAY_S without a
        result. A gateway that failed is called again after a back-off.
        """
        now_s = hedge_time_s = time.monotonic()
        end_time_s = now_s + timeout_s
        # The gateways without a call in progress, and when each may be called.
        retry_times_s = dict.fromkeys(self.order_endpoints(), now_s)
        attempts: dict[asyncio.Task[Result], tuple[Endpoint, float]] = {}
        last_error: VenireError = UnavailableError(f"no gateway replied within {timeout_s:g} s")
        failure_count = 0
        try:
            while (attempts or retry_times_s) and (now_s := time.monotonic()) < end_time_s:
                start_time_s = end_time_s
                if retry_times_s:
                    endpoint = min(retry_times_s, key=retry_times_s.__getitem__)
                    start_time_s = min(max(retry_times_s[endpoint], hedge_time_s), end_time_s)
                    if start_time_s <= now_s:
                        del retry_times_s[endpoint]
                        attempts[asyncio.create_task(call_gateway(endpoint))] = endpoint, now_s
                        hedge_time_s = now_s + HEDGE_DELAY_S
                        continue
                for task in await _wait_for_first(list(attempts), start_time_s - now_s):
                    endpoint, _ = attempts.pop(task)
                    self._response_times_s[endpoint] = hedge_time_s = time.monotonic()
                    try:
                        return task.result()
                    except UnavailableError as error:
                        last_error = error
                        backoff_s = compute_backoff_s(error, failure_count)
                        retry_times_s[endpoint] = hedge_time_s + backoff_s
                    except VerificationError as error:
                        last_error = error
                    failure_count += 1
                    if not isinstance(last_error, OverloadedError):
                        self.mark_unhealthy(endpoint)
                for endpoint, call_time_s in attempts.values():
                    silence_start_s = max(call_time_s, self._response_times_s[endpoint])
                    if time.monotonic() - silence_start_s >= HEDGE_DELAY_S:
                        self.mark_unhealthy(endpoint)
            raise last_error
        finally:
            if attempts:
                await cancel_tasks(*attempts)

    async def _await_recovery(self, endpoint: Endpoint) -> None:
        timeout_s = _MIN_PROBE_TIMEOUT_S
        while True:
            await asyncio.sleep(_PROBE_INTERVAL_S)
            if await self.probe_readiness(endpoint, timeout_s):
                del self._recovery_tasks[endpoint]
                return
            timeout_s = min(2 * timeout_s, _MAX_PROBE_TIMEOUT_S)


async def _wait_for_first(
    tasks: list[asyncio.Task[Result]], timeout_s: float
) -> set[asyncio.Task[Result]]:
    if not tasks:
        await asyncio.sleep(timeout_s)
        return set()
    done, _ = await asyncio.wait(tasks, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
    return done
