"""The embedded log's server.

Commits run on the event loop. The appends that arrive during one fsync wait in their sockets and
form the next transaction, which gives group commit without a timer or a thread.
"""

import asyncio
import contextlib
import logging
from typing import Final

import msgspec

from venire.log.config import LogMemberConfig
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
from venire.log.embedded.store import LogStore, LogStoreError
from venire.log.rollback import RollbackDetector
from venire.transport.dialing import enable_keepalive, parse_address
from venire.transport.messaging import encode_message
from venire.transport.tls import create_server_context, reload_certificates

logger = logging.getLogger(__name__)

# A larger trim is split into transactions of this size, so that appends run between them.
_TRIM_RECORD_COUNT: Final = 256


class _LogServer:
    def __init__(self, store: LogStore) -> None:
        self.store = store
        self.connections: set[_ClientConnection] = set()
        self._pending_appends: list[tuple[_ClientConnection, Append]] = []
        # Subscribers at the same position share one read and one encoding.
        self._cached_batches: dict[int, tuple[bytes, int]] = {}

    def queue_append(self, connection: "_ClientConnection", append: Append) -> None:
        if not self._pending_appends:
            asyncio.get_running_loop().call_soon(self._commit_appends)
        self._pending_appends.append((connection, append))

    def get_batch(self, after_position: int) -> tuple[bytes, int]:
        """Return the frame that follows `after_position` and the last position in it."""
        if after_position not in self._cached_batches:
            records = self.store.read_batch(after_position)
            frame = encode_message(Records(records))
            self._cached_batches = {after_position: (frame, records[-1].position)}
        return self._cached_batches[after_position]

    def _commit_appends(self) -> None:
        pending_appends, self._pending_appends = self._pending_appends, []
        failure = None
        try:
            self.store.append_records(append for _, append in pending_appends)
        except LogStoreError as error:
            failure = str(error)
        for connection in self.connections:
            connection.send_records()
        for connection, append in pending_appends:
            connection.send_reply(append.call_id, failure)


class _ClientConnection(LogConnection[Request | Subscribe]):
    decoder = msgspec.msgpack.Decoder(Request | Subscribe)

    def __init__(self, server: _LogServer) -> None:
        super().__init__()
        self._server = server
        self._store = server.store
        self._sent_position: int | None = None

    def handle_open(self) -> None:
        enable_keepalive(self.transport)
        self._server.connections.add(self)

    def handle_close(self) -> None:
        self._server.connections.discard(self)

    def handle_message(self, message: Request | Subscribe) -> None:
        match message:
            case Append():
                self._server.queue_append(self, message)
            case GetEndPosition():
                self.send_reply(message.call_id)
            case Trim():
                self._trim_records(message)
            case Subscribe():
                self._sent_position = message.after_position
                self.send_records()

    def resume_writing(self) -> None:
        super().resume_writing()
        asyncio.get_running_loop().call_soon(self.send_records)

    def send_reply(self, call_id: int, failure: str | None = None) -> None:
        if not self.send_message(Reply(call_id, self._store.end_position, failure)):
            self.abort()

    def send_records(self) -> None:
        while self.is_open and self._sent_position is not None:
            if self._sent_position < self._store.trimmed_position:
                if self.send_message(Trimmed(self._store.trimmed_position)):
                    self._sent_position = None
                return
            if self._sent_position >= self._store.end_position or not self.is_writable:
                return
            frame, self._sent_position = self._server.get_batch(self._sent_position)
            self.send_frame(frame)

    def _trim_records(self, request: Trim) -> None:
        if not self.is_open:
            return
        position = min(request.through_position, self._store.end_position)
        step_position = self._store.trimmed_position + _TRIM_RECORD_COUNT
        try:
            self._store.trim_records(min(position, step_position))
        except LogStoreError as error:
            self.send_reply(request.call_id, str(error))
            return
        if step_position < position:
            asyncio.get_running_loop().call_soon(self._trim_records, request)
        else:
            self.send_reply(request.call_id)


async def serve_log(config: LogMemberConfig, detector: RollbackDetector) -> None:
    context = create_server_context(config.tls, require_client_certificate=True)
    host, port = parse_address(config.listen_address)
    store = LogStore(detector.database_path, quota_size_bytes=config.quota_size_bytes)
    with contextlib.closing(store):
        detector.mark_current()
        server = _LogServer(store)
        listener = await asyncio.get_running_loop().create_server(
            lambda: _ClientConnection(server), host, port, ssl=context
        )
        logger.info(
            "serving", extra={"address": config.listen_address, "end_position": store.end_position}
        )
        try:
            await asyncio.gather(reload_certificates(config.tls, context), detector.run_counter())
        finally:
            listener.close()
            for connection in tuple(server.connections):
                connection.abort()
