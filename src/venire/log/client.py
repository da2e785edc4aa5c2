"""The client logic that both back ends share: deadlines and subscriptions."""

import asyncio
import ssl
from abc import abstractmethod
from collections.abc import AsyncGenerator, Awaitable, Coroutine
from typing import Any, Final, TypeVar

from venire.log.buffer import RecordBuffer
from venire.log.config import LogClientConfig
from venire.log.interface import (
    MAX_RECORD_SIZE_BYTES,
    LogError,
    LogRecord,
    LogUnavailableError,
    OrderedLog,
    RecordTooLargeError,
)
from venire.runtime import cancel_tasks
from venire.transport.tls import TlsFiles, format_identity, reload_certificates

LOG_IDENTITY: Final = format_identity("log")
WRITER_ID_SIZE_BYTES: Final = 16

ResultT = TypeVar("ResultT")


class LogClient(OrderedLog):
    def __init__(self, config: LogClientConfig, tls: TlsFiles, context: ssl.SSLContext) -> None:
        self._config = config
        self._tasks: set[asyncio.Task[None]] = set()
        self._start_task(reload_certificates(tls, context))

    @abstractmethod
    async def _append_record(self, data: bytes) -> None:
        """Retry until the record is durable. The other hooks also retry until cancelled."""

    @abstractmethod
    async def _read_end_position(self) -> int: ...

    @abstractmethod
    async def _trim_records(self, through_position: int) -> None: ...

    @abstractmethod
    async def _fill_buffer(self, buffer: RecordBuffer) -> None: ...

    @abstractmethod
    def _describe_failure(self) -> str:
        """Return the most likely cause of a timeout."""

    async def append(self, data: bytes) -> None:
        if len(data) > MAX_RECORD_SIZE_BYTES:
            raise RecordTooLargeError(size_bytes=len(data))
        await self._run_operation("append", self._append_record(data))

    async def subscribe(self, after_position: int) -> AsyncGenerator[list[LogRecord], None]:
        if after_position < 0:
            raise ValueError(f"{after_position=} must not be negative")
        buffer = RecordBuffer(after_position)

        def forward_error(task: asyncio.Task[None]) -> None:
            error = None if task.cancelled() else task.exception()
            buffer.set_error(error or LogError("the log client was closed"))

        task = self._start_task(self._fill_buffer(buffer))
        task.add_done_callback(forward_error)
        try:
            while True:
                yield await buffer.take_records()
        finally:
            task.cancel()

    async def get_end_position(self) -> int:
        return await self._run_operation("read", self._read_end_position())

    async def trim(self, through_position: int) -> None:
        through_position = min(through_position, await self.get_end_position())
        if through_position > 0:
            await self._run_operation("trim", self._trim_records(through_position))

    async def close(self) -> None:
        await cancel_tasks(*self._tasks)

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
            raise LogUnavailableError(
                f"log {name} was not confirmed within {timeout_s} s: {self._describe_failure()}"
            ) from None
