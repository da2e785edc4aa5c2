"""Admits submissions, hands them to the acceptor and the executor, and passes reads to the store.

A call costs no task or future here: the frontends hold those.
"""

import asyncio
import math
import time
from collections import OrderedDict
from collections.abc import Iterable
from typing import Final, TypeAlias

from venire.clock import read_clock_ms
from venire.gateway import errors
from venire.gateway.cpu_budget import CpuBudget
from venire.gateway.driver import Driver
from venire.gateway.executor.request import Request
from venire.gateway.health import Health
from venire.gateway.keyring import Keyring
from venire.gateway.messages import Caller, Cancel, Failure, Read, Submit
from venire.gateway.store.acceptor import Acceptor
from venire.gateway.store.inputs import BULK_DEADLINE_MS, build_request, commit_input
from venire.gateway.store.interface import CallKey, Reads, RoundUpdate, Store
from venire.gateway.tenancy.rate_limits import RateLimits
from venire.runtime import BackgroundTasks, run_together

# A submission is shed once half of its deadline, and at least this long, has passed unadmitted.
_MIN_QUEUE_TIMEOUT_MS: Final = 250
# The rest of a deferred request's deadline is left for the log to settle it.
_DEFERRAL_DEADLINE_SHARE: Final = 0.9

_Queue: TypeAlias = OrderedDict[CallKey, Submit | Read]


