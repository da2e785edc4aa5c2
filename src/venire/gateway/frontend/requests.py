"""Submits and reads requests through the main process, independently of HTTP."""

import asyncio
from collections.abc import AsyncGenerator, Sequence
from contextlib import aclosing
from typing import Final, NamedTuple, TypeAlias

from msgspec.structs import replace

from venire.clock import read_clock_ms
from venire.errors import VenireError
from venire.feed.calls import Answer, EraseRequest, Failure, Read, Submit, SubmitOptions
from venire.feed.errors import UnavailableError, UnknownRequestError
from venire.gateway.frontend.backend import CALL_TIMEOUT_S, TIMEOUT_DETAIL, Backend, Mailbox
from venire.gateway.frontend.models import UnknownModelError
from venire.gateway.frontend.replies import build_reply
from venire.protocol.api import DEFAULT_BULK_DEADLINE_MS, InvalidRequestError, Submission
from venire.protocol.certificate import Reply
from venire.protocol.inputs import ModelInput
from venire.protocol.limits import DEFAULT_DEADLINE_MS
from venire.protocol.policy import DEFAULT_MODEL_ALIAS
from venire.protocol.requests import compute_request_key
from venire.runtime import split_chunks
from venire.tenancy.tenants import Tenant

# A refusal is signed well within this time of the deadline, unless the beacon is down.
_REFUSAL_GRACE_MS: Final = 3_000
# Items that a call prepares or encodes before it yields to the loop: about 1 ms of work.
_SLICE_SIZE: Final = 48
_MAX_MODEL_NAME_LENGTH: Final = 63

# Pairs of an item's index and its result.
ItemResults: TypeAlias = list[tuple[int, Reply | VenireError]]


class _Item(NamedTuple):
    item_index: int
    request_id: str
    read: Read
    # The next fields are those of a submission.
    model_input: ModelInput | None = None
    timeout_ms: int = 0
    model_id: bytes = b""  # Empty if the submission can only be a retry.
    # The result of such a submission if its ID is not bound. `read` lacks the text until the ID is
    # known to be bound.
    unbound_error: VenireError | None = None


class _Exchange:
    """The items of one call. Waiting for outcomes alternates with reading the present state."""

    def __init__(self, backend: Backend, wait_ms: int | None) -> None:
        self._backend = backend
        self._waits_for_deadline = wait_ms is None
        self._mailbox = Mailbox()
        self.items: dict[int, _Item] = {}  # The unfinished ones, by call ID.
        # The present phase. A wait of 0 reads the present state.
        self._start_time_s = asyncio.get_running_loop().time()
        self._wait_ms = wait_ms or 0
        # For each item that an earlier submission bound with a later deadline, the time to wait.
        self._next_waits_ms: list[int] = []

    def send_items(self, items: list[_Item], options: SubmitOptions | None) -> None:
        """Submit `items`, which have one timeout, or without `options` only read them."""
        reads = []
        for item in items:
            self.items[item.read.call_id] = item
            reads.append(item.read)
        if options:
            self._backend.send_submit(Submit(reads, options), self._mailbox)
        else:
            for read in reads:
                self._backend.send_call(read, self._mailbox)
        if self._waits_for_deadline and items[0].timeout_ms:
            self._wait_ms = max(self._wait_ms, items[0].timeout_ms + _REFUSAL_GRACE_MS)

    async def receive_results(self) -> ItemResults:
        """Return the next slice of results, which may be empty."""
        end_time_s = self._start_time_s + (self._wait_ms / 1000 or CALL_TIMEOUT_S)
        results = await self._mailbox.take_results(end_time_s, max_count=_SLICE_SIZE)
        if not results and self._wait_ms:
            self._start_phase(0)
        elif not results:
            error = UnavailableError(TIMEOUT_DETAIL)
            results = [Failure.from_error(call_id, error) for call_id in self.items]
            for item in self.items.values():
                self._backend.cancel_read(item.read)
        finished: ItemResults = []
        for result in results:
            assert isinstance(result, Answer | Failure)
            item = self.items[result.call_id]
            if item.unbound_error and isinstance(result, Answer):
                self._compare_retry(item)
            elif (
                self._waits_for_deadline and isinstance(result, Answer) and result.remaining_ms > 0
            ):
                self._next_waits_ms.append(result.remaining_ms + _REFUSAL_GRACE_MS)
            else:
                finished.append(self._finish_item(self.items.pop(result.call_id), result))
        if self.items and len(self._next_waits_ms) == len(self.items):
            self._start_phase(max(self._next_waits_ms))
        return finished

    def _compare_retry(self, item: _Item) -> None:
        text, is_waiting = (item.model_input or ModelInput("")).encode(), self._wait_ms > 0
        read = replace(item.read, text=text, is_waiting=is_waiting, is_repeated=True)
        self.items[read.call_id] = item._replace(read=read, unbound_error=None)
        self._backend.send_call(read, self._mailbox)

    def _start_phase(self, wait_ms: int) -> None:
        self._start_time_s = asyncio.get_running_loop().time()
        self._wait_ms, self._next_waits_ms = wait_ms, []
        for item in self.items.values():
            read = replace(item.read, is_waiting=wait_ms > 0, is_repeated=True)
            self._backend.send_call(read, self._mailbox)

    def _finish_item(
        self, item: _Item, result: Answer | Failure
    ) -> tuple[int, Reply | VenireError]:
        if isinstance(result, Answer):
            tenant_id = item.read.tenant_id
            return item.item_index, build_reply(
                result,
                tenant_id=tenant_id,
                request_id=item.request_id,
                model_input=item.model_input,
            )
        error = result.to_error()
        if item.unbound_error and isinstance(error, UnknownRequestError):
            return item.item_index, item.unbound_error
        return item.item_index, error


