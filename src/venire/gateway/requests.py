"""Admission of requests and linearizable reads of their state, independent of HTTP."""

import asyncio
from collections.abc import Iterable
from typing import Any, Final, NamedTuple

from msgspec.structs import replace

from venire.clock import read_clock_ms
from venire.gateway import errors
from venire.gateway.children import ChildConnection
from venire.gateway.dispatcher import Dispatcher
from venire.gateway.keyring import Keyring
from venire.gateway.store.acceptor import Acceptor
from venire.gateway.store.answers import AnswerReader, Input
from venire.gateway.store.follower import Follower
from venire.gateway.store.takeover import BULK_DEADLINE_MS, Takeover, build_request
from venire.ledger.ledger import CompletedRound
from venire.ledger.schema import Outcome, PendingRequest
from venire.protocol.api import BatchHint
from venire.protocol.certificate import Reply
from venire.protocol.requests import compute_request_key
from venire.replica.messages import Status
from venire.replica.processes import ProcessPool
from venire.runtime import BackgroundTasks

_PEER_CHECK_INTERVAL_S: Final = 0.05
# A refusal is signed well within this time of the deadline, unless the beacon is down.
_REFUSAL_GRACE_MS: Final = 3_000
# A gateway leaves new requests to the others while it has a smaller share of their nodes.
_MIN_NODE_SHARE: Final = 0.8


class Query(NamedTuple):
    tenant_id: bytes
    request_id: str
    key: bytes
    submitted: Input | None  # None for a read.


