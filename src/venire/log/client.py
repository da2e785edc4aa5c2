"""The log's client: batching and deadlines."""

import asyncio
import itertools
import secrets
from collections import OrderedDict
from collections.abc import AsyncGenerator, Awaitable, Coroutine
from typing import Any, TypeVar

from venire.log import messages
from venire.log.buffer import iterate_batches
from venire.log.config import LogClientConfig
from venire.log.failover import MemberPool
from venire.log.interface import (
    MAX_RECORD_SIZE_BYTES,
    LogRecord,
    LogUnavailableError,
    OrderedLog,
    RecordTooLargeError,
)
from venire.protocol.entries import estimate_record_cost
from venire.runtime import cancel_tasks
from venire.transport.tls import TlsFiles

ResultT = TypeVar("ResultT")


class LogClient(OrderedLog):
    """Connects in the background. Requires a running event loop."""

    def __init__(self, config: LogClientConfig, tls: TlsFiles) -> None:
        self._config = config
        self._members = MemberPool(config, tls)
        # Why the latest append failed, or None if it succeeded.
        self.latest_error: str | None = None
        self._call_ids = itertools.count()
        self._queued_appends: OrderedDict[asyncio.Event, bytes] = OrderedDict()
        self._queued_event = asyncio.Event()
        self._is_write_split = False
        self._tasks: set[asyncio.Task[None]] = set()
        self._start_task(self._members.run())
        for _ in range(config.max_concurrent_writes):
            self._start_task(self._run_writer())

    async def append(self, data: bytes) -> None:
        if len(data) > MAX_RECORD_SIZE_BYTES:
            raise RecordTooLargeError(size_bytes=len(data))
        durable_event = asyncio.Event()
        self._queued_appends[durable_event] = data
        self._queued_event.set()
        try:
            await self._run_operation("append", durable_event.wait())
            self.latest_error = None
        except LogUnavailableError as error:
            self.latest_error = str(error)
            raise
        finally:
            self._queued_appends.pop(durable_event, None)

    def subscribe(self, after_position: int) -> AsyncGenerator[list[LogRecord], None]:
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

    async def close(self) -> None:
        await cancel_tasks(*self._tasks)

    async def _run_writer(self) -> None:
        """The cost is mostly per write, so batches grow and the load falls when the log is slow."""
        writer_id = secrets.token_bytes(messages.WRITER_ID_SIZE_BYTES)
        for sequence_number in itertools.count():
            while not self._queued_appends or self._is_write_split:
                self._queued_event.clear()
                await self._queued_event.wait()
            batch = self._take_batch()
            # Appends that began together keep their order, so the rest waits for this write.
            self._is_write_split = is_split = bool(self._queued_appends)
            await self._send_write(messages.WriteId(writer_id, sequence_number), [*batch.values()])
            if is_split:
                self._is_write_split = False
                self._queued_event.set()
            for durable_event in batch:
                durable_event.set()

    def _take_batch(self) -> dict[asyncio.Event, bytes]:
        batch: dict[asyncio.Event, bytes] = {}
        size_bytes = cost_ms = 0
        for event in list(itertools.islice(self._queued_appends, messages.MAX_WRITE_RECORD_COUNT)):
            size_bytes += len(self._queued_appends[event])
            cost_ms += estimate_record_cost(self._queued_appends[event])
            if size_bytes > MAX_RECORD_SIZE_BYTES or (
                batch and cost_ms > messages.MAX_WRITE_COST_MS
            ):
                break
            batch[event] = self._queued_appends.pop(event)
        return batch

    async def _send_write(self, write_id: messages.WriteId, records: list[bytes]) -> None:
        await self._members.send_request(messages.Append(next(self._call_ids), write_id, records))

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    async def _run_operation(self, name: str, operation: Awaitable[ResultT]) -> ResultT:
        timeout_s = self._config.operation_timeout_s
        try:
            async with asyncio.timeout(timeout_s):
                return await operation
        except TimeoutError:
            cause = self._members.describe_failure()
            raise LogUnavailableError(
                f"log {name} was not confirmed within {timeout_s} s: {cause}"
            ) from None
