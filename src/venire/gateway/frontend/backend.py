"""A frontend's connection to the gateway's main process."""

import asyncio
from collections import defaultdict
from itertools import count
from typing import Final, TypeAlias
from weakref import WeakValueDictionary

import msgspec

from venire.feed import calls as messages
from venire.feed.errors import UnavailableError
from venire.feed.proofs import RepeatedProofs
from venire.gateway.children import Ping, ProcessConnection
from venire.gateway.frontend.authentication import Authenticator
from venire.gateway.frontend.models import ModelCatalog
from venire.gateway.frontend.throttle import Throttle
from venire.transport.batching import BatchSender

# Each message wakes the main process, so the calls within this time after one share the next.
_FLUSH_INTERVAL_S: Final = 0.002
# Longer than an append and two barriers, so it ends only calls to a stalled main process.
CALL_TIMEOUT_S: Final = 20.0
TIMEOUT_DETAIL: Final = "the gateway's main process did not answer in time"

_Incoming: TypeAlias = messages.Results | messages.ExtendLease | Ping


class Mailbox:
    """Collects the results of any number of calls for one task."""

    def __init__(self) -> None:
        self._results: list[messages.Result] = []
        self._future: asyncio.Future[None] | None = None

    def add_result(self, result: messages.Result) -> None:
        self._results.append(result)
        self._wake_task()

    async def take_results(self, end_time_s: float, *, max_count: int = 1) -> list[messages.Result]:
        """Wait for a result, and return none if the loop's time reaches `end_time_s` first."""
        if not self._results:
            loop = asyncio.get_running_loop()
            self._future, timer = loop.create_future(), loop.call_at(end_time_s, self._wake_task)
            try:
                await self._future
            finally:
                timer.cancel()
        else:
            await asyncio.sleep(0)
        results, self._results = self._results[:max_count], self._results[max_count:]
        return results

    def _wake_task(self) -> None:
        if self._future is not None and not self._future.done():
            self._future.set_result(None)


class _Execution:
    """Shared by the callers of equal operations who arrive before it starts."""

    task: asyncio.Task[messages.Result] | None = None


class _OperationQueue:
    """The operations of one type, of which the main process performs one at a time."""

    def __init__(self) -> None:
        self.lock = asyncio.Lock()
        self.latest_task: asyncio.Task[messages.Result] | None = None
        # By encoded operation: the executions that have callers and have not started.
        self.executions = WeakValueDictionary[bytes, _Execution]()


class Backend(ProcessConnection[_Incoming]):
    decoder = msgspec.msgpack.Decoder(_Incoming)
    # Both exist once `settings_event` is set.
    authenticator: Authenticator
    models: ModelCatalog

    def __init__(self) -> None:
        super().__init__()
        self.settings_event = asyncio.Event()
        self.throttle = Throttle()
        self.submission_count = 0  # Of calls, however many texts they have.
        self._call_ids = count()
        self._mailboxes: dict[int, Mailbox] = {}
        self._sender = BatchSender(self)
        self._proofs = RepeatedProofs()
        self._flush_time_s = 0.0
        self._operation_queues: defaultdict[tuple[type, bytes], _OperationQueue] = defaultdict(
            _OperationQueue
        )

    def create_call_id(self) -> int:
        return next(self._call_ids)

    def send_call(self, call: messages.Read | messages.Perform, mailbox: Mailbox) -> None:
        self._mailboxes[call.call_id] = mailbox
        self._queue_call(call)

    def send_submit(self, submit: messages.Submit, mailbox: Mailbox) -> None:
        self.submission_count += 1
        for read in submit.reads:
            self._mailboxes[read.call_id] = mailbox
        self._queue_call(submit)

    def cancel_read(self, read: messages.Read) -> None:
        if self._mailboxes.pop(read.call_id, None):
            self._queue_call(messages.Cancel(read.call_id, read.tenant_id, read.request_key))

    async def perform_operation(self, operation: messages.Operation, tenant_id: bytes) -> bytes:
        """Return the body that `operation` produces, or raise its error.

        Callers that wait for an equal operation share its next execution, so the main process's
        work does not grow with their number.
        """
        call = messages.Perform(self.create_call_id(), bool(tenant_id), operation)
        if isinstance(operation, messages.EraseRequest):
            # An erasure mostly waits, and the main process groups concurrent ones.
            return messages.get_body(await self._fetch_result(call))
        queue = self._operation_queues[type(operation), tenant_id]
        execution = queue.executions.setdefault(
            key := msgspec.msgpack.encode(operation), _Execution()
        )
        async with queue.lock:
            if execution.task is None:
                if queue.latest_task:
                    await asyncio.shield(queue.latest_task)
                del queue.executions[key]
                execution.task = queue.latest_task = asyncio.create_task(self._fetch_result(call))
            return messages.get_body(await asyncio.shield(execution.task))

    def handle_message(self, message: _Incoming) -> None:
        if isinstance(message, messages.Results):
            for result in message.results:
                if isinstance(result, messages.Answer):
                    result = self._proofs.restore_parts(result)
                if mailbox := self._mailboxes.pop(result.call_id, None):
                    mailbox.add_result(result)
        elif isinstance(message, messages.ExtendLease):
            if settings := message.settings:
                self.authenticator = Authenticator(settings.tenants)
                self.models = ModelCatalog(
                    settings.policy,
                    is_current=settings.is_current,
                    previous=getattr(self, "models", None),
                )
                self.settings_event.set()
                self.send_message(None)
            self.authenticator.lease_end_ms = message.end_ms
            self.authenticator.log_time_offset_ms = message.log_time_offset_ms
        else:
            self.send_message([])

    def handle_close(self) -> None:
        mailboxes, self._mailboxes = self._mailboxes, {}
        error = UnavailableError("the gateway is shutting down")
        for call_id, mailbox in mailboxes.items():
            mailbox.add_result(messages.Failure.from_error(call_id, error))

    async def _fetch_result(self, call: messages.Perform) -> messages.Result:
        mailbox = Mailbox()
        self.send_call(call, mailbox)
        try:
            if results := await mailbox.take_results(self._loop.time() + CALL_TIMEOUT_S):
                return results[0]
        finally:
            self._mailboxes.pop(call.call_id, None)
        return messages.Failure.from_error(call.call_id, UnavailableError(TIMEOUT_DETAIL))

    def _queue_call(self, call: messages.Call) -> None:
        if not self.is_open:
            self.handle_close()
            return
        # A lone caller has nobody to share a message with.
        delay_s = self._flush_time_s - self._loop.time() if len(self._mailboxes) > 1 else 0
        # If the main process is stalled and the queue is full, the call is dropped and times out.
        self._sender.add_item(call, self._build_message, delay_s=max(0, delay_s))

    def _build_message(self, calls: list[messages.Call]) -> list[messages.Call]:
        self._flush_time_s = self._loop.time() + _FLUSH_INTERVAL_S
        return calls
