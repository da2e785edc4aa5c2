"""Admits submissions, decides when they are bound or shed, and passes reads to the store.

While its client waits for the outcome, a request stays unbound until its batch settles, so that
overload costs a 429 instead of the ID. Every other request is bound on arrival.

A call costs no task or future here: the frontends hold those.
"""

import asyncio
import time
from collections import OrderedDict
from collections.abc import Iterable
from typing import Final, NamedTuple, TypeAlias

from venire.clock import read_clock_ms
from venire.gateway import errors
from venire.gateway.cpu_budget import CpuBudget
from venire.gateway.driver import Driver
from venire.gateway.executor.fair_queue import FlowKey
from venire.gateway.executor.request import UNBOUND_TIME_SHARE, Request
from venire.gateway.executor.window import TARGET_DELAY_MS
from venire.gateway.health import Health
from venire.gateway.keyring import Keyring
from venire.gateway.messages import Caller, Cancel, Failure, Read, Submit
from venire.gateway.store.binder import RequestBinder
from venire.gateway.store.inputs import BULK_DEADLINE_MS, build_request, commit_input
from venire.gateway.store.interface import CallKey, Reads, RoundUpdate, Store
from venire.gateway.tenancy.rate_limits import RateLimits
from venire.runtime import BackgroundTasks, run_together

# The calls with several texts whose admission is remembered. Their items arrive within a second.
_MAX_GROUP_COUNT: Final = 4096
# Shedding this many requests blocks the loop for about 10 ms.
_MAX_SHED_COUNT: Final = 2048

_Queue: TypeAlias = OrderedDict[CallKey, Submit | Read]


class _Admission(NamedTuple):
    is_admitted: bool
    arrival_log_time_ms: int


class _UnappendedRequest(NamedTuple):
    reads: dict[CallKey, Read]
    expiry_timer: asyncio.TimerHandle


