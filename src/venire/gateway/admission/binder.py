"""Binds requests to their IDs, by appending them in groups as `Accept` entries."""

import asyncio
import math
from collections.abc import Callable, Iterable, Sequence
from datetime import UTC, datetime
from functools import partial
from typing import Final

from venire.gateway.executor.request import Request
from venire.gateway.source.rounds import RemoteStore
from venire.protocol.entries import Accept, Bind, hash_payload
from venire.protocol.limits import MAX_BATCH_SIZE, MAX_BATCH_TEXT_SIZE_BYTES
from venire.protocol.payloads import hash_items
from venire.protocol.requests import compute_tenant_tag
from venire.runtime import BackgroundTasks
from venire.tenancy.keyring import Keyring

# How long a request that is bound on arrival lets others join its group.
_GROUP_DELAY_S: Final = 0.005
# The same while the rest of its call awaits admission, which takes many slices of the loop. Every
# replica has fixed costs per entry.
_CALL_DELAY_S: Final = 0.05
# The appends whose ends have not been processed. Further ones wait.
_MAX_APPEND_COUNT: Final = 1024


def build_accept(
    requests: Sequence[Request],
    keyring: Keyring,
    *,
    gateway: str,
    billing_month: str | None = None,
    rules_version: int = 3,
) -> tuple[Accept, bytes]:
    """Return the entry that binds `requests`, which have one model, and its payload."""
    tenant_ids = [request.tenant_id for request in requests]
    texts = [request.text for request in requests]
    payload = keyring.encrypt_inputs(
        tenant_ids, texts, billing_month=billing_month if rules_version < 4 else None
    )
    payload_hash = hash_payload(payload)
    create_entry: Callable[..., Accept] = Accept
    if rules_version >= 4:
        tags = {
            tenant_id: compute_tenant_tag(
                tenant_key=keyring.derive_tenant_key(tenant_id), payload_hash=payload_hash
            )
            for tenant_id in set(tenant_ids)
        }
        create_entry = partial(
            Bind,
            admitted_positions=tuple([request.admitted_position for request in requests]),
            tenant_tags=b"".join(map(tags.__getitem__, tenant_ids)),
            billing=keyring.encrypt_billing(tenant_ids, texts, billing_month)
            if billing_month
            else b"",
        )
    entry = create_entry(
        gateway=gateway,
        model_id=requests[0].model_id,
        request_keys=tuple([request.key for request in requests]),
        input_commitments=tuple([request.input_commitment for request in requests]),
        deadlines_ms=tuple([request.deadline_ms for request in requests]),
        payload_hash=payload_hash,
        items_hash=hash_items(payload),
    )
    return entry, payload


class RequestBinder:
    def __init__(self, store: RemoteStore, keyring: Keyring, tasks: BackgroundTasks) -> None:
        self._store = store
        self._keyring = keyring
        self._tasks = tasks
        # By key: the admitted requests that nothing has bound yet, and that can still be shed.
        self.unbound: dict[bytes, Request] = {}
        self._group: list[Request] = []
        self._size_bytes = 0
        self._timer: asyncio.TimerHandle | None = None
        self._delay_s = math.inf  # That of `_timer`.
        self._appends: asyncio.Queue[tuple[Sequence[bytes], bool]] = asyncio.Queue(
            _MAX_APPEND_COUNT
        )

    def bind_requests(self, request_keys: Iterable[bytes], *, has_more: bool = False) -> None:
        """Add those that are in `unbound` to the next entry. With `has_more`, others follow."""
        delay_s = _CALL_DELAY_S if has_more else _GROUP_DELAY_S
        for key in request_keys:
            if (request := self.unbound.pop(key, None)) is None:
                continue
            if self._group and (
                len(self._group) == MAX_BATCH_SIZE
                or self._size_bytes + len(request.text) > MAX_BATCH_TEXT_SIZE_BYTES
                or request.model_id != self._group[0].model_id
            ):
                self.flush()
            if delay_s < self._delay_s:
                self._cancel_timer()
                self._timer = asyncio.get_running_loop().call_later(delay_s, self.flush)
                self._delay_s = delay_s
            self._group.append(request)
            self._size_bytes += len(request.text)

    def _cancel_timer(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._delay_s = math.inf

    def flush(self) -> None:
        self._cancel_timer()
        if self._group:
            self._tasks.start(self._append_requests(self._group))
            self._group, self._size_bytes = [], 0

    async def wait_for_append(self) -> tuple[Sequence[bytes], bool]:
        """Return the keys of the next entry whose append ends, and whether it was confirmed."""
        return await self._appends.get()

    async def _append_requests(self, requests: list[Request]) -> None:
        log_time = datetime.fromtimestamp(self._store.estimate_log_time_ms() / 1000, UTC)
        entry, payload = build_accept(
            requests,
            self._keyring,
            gateway=self._store.name,
            billing_month=f"{log_time:%Y-%m}",
            rules_version=self._store.get_epoch().policy.rules_version,
        )
        is_durable = await self._store.append_entry(entry, payload)
        await self._appends.put((entry.request_keys, is_durable))
