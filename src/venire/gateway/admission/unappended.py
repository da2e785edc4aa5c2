"""Holds each admitted request until its `Accept` is in the log, and decides to bind or shed it.

While its client waits for the outcome, a request stays unbound until its batch settles, so that
overload costs a 429 instead of the ID. Every other request is bound on arrival. So is a bulk item,
unless it waits behind a backlog that may outlast its deadline: then a disconnect binds it.
"""

import asyncio
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Final

from venire.clock import read_clock_ms
from venire.feed import errors
from venire.feed.calls import Caller, Cancel, Failure, Read
from venire.feed.interface import CallKey, RoundUpdate
from venire.gateway.admission.binder import RequestBinder
from venire.gateway.admission.groups import Group
from venire.gateway.admission.own_answers import OwnAnswers
from venire.gateway.driver import Driver
from venire.gateway.executor.fair_queue import get_flow_key
from venire.gateway.executor.latency import MAX_SLOWDOWN
from venire.gateway.executor.request import UNBOUND_TIME_SHARE, Request
from venire.gateway.executor.window import TARGET_DELAY_MS
from venire.gateway.monitoring.health import Health
from venire.gateway.source.rounds import RemoteStore
from venire.protocol.entries import Accept
from venire.protocol.limits import MAX_CERTIFIED_BATCH_SIZE

# Shedding this many requests blocks the loop for about 10 ms.
_MAX_SHED_COUNT: Final = 2048


@dataclass(slots=True)
class _Unappended:
    group: Group
    first_read: Read  # That of the submission which admitted it.
    reads: dict[CallKey, Read]  # Those that wait for the append.