class RequestService:
    def __init__(
        self,
        *,
        store: Store,
        reads: Reads,
        binder: RequestBinder,
        driver: Driver,
        keyring: Keyring,
        rate_limits: RateLimits,
        health: Health,
    ) -> None:
        self._store = store
        self._reads = reads
        self._binder = binder
        self._driver = driver
        self._scheduler = driver.executor.scheduler
        self._keyring = keyring
        self._rate_limits = rate_limits
        self._health = health
        # By the key of each request whose `Accept` is not yet in the log.
        self._unappended: dict[bytes, _UnappendedRequest] = {}
        self._group_admissions: OrderedDict[tuple[Caller, int | None], _Admission] = OrderedDict()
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

    def release_waiting_requests(self) -> None:
        """Shed the excess of each backlog, and let other gateways take over what stalls here."""
        if not self._binder.unbound:
            return
        excess = self._scheduler.list_excess_requests(
            log_time_ms=self._store.estimate_log_time_ms(), now_ms=read_clock_ms()
        )
        for request in excess[:_MAX_SHED_COUNT]:
            self._expire_request(request)
        served_model_ids = self._health.served_model_ids
        if len(served_model_ids) < len(self._health.serving_errors):
            self._binder.bind_requests(
                [
                    key
                    for key, request in self._binder.unbound.items()
                    if request.model_id not in served_model_ids and not self._is_overloaded(request)
                ]
            )

    async def run(self) -> None:
        await run_together(self._tasks.run(), self._serve_queues(), self._follow_appends())

    def _submit_request(self, caller: Caller, submit: Submit) -> None:
        read = submit.read
        key = read.request_key
        is_executing = key in self._unappended or key in self._driver.requests
        try:
            if is_executing or self._reads.is_bound(key):
                self._queue_call(caller, read)
            elif self._admit_request(caller, submit):
                self._start_read(caller, read)
            else:
                self._start_lease(read.tenant_id)[caller, read.call_id] = submit
        except Exception as error:  # A defect must not let one call end every gateway.
            caller.send_result(Failure.from_error(read.call_id, error))

    def _admit_request(self, caller: Caller, submit: Submit) -> bool:
        """Return False if the tenant's rate limit needs a lease first."""
        read = submit.read
        if error := self._health.find_admission_error(submit.model_id):
            raise errors.UnavailableError(error)
        is_bulk = submit.is_bulk or submit.timeout_ms > BULK_DEADLINE_MS
        queued_ms = read_clock_ms() - submit.arrival_time_ms
        remaining_ms = UNBOUND_TIME_SHARE * submit.timeout_ms - queued_ms
        group_key = caller, submit.group_id
        admission = self._group_admissions.get(group_key)
        if admission is None:
            is_full = self._scheduler.is_queue_full(
                FlowKey(read.tenant_id, submit.model_id, is_bulk),
                binding_timeout_ms=None if read.is_waiting else submit.timeout_ms,
            )
            has_expired = remaining_ms < 0 and queued_ms > TARGET_DELAY_MS
            log_time_ms = self._store.estimate_log_time_ms() - int(queued_ms)
            admission = _Admission(not (is_full or has_expired), log_time_ms)
            if submit.group_id is not None:
                self._group_admissions[group_key] = admission
                if len(self._group_admissions) > _MAX_GROUP_COUNT:
                    self._group_admissions.popitem(last=False)
        if not admission.is_admitted:
            raise errors.OverloadedError("the gateway's queue is full")
        if not self._rate_limits.take_submission_token(read.tenant_id):
            return False
        if self._rate_limits.needs_lease(read.tenant_id):
            self._start_lease(read.tenant_id)
        request = build_request(
            read.request_key,
            commit_input(self._keyring, read.request_key, read.text or b""),
            tenant_id=read.tenant_id,
            model_id=submit.model_id,
            deadline_ms=admission.arrival_log_time_ms + submit.timeout_ms,
            is_bulk=is_bulk,
        )
        loop = asyncio.get_running_loop()
        timer = loop.call_later(max(remaining_ms, 0) / 1000, self._expire_request, request)
        self._unappended[request.key] = _UnappendedRequest({}, timer)
        self._binder.unbound[request.key] = request
        self._driver.add_request(request)
        return True

    def _is_overloaded(self, request: Request) -> bool:
        """Return whether load, rather than a failure or a short deadline, delays `request`."""
        has_waited = read_clock_ms() - request.arrival_time_ms > TARGET_DELAY_MS
        is_backlog = request.is_demoted or (request.is_bulk and has_waited)
        is_queued = is_backlog or self._scheduler.is_congested()
        return is_queued and self._health.serving_errors.get(request.model_id, "") is None

    def _expire_request(self, request: Request) -> None:
        if request.key not in self._binder.unbound or not self._is_overloaded(request):
            self._binder.bind_requests([request.key])
            return
        self._driver.remove_requests([request.key])
        error = errors.OverloadedError("the gateway could not finish the request in time")
        for (caller, call_id), read in self._pop_reads(request.key).items():
            if read.text is None:
                self._start_read(caller, read)
            else:
                caller.send_result(Failure.from_error(call_id, error))

    def _pop_reads(self, request_key: bytes) -> dict[CallKey, Read]:
        """Forget a request that is appended or dropped, and return the reads that wait for it."""
        self._binder.unbound.pop(request_key, None)
        if (unappended := self._unappended.pop(request_key, None)) is None:
            return {}
        unappended.expiry_timer.cancel()
        return unappended.reads

    def _start_lease(self, tenant_id: bytes) -> dict[CallKey, Submit]:
        if tenant_id not in self._leases:
            self._leases[tenant_id] = {}
            self._tasks.start(self._finish_lease(tenant_id))
        return self._leases[tenant_id]

    async def _finish_lease(self, tenant_id: bytes) -> None:
        try:
            await self._rate_limits.lease_tokens(tenant_id, len(self._leases[tenant_id]))
        except Exception as error:
            for caller, call_id in self._leases.pop(tenant_id):
                caller.send_result(Failure.from_error(call_id, error))
        else:
            for (caller, _), submit in self._leases.pop(tenant_id).items():
                self._queue_call(caller, submit)

    def _start_read(self, caller: Caller, read: Read) -> None:
        unappended = self._unappended.get(read.request_key)
        if unappended is None:
            is_appended = read.request_key in self._driver.requests
            self._reads.start_read(caller, read, is_appended=is_appended)
            return
        unappended.reads[caller, read.call_id] = read
        if not read.is_waiting:
            self._binder.bind_requests([read.request_key])

    def _release_reads(self, request_keys: Iterable[bytes]) -> None:
        for key in request_keys:
            for (caller, _), read in self._pop_reads(key).items():
                self._start_read(caller, read)

    async def _follow_appends(self) -> None:
        while True:
            keys, is_durable = await self._binder.wait_for_append()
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
        if unappended := self._unappended.get(cancel.request_key):
            unappended.reads.pop(call_key, None)
            if not unappended.reads and cancel.request_key in self._binder.unbound:
                # Nothing was acknowledged, and nobody waits.
                self._pop_reads(cancel.request_key)
                self._driver.remove_requests([cancel.request_key])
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