class RequestService:
    def __init__(
        self,
        *,
        store: Store,
        reads: Reads,
        acceptor: Acceptor,
        driver: Driver,
        keyring: Keyring,
        rate_limits: RateLimits,
        health: Health,
    ) -> None:
        self._store = store
        self._reads = reads
        self._acceptor = acceptor
        self._driver = driver
        self._keyring = keyring
        self._rate_limits = rate_limits
        self._health = health
        # By the key of each request whose `Accept` is not yet in the log: the reads that wait.
        self._unappended: dict[bytes, dict[CallKey, Read]] = {}
        # Reads and bulk submissions, by tenant and type. The queues are served in rotation.
        self._queues: OrderedDict[tuple[bytes, type], _Queue] = OrderedDict()
        self._queue_event = asyncio.Event()
        # By each tenant whose rate limit is leasing tokens: the submissions that wait.
        self._leases: dict[bytes, dict[CallKey, Submit]] = {}
        self._tasks = BackgroundTasks()

    def handle_call(self, caller: Caller, call: Submit | Read | Cancel) -> None:
        if isinstance(call, Cancel):
            self._cancel_call(caller, call)
        elif isinstance(call, Submit) and not call.is_bulk:
            self._submit_request(caller, call)
        else:
            self._queue_call(caller, call)

    def handle_round(self, update: RoundUpdate) -> None:
        # A round can overtake the log's confirmation of an append.
        self._release_reads(filter(self._unappended.__contains__, update.completed.bound_keys))

    async def run(self) -> None:
        await run_together(self._tasks.run(), self._serve_queues(), self._follow_appends())

    def _submit_request(self, caller: Caller, submit: Submit) -> None:
        read = submit.read
        key = read.request_key
        is_executing = key in self._unappended or key in self._driver.requests
        try:
            if is_executing or self._reads.is_bound(key):
                self._queue_call(caller, read)
            elif self._admit_request(submit):
                self._start_read(caller, read)
            else:
                self._start_lease(read.tenant_id)[caller, read.call_id] = submit
        except errors.RequestError as error:
            caller.send_result(Failure.from_error(read.call_id, error))

    def _admit_request(self, submit: Submit) -> bool:
        """Return False if the tenant's rate limit needs a lease first."""
        read = submit.read
        text, is_bulk = read.text or b"", submit.is_bulk or submit.timeout_ms > BULK_DEADLINE_MS
        if error := self._health.find_admission_error(submit.model_id):
            raise errors.UnavailableError(error)
        queued_ms = int(read_clock_ms() - submit.arrival_time_ms)
        if queued_ms > max(submit.timeout_ms / 2, _MIN_QUEUE_TIMEOUT_MS):
            raise errors.OverloadedError("the gateway's queue is full")
        delay_ms = self._driver.compute_retry_delay_ms(
            tenant_id=read.tenant_id,
            model_id=submit.model_id,
            text_size_bytes=len(text),
            timeout_ms=submit.timeout_ms - queued_ms,
            is_bulk=is_bulk,
        )
        if delay_ms is not None:
            retry_after_s = max(1, math.ceil(delay_ms / 1000))
            raise errors.OverloadedError("the gateway's queue is full", retry_after_s)
        if not self._rate_limits.take_submission_token(read.tenant_id):
            return False
        if self._rate_limits.needs_lease(read.tenant_id):
            self._start_lease(read.tenant_id)
        request = build_request(
            read.request_key,
            commit_input(self._keyring, read.request_key, text),
            tenant_id=read.tenant_id,
            model_id=submit.model_id,
            deadline_ms=self._store.estimate_log_time_ms() + submit.timeout_ms - queued_ms,
            is_bulk=is_bulk,
        )
        self._unappended[request.key] = {}
        self._driver.add_request(request)
        if read.is_waiting and self._driver.is_at_risk(request, submit.timeout_ms):
            self._acceptor.defer_request(request)
            delay_s = _DEFERRAL_DEADLINE_SHARE * (submit.timeout_ms - queued_ms) / 1000
            asyncio.get_running_loop().call_later(delay_s, self._shed_deferred_request, request)
        else:
            self._acceptor.add_request(request)
        return True

    def _shed_deferred_request(self, request: Request) -> None:
        """Answer 429 rather than bind a request that could only be refused."""
        if not self._acceptor.withdraw_request(request) or request.key not in self._unappended:
            return
        self._driver.shed_request(request)
        error = errors.OverloadedError("the gateway could not finish the request in time")
        for caller, call_id in self._unappended.pop(request.key):
            caller.send_result(Failure.from_error(call_id, error))

    def _start_lease(self, tenant_id: bytes) -> dict[CallKey, Submit]:
        if tenant_id not in self._leases:
            self._leases[tenant_id] = {}
            self._tasks.start(self._finish_lease(tenant_id))
        return self._leases[tenant_id]

    async def _finish_lease(self, tenant_id: bytes) -> None:
        try:
            await self._rate_limits.lease_tokens(tenant_id, len(self._leases[tenant_id]))
        except errors.UnavailableError as error:
            for caller, call_id in self._leases.pop(tenant_id):
                caller.send_result(Failure.from_error(call_id, error))
        else:
            for (caller, _), submit in self._leases.pop(tenant_id).items():
                self._queue_call(caller, submit)

    def _start_read(self, caller: Caller, read: Read) -> None:
        waiting_reads = self._unappended.get(read.request_key)
        if waiting_reads is None:
            is_appended = read.request_key in self._driver.requests
            self._reads.start_read(caller, read, is_appended=is_appended)
            return
        waiting_reads[caller, read.call_id] = read
        if not read.is_waiting:
            self._acceptor.flush_soon(read.request_key)

    def _release_reads(self, request_keys: Iterable[bytes]) -> None:
        for key in request_keys:
            for (caller, _), read in self._unappended.pop(key, {}).items():
                self._start_read(caller, read)

    async def _follow_appends(self) -> None:
        while True:
            keys, is_durable = await self._acceptor.wait_for_append()
            if not is_durable:
                # If the entry appears in the log after all, `Takeover` schedules it again.
                self._driver.remove_requests([key for key in keys if not self._reads.is_bound(key)])
            self._release_reads(keys)

    def _queue_call(self, caller: Caller, call: Submit | Read) -> None:
        read = call.read if isinstance(call, Submit) else call
        queue = self._queues.get((read.tenant_id, type(call)))
        if queue is None:
            queue = self._queues[read.tenant_id, type(call)] = OrderedDict()
            self._queue_event.set()
        queue[caller, read.call_id] = call

    def _cancel_call(self, caller: Caller, cancel: Cancel) -> None:
        call_key = caller, cancel.call_id
        for call_type in (Submit, Read):
            if queue := self._queues.get((cancel.tenant_id, call_type)):
                queue.pop(call_key, None)
        self._unappended.get(cancel.request_key, {}).pop(call_key, None)
        self._leases.get(cancel.tenant_id, {}).pop(call_key, None)
        self._reads.cancel_read(caller, cancel)

    async def _serve_queues(self) -> None:
        budget = CpuBudget()
        while True:
            await self._queue_event.wait()
            async with budget.acquire_slice(is_busy=bool(self._driver.requests)) as end_time_s:
                while self._queues and time.monotonic() < end_time_s:
                    self._serve_next_call()
            if not self._queues:
                self._queue_event.clear()

    def _serve_next_call(self) -> None:
        queue_key, queue = self._queues.popitem(last=False)
        if not queue:
            return
        (caller, call_id), call = queue.popitem(last=False)
        if queue:
            self._queues[queue_key] = queue
        if isinstance(call, Submit):
            self._submit_request(caller, call)
            return
        try:
            if not call.is_repeated:
                self._rate_limits.take_read_token(call.tenant_id)
        except errors.OverloadedError as error:
            caller.send_result(Failure.from_error(call_id, error))
        else:
            self._start_read(caller, call)
