"""Admits submissions, decides when they are bound or shed, and passes reads to the store.

While its client waits for the outcome, a request stays unbound until its batch settles, so that
overload costs a 429 instead of the ID. Every other request is bound on arrival. So is a bulk item,
unless it waits behind a backlog that may outlast its deadline: then a disconnect binds it.

A call costs no task or future here: the frontends hold those.
"""

import asyncio
import time
from collections import OrderedDict, deque
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from itertools import chain
from typing import Final, NamedTuple, TypeAlias

from msgspec.structs import replace

from venire.clock import compensate_log_time_lag, read_clock_ms
from venire.cpu_budget import CpuBudget
from venire.feed import errors
from venire.feed.calls import Caller, Cancel, Failure, Read, Submit
from venire.feed.interface import CallKey, RoundUpdate, Store
from venire.gateway.admission.atomic_calls import AtomicCalls
from venire.gateway.admission.binder import RequestBinder
from venire.gateway.admission.detached_calls import DetachedCalls
from venire.gateway.admission.expiries import ExpiryTimers
from venire.gateway.admission.inputs import BULK_DEADLINE_MS, build_request
from venire.gateway.admission.own_answers import OwnAnswers
from venire.gateway.admission.rate_limits import RateLimits
from venire.gateway.driver import Driver
from venire.gateway.executor.fair_queue import FlowKey, get_flow_key
from venire.gateway.executor.request import UNBOUND_TIME_SHARE, Request
from venire.gateway.executor.window import TARGET_DELAY_MS
from venire.gateway.monitoring.health import Health
from venire.runtime import BackgroundTasks, run_together
from venire.tenancy.inputs import commit_input
from venire.tenancy.keyring import Keyring
from venire.tenancy.tenants import Tenant

# The bulk calls whose admission is remembered. Their items arrive within a second.
_MAX_GROUP_COUNT: Final = 4096
# Shedding this many requests blocks the loop for about 10 ms.
_MAX_SHED_COUNT: Final = 2048
# A bulk item cannot be shed once it is bound, so it needs the rest of its time for its batch.
_BULK_QUEUE_TIME_SHARE: Final = 0.5
# A gateway admits nothing after a failed append, so only those then in flight can follow it.
_MAX_UNCONFIRMED_APPEND_COUNT: Final = 1024

_Queue: TypeAlias = OrderedDict[CallKey, Submit | Read]


class _Admission(NamedTuple):
    is_admitted: bool
    arrival_log_time_ms: int


class _UnappendedRequest(NamedTuple):
    reads: dict[CallKey, Read]
    expiry_ms: float
    atomic_keys: Sequence[bytes]  # Of the requests that its atomic call has admitted.
    outlives_call: bool
    is_reusable: bool
    first_read: Read  # That of the submission which admitted it.


