"""The log's client: batching and deadlines."""

import asyncio
import itertools
import logging
import secrets
from collections import OrderedDict
from collections.abc import AsyncGenerator, Awaitable, Coroutine
from typing import Any, NamedTuple, TypeVar

from venire.log import messages
from venire.log.buffer import iterate_batches
from venire.log.config import LogClientConfig
from venire.log.failover import MemberPool
from venire.log.interface import (
    MAX_RECORD_SIZE_BYTES,
    LogError,
    LogRecord,
    LogUnavailableError,
    OrderedLog,
    RecordTooLargeError,
)
from venire.protocol.entries import estimate_record_cost
from venire.runtime import cancel_tasks, run_together
from venire.transport.tls import TlsFiles

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")


class _QueuedAppend(NamedTuple):
    data: bytes
    deadline_s: float
    timeout: asyncio.Timeout


class LogClient(OrderedLog):
    """Connects in the background. Requires a running event loop."""

    def __init__(self, config: LogClientConfig, tls: TlsFiles) -> None:
        self._config = config
        self._members = MemberPool(config, tls)
        # Why the latest append failed, or None if it succeeded.
        self.latest_error: str | None = None
        self._call_ids = itertools.count()
        self._queued_appends: OrderedDict[asyncio.Event, _QueuedAppend] = OrderedDict()
        self._queued_event = asyncio.Event()
        self._is_write_split = False
        self._tasks: set[asyncio.Task[None]] = set()
        self._loop = asyncio.get_running_loop()
        self._failure: Exception | None = None
        self._start_task(self._run_services())

    async def append(self, data: bytes) -> None:
        if len(data) > MAX_RECORD_SIZE_BYTES:
            raise RecordTooLargeError(size_bytes=len(data))
        durable_event = asyncio.Event()
        deadline_s = self._loop.time() + self._config.operation_timeout_s
        timeout = asyncio.timeout_at(deadline_s)
        self._queued_appends[durable_event] = _QueuedAppend(data, deadline_s, timeout)
        self._queued_event.set()
        try:
            await self._run_operation("append", durable_event.wait(), timeout)
            self.latest_error = None
        except LogUnavailableError as error:
            self.latest_error = str(error)
            raise
        finally:
            self._queued_appends.pop(durable_event, None)
            self._members.transfer_timeouts.remove_timeout(timeout)

    def subscribe(self, after_position: int) -> AsyncGenerator[list[LogRecord], None]:
        self._raise_failure()
        return iterate_batches(
            after_position, lambda buffer: self._start_task(self._members.fill_buffer(buffer))
        )

    async def get_end_position(self) -> int:
        request = messages.GetEndPosition(next(self._call_ids))
        return (await self._run_operation("read", self._members.send_request(request))).end_position

    async def trim(self, through_position: int) -> None:
        # Each member counts the votes by itself.
        self._members.send_to_unselected(messages.Trim(next(self._call_ids), through_position))
        request = messages.Trim(next(self._call_ids), through_position)
        await self._run_operation("trim", self._members.send_request(request))

    def find_member_errors(self) -> dict[str, str | None]:
        """Return each member's fault or None, by name, or by address until it first connects."""
        return self._members.find_member_errors()

    def get_member_transports(self) -> dict[str, asyncio.Transport]:
        """Return the open connection to each member, by name."""
        return self._members.get_member_transports()

    async def close(self) -> None:
        await cancel_tasks(*self._tasks)

    async def _run_services(self) -> None:
        """After an unexpected failure, subscriptions end and calls raise it, so the role exits."""
        writers = [self._run_writer() for _ in range(self._config.max_concurrent_writes)]
        try:
            await run_together(self._members.run(), *writers)
        except Exception as error:
            logger.exception("the log client failed")
            self._failure = error
            for task in self._tasks - {asyncio.current_task()}:
                task.cancel()

    def _raise_failure(self) -> None:
        if self._failure is not None:
            raise LogError(f"the log client failed: {self._failure!r}") from self._failure

    async def _run_writer(self) -> None:
        """The cost is mostly per write, so batches grow and the load falls when the log is slow."""
        write_id, idle_deadline_s = _create_write_id(), self._loop.time()
        while True:
            while not self._queued_appends or self._is_write_split:
                self._queued_event.clear()
                await self._queued_event.wait()
            batch = self._take_batch()
            # Appends that began together keep their order, so the rest waits for this write.
            self._is_write_split = is_split = bool(self._queued_appends)
            if self._loop.time() > idle_deadline_s:
                write_id = _create_write_id()
            idle_deadline_s = self._loop.time() + messages.MAX_WRITER_IDLE_TIME_S
            records, deadlines_s, timeouts = zip(*batch.values(), strict=True)
            # Appends that are still queued time out as usual, which bounds the queue.
            self._members.transfer_timeouts.add_timeouts(*timeouts)
            try:
                await self._send_write(write_id, list(records), max(deadlines_s))
            except TimeoutError:
                # The outcome is unknown, and so is the next sequence number of this writer ID.
                write_id = _create_write_id()
            else:
                write_id = messages.WriteId(write_id.writer_id, write_id.sequence_number + 1)
                for durable_event in batch:
                    durable_event.set()
            if is_split:
                self._is_write_split = False
                self._queued_event.set()

    def _take_batch(self) -> dict[asyncio.Event, _QueuedAppend]:
        batch: dict[asyncio.Event, _QueuedAppend] = {}
        size_bytes = cost_ms = 0
        for event in list(itertools.islice(self._queued_appends, messages.MAX_WRITE_RECORD_COUNT)):
            size_bytes += len(self._queued_appends[event].data)
            cost_ms += estimate_record_cost(self._queued_appends[event].data)
            if size_bytes > MAX_RECORD_SIZE_BYTES or (
                batch and cost_ms > messages.MAX_WRITE_COST_MS
            ):
                break
            batch[event] = self._queued_appends.pop(event)
        return batch

    async def _send_write(
        self, write_id: messages.WriteId, records: list[bytes], deadline_s: float
    ) -> None:
        request = messages.Append(next(self._call_ids), write_id, records)
        async with self._members.transfer_timeouts.limit_transfer(deadline_s) as expiry:
            await self._members.send_request(request, expiry=expiry)

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    async def _run_operation(
        self, name: str, operation: Awaitable[ResultT], timeout: asyncio.Timeout | None = None
    ) -> ResultT:
        timeout_s = self._config.operation_timeout_s
        try:
            async with timeout or asyncio.timeout(timeout_s):
                return await operation
        except TimeoutError:
            self._raise_failure()
            cause = self._members.describe_failure()
            raise LogUnavailableError(
                f"log {name} was not confirmed within {timeout_s} s: {cause}"
            ) from None


def _create_write_id() -> messages.WriteId:
    return messages.WriteId(secrets.token_bytes(messages.WRITER_ID_SIZE_BYTES), 0)
