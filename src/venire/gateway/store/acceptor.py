"""Groups new requests into `Accept` entries."""

import asyncio
from collections.abc import Iterable, Sequence
from typing import Final

from venire.gateway.executor.request import Request
from venire.gateway.keyring import Keyring
from venire.gateway.store.interface import Store
from venire.protocol.entries import Accept, hash_payload
from venire.protocol.limits import MAX_BATCH_SIZE, MAX_BATCH_TEXT_SIZE_BYTES
from venire.protocol.payloads import hash_items
from venire.runtime import BackgroundTasks

# A commit normally flushes the group sooner.
_MAX_DELAY_S: Final = 0.1
# How long a client that waits for its acknowledgment lets others join the group.
_ACKNOWLEDGEMENT_DELAY_S: Final = 0.005


def build_accept(
    requests: Sequence[Request], keyring: Keyring, *, gateway: str, rules_version: int
) -> tuple[Accept, bytes]:
    """Return the entry that binds `requests`, which have one model, and its payload."""
    payload = keyring.encrypt_inputs(
        [request.tenant_id for request in requests],
        [request.text for request in requests],
        rules_version=rules_version,
    )
    entry = Accept(
        gateway=gateway,
        model_id=requests[0].model_id,
        request_keys=tuple([request.key for request in requests]),
        input_commitments=tuple([request.input_commitment for request in requests]),
        deadlines_ms=tuple([request.deadline_ms for request in requests]),
        payload_hash=hash_payload(payload),
        items_hash=hash_items(payload),
    )
    return entry, payload


class Acceptor:
    def __init__(self, store: Store, keyring: Keyring, tasks: BackgroundTasks) -> None:
        self._store = store
        self._keyring = keyring
        self._tasks = tasks
        self._group: dict[bytes, Request] = {}
        self._deferred: dict[bytes, Request] = {}
        self._size_bytes = 0
        self._model_id = b""
        self._timer: asyncio.TimerHandle | None = None
        self._has_waiting_client = False
        self._appends: asyncio.Queue[tuple[Sequence[bytes], bool]] = asyncio.Queue()

    def add_request(self, request: Request) -> None:
        if (
            len(self._group) == MAX_BATCH_SIZE
            or self._size_bytes + len(request.text) > MAX_BATCH_TEXT_SIZE_BYTES
            or request.model_id != self._model_id
        ):
            self.flush()
        if not self._group:
            self._model_id = request.model_id
            self._set_timer(_MAX_DELAY_S)
        self._group[request.key] = request
        self._size_bytes += len(request.text)

    def defer_request(self, request: Request) -> None:
        """Leave `request` unbound until its batch settles or a client needs an acknowledgment."""
        self._deferred[request.key] = request

    def withdraw_request(self, request: Request) -> bool:
        """Drop `request` if it is still deferred, and return whether it was."""
        is_deferred = self._deferred.get(request.key) is request
        if is_deferred:
            del self._deferred[request.key]
        return is_deferred

    def flush_deferred_requests(self, request_keys: Iterable[bytes]) -> None:
        if deferred_keys := [key for key in request_keys if key in self._deferred]:
            for key in deferred_keys:
                self.add_request(self._deferred.pop(key))
            self.flush()

    async def wait_for_append(self) -> tuple[Sequence[bytes], bool]:
        """Return the keys of the next entry whose append ends, and whether it was confirmed."""
        return await self._appends.get()

    def flush_soon(self, request_key: bytes) -> None:
        if request := self._deferred.pop(request_key, None):
            self.add_request(request)
        if request_key in self._group and not self._has_waiting_client:
            self._has_waiting_client = True
            self._set_timer(_ACKNOWLEDGEMENT_DELAY_S)

    def flush(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        if self._group:
            self._tasks.start(self._append_requests(list(self._group.values())))
            self._group, self._size_bytes, self._has_waiting_client = {}, 0, False

    def _set_timer(self, delay_s: float) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer = asyncio.get_running_loop().call_later(delay_s, self.flush)

    async def _append_requests(self, requests: list[Request]) -> None:
        entry, payload = build_accept(
            requests,
            self._keyring,
            gateway=self._store.name,
            rules_version=self._store.get_epoch().policy.rules_version,
        )
        is_durable = await self._store.append_entry(entry, payload)
        self._appends.put_nowait((entry.request_keys, is_durable))
