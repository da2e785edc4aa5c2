"""Admits or rejects each group of submissions, and queues reads fairly between tenants.

A call costs no task or future here unless it waits for its tenant's rate limit.
"""

from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from typing import Final

from msgspec.structs import replace

from venire.clock import compensate_log_time_lag, read_clock_ms
from venire.feed import errors
from venire.feed.calls import Caller, Cancel, Failure, Read, Submit
from venire.feed.interface import CallKey
from venire.gateway.admission.detached_calls import DetachedCalls
from venire.gateway.admission.groups import Group
from venire.gateway.admission.inputs import build_request
from venire.gateway.admission.lookups import BindingLookups
from venire.gateway.admission.queues import CallQueues
from venire.gateway.admission.rate_limits import RateLimits
from venire.gateway.admission.unappended import UnappendedRequests
from venire.gateway.executor.fair_queue import FlowKey
from venire.gateway.executor.request import UNBOUND_TIME_SHARE
from venire.gateway.executor.scheduler import Scheduler
from venire.gateway.executor.window import TARGET_DELAY_MS
from venire.gateway.monitoring.health import Health
from venire.gateway.source.rounds import RemoteStore
from venire.runtime import BackgroundTasks, run_together
from venire.tenancy.inputs import commit_input
from venire.tenancy.keyring import Keyring
from venire.tenancy.tenants import Tenant

# A bulk item cannot be shed once it is bound, so it needs the rest of its time for its batch.
_BULK_QUEUE_TIME_SHARE: Final = 0.5
# The bulk items that are admitted in one turn of the queues. They cost about as much as one read.
_TURN_ITEM_COUNT: Final = 16


