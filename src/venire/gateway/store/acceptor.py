"""Groups new requests into `Accept` entries."""

import asyncio
from collections.abc import Callable
from typing import Final

from venire.gateway.keyring import Keyring
from venire.gateway.scheduling.queue import Request
from venire.gateway.store.follower import Follower
from venire.protocol.entries import Accept, hash_payload
from venire.protocol.limits import MAX_BATCH_SIZE, MAX_BATCH_TEXT_SIZE_BYTES
from venire.runtime import BackgroundTasks

# The start of a batch normally flushes the group sooner.
_MAX_DELAY_S: Final = 0.1
# How long a client that waits for its acknowledgment lets others join the group.
_ACKNOWLEDGEMENT_DELAY_S: Final = 0.005


class Acceptor:
    def __init__(
        self,
        follower: Follower,
        keyring: Keyring,
        tasks: BackgroundTasks,
        handle_failure: Callable[[list[bytes]], None],
    ) -> None:
        """`handle_failure` receives the keys of an entry whose append was not confirmed."""
        self._follower = follower
        self._keyring = keyring
        self._tasks = tasks
        self._handle_failure = handle_failure
        self._group: dict[bytes, Request] = {}
        self._size_bytes = 0
        self._model_id = b""
        self._timer: asyncio.TimerHandle | None = None
        self._appends: dict[bytes, asyncio.Task[None]] = {}

    def add_request(self, request: Request) -> None:
        if (
            len(self._group) == MAX_BATCH_SIZE
            or self._size_bytes + len(request.text) > MAX_BATCH_TEXT_SIZE_BYTES
            or request.model_id != self._model_id
        ):
            self.flush()
        if not self._group:
            self._model_id = request.model_id
            self._timer = asyncio.get_running_loop().call_later(_MAX_DELAY_S, self.flush)
        self._group[request.key] = request
        self._size_bytes += len(request.text)

    async def wait_for_append(self, request_key: bytes) -> None:
        """Return once no `Accept` of `request_key` is waiting or in flight."""
        if request_key in self._group:
            await asyncio.sleep(_ACKNOWLEDGEMENT_DELAY_S)
        if request_key in self._group:
            self.flush()
        if append := self._appends.get(request_key):
            await asyncio.shield(append)

    def flush(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        if self._group:
            append = self._tasks.start(self._append_requests(list(self._group.values())))
            self._appends.update(dict.fromkeys(self._group, append))
            self._group, self._size_bytes = {}, 0

    async def _append_requests(self, requests: list[Request]) -> None:
        keys = [request.key for request in requests]
        payload = self._keyring.encrypt_items([request.text for request in requests])
        entry = Accept(
            gateway=self._follower.name,
            model_id=requests[0].model_id,
            request_keys=tuple(keys),
            input_commitments=tuple([request.input_commitment for request in requests]),
            deadlines_ms=tuple([request.deadline_ms for request in requests]),
            payload_hash=hash_payload(payload),
        )
        is_durable = await self._follower.append_entry(entry, payload)
        for key in keys:
            self._appends.pop(key, None)
        if not is_durable:
            self._handle_failure(keys)
