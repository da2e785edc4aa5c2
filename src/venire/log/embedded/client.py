"""The embedded log's client: one connection for calls and one for each subscription."""

import asyncio
import itertools
import secrets
from collections.abc import Callable
from typing import Final

import msgspec

from venire.log.buffer import RecordBuffer
from venire.log.client import LOG_IDENTITY, WRITER_ID_SIZE_BYTES, LogClient
from venire.log.config import LogClientConfig
from venire.log.embedded.messages import (
    Append,
    GetEndPosition,
    LogConnection,
    Records,
    Reply,
    Request,
    Subscribe,
    Trim,
    Trimmed,
)
from venire.log.interface import LogTrimmedError
from venire.transport.dialing import maintain_connection
from venire.transport.framing import FrameConnection
from venire.transport.tls import TlsFiles, create_client_context

# The delay before a call is repeated after the server reported a storage error.
_RETRY_DELAY_S: Final = 0.25
_CALL_IDS: Final = itertools.count()


class _CallConnection(LogConnection[Reply]):
    decoder = msgspec.msgpack.Decoder(Reply)

    def __init__(self, opened_event: asyncio.Event) -> None:
        super().__init__()
        self._opened_event = opened_event
        self._replies: dict[int, asyncio.Future[Reply | None]] = {}

    async def send_request(self, request: Request) -> Reply | None:
        """Return the reply, or None if the connection ends first."""
        await self.drain()
        if not self.send_message(request):
            await self.wait_closed()
            return None
        self._replies[request.call_id] = asyncio.get_running_loop().create_future()
        try:
            return await self._replies[request.call_id]
        finally:
            del self._replies[request.call_id]

    def handle_open(self) -> None:
        self._opened_event.set()

    def handle_message(self, message: Reply) -> None:
        if (future := self._replies.get(message.call_id)) and not future.done():
            future.set_result(message)

    def handle_close(self) -> None:
        for future in self._replies.values():
            if not future.done():
                future.set_result(None)


class _SubscriptionConnection(LogConnection[Records | Trimmed]):
    decoder = msgspec.msgpack.Decoder(Records | Trimmed)

    def __init__(self, buffer: RecordBuffer) -> None:
        super().__init__()
        self._buffer = buffer
        self._resume_task: asyncio.Task[None] | None = None

    def handle_open(self) -> None:
        self.send_message(Subscribe(self._buffer.end_position))
        self._pause_if_full()

    def handle_message(self, message: Records | Trimmed) -> None:
        match message:
            case Records(records):
                for record in records:
                    self._buffer.add_record(record, previous_position=record.position - 1)
                self._pause_if_full()
            case Trimmed(trimmed_position):
                self._buffer.set_error(
                    LogTrimmedError(
                        after_position=self._buffer.end_position, trimmed_position=trimmed_position
                    )
                )

    def handle_close(self) -> None:
        if self._resume_task is not None:
            self._resume_task.cancel()

    def _pause_if_full(self) -> None:
        if self._buffer.is_full and self._resume_task is None:
            self.transport.pause_reading()
            self._resume_task = asyncio.create_task(self._resume_reading())

    async def _resume_reading(self) -> None:
        await self._buffer.wait_for_space()
        self._resume_task = None
        self.transport.resume_reading()


class EmbeddedLog(LogClient):
    """Each append in flight holds a writer: a random ID with a counter that the log stores.

    The log applies an append only if it names the counter's current value, and increments it. A
    repeated attempt is therefore a no-op however late it arrives, even after a trim. Writers are
    reused, so their number follows a client's peak concurrency and not the number of records.
    """

    def __init__(self, config: LogClientConfig, tls: TlsFiles) -> None:
        self._context = create_client_context(tls)
        super().__init__(config, tls, self._context)
        self._opened_event = asyncio.Event()
        self._connection = _CallConnection(self._opened_event)
        self._idle_writers: list[tuple[bytes, int]] = []
        self._storage_error: str | None = None
        self._start_task(self._maintain_connection(self._replace_call_connection))

    async def _append_record(self, data: bytes) -> None:
        if self._idle_writers:
            writer_id, sequence_number = self._idle_writers.pop()
        else:
            writer_id, sequence_number = secrets.token_bytes(WRITER_ID_SIZE_BYTES), 0
        await self._send_write(writer_id, sequence_number, data)
        # After a timeout or cancellation the counter's value is unknown, so the writer is dropped.
        self._idle_writers.append((writer_id, sequence_number + 1))

    async def _send_write(self, writer_id: bytes, sequence_number: int, data: bytes) -> None:
        await self._call_server(Append(next(_CALL_IDS), writer_id, sequence_number, data))
        self._storage_error = None

    async def _read_end_position(self) -> int:
        return (await self._call_server(GetEndPosition(next(_CALL_IDS)))).end_position

    async def _trim_records(self, through_position: int) -> None:
        await self._call_server(Trim(next(_CALL_IDS), through_position))

    async def _fill_buffer(self, buffer: RecordBuffer) -> None:
        await self._maintain_connection(lambda: _SubscriptionConnection(buffer))

    def _describe_failure(self) -> str:
        if not self._connection.is_open:
            return f"no connection to {self._config.addresses[0]}"
        return self._storage_error or f"no reply from {self._config.addresses[0]}"

    def _replace_call_connection(self) -> FrameConnection:
        self._connection = _CallConnection(self._opened_event)
        return self._connection

    async def _maintain_connection(self, create_connection: Callable[[], FrameConnection]) -> None:
        await maintain_connection(
            self._config.addresses[0],
            create_connection,
            ssl_context=self._context,
            server_hostname=LOG_IDENTITY,
            min_backoff_s=0.02,
            max_backoff_s=0.25,
        )

    async def _call_server(self, request: Request) -> Reply:
        while True:
            if not self._connection.is_open:
                self._opened_event.clear()
                await self._opened_event.wait()
            elif reply := await self._connection.send_request(request):
                if reply.error is None:
                    return reply
                self._storage_error = reply.error
                await asyncio.sleep(_RETRY_DELAY_S)
