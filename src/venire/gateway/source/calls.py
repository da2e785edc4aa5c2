"""Forwards reads and operations to the source, and repeats them when the source changes."""

import asyncio
from itertools import count
from typing import Final, NamedTuple

from msgspec.structs import replace

from venire.feed import calls as messages
from venire.feed.calls import Caller, Cancel, Perform, Read
from venire.feed.errors import UnavailableError
from venire.feed.interface import CallKey
from venire.feed.messages import Calls
from venire.gateway.source.connection import SourceConnection
from venire.gateway.source.selection import Sources

# Longer than an append and two barriers.
_OPERATION_TIMEOUT_S: Final = 15.0


class _ForwardedCall(NamedTuple):
    caller: Caller
    original_call_id: int
    call: Read | Perform
    is_appended: bool
    # A former source has a copy, which it may receive at any later time.
    is_resent: bool = False


class _OperationCaller:
    def __init__(self) -> None:
        self.results: asyncio.Queue[messages.Result] = asyncio.Queue(1)

    def send_result(self, result: messages.Result) -> None:
        self.results.put_nowait(result)


class RemoteCalls:
    def __init__(self, sources: Sources) -> None:
        self._sources = sources
        self._connection: SourceConnection | None = None
        self._has_source = False
        self._call_ids = count()
        self._calls: dict[int, _ForwardedCall] = {}
        self._forwarded_ids: dict[CallKey, int] = {}

    def is_bound(self, request_key: bytes) -> bool:
        """False also stands for a binding that no lookup has reported."""
        source = self._sources.selected
        return source is not None and request_key in source.bound_keys

    def start_read(self, caller: Caller, read: Read, *, is_appended: bool) -> None:
        """`is_appended` says that the log holds an `Accept` of the key, which saves a barrier."""
        self.cancel_read(caller, read)
        # This gateway has applied the tenant's rate limit.
        call = replace(
            read,
            call_id=next(self._call_ids),
            is_repeated=True,
            is_forwarded_lookup=read.is_new_lookup(),
        )
        self._add_call(_ForwardedCall(caller, read.call_id, call, is_appended))

    def cancel_read(self, caller: Caller, call: Cancel | Read) -> None:
        if (call_id := self._forwarded_ids.get((caller, call.call_id))) is not None:
            self._remove_call(call_id)
            self._send_call(Cancel(call_id, call.tenant_id, call.request_key))

    async def perform_operation(
        self, operation: messages.StoreOperation, *, is_authenticated: bool
    ) -> bytes:
        caller, call = (
            _OperationCaller(),
            Perform(next(self._call_ids), is_authenticated, operation),
        )
        self._add_call(_ForwardedCall(caller, 0, call, False))
        try:
            result = await asyncio.wait_for(caller.results.get(), _OPERATION_TIMEOUT_S)
        except TimeoutError:
            raise UnavailableError("the archive did not answer in time") from None
        finally:
            self._remove_call(call.call_id)
        return messages.get_body(result)

    async def run(self) -> None:
        while True:
            for result in await self._sources.results.get():
                self._finish_call(result)
            target, has_source = self._sources.call_target, self._sources.selected is not None
            is_new_target = target is not self._connection
            has_lost_source = self._has_source and not has_source
            self._connection, self._has_source = target, has_source
            for forwarded in list(self._calls.values()) if is_new_target or has_lost_source else ():
                if is_new_target or isinstance(forwarded.call, Read):
                    self._add_call(forwarded._replace(is_resent=True))

    def _add_call(self, forwarded: _ForwardedCall) -> None:
        call = forwarded.call
        self._calls[call.call_id] = forwarded
        self._forwarded_ids[forwarded.caller, forwarded.original_call_id] = call.call_id
        if self._connection is None or (isinstance(call, Read) and not self._has_source):
            error = UnavailableError("no gateway with a current ledger is reachable")
            self._finish_call(messages.Failure.from_error(call.call_id, error))
        else:
            self._send_call(call, is_appended=forwarded.is_appended)

    def _remove_call(self, call_id: int) -> _ForwardedCall | None:
        if forwarded := self._calls.pop(call_id, None):
            del self._forwarded_ids[forwarded.caller, forwarded.original_call_id]
        return forwarded

    def _finish_call(self, result: messages.Result) -> None:
        if forwarded := self._remove_call(result.call_id):
            expected_type = (
                messages.Answer if isinstance(forwarded.call, Read) else messages.Document
            )
            if not isinstance(result, (expected_type, messages.Failure)):
                result = messages.Failure.from_error(
                    0, UnavailableError("the source sent an invalid result")
                )
            elif isinstance(result, messages.Failure) and _is_resent_erasure(forwarded):
                detail = f"a former source may still perform this erasure; {result.detail}"
                result = messages.Failure.from_error(0, UnavailableError(detail))
            forwarded.caller.send_result(replace(result, call_id=forwarded.original_call_id))

    def _send_call(self, call: Read | Cancel | Perform, *, is_appended: bool = False) -> None:
        build_message = _build_appended_reads if is_appended else _build_calls
        if self._connection and not self._connection.sender.add_item(call, build_message):
            self._connection.abort()


def _is_resent_erasure(forwarded: _ForwardedCall) -> bool:
    call = forwarded.call
    return (
        forwarded.is_resent
        and isinstance(call, Perform)
        and isinstance(call.operation, messages.EraseRequest)
    )


def _build_calls(calls: list[Read | Cancel | Perform]) -> Calls:
    return Calls(calls, [])


def _build_appended_reads(reads: list[Read]) -> Calls:
    return Calls([], reads)