class RequestService:
    def __init__(
        self,
        follower: Follower,
        dispatcher: Dispatcher,
        keyring: Keyring,
        tasks: BackgroundTasks,
        children: list[ProcessPool | ChildConnection[Any]],
    ) -> None:
        # The gateway serves only while all of these respond.
        self.children = children
        self._follower = follower
        self._ledger = follower.ledger
        self._dispatcher = dispatcher
        self._scheduler = dispatcher.scheduler
        self._loop = asyncio.get_running_loop()
        self._reader = AnswerReader(follower.ledger, keyring)
        self._acceptor = Acceptor(follower, keyring, tasks, self._handle_accept_failure)
        self._takeover = Takeover(follower.name, follower.ledger, self._reader, self._scheduler)
        self._waiters: dict[bytes, dict[asyncio.Future[None], None]] = {}
        self._serving_peers: dict[str, Status] = {}
        # Set before a shutdown: admitted requests finish, and new ones go to other gateways.
        self.is_draining = False
        dispatcher.flush_accepts = self._acceptor.flush
        follower.extend_status = self._extend_status
        follower.round_listeners.append(self._handle_round)

    def find_readiness_error(self) -> str | None:
        """Return why this gateway admits no request now, or None if it does."""
        if self.is_draining:
            return "the gateway is shutting down"
        error = self._find_serving_error()
        # If no gateway can do better, requests are still bound, and end in provable refusals.
        return error if self._serving_peers or not self._follower.is_current() else None

    def is_known(self, key: bytes) -> bool:
        return key in self._scheduler.requests or self._ledger.requests.get_state(key) is not None

    def create_batch_hint(self) -> BatchHint | None:
        return self._scheduler.create_batch_hint(now_ms=read_clock_ms())

    def require_capacity(self, tenant_id: bytes, deadline_ms: int) -> None:
        """Raise the error that rejects a request with a new ID, if there is one."""
        if error := self.find_readiness_error():
            raise errors.UnavailableError(error)
        is_bulk, now_ms = deadline_ms > BULK_DEADLINE_MS, read_clock_ms()
        if not self._scheduler.has_capacity(tenant_id, is_bulk=is_bulk, now_ms=now_ms):
            self._scheduler.record_rejection(is_bulk=is_bulk, now_ms=now_ms)
            raise errors.OverloadedError("the gateway's queue is full")

    def admit_request(
        self, tenant_id: bytes, request_id: str, text: bytes, deadline_ms: int
    ) -> Query:
        """Start executing a request unless its ID is known. The caller has checked the limits.

        Nothing is acknowledged until `wait_for_reply` returns.
        """
        key = compute_request_key(tenant_id, request_id)
        if self.is_known(key):
            return Query(tenant_id, request_id, key, self._reader.commit_input(key, text))
        self.require_capacity(tenant_id, deadline_ms)
        submitted = self._reader.commit_input(key, text)
        time_ms = self._follower.estimate_log_time_ms()
        model_id = next(iter(self._ledger.membership.epoch.manifests))
        request = build_request(
            key, submitted, model_id=model_id, deadline_ms=time_ms + deadline_ms, time_ms=time_ms
        )
        request.tenant_id = tenant_id
        self._acceptor.add_request(request)
        self._dispatcher.add_request(request)
        return Query(tenant_id, request_id, key, submitted)

    async def read_reply(self, tenant_id: bytes, request_id: str, *, wait_ms: int) -> Reply:
        query = Query(tenant_id, request_id, compute_request_key(tenant_id, request_id), None)
        return await self.wait_for_reply(query, wait_ms=wait_ms)

    async def wait_for_reply(self, query: Query, *, wait_ms: int | None) -> Reply:
        """Return the outcome, or "pending" after `wait_ms`. None waits out the deadline."""
        state = self._get_state(query)
        if state is None and not self._is_being_bound(query):
            state = await self._read_state(query)
            if wait_ms == 0:
                return self._build_reply(query, state)
        if not isinstance(state, Outcome) and wait_ms != 0:
            if wait_ms is None:
                deadline_ms = (state or self._scheduler.requests[query.key]).deadline_ms
                wait_ms = deadline_ms - self._ledger.time_ms + _REFUSAL_GRACE_MS
            await self._wait_for_change(query.key, wait_ms / 1000)
            state = self._get_state(query)
        if not isinstance(state, Outcome):
            state = await self._read_state(query)
        return self._build_reply(query, state)

    async def run(self) -> None:
        while True:
            self._serving_peers = {
                name: status
                for name, status in self._follower.get_gateway_statuses().items()
                if status.is_serving
            }
            names = None
            if self._follower.is_current():
                own_names = [] if self._find_serving_error() else [self._follower.name]
                names = sorted([*self._serving_peers, *own_names])
            for request in self._takeover.set_serving_gateways(names):
                self._dispatcher.add_request(request)
            await asyncio.sleep(_PEER_CHECK_INTERVAL_S)

    def _find_serving_error(self) -> str | None:
        if not self._follower.is_current():
            return "the gateway is catching up, or cannot reach the log or enough signers"
        if not all(child.is_responsive() for child in self.children):
            return "a child process of the gateway is not responding"
        node_count = len(self._dispatcher.registrar.links)
        for name, status in self._serving_peers.items():
            if node_count < _MIN_NODE_SHARE * status.node_count:
                return f"the gateway has {node_count} nodes, while {name} has {status.node_count}"
        if self._scheduler.is_stalled(now_ms=read_clock_ms()):
            return "the gateway's batches are not settling"
        return None

    def _extend_status(self, status: Status) -> Status:
        is_serving = self._find_serving_error() is None
        return replace(
            status, is_serving=is_serving, node_count=len(self._dispatcher.registrar.links)
        )

    def _get_state(self, query: Query) -> PendingRequest | Outcome | None:
        state = self._ledger.requests.get_state(query.key)
        if state and query.submitted and state.input_commitment != query.submitted.commitment:
            raise errors.ConflictError("the request ID is already bound to another text")
        return state

    def _is_being_bound(self, query: Query) -> bool:
        request, submitted = self._scheduler.requests.get(query.key), query.submitted
        return bool(request and submitted and request.input_commitment == submitted.commitment)

    async def _read_state(self, query: Query) -> PendingRequest | Outcome:
        """An outcome is final, but any other local state may be stale without a barrier."""
        await self._acceptor.wait_for_append(query.key)
        await self._follower.wait_for_barrier()
        if state := self._get_state(query):
            return state
        if query.submitted:
            raise errors.UnavailableError("the log did not confirm the request")
        raise errors.UnknownRequestError("no request has been acknowledged under this ID")

    def _build_reply(self, query: Query, state: PendingRequest | Outcome) -> Reply:
        stored = query.submitted or self._reader.read_input(query.key, state)
        return self._reader.build_reply(
            state, stored, tenant_id=query.tenant_id, request_id=query.request_id
        )

    async def _wait_for_change(self, key: bytes, timeout_s: float) -> None:
        waiter: asyncio.Future[None] = self._loop.create_future()
        waiters = self._waiters.setdefault(key, {})
        waiters[waiter] = None
        timer = self._loop.call_later(timeout_s, _wake_waiter, waiter)
        try:
            await waiter
        finally:
            timer.cancel()
            del waiters[waiter]
            if not waiters:
                del self._waiters[key]

    def _wake_waiters(self, keys: Iterable[bytes]) -> None:
        for key in keys:
            for waiter in self._waiters.get(key, ()):
                _wake_waiter(waiter)

    def _handle_round(self, completed: CompletedRound) -> None:
        pending, scheduled = self._ledger.requests.pending, self._scheduler.requests
        self._wake_waiters(completed.finished_keys)
        self._wake_waiters(
            key
            for key in completed.bound_keys
            if key in scheduled and scheduled[key].input_commitment != pending[key].input_commitment
        )
        for request in self._takeover.reconcile_requests(completed.bound_keys):
            self._dispatcher.add_request(request)

    def _handle_accept_failure(self, keys: list[bytes]) -> None:
        # If the entry appears in the log after all, `_handle_round` schedules its requests again.
        unbound_keys = [key for key in keys if key not in self._ledger.requests.pending]
        self._scheduler.remove_requests(unbound_keys)
        self._wake_waiters(unbound_keys)


def _wake_waiter(waiter: asyncio.Future[None]) -> None:
    if not waiter.done():
        waiter.set_result(None)