class RequestService:
    def __init__(
        self,
        *,
        store: RemoteStore,
        lookups: BindingLookups,
        unappended: UnappendedRequests,
        scheduler: Scheduler,
        keyring: Keyring,
        rate_limits: RateLimits,
        health: Health,
    ) -> None:
        self._store = store
        self._lookups = lookups
        self._unappended = unappended
        self._scheduler = scheduler
        self._keyring = keyring
        self._rate_limits = rate_limits
        self._health = health
        # The group of each submission that waits for its lookup, its turn or its tokens.
        self._groups: dict[CallKey, Group] = {}
        self._detached_calls = DetachedCalls()
        self._queues = CallQueues(self._serve_read, self._serve_group, scheduler)
        self._tasks = BackgroundTasks()
        self._tenants: Sequence[Tenant] = ()
        self._cutoffs_ms: dict[bytes, int] = {}  # The `erased_before_ms` of each of them, by ID.

    def handle_call(self, caller: Caller, call: Submit | Read | Cancel) -> None:
        if isinstance(call, Submit):
            self._add_group(Group(caller, call, admitted_position=self._store.lease.max_position))
        elif isinstance(call, Cancel):
            self._cancel_call(caller, call)
        elif group := self._groups.get((caller, call.call_id)):
            group.reads[call.call_id] = call
        else:
            self._queues.add_read(caller, call)

    def update_cutoffs(self, tenants: Sequence[Tenant]) -> None:
        if tenants is not self._tenants:
            self._tenants = tenants
            self._cutoffs_ms = {item.tenant_id: item.erased_before_ms for item in tenants}

    async def run(self) -> None:
        await run_together(self._tasks.run(), self._queues.run(), self._unappended.run())

    def _add_group(self, group: Group) -> None:
        for call_id in group.reads:
            self._groups[group.caller, call_id] = group
        start_group = self._queues.add_group if group.options.is_bulk else self._admit_group
        keys = [read.request_key for read in group.reads.values()]
        self._lookups.look_up_keys(group.options.tenant_id, keys, partial(start_group, group))

    def _admit_group(self, group: Group) -> None:
        while group.next_call_ids:
            self._serve_group(group)

    def _serve_group(self, group: Group) -> None:
        """Take one turn's texts from `group.next_call_ids`. After the last, request any tokens."""
        call_ids, is_atomic = group.next_call_ids, group.options.is_atomic
        count = len(call_ids) if is_atomic else min(len(call_ids), _TURN_ITEM_COUNT)
        reads = [read for _ in range(count) if (read := group.reads.get(call_ids.popleft()))]
        for unit in [reads] if is_atomic else ([read] for read in reads):
            try:
                self._admit_reads(group, unit)
            except Exception as error:  # A defect must not let one call end every gateway.
                self._reject_reads(group, unit, error)
        if group.reads and not call_ids:
            self._tasks.start(self._wait_for_tokens(group))

    def _admit_reads(self, group: Group, reads: list[Read]) -> None:
        """Admit all of `reads` or none. They stay in `group.reads` if they must wait for tokens."""
        unappended, options = self._unappended, group.options
        keys = dict.fromkeys([read.request_key for read in reads])
        new_keys = {key for key in keys if not unappended.is_known(key)}
        if new_keys:
            self._check_admission(group, reads[0])
            if not self._rate_limits.take_submission_tokens(
                options.tenant_id, reads[0].request_key, len(new_keys)
            ):
                return
        has_new_keys, shares_unbound_key = bool(new_keys), False
        for key in keys.keys() - new_keys if has_new_keys and not options.is_reusable else ():
            shares_unbound_key |= unappended.is_unbound(key)
        for read in reads:
            self._remove_read(group, read.call_id)
            if read.request_key in new_keys:
                new_keys.remove(read.request_key)
                self._start_request(group, read)
            else:
                self._start_retry(group, read, has_new_keys=has_new_keys)
        if shares_unbound_key:
            # A 429 for an earlier call's request would come after this call has bound others.
            unappended.bind_requests(keys)

    def _check_admission(self, group: Group, read: Read) -> None:
        """Raise the reason, other than a rate limit, to reject the new request of `read`."""
        options = group.options
        if error := self._health.find_admission_error(options.model_id):
            raise errors.UnavailableError(error)
        if options.erased_before_ms < self._cutoffs_ms.get(options.tenant_id, 0):
            raise errors.OverloadedError("the tenant's erasure began before the call was admitted")
        queued_ms = read_clock_ms() - options.arrival_time_ms
        if group.is_queue_full is None:
            group.is_queue_full = self._scheduler.is_queue_full(
                FlowKey(options.tenant_id, options.model_id, group.is_bulk),
                timeout_ms=options.timeout_ms,
                is_sheddable=group.is_sheddable(read),
            )
            log_time_ms = compensate_log_time_lag(self._store.estimate_log_time_ms())
            group.arrival_log_time_ms = log_time_ms - int(queued_ms)
        time_share = _BULK_QUEUE_TIME_SHARE if options.is_bulk else UNBOUND_TIME_SHARE
        if group.is_queue_full or queued_ms > max(TARGET_DELAY_MS, time_share * options.timeout_ms):
            raise errors.OverloadedError("the gateway's queue is full")

    def _start_request(self, group: Group, read: Read) -> None:
        options = group.options
        request = build_request(
            read.request_key,
            commit_input(self._keyring, read.request_key, read.text or b""),
            tenant_id=options.tenant_id,
            model_id=options.model_id,
            deadline_ms=group.arrival_log_time_ms + options.timeout_ms,
            is_bulk=group.is_bulk,
        )
        request.admitted_position = group.admitted_position
        self._unappended.add_request(group, read, request)

    def _start_retry(self, group: Group, read: Read, *, has_new_keys: bool) -> None:
        """`has_new_keys` says that the call has admitted other texts, and so must get no 429."""
        if group.outlives_call:
            self._unappended.bind_waiting_request(read.request_key)
        is_unbound = self._unappended.is_unbound(read.request_key)
        if has_new_keys or (is_unbound and group.options.is_atomic):
            with suppress(errors.OverloadedError):
                self._rate_limits.take_read_token(read.tenant_id)
            self._unappended.start_read(group.caller, read)
        elif is_unbound:
            # While the read was queued, a disconnect or an overload could drop the request.
            self._serve_read(group.caller, read)
        else:
            self._queues.add_read(group.caller, read)

    def _serve_read(self, caller: Caller, read: Read) -> None:
        try:
            if not read.is_repeated:
                self._rate_limits.take_read_token(read.tenant_id)
        except errors.OverloadedError as error:
            caller.send_result(Failure.from_error(read.call_id, error))
        else:
            self._unappended.start_read(caller, read)

    async def _wait_for_tokens(self, group: Group) -> None:
        try:
            await self._rate_limits.wait_for_tokens(group.options.tenant_id)
        except Exception as error:
            self._reject_reads(group, list(group.reads.values()), error)
        else:
            if group.reads:
                group.next_call_ids, group.is_queue_full = deque(group.reads), None
                self._queues.add_group(group)

    def _reject_reads(self, group: Group, reads: list[Read], error: Exception) -> None:
        failure = Failure.from_error(0, error)
        for read in reads:
            self._remove_read(group, read.call_id)
            group.caller.send_result(replace(failure, call_id=read.call_id))

    def _remove_read(self, group: Group, call_id: int) -> None:
        if group.reads.pop(call_id, None):
            del self._groups[call_key := (group.caller, call_id)]
            self._detached_calls.release_memory(call_key)

    def _cancel_call(self, caller: Caller, cancel: Cancel) -> None:
        call_key = caller, cancel.call_id
        if (group := self._groups.get(call_key)) is None:
            self._queues.remove_read(caller, cancel)
            self._unappended.cancel_read(caller, cancel)
            return
        read = group.reads[cancel.call_id]
        if group.outlives_call and self._detached_calls.reserve_memory(call_key, read):
            group.reads[cancel.call_id] = replace(read, is_waiting=False)
        else:
            self._remove_read(group, cancel.call_id)
