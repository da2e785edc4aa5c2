"""Submits and reads requests through the main process, independently of HTTP."""

import asyncio
import time
from collections.abc import AsyncGenerator, Sequence
from contextlib import aclosing
from typing import Final, NamedTuple, TypeAlias

from msgspec.structs import replace

from venire.errors import VenireError
from venire.gateway.errors import OverloadedError, UnavailableError
from venire.gateway.frontend.backend import CALL_TIMEOUT_S, TIMEOUT_DETAIL, Backend, Mailbox
from venire.gateway.frontend.replies import build_reply
from venire.gateway.messages import Answer, EraseRequest, Failure, Read, Submit
from venire.gateway.tenants import Tenant
from venire.protocol.api import DEFAULT_BULK_DEADLINE_MS, Submission
from venire.protocol.certificate import Reply
from venire.protocol.limits import DEFAULT_DEADLINE_MS
from venire.protocol.requests import compute_request_key
from venire.runtime import split_chunks
from venire.transport.rates import TokenBucket

# A refusal is signed well within this time of the deadline, unless the beacon is down.
_REFUSAL_GRACE_MS: Final = 3_000
# Items that a call prepares or encodes before it yields to the loop: about 1 ms of work.
_SLICE_SIZE: Final = 48
# Beyond this rate of 429 results for one class of calls, a frontend rejects such calls itself.
_MAX_REJECTIONS_PER_SECOND: Final = 100

# Pairs of an item's index and its result.
ItemResults: TypeAlias = list[tuple[int, Reply | VenireError]]


class _Item(NamedTuple):
    item_index: int
    request_id: str
    text: str | None
    call: Submit | Read

    def get_read(self) -> Read:
        return self.call.read if isinstance(self.call, Submit) else self.call


class _Throttle:
    """Repeats the main process's latest 429, so that its cost does not grow with an overload.

    An admitted call takes no token, so calls pass again within 10 ms once there is capacity.
    """

    def __init__(self) -> None:
        self._rejections: dict[tuple[object, ...], tuple[TokenBucket, Failure]] = {}

    def check_call(self, call: Submit | Read) -> None:
        if self._rejections and (rejection := self._rejections.get(_classify_call(call))):
            bucket, failure = rejection
            if bucket.count_tokens(time.monotonic()) < 1:
                raise failure.to_error()

    def record_rejection(self, call: Submit | Read, failure: Failure) -> None:
        key, rate = _classify_call(call), _MAX_REJECTIONS_PER_SECOND
        previous = self._rejections.get(key)
        bucket = previous[0] if previous else TokenBucket(tokens_per_second=rate, capacity=rate)
        bucket.take_token(time.monotonic())
        self._rejections[key] = bucket, failure


def _classify_call(call: Submit | Read) -> tuple[object, ...]:
    if isinstance(call, Read):
        return (call.tenant_id,)
    return call.read.tenant_id, call.model_id, call.is_bulk, call.timeout_ms.bit_length()


