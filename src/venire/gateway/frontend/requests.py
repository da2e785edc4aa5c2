"""Submits and reads requests through the main process, independently of HTTP."""

import asyncio
from collections.abc import AsyncGenerator, Iterable, Sequence
from typing import Final

from msgspec.structs import replace

from venire.clock import read_clock_ms
from venire.errors import VenireError
from venire.feed.calls import EraseRequest, Failure, Read, SubmitOptions
from venire.gateway.frontend.backend import Backend
from venire.gateway.frontend.exchange import SLICE_SIZE, Exchange, Item, ItemResults
from venire.gateway.frontend.models import UnknownModelError
from venire.gateway.frontend.replies import read_manifest
from venire.gateway.frontend.throttle import classify_call
from venire.protocol.api import DEFAULT_BULK_DEADLINE_MS, InvalidRequestError, Submission
from venire.protocol.certificate import Reply
from venire.protocol.limits import DEFAULT_DEADLINE_MS, MAX_DEADLINE_MS
from venire.protocol.manifest import ModelManifest
from venire.protocol.policy import DEFAULT_MODEL_ALIAS
from venire.protocol.requests import compute_request_key
from venire.runtime import split_chunks
from venire.tenancy.tenants import Tenant

_MAX_MODEL_NAME_LENGTH: Final = 63


