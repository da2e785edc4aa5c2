"""Completes one idempotent call on whichever gateway answers first."""

import asyncio
import contextvars
import logging
from collections.abc import Callable, Coroutine
from typing import Any, Final, Generic, TypeVar

from venire.client.connector import max_idle_time_s
from venire.client.endpoint import Endpoint
from venire.client.errors import OverloadedError, UnavailableError
from venire.client.failover import GatewayPool, compute_backoff_s
from venire.client.hedge_policy import SILENCE_TIMEOUT_S
from venire.errors import VenireError
from venire.protocol.errors import VerificationError
from venire.runtime import cancel_tasks

Result = TypeVar("Result")

_BUDGET_POLL_INTERVAL_S: Final = 0.2
# A gateway is called on another connection after this time, which doubles with each repetition.
_STALL_TIMEOUT_S: Final = 4.0
# After more 429s, the cause is the network's load or a rate limit, so every gateway gets the wait.
_MAX_IMMEDIATE_RETRY_COUNT: Final = 1
# A call that takes this long logs its last error, once.
_NOTICE_DELAY_S: Final = 2.0

_logger = logging.getLogger(__name__)


class HedgedCall(Generic[Result]):
    def __init__(
        self, pool: GatewayPool, call_gateway: Callable[[Endpoint], Coroutine[Any, Any, Result]]
    ) -> None:
        self._pool = pool
        self._policy = pool.hedge_policy
        self._loop = asyncio.get_running_loop()
        self._call_gateway = call_gateway
        # The gateways whose latest attempt, if any, failed or stalled, and when each may be called.
        self._retry_times_s = dict.fromkeys(pool.order_endpoints(), 0.0)
        # The gateway and the start time of each attempt in progress.
        self._attempts: dict[asyncio.Task[Result], tuple[Endpoint, float]] = {}
        # When the latest attempt at each of the other gateways counts as stalled.
        self._stall_times_s: dict[Endpoint, float] = {}
        self._failure_count = self._rejection_count = 0
        self.extension_s = 0.0  # It is added to the timeout of `run`, also while that runs.
        self._error: VenireError | None = None

    async def run(self, timeout_s: float) -> Result:
        start_time_s = self._loop.time()
        notice_time_s = start_time_s + _NOTICE_DELAY_S
        try:
            while self._attempts or self._retry_times_s:
                if self._loop.time() >= (end_time_s := start_time_s + timeout_s + self.extension_s):
                    break
                if self._loop.time() >= notice_time_s:
                    notice_time_s = float("inf")
                    cause = f" Last error: {self._error}" if self._error else ""
                    total_s = timeout_s + self.extension_s
                    _logger.info("No reply yet; timing out after %g s.%s", total_s, cause)
                self._schedule_stalled_gateways()
                due_time_s = min([self._start_due_attempt(), *self._stall_times_s.values()])
                wake_time_s = min(due_time_s, notice_time_s, end_time_s)
                for task in await self._wait_for_attempts(wake_time_s - self._loop.time()):
                    endpoint, _ = self._attempts.pop(task)
                    if isinstance(error := task.exception(), UnavailableError | VerificationError):
                        self._handle_failure(endpoint, error)
                    else:
                        now_s = self._loop.time()
                        self._policy.record_response(endpoint, now_s)
                        self._policy.record_latency(now_s - start_time_s, now_s)
                        while self._attempts:
                            self._pool.drain_attempt(self._attempts.popitem()[0])
                        return task.result()
            timeout_s += self.extension_s
            raise self._error or UnavailableError(f"no gateway replied within {timeout_s:g} s")
        finally:
            if self._attempts:
                await cancel_tasks(*self._attempts)

    def _schedule_stalled_gateways(self) -> None:
        """The stalled attempt continues, because its request may only be waiting in a queue."""
        for endpoint, stall_time_s in list(self._stall_times_s.items()):
            if stall_time_s <= self._loop.time():
                self._retry_times_s[endpoint] = self._stall_times_s.pop(endpoint)

    def _start_due_attempt(self) -> float:
        """Return the time at which to call this method again."""
        if not self._retry_times_s:
            return float("inf")
        now_s = self._loop.time()
        candidate = min(self._retry_times_s, key=self._retry_times_s.__getitem__)
        due_time_s = self._retry_times_s[candidate]
        for endpoint, start_time_s in self._attempts.values():
            if self._policy.compute_failure_time_s(endpoint, start_time_s) <= now_s:
                self._pool.mark_unhealthy(endpoint)
            hedge_time_s = self._policy.compute_hedge_time_s(
                endpoint, start_time_s=start_time_s, send_time_s=start_time_s
            )
            due_time_s = max(due_time_s, hedge_time_s)
        if due_time_s > now_s:
            return due_time_s
        awaited = [endpoint for endpoint, _ in self._attempts.values()]
        if not self._policy.claim_attempt(awaited, now_s):
            return now_s + _BUDGET_POLL_INTERVAL_S
        del self._retry_times_s[candidate]
        context = contextvars.copy_context()
        if stalled_count := awaited.count(candidate):
            context.run(max_idle_time_s.set, _STALL_TIMEOUT_S)
        self._stall_times_s[candidate] = now_s + _STALL_TIMEOUT_S * 2**stalled_count
        task = asyncio.create_task(self._call_gateway(candidate), context=context)
        self._pool.balancer.record_start(candidate)
        task.add_done_callback(lambda _: self._pool.balancer.record_end(candidate))
        self._attempts[task] = candidate, now_s
        return now_s + SILENCE_TIMEOUT_S

    async def _wait_for_attempts(self, timeout_s: float) -> set[asyncio.Task[Result]]:
        if not self._attempts:
            await asyncio.sleep(timeout_s)
            return set()
        finished, _ = await asyncio.wait(
            self._attempts, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED
        )
        return finished

    def _handle_failure(self, endpoint: Endpoint, error: VenireError) -> None:
        """A gateway whose reply failed verification is not asked again."""
        self._stall_times_s.pop(endpoint, None)
        self._retry_times_s.pop(endpoint, None)
        if isinstance(error, UnavailableError):
            backoff_s = compute_backoff_s(error, self._failure_count)
            self._retry_times_s[endpoint] = self._loop.time() + backoff_s
        if isinstance(error, OverloadedError):
            self._policy.record_response(endpoint, self._loop.time())
            self._rejection_count += 1
            if self._rejection_count > _MAX_IMMEDIATE_RETRY_COUNT:
                for other, time_s in self._retry_times_s.items():
                    self._retry_times_s[other] = max(time_s, self._retry_times_s[endpoint])
        else:
            self._pool.mark_unhealthy(endpoint)
        if not isinstance(self._error, VerificationError):
            self._error = error
        self._failure_count += 1