class RequestClient:
    def __init__(self, backend: Backend) -> None:
        self._backend = backend
        self._loop = asyncio.get_running_loop()
        self._throttle = _Throttle()

    async def read_reply(self, tenant: Tenant, request_id: str, *, wait_ms: int) -> Reply:
        return await _take_reply(self._exchange_calls(tenant, [request_id], wait_ms))

    async def erase_request(self, tenant: Tenant, request_id: str) -> None:
        operation = EraseRequest(compute_request_key(tenant.tenant_id, request_id))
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
    ) -> AsyncGenerator[ItemResults, None]:
        """Yield the result of each submission, in order of completion."""
        return self._exchange_calls(tenant, submissions, wait_ms, is_bulk)

    async def _exchange_calls(
        self,
        tenant: Tenant,
        inputs: Sequence[Submission | str],
        wait_ms: int | None,
        is_bulk: bool = False,
    ) -> AsyncGenerator[ItemResults, None]:
        """A string in `inputs` is a request ID to read."""
        mailbox = Mailbox()
        items: dict[int, _Item] = {}  # The unanswered ones, by call ID.
        rejections: ItemResults = []
        try:
            for index, value in enumerate(inputs):
                try:
                    item = self._create_item(tenant, index, value, wait_ms != 0, is_bulk)
                except VenireError as error:
                    rejections.append((index, error.with_traceback(None)))
                else:
                    call_id = item.get_read().call_id
                    items[call_id] = item
                    self._backend.send_call(call_id, item.call, mailbox)
                if (index + 1) % _SLICE_SIZE == 0:
                    await asyncio.sleep(0)
            if rejections:
                yield rejections
            timeouts_ms = (
                item.call.timeout_ms for item in items.values() if isinstance(item.call, Submit)
            )
            timeout_ms = (
                max(timeouts_ms, default=0) + _REFUSAL_GRACE_MS if wait_ms is None else wait_ms
            )
            # Waiting for outcomes alternates with asking for the present state, which is
            # `timeout_ms=0`. A request that was bound with a later deadline needs a second wait.
            while items:
                is_waiting = timeout_ms > 0
                extensions: list[int] = []
                end_time_s = self._loop.time() + (timeout_ms / 1000 or CALL_TIMEOUT_S)
                while len(items) > len(extensions) and (
                    results := await mailbox.take_results(end_time_s)
                ):
                    for chunk in split_chunks(results, _SLICE_SIZE):
                        finished: ItemResults = []
                        for result in chunk:
                            assert isinstance(result, Answer | Failure)
                            if (
                                wait_ms is None
                                and isinstance(result, Answer)
                                and result.remaining_ms > 0
                            ):
                                extensions.append(result.remaining_ms + _REFUSAL_GRACE_MS)
                            else:
                                finished.append(
                                    self._finish_item(items.pop(result.call_id), result)
                                )
                        if finished:
                            yield finished
                        if len(chunk) == _SLICE_SIZE:
                            await asyncio.sleep(0)
                if not is_waiting and len(items) > len(extensions):
                    yield [
                        (item.item_index, UnavailableError(TIMEOUT_DETAIL))
                        for item in items.values()
                    ]
                    return
                timeout_ms = max(extensions, default=0)
                for call_id, item in items.items():
                    read = replace(item.get_read(), is_waiting=timeout_ms > 0, is_repeated=True)
                    self._backend.send_call(call_id, read, mailbox)
        finally:
            for item in items.values():
                self._backend.cancel_read(item.get_read())

    def _create_item(
        self, tenant: Tenant, index: int, value: Submission | str, is_waiting: bool, is_bulk: bool
    ) -> _Item:
        tenant_id, call_id = tenant.tenant_id, self._backend.create_call_id()
        if isinstance(value, str):
            read = Read(call_id, tenant_id, compute_request_key(tenant_id, value), is_waiting)
            self._throttle.check_call(read)
            return _Item(index, value, None, read)
        value.check_limits()
        model_id = self._backend.models.find_model_id(value.model, tenant)
        key = compute_request_key(tenant_id, value.request_id)
        named_model_id = model_id if self._backend.models.is_explicit(value.model) else None
        read = Read(call_id, tenant_id, key, is_waiting, value.text.encode(), named_model_id)
        timeout_ms = value.deadline_ms or (
            DEFAULT_BULK_DEADLINE_MS if is_bulk else DEFAULT_DEADLINE_MS
        )
        submit = Submit(read, model_id, timeout_ms, is_bulk)
        self._throttle.check_call(submit)
        return _Item(index, value.request_id, value.text, submit)

    def _finish_item(
        self, item: _Item, result: Answer | Failure
    ) -> tuple[int, Reply | VenireError]:
        if isinstance(result, Answer):
            tenant_id = item.get_read().tenant_id
            return item.item_index, build_reply(
                result, tenant_id=tenant_id, request_id=item.request_id, text=item.text
            )
        if result.http_status == OverloadedError.http_status:
            self._throttle.record_rejection(item.call, result)
        return item.item_index, result.to_error()


async def _take_reply(results: AsyncGenerator[ItemResults, None]) -> Reply:
    async with aclosing(results):
        [(_, result)] = await anext(results)
    if isinstance(result, VenireError):
        raise result
    return result