class RequestService:
    def __init__(
        self,
        *,
        store: Store,
        reads: OwnAnswers,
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
        # By some of those keys: what `bind_bulk_item` calls once the append has ended.
        self._append_callbacks: dict[bytes, list[Callable[[], None]]] = {}
        # The keys of the latest appends that failed, and may still reach the log.
        self._unconfirmed_keys: deque[Sequence[bytes]] = deque(maxlen=_MAX_UNCONFIRMED_APPEND_COUNT)
        self._group_admissions: OrderedDict[tuple[Caller, int | None], _Admission] = OrderedDict()
        # Reads and bulk submissions, by tenant and type. The queues are served in rotation.
        self._queues: OrderedDict[tuple[bytes, type], _Queue] = OrderedDict()
        self._queue_event = asyncio.Event()
        self._has_served_submit = False  # In the latest slice of the queues' budget.
        # By each tenant whose rate limit is leasing tokens: the submissions that wait.
        self._leases: dict[bytes, dict[CallKey, Submit]] = {}
        self._tenants: Sequence[Tenant] = ()
        self._cutoffs_ms: dict[bytes, int] = {}  # The `erased_before_ms` of each of them, by ID.
        self._atomic_calls = AtomicCalls()
        self._expiries = ExpiryTimers(self._expire_request)
        self._detached_calls = DetachedCalls()
        self._tasks = BackgroundTasks()

    def handle_call(self, caller: Caller, call: Submit | Read | Cancel) -> None:
        if isinstance(call, Cancel):
            self._cancel_call(caller, call)
        elif isinstance(call, Submit) and not call.is_bulk:
            self._submit_request(caller, call)
        elif isinstance(call, Submit) or not (
            call.is_repeated and self._update_submit(caller, call)
        ):
            self._queue_call(caller, call)

    def handle_round(self, update: RoundUpdate) -> None:
        # A round can overtake the log's confirmation of an append.
        self._release_reads(filter(self._unappended.__contains__, update.completed.bound_keys))

    def release_waiting_requests(self) -> None:
        """Shed the excess of each backlog, and let other gateways take over what stalls here."""
        if not self._driver.requests:
            return
        # This also ends overloads, so it is needed even if every request is bound.
        excess = self._scheduler.list_excess_requests(
            log_time_ms=self._store.estimate_log_time_ms(), now_ms=read_clock_ms()
        )
        excess = [request for request in excess if request.key in self._binder.unbound]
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

    def bind_erased_requests(self, tenants: Sequence[Tenant], *, lease_end_ms: float) -> None:
        """Bind the waiting requests of each tenant whose erasure has begun, which covers them.

        No erasure completes before `lease_end_ms` unless `tenants` has its cutoff.
        """
        self._binder.extend_lease(lease_end_ms)
        if tenants is self._tenants:
            return
        cutoffs_ms, self._tenants = self._cutoffs_ms, tenants
        self._cutoffs_ms = {item.tenant_id: item.erased_before_ms for item in tenants}
        tenant_ids = {
            item.tenant_id
            for item in tenants
            if item.erased_before_ms > cutoffs_ms.get(item.tenant_id, 0)
        }
        if tenant_ids:
            self._binder.bind_erased_requests(
                [key for key, item in self._binder.unbound.items() if item.tenant_id in tenant_ids]
            )

    def has_erased_appends(self) -> bool:
        return self._binder.has_erased_appends()

    def bind_bulk_item(self, request_key: bytes, callback: Callable[[], None]) -> None:
        """Call `callback` once no admitted bulk item with `request_key` awaits its append."""
        if (unappended := self._unappended.get(request_key)) and unappended.outlives_call:
            self._append_callbacks.setdefault(request_key, []).append(callback)
            self._binder.bind_requests([request_key])
        else:
            callback()

    def find_unbound_keys(self, request_keys: Iterable[bytes]) -> set[bytes]:
        """Return those of `request_keys` whose `Accept` this gateway may still add to the log."""
        groups: list[Mapping[CallKey, Submit | Read]] = [
            self._atomic_calls.submits,
            *self._leases.values(),
            *(queue for (_, call_type), queue in self._queues.items() if call_type is Submit),
        ]
        unadmitted_keys = (
            call.read.request_key
            for calls in groups
            for call in calls.values()
            if isinstance(call, Submit)
        )
        return set(request_keys).intersection(
            chain(unadmitted_keys, self._unappended, *self._unconfirmed_keys)
        )

    async def run(self) -> None:
        await run_together(self._tasks.run(), self._serve_queues(), self._follow_appends())

    def _submit_request(self, caller: Caller, submit: Submit) -> None:
        if submit.atomic_count:
            if submits := self._atomic_calls.add_submit(caller, submit):
                self._submit_atomic_call(caller, submits)
            return
        read = submit.read
        try:
            if self._is_known(read.request_key):
                unappended = self._unappended.get(read.request_key)
                if submit.is_bulk and unappended and not unappended.outlives_call:
                    self._binder.bind_requests([read.request_key])
                self._queue_call(caller, read)
            elif (log_time_ms := self._admit_requests(caller, submit, 1)) is None:
                self._start_lease(read.tenant_id)[caller, read.call_id] = submit
            else:
                self._start_request(caller, submit, log_time_ms, ())
        except Exception as error:  # A defect must not let one call end every gateway.
            caller.send_result(Failure.from_error(read.call_id, error))

    def _submit_atomic_call(self, caller: Caller, submits: list[Submit]) -> None:
        """The submissions have one tenant, model and deadline. A repeated key is a retry."""
        tenant_id = submits[0].read.tenant_id
        try:
            keys = dict.fromkeys(item.read.request_key for item in submits)
            new_keys = [key for key in keys if not self._is_known(key)]
            if not new_keys:
                for submit in submits:
                    if submit.read.request_key in self._binder.unbound:
                        # While its read was queued, the first call's disconnect would drop it.
                        self._start_admitted_read(caller, submit.read)
                    else:
                        self._queue_call(caller, submit.read)
                return
            if (log_time_ms := self._admit_requests(caller, submits[0], len(new_keys))) is None:
                self._start_lease(tenant_id).update(
                    ((caller, item.read.call_id), item) for item in submits
                )
                return
            new_key_set = set(new_keys)
            for submit in submits:
                if submit.read.request_key in new_key_set:
                    new_key_set.remove(submit.read.request_key)
                    self._start_request(caller, submit, log_time_ms, new_keys)
                else:
                    self._start_admitted_read(caller, submit.read)
            # A 429 for an earlier call's request would come after this call has bound others.
            shared_keys = () if submits[0].is_reusable else keys.keys() - new_keys
            if any(map(self._binder.unbound.__contains__, shared_keys)):
                self._binder.bind_requests(keys)
        except Exception as error:
            failure = Failure.from_error(0, error)
            for submit in submits:
                caller.send_result(replace(failure, call_id=submit.read.call_id))

    def _start_admitted_read(self, caller: Caller, read: Read) -> None:
        with suppress(errors.OverloadedError):
            self._rate_limits.take_read_token(read.tenant_id)
        self._start_read(caller, read)

    def _update_submit(self, caller: Caller, read: Read) -> bool:
        """Return whether `read` has replaced that of a submission which awaits its admission."""
        call_key = caller, read.call_id
        for calls in (
            self._queues.get((read.tenant_id, Submit)),
            self._leases.get(read.tenant_id),
            self._atomic_calls.submits,
        ):
            if calls and isinstance(submit := calls.get(call_key), Submit):
                calls[call_key] = replace(submit, read=read)
                return True
        return False

    def _is_known(self, key: bytes) -> bool:
        return key in self._unappended or key in self._driver.requests or self._reads.is_bound(key)

    def _admit_requests(self, caller: Caller, submit: Submit, count: int) -> int | None:
        """Admit `count` requests like `submit`, and return the log time of their arrival.

        Return None if the tenant's rate limit needs a lease first.
        """
        read = submit.read
        if error := self._health.find_admission_error(submit.model_id):
            raise errors.UnavailableError(error)
        if submit.erased_before_ms < self._cutoffs_ms.get(read.tenant_id, 0):
            raise errors.OverloadedError("the tenant's erasure began before the call was admitted")
        queued_ms = read_clock_ms() - submit.arrival_time_ms
        time_share = _BULK_QUEUE_TIME_SHARE if submit.is_bulk else UNBOUND_TIME_SHARE
        has_expired = queued_ms > TARGET_DELAY_MS and queued_ms > time_share * submit.timeout_ms
        group_key = caller, submit.group_id
        admission = self._group_admissions.get(group_key)
        if admission is None:
            is_full = self._scheduler.is_queue_full(
                FlowKey(read.tenant_id, submit.model_id, _is_bulk(submit)),
                timeout_ms=submit.timeout_ms,
                is_sheddable=_is_sheddable(submit),
            )
            log_time_ms = compensate_log_time_lag(self._store.estimate_log_time_ms())
            admission = _Admission(not is_full, log_time_ms - int(queued_ms))
            if submit.group_id is not None and not submit.atomic_count:
                self._group_admissions[group_key] = admission
                if len(self._group_admissions) > _MAX_GROUP_COUNT:
                    self._group_admissions.popitem(last=False)
        if has_expired or not admission.is_admitted:
            raise errors.OverloadedError("the gateway's queue is full")
        if not self._rate_limits.take_submission_tokens(read.tenant_id, read.request_key, count):
            return None
        return admission.arrival_log_time_ms

    def _start_request(
        self, caller: Caller, submit: Submit, arrival_log_time_ms: int, atomic_keys: Sequence[bytes]
    ) -> None:
        read = submit.read
        request = build_request(
            read.request_key,
            commit_input(self._keyring, read.request_key, read.text or b""),
            tenant_id=read.tenant_id,
            model_id=submit.model_id,
            deadline_ms=arrival_log_time_ms + submit.timeout_ms,
            is_bulk=_is_bulk(submit),
        )
        expiry_ms = submit.arrival_time_ms + UNBOUND_TIME_SHARE * submit.timeout_ms
        self._expiries.add_request(request, expiry_ms)
        # Nobody may know the IDs of an atomic call, so its texts end with it, whatever its size.
        outlives_call = submit.is_bulk and not atomic_keys
        self._unappended[request.key] = _UnappendedRequest(
            {}, expiry_ms, atomic_keys, outlives_call, submit.is_reusable, read
        )
        self._binder.unbound[request.key] = request
        if outlives_call and read.is_waiting:
            request.is_behind_backlog = self._scheduler.has_long_backlog(
                get_flow_key(request), submit.timeout_ms
            )
        self._driver.add_request(request)
        if outlives_call and not request.is_behind_backlog:
            self._binder.bind_requests([request.key])
        self._start_read(caller, read)

    def _is_overloaded(self, request: Request) -> bool:
        """Return whether load, rather than a failure or a short deadline, delays `request`."""
        has_waited = read_clock_ms() - request.arrival_time_ms > TARGET_DELAY_MS
        is_backlog = request.is_demoted or (request.is_bulk and has_waited)
        is_queued = is_backlog or self._scheduler.is_congested()
        return is_queued and self._health.serving_errors.get(request.model_id, "") is None

    def _expire_request(self, request: Request) -> None:
        """Drop `request` with the rest of its atomic call, or bind them for their refusal."""
        unbound = self._binder.unbound
        if request.key not in unbound:
            return
        unappended = self._unappended[request.key]
        call_keys = unappended.atomic_keys or [request.key]
        keys = [key for key in call_keys if key in unbound]
        detail = "the gateway could not finish the request in time"
        error: errors.RequestError
        if self._is_overloaded(request) and len(keys) == len(call_keys):
            error = errors.OverloadedError(detail)
        elif unappended.is_reusable:
            error = errors.UnavailableError(f"{detail}; a retry reuses the finished texts")
        else:
            self._binder.bind_requests(keys)
            return
        self._driver.remove_requests(keys)
        for key in keys:
            for caller, call_id in self._pop_reads(key):
                caller.send_result(Failure.from_error(call_id, error))

    def _pop_reads(self, request_key: bytes) -> dict[CallKey, Read]:
        """Forget a request that is appended or dropped, and return the reads that wait for it."""
        self._binder.unbound.pop(request_key, None)
        if (unappended := self._unappended.pop(request_key, None)) is None:
            return {}
        self._expiries.remove_request(request_key, unappended.expiry_ms)
        for callback in self._append_callbacks.pop(request_key, ()):
            callback()
        return unappended.reads

    def _start_lease(self, tenant_id: bytes) -> dict[CallKey, Submit]:
        if tenant_id not in self._leases:
            self._leases[tenant_id] = {}
            self._tasks.start(self._finish_lease(tenant_id))
        return self._leases[tenant_id]

    async def _finish_lease(self, tenant_id: bytes) -> None:
        try:
            await self._rate_limits.wait_for_tokens(tenant_id)
        except Exception as error:
            for caller, call_id in self._leases.pop(tenant_id):
                self._detached_calls.release_memory((caller, call_id))
                caller.send_result(Failure.from_error(call_id, error))
        else:
            for (caller, _), submit in self._leases.pop(tenant_id).items():
                self._queue_call(caller, submit)

    def _start_read(self, caller: Caller, read: Read) -> None:
        unappended = self._unappended.get(read.request_key)
        if unappended is None:
            is_appended = read.request_key in self._driver.requests
            self._reads.start_read(caller, read, is_appended=is_appended)
        elif read.request_key in self._binder.unbound and (
            read.text is None or (read.is_repeated and read.is_waiting)
        ):
            # It is a GET, or its request was admitted elsewhere. It must not bind this one, keep it
            # from being dropped, or get its 429.
            self._reads.start_read(caller, read, is_appended=False)
        else:
            unappended.reads[caller, read.call_id] = read
            if not read.is_waiting:
                self._binder.bind_requests([read.request_key])

    def _release_reads(self, request_keys: Iterable[bytes]) -> None:
        for key in request_keys:
            unappended, request = self._unappended.get(key), self._driver.requests.get(key)
            for (caller, _), read in self._pop_reads(key).items():
                if request and unappended and read is unappended.first_read:
                    self._reads.start_first_read(
                        caller, read, request, is_bound_on_arrival=unappended.outlives_call
                    )
                else:
                    self._start_read(caller, read)

    async def _follow_appends(self) -> None:
        while True:
            keys, is_durable = await self._binder.wait_for_append()
            if not is_durable:
                self._unconfirmed_keys.append(keys)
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
        for calls in (
            self._queues.get((cancel.tenant_id, Submit)),
            self._queues.get((cancel.tenant_id, Read)),
            self._leases.get(cancel.tenant_id),
        ):
            call = calls.get(call_key) if calls else None
            if isinstance(call, Submit) and self._detached_calls.reserve_memory(call_key, call):
                self._update_submit(caller, replace(call.read, is_waiting=False))
            elif calls:
                calls.pop(call_key, None)
        if unappended := self._unappended.get(cancel.request_key):
            if unappended.reads.pop(call_key, None) and unappended.outlives_call:
                self._binder.bind_requests([cancel.request_key])
            elif not unappended.reads and cancel.request_key in self._binder.unbound:
                # Nothing was acknowledged, and nobody waits.
                self._pop_reads(cancel.request_key)
                self._driver.remove_requests([cancel.request_key])
        self._atomic_calls.discard_submit(call_key)
        self._reads.cancel_read(caller, cancel)

    async def _serve_queues(self) -> None:
        budget = CpuBudget()
        while True:
            await self._queue_event.wait()
            # Faster admission would only lengthen the executor's queue, or reject a flood sooner.
            is_elastic, self._has_served_submit = not self._has_served_submit, False
            is_busy = bool(self._driver.requests)
            async with budget.acquire_slice(is_busy=is_busy, is_elastic=is_elastic) as end_time_s:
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
            self._has_served_submit = True
            self._detached_calls.release_memory((caller, call_id))
            self._submit_request(caller, call)
            return
        try:
            if not call.is_repeated:
                self._rate_limits.take_read_token(call.tenant_id)
        except errors.OverloadedError as error:
            caller.send_result(Failure.from_error(call_id, error))
        else:
            self._start_read(caller, call)


def _is_bulk(submit: Submit) -> bool:
    return submit.is_bulk or (submit.timeout_ms > BULK_DEADLINE_MS and not submit.is_reusable)


def _is_sheddable(submit: Submit) -> bool:
    """Return whether `submit` can still be shed after its admission."""
    has_long_deadline = submit.is_reusable and submit.timeout_ms > BULK_DEADLINE_MS
    is_large_call = submit.is_bulk and submit.atomic_count
    return submit.read.is_waiting and not (is_large_call or has_long_deadline)