class RequestClient:
    def __init__(self, backend: Backend) -> None:
        self._backend = backend
        self._throttle = backend.throttle

    async def read_reply(self, tenant: Tenant, request_id: str, *, wait_ms: int) -> Reply:
        exchange = Exchange(self._backend, wait_ms)
        try:
            exchange.send_items(
                [Item(0, request_id, self._create_read(tenant, request_id, wait_ms != 0))], None
            )
            return await exchange.receive_reply()
        finally:
            exchange.cancel_items()

    async def read_replies(
        self, tenant: Tenant, request_ids: Sequence[str]
    ) -> AsyncGenerator[ItemResults, None]:
        """Yield the state of each ID of a reusable call. Only its submissions take tokens."""
        exchange = Exchange(self._backend, 0)
        try:
            for index, request_id in enumerate(request_ids):
                read = replace(self._create_read(tenant, request_id, False), is_repeated=True)
                exchange.send_items([Item(index, request_id, read)], None)
                if (index + 1) % SLICE_SIZE == 0:
                    await asyncio.sleep(0)
            while exchange.items:
                if results := await exchange.receive_results():
                    yield results
        finally:
            exchange.cancel_items()

    async def read_retry(
        self, tenant: Tenant, submission: Submission
    ) -> tuple[Reply, ModelManifest | None]:
        """Return the outcome of `submission`, whose model is unknown, and an answer's manifest."""
        exchange = Exchange(self._backend, None)
        try:
            item = self._create_item(tenant, 0, submission, True, DEFAULT_DEADLINE_MS)
            exchange.send_items([item], None)
            reply = await exchange.receive_reply()
        finally:
            exchange.cancel_items()
        assert exchange.latest_answer is not None
        return reply, read_manifest(exchange.latest_answer)

    async def erase_request(self, tenant: Tenant, request_id: str) -> None:
        request_key = compute_request_key(tenant.tenant_id, request_id)
        operation = EraseRequest(request_key, tenant_id=tenant.tenant_id)
        # A call can be performed after it has failed here. An ID is bound only once, so a call that
        # follows the proof of its binding cannot erase a later request.
        first_operation = replace(operation, keeps_bound_request=True)
        if await self._backend.perform_operation(first_operation, tenant.tenant_id):
            await self._backend.perform_operation(operation, tenant.tenant_id)

    def find_rejection(
        self, tenant: Tenant, submission: Submission, *, wait_ms: int | None
    ) -> Failure | None:
        """Return the 429 that `submit_request` would raise now, or reserve that call's credit."""
        return self._throttle.reserve_call(
            classify_call(tenant.tenant_id, submission, 1, is_bulk=False, is_waiting=wait_ms != 0)
        )

    async def submit_request(
        self, tenant: Tenant, submission: Submission, *, wait_ms: int | None
    ) -> Reply:
        """Return the outcome, or "pending" after `wait_ms`. None waits out the deadline."""
        is_waiting = wait_ms != 0
        item = self._create_item(tenant, 0, submission, is_waiting, DEFAULT_DEADLINE_MS)
        if item.model_id and submission.deadline_ms is None:
            manifest = self._backend.models.manifests[item.model_id]
            timeout_ms = manifest.compute_default_deadline_ms(item.read.text or b"")
            if timeout_ms != item.timeout_ms:
                item = item._replace(timeout_ms=min(timeout_ms, MAX_DEADLINE_MS))
        key = classify_call(tenant.tenant_id, submission, 1, is_bulk=False, is_waiting=is_waiting)
        if rejection := self._throttle.admit_call(key):
            raise rejection.to_error()
        exchange = Exchange(self._backend, wait_ms)
        try:
            exchange.send_items([item], _build_options(tenant, item, read_clock_ms()))
            return await exchange.receive_reply()
        finally:
            exchange.cancel_items()
            self._throttle.record_result(key, exchange.rejection)

    async def submit_requests(
        self,
        tenant: Tenant,
        submissions: Sequence[Submission],
        *,
        wait_ms: int | None,
        is_bulk: bool,
        is_atomic: bool = True,
        is_reusable: bool = False,
    ) -> AsyncGenerator[ItemResults, None]:
        """Yield the result of each of `submissions`, at least one, in order of completion.

        With `is_atomic`, a 429 for one submission means that the call has bound none. See
        `SubmitOptions` for `is_reusable`.
        """
        count, is_waiting, arrival_time_ms = len(submissions), wait_ms != 0, read_clock_ms()
        key = classify_call(
            tenant.tenant_id, submissions[0], count, is_bulk=is_bulk, is_waiting=is_waiting
        )
        if rejection := self._throttle.admit_call(key):
            yield list(enumerate([rejection.to_error()] * count))
            return
        exchange, is_atomic = (
            Exchange(self._backend, wait_ms),
            is_reusable or (is_atomic and count > 1),
        )
        try:
            groups, errors = await self._group_items(tenant, submissions, is_waiting, is_bulk)
            for items in groups:
                options = _build_options(
                    tenant, items[0], arrival_time_ms, is_bulk, is_atomic, is_reusable
                )
                exchange.send_items(items, options)
            for chunk in split_chunks(errors, SLICE_SIZE):
                yield list(chunk)
                await asyncio.sleep(0)
            while exchange.items:
                if results := await exchange.receive_results():
                    yield results
        finally:
            exchange.cancel_items()
            self._throttle.record_result(key, exchange.rejection)

    async def _group_items(
        self, tenant: Tenant, submissions: Sequence[Submission], is_waiting: bool, is_bulk: bool
    ) -> tuple[Iterable[list[Item]], ItemResults]:
        """Return the items that share a model and a timeout, and the errors of invalid ones."""
        default_timeout_ms = DEFAULT_BULK_DEADLINE_MS if is_bulk else DEFAULT_DEADLINE_MS
        groups: dict[tuple[bytes, int], list[Item]] = {}
        errors: ItemResults = []
        for index, submission in enumerate(submissions):
            try:
                item = self._create_item(tenant, index, submission, is_waiting, default_timeout_ms)
                groups.setdefault((item.model_id, item.timeout_ms), []).append(item)
            except VenireError as error:
                errors.append((index, error.with_traceback(None)))
            if (index + 1) % SLICE_SIZE == 0:
                await asyncio.sleep(0)
        return groups.values(), errors

    def _create_read(self, tenant: Tenant, request_id: str, is_waiting: bool) -> Read:
        key = compute_request_key(tenant.tenant_id, request_id)
        return Read(self._backend.create_call_id(), tenant.tenant_id, key, is_waiting)

    def _create_item(
        self,
        tenant: Tenant,
        index: int,
        value: Submission,
        is_waiting: bool,
        default_timeout_ms: int,
    ) -> Item:
        tenant_id, call_id = tenant.tenant_id, self._backend.create_call_id()
        timeout_ms = value.deadline_ms or default_timeout_ms
        value.check_limits()
        model_input = value.get_input()
        models, key = self._backend.models, compute_request_key(tenant_id, value.request_id)
        try:
            model_id = models.find_model_id(value.model, tenant)
        except UnknownModelError as error:
            # The ID may have been bound before its model was retired or renamed.
            read = Read(call_id, tenant_id, key, False)
            if value.model is not None and value.model != DEFAULT_MODEL_ALIAS:
                if unlisted_model_id := models.find_unlisted_model_id(value.model):
                    read = replace(read, model_id=unlisted_model_id)
                elif len(value.model) > _MAX_MODEL_NAME_LENGTH or not value.model.isascii():
                    raise
                else:
                    read = replace(read, model_name=value.model)
            rejection = error.with_traceback(None)
            return Item(index, value.request_id, read, model_input, timeout_ms, b"", rejection)
        named_model_id = model_id if models.is_explicit(value.model) else None
        if input_error := models.manifests[model_id].find_input_error(model_input):
            # The ID may have been bound while another model was the default.
            read = Read(call_id, tenant_id, key, False, model_id=named_model_id)
            invalid = InvalidRequestError(input_error)
            return Item(index, value.request_id, read, model_input, timeout_ms, b"", invalid)
        read = Read(call_id, tenant_id, key, is_waiting, model_input.encode(), named_model_id)
        return Item(index, value.request_id, read, model_input, timeout_ms, model_id)


def _build_options(
    tenant: Tenant,
    item: Item,
    arrival_time_ms: float,
    is_bulk: bool = False,
    is_atomic: bool = False,
    is_reusable: bool = False,
) -> SubmitOptions | None:
    """Return None if `item` can only be a retry."""
    if not item.model_id:
        return None
    return SubmitOptions(
        tenant.tenant_id,
        item.model_id,
        item.timeout_ms,
        arrival_time_ms,
        tenant.erased_before_ms,
        is_bulk,
        is_atomic,
        is_reusable,
    )