class RequestClient:
    def __init__(self, backend: Backend) -> None:
        self._backend = backend

    async def read_reply(self, tenant: Tenant, request_id: str, *, wait_ms: int) -> Reply:
        return await _take_reply(self._exchange_calls(tenant, [request_id], wait_ms))

    def read_replies(
        self, tenant: Tenant, request_ids: Sequence[str]
    ) -> AsyncGenerator[ItemResults, None]:
        """Yield the state of each ID of a reusable call. Only its submissions take tokens."""
        return self._exchange_calls(tenant, request_ids, 0, is_reusable=True)

    async def erase_request(self, tenant: Tenant, request_id: str) -> None:
        request_key = compute_request_key(tenant.tenant_id, request_id)
        operation = EraseRequest(request_key, tenant_id=tenant.tenant_id)
        # A call can be performed after it has failed here. An ID is bound only once, so a call that
        # follows the proof of its binding cannot erase a later request.
        first_operation = replace(operation, keeps_bound_request=True)
        if await self._backend.perform_operation(first_operation, tenant.tenant_id):
            await self._backend.perform_operation(operation, tenant.tenant_id)

    async def submit_request(
        self, tenant: Tenant, submission: Submission, *, wait_ms: int | None
    ) -> Reply:
        """Return the outcome, or "pending" after `wait_ms`. None waits out the deadline."""
        return await _take_reply(self._exchange_calls(tenant, [submission], wait_ms))

    def submit_requests(
        self,
        tenant: Tenant,
        submissions: Sequence[Submission],
        *,
        wait_ms: int | None,
        is_bulk: bool,
        is_atomic: bool = True,
        is_reusable: bool = False,
    ) -> AsyncGenerator[ItemResults, None]:
        """Yield the result of each submission, in order of completion.

        With `is_atomic`, a 429 for one submission means that the call has bound none. See
        `SubmitOptions` for `is_reusable`.
        """
        is_atomic = is_reusable or (is_atomic and len(submissions) > 1)
        return self._exchange_calls(
            tenant, submissions, wait_ms, is_bulk, is_atomic=is_atomic, is_reusable=is_reusable
        )

    async def _exchange_calls(
        self,
        tenant: Tenant,
        inputs: Sequence[Submission | str],
        wait_ms: int | None,
        is_bulk: bool = False,
        *,
        is_atomic: bool = False,
        is_reusable: bool = False,
    ) -> AsyncGenerator[ItemResults, None]:
        """A string in `inputs` is a request ID to read."""
        exchange = _Exchange(self._backend, wait_ms)
        rejections: ItemResults = []
        arrival_time_ms = read_clock_ms()
        default_timeout_ms = DEFAULT_BULK_DEADLINE_MS if is_bulk else DEFAULT_DEADLINE_MS
        groups: dict[tuple[bytes, int], list[_Item]] = {}  # By model ID and timeout.
        try:
            for index, value in enumerate(inputs):
                try:
                    if isinstance(value, str):
                        item = self._create_read(tenant, index, value, wait_ms != 0, is_reusable)
                    else:
                        timeout_ms = value.deadline_ms or default_timeout_ms
                        item = self._create_item(tenant, index, value, wait_ms != 0, timeout_ms)
                    groups.setdefault((item.model_id, item.timeout_ms), []).append(item)
                except VenireError as error:
                    rejections.append((index, error.with_traceback(None)))
                if (index + 1) % _SLICE_SIZE == 0:
                    await asyncio.sleep(0)
            for (model_id, timeout_ms), items in groups.items():
                options = SubmitOptions(
                    tenant.tenant_id,
                    model_id,
                    timeout_ms,
                    arrival_time_ms,
                    tenant.erased_before_ms,
                    is_bulk,
                    is_atomic,
                    is_reusable,
                )
                exchange.send_items(items, options if model_id else None)
            for chunk in split_chunks(rejections, _SLICE_SIZE):
                yield list(chunk)
                await asyncio.sleep(0)
            while exchange.items:
                if results := await exchange.receive_results():
                    yield results
        finally:
            for item in exchange.items.values():
                self._backend.cancel_read(item.read)

    def _create_read(
        self, tenant: Tenant, index: int, request_id: str, is_waiting: bool, is_repeated: bool
    ) -> _Item:
        call_id, tenant_id = self._backend.create_call_id(), tenant.tenant_id
        key = compute_request_key(tenant_id, request_id)
        read = Read(call_id, tenant_id, key, is_waiting, is_repeated=is_repeated)
        return _Item(index, request_id, read)

    def _create_item(
        self, tenant: Tenant, index: int, value: Submission, is_waiting: bool, timeout_ms: int
    ) -> _Item:
        tenant_id, call_id = tenant.tenant_id, self._backend.create_call_id()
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
            return _Item(index, value.request_id, read, model_input, timeout_ms, b"", rejection)
        named_model_id = model_id if models.is_explicit(value.model) else None
        if input_error := models.manifests[model_id].find_input_error(model_input):
            # The ID may have been bound while another model was the default.
            read = Read(call_id, tenant_id, key, False, model_id=named_model_id)
            invalid = InvalidRequestError(input_error)
            return _Item(index, value.request_id, read, model_input, timeout_ms, b"", invalid)
        read = Read(call_id, tenant_id, key, is_waiting, model_input.encode(), named_model_id)
        return _Item(index, value.request_id, read, model_input, timeout_ms, model_id)


async def _take_reply(results: AsyncGenerator[ItemResults, None]) -> Reply:
    async with aclosing(results):
        [(_, result)] = await anext(results)
    if isinstance(result, VenireError):
        raise result
    return result