class UnappendedRequests:
    def __init__(
        self,
        *,
        store: RemoteStore,
        reads: OwnAnswers,
        binder: RequestBinder,
        driver: Driver,
        health: Health,
    ) -> None:
        self._store = store
        self._reads = reads
        self._binder = binder
        self._driver = driver
        self._scheduler = driver.executor.scheduler
        self._health = health
        self._loop = asyncio.get_running_loop()
        self._requests: dict[bytes, _Unappended] = {}  # By key.

    def is_known(self, key: bytes) -> bool:
        return key in self._requests or key in self._driver.requests or self._reads.is_bound(key)

    def is_unbound(self, key: bytes) -> bool:
        return key in self._binder.unbound

    def add_request(self, group: Group, read: Read, request: Request) -> None:
        options, key = group.options, request.key
        if group.expiry_timer is None:
            expiry_ms = options.arrival_time_ms + UNBOUND_TIME_SHARE * options.timeout_ms
            delay_s = max(expiry_ms - read_clock_ms(), 0) / 1000
            group.expiry_timer = self._loop.call_later(delay_s, self._expire_group, group)
        group.unappended_keys[key] = None
        group.admitted_count += 1
        self._requests[key] = _Unappended(group, read, {})
        self._binder.unbound[key] = request
        if group.outlives_call and read.is_waiting:
            request.is_behind_backlog = self._is_behind_backlog(request, options.timeout_ms)
        self._driver.add_request(request)
        if group.outlives_call and not request.is_behind_backlog:
            self._binder.bind_requests([key], has_more=bool(group.reads))
        self.start_read(group.caller, read)

    def bind_requests(self, request_keys: Iterable[bytes]) -> None:
        self._binder.bind_requests(request_keys)

    def bind_waiting_request(self, request_key: bytes) -> None:
        """Bind the request if the disconnect of its caller would drop it."""
        if (item := self._requests.get(request_key)) and not item.group.outlives_call:
            self._binder.bind_requests([request_key])

    def start_read(self, caller: Caller, read: Read) -> None:
        item = self._requests.get(read.request_key)
        if item is None:
            is_appended = read.request_key in self._driver.requests
            self._reads.start_read(caller, read, is_appended=is_appended)
        elif read.request_key in self._binder.unbound and (
            read.text is None or (read.is_repeated and read.is_waiting)
        ):
            # It is a GET, or its request was admitted elsewhere. It must not bind this one, keep it
            # from being dropped, or get its 429.
            self._reads.start_read(caller, read, is_appended=False)
        else:
            item.reads[caller, read.call_id] = read
            if not read.is_waiting:
                self._binder.bind_requests([read.request_key])

    def cancel_read(self, caller: Caller, cancel: Cancel) -> None:
        key = cancel.request_key
        if item := self._requests.get(key):
            if item.reads.pop((caller, cancel.call_id), None) and item.group.outlives_call:
                self._binder.bind_requests([key])
            elif not item.reads and key in self._binder.unbound:
                # Nothing was acknowledged, and nobody waits.
                self._pop_request(key)
                self._driver.remove_requests([key])
        self._reads.cancel_read(caller, cancel)

    def handle_round(self, update: RoundUpdate) -> None:
        for logged in update.completed.entries:
            entry = logged.entry
            if (
                not logged.is_valid
                and isinstance(entry, Accept)
                and entry.gateway == self._store.name
            ):
                # As behind the void horizon. Nothing is bound, so the clients retry.
                self._driver.remove_requests(
                    filter(self._driver.requests.__contains__, entry.request_keys)
                )
                self._release_reads(entry.request_keys)
                self._reads.release_reads(entry.request_keys)
        # A round can overtake the log's confirmation of an append.
        self._release_reads(update.completed.bound_keys)

    def release_waiting_requests(self) -> None:
        """Shed the excess of each backlog, and let other gateways take over what stalls here."""
        if not self._driver.requests:
            return
        # This also ends overloads, so it is needed even if every request is bound.
        excess = self._scheduler.list_excess_requests(
            log_time_ms=self._store.estimate_log_time_ms(), now_ms=read_clock_ms()
        )
        excess_keys = [request.key for request in excess if request.key in self._binder.unbound]
        for key in excess_keys[:_MAX_SHED_COUNT]:
            self._expire_request(key)
        served_model_ids = self._health.served_model_ids
        if len(served_model_ids) < len(self._health.serving_errors):
            requests = [
                request
                for request in self._binder.unbound.values()
                if request.model_id not in served_model_ids and not self._is_overloaded(request)
            ]
            self._binder.bind_requests(item.key for item in requests if not item.is_behind_backlog)
            # No gateway would finish a whole backlog in time, so its IDs stay free for a retry.
            for request in [item for item in requests if item.is_behind_backlog][:_MAX_SHED_COUNT]:
                if detail := self._health.find_model_error(request.model_id):
                    self._drop_requests([request.key], errors.UnavailableError(detail))

    async def run(self) -> None:
        while True:
            keys, is_durable = await self._binder.wait_for_append()
            if not is_durable:
                # If the entry appears in the log after all, the archives have it taken over.
                self._driver.remove_requests(filter(self._requests.__contains__, keys))
            self._release_reads(keys)

    def _is_behind_backlog(self, request: Request, timeout_ms: float) -> bool:
        """A window that has just grown overstates the capacity, and a bound item cannot be shed."""
        scheduler = self._scheduler
        if len(scheduler.requests) >= MAX_CERTIFIED_BATCH_SIZE:
            timeout_ms /= MAX_SLOWDOWN
            running_ms = (
                read_clock_ms() - scheduler.plans[0].start_time_ms if scheduler.plans else 0
            )
            if running_ms > timeout_ms / MAX_SLOWDOWN:
                return True
        return scheduler.has_long_backlog(get_flow_key(request), timeout_ms)

    def _is_overloaded(self, request: Request) -> bool:
        """Return whether load, rather than a failure or a short deadline, delays `request`."""
        has_waited = read_clock_ms() - request.arrival_time_ms > TARGET_DELAY_MS
        is_backlog = request.is_demoted or (request.is_bulk and has_waited)
        is_queued = is_backlog or self._scheduler.is_congested()
        return is_queued and self._health.serving_errors.get(request.model_id, "") is None

    def _expire_group(self, group: Group) -> None:
        for key in list(group.unappended_keys):
            self._expire_request(key)
        # The group's later texts need a timer of their own.
        group.expiry_timer = None

    def _expire_request(self, request_key: bytes) -> None:
        """Drop the request with the rest of its atomic group, or bind them for their refusal."""
        unbound = self._binder.unbound
        if (request := unbound.get(request_key)) is None:
            return
        group, keys, is_whole = self._requests[request_key].group, [request_key], True
        if group.options.is_atomic:
            keys = [key for key in group.unappended_keys if key in unbound]
            is_whole = len(keys) == group.admitted_count
        detail = "the gateway could not finish the request in time"
        error: errors.RequestError
        if request.is_behind_backlog or (self._is_overloaded(request) and is_whole):
            error = errors.OverloadedError(detail)
        elif group.options.is_reusable:
            error = errors.UnavailableError(f"{detail}; a retry reuses the finished texts")
        else:
            self._binder.bind_requests(keys)
            return
        self._drop_requests(keys, error)

    def _drop_requests(self, keys: list[bytes], error: errors.RequestError) -> None:
        self._driver.remove_requests(keys)
        for key in keys:
            for caller, call_id in self._pop_request(key).reads:
                caller.send_result(Failure.from_error(call_id, error))

    def _pop_request(self, key: bytes) -> _Unappended:
        """Forget a request that is appended or dropped."""
        self._binder.unbound.pop(key, None)
        item = self._requests.pop(key)
        group = item.group
        del group.unappended_keys[key]
        if not group.unappended_keys and group.expiry_timer:
            group.expiry_timer.cancel()
            group.expiry_timer = None
        return item

    def _release_reads(self, request_keys: Iterable[bytes]) -> None:
        for key in filter(self._requests.__contains__, request_keys):
            item, request = self._pop_request(key), self._driver.requests.get(key)
            for (caller, _), read in item.reads.items():
                if request and read is item.first_read:
                    self._reads.start_first_read(
                        caller, read, request, is_bound_on_arrival=item.group.outlives_call
                    )
                else:
                    self.start_read(caller, read)
