"""A member's server. It is the only access that gateways and signers have to either back end."""

import asyncio
import logging
from contextlib import suppress
from functools import cache
from typing import Final

import msgspec

from venire.log import messages
from venire.log.access import create_access
from venire.log.backend import Backend
from venire.log.config import LogMemberConfig
from venire.log.fanout import Fanout
from venire.runtime import BackgroundTasks, run_together
from venire.transport.dialing import enable_keepalive, parse_address
from venire.transport.messaging import encode_message
from venire.transport.revocation import RevocationSet
from venire.transport.tls import create_server_context, get_peer_identity, reload_certificates

logger = logging.getLogger(__name__)

# A call is dropped after this time, which bounds their number in an outage. Its client repeats it.
_CALL_TIMEOUT_S: Final = 10.0


class LogServer:
    def __init__(self, config: LogMemberConfig, backend: Backend) -> None:
        self._config = config
        self.backend = backend
        self.tasks = BackgroundTasks()
        self.fanout = Fanout(backend, self.tasks)
        self.revocations = RevocationSet(config.tls.ca_path)
        self.get_access = cache(create_access)
        self.connections: set[_ClientConnection] = set()

    async def run(self) -> None:
        config = self._config
        context = create_server_context(config.tls, require_client_certificate=True)
        listener = await asyncio.get_running_loop().create_server(
            lambda: _ClientConnection(self), *parse_address(config.listen_address), ssl=context
        )
        logger.info("serving", extra={"address": config.listen_address})
        try:
            await run_together(
                self.tasks.run(),
                self.fanout.run(),
                self._send_heartbeats(),
                self.revocations.follow_file(),
                reload_certificates(config.tls, context),
            )
        finally:
            listener.close()
            for connection in tuple(self.connections):
                connection.abort()

    async def _send_heartbeats(self) -> None:
        while True:
            heartbeat = messages.Heartbeat(
                self.fanout.delivered_position,
                self.revocations.digest,
                self.backend.describe_failure(),
            )
            frame = encode_message(heartbeat)
            for connection in self.connections:
                if not self.fanout.is_subscriber(connection):
                    connection.send_frame(frame)
            await asyncio.sleep(messages.HEARTBEAT_INTERVAL_S)


class _ClientConnection(messages.LogConnection[messages.ClientMessage]):
    decoder = msgspec.msgpack.Decoder(messages.ClientMessage)

    def __init__(self, server: LogServer) -> None:
        super().__init__(server.revocations)
        self._server = server

    def handle_open(self) -> None:
        super().handle_open()
        self._access = self._server.get_access(*get_peer_identity(self.transport))
        self._access.admit_connection(self)
        enable_keepalive(self.transport)
        self._server.connections.add(self)

    def handle_close(self) -> None:
        self._server.connections.discard(self)
        self._server.fanout.remove_subscriber(self)

    def handle_message(self, message: messages.ClientMessage) -> None:
        self._access.check_message(message, self.last_received_s)
        match message:
            case messages.Subscribe():
                self._server.fanout.add_subscriber(self, self._access, message.after_position)
            case messages.Revocations():
                self._revocations.merge_pem(message.pem)
                self.send_message(messages.Revocations(self._revocations.encode_pem()))
            case _:
                self._server.tasks.start(self._answer_request(message))

    async def _answer_request(self, request: messages.Request) -> None:
        backend, end_position = self._server.backend, 0
        with suppress(TimeoutError):
            async with asyncio.timeout(_CALL_TIMEOUT_S):
                if isinstance(request, messages.Append):
                    await backend.write_records(self._access.get_write_id(request), request.records)
                else:
                    end_position = await backend.read_end_position()
                if isinstance(request, messages.Trim) and (
                    position := min(request.through_position, end_position)
                ):
                    await backend.trim_records(position)
            if not self.send_message(messages.Reply(request.call_id, end_position)):
                self.abort()
