"""A member's server. It is the only access that gateways and signers have to either back end."""

import asyncio
import logging
import time
from collections import Counter
from contextlib import suppress
from functools import cache, partial
from typing import Final

import msgspec

from venire.log import messages
from venire.log.access import ClientAccess
from venire.log.backend import Backend
from venire.log.config import LogMemberConfig
from venire.log.erasure import erase_periodically
from venire.log.fanout import Fanout
from venire.log.merging import WriteMerger, compute_write_interval_s
from venire.log.quota import GatewayQuota
from venire.log.settlements import SettlementWindow
from venire.log.signer_reports import SignerReports
from venire.log.writers import collect_writers
from venire.protocol.limits import RULES_VERSION
from venire.runtime import BackgroundTasks, run_together, sleep_aligned
from venire.transport.accepting import Listener, open_server_sockets
from venire.transport.dialing import enable_keepalive
from venire.transport.messaging import PeerError
from venire.transport.revocation import RevocationSet
from venire.transport.tls import create_server_context, get_peer_identity, reload_certificates

logger = logging.getLogger(__name__)

# A call is dropped after this time, which bounds their number in an outage. Its client repeats it.
_CALL_TIMEOUT_S: Final = 10.0
# A call holds up to 1 MiB. Beyond this number from one client, its connection is aborted.
_MAX_PENDING_CALL_COUNT: Final = 256
# Five signers append 17 clock readings a second. Up to this rate, heartbeats are half as frequent,
# which is still twice within the time after which a client leaves a silent member.
_MAX_IDLE_RECORDS_PER_SECOND: Final = 30

# A frame is making progress while its parts arrive at most this far apart.
_MAX_TRANSFER_GAP_S: Final = 1.0


def _compute_timeout_s(request: messages.Request, transfer: messages.TransferState) -> float:
    """Raise TimeoutError if `request` has expired."""
    if not isinstance(request, messages.Append):
        return _CALL_TIMEOUT_S
    expiry_ms, start = request.expiry_ms, request.transfer
    if start:
        expiry_ms += request.extension_ms + transfer.duration_ms - start.duration_ms
    if (remaining_s := expiry_ms / 1000 - time.monotonic()) <= 0:
        raise TimeoutError
    return min(remaining_s, _CALL_TIMEOUT_S)


class LogServer:
    def __init__(self, config: LogMemberConfig, backend: Backend) -> None:
        self._config = config
        self._backend = backend
        self.tasks = BackgroundTasks()
        self.fanout = Fanout(backend, self.tasks)
        self._merger = WriteMerger(backend, self.tasks)
        self.revocations = RevocationSet(config.tls.ca_path)
        self.get_access = cache(ClientAccess)
        self.reads = SignerReports(config.signer_count)
        self._trim_votes = SignerReports(config.signer_count)
        self._trimmed_position = 0
        self._settlements = SettlementWindow(backend.read_end_position)
        self._quotas: dict[ClientAccess, GatewayQuota] = {}
        self._call_counts: Counter[ClientAccess] = Counter()
        self.connections: set[_ClientConnection] = set()

    async def run(self) -> None:
        config = self._config
        context = create_server_context(config.tls, require_client_certificate=True)
        listener = Listener(lambda: _ClientConnection(self), ssl_context=context)
        sockets = list(open_server_sockets(config.listen_address))
        logger.info("serving", extra={"address": config.listen_address})
        try:
            await run_together(
                listener.serve_sockets(sockets),
                self.tasks.run(),
                self.fanout.run(),
                self._settlements.run(),
                self._send_heartbeats(),
                erase_periodically(config, self._backend),
                collect_writers(self._backend),
                self.revocations.follow_file(),
                reload_certificates(config.tls, context),
            )
        finally:
            for connection in tuple(self.connections):
                connection.abort()

    def start_call(self, connection: "_ClientConnection", request: messages.Request) -> None:
        if self._call_counts[connection.access] >= _MAX_PENDING_CALL_COUNT:
            raise PeerError(f"{connection.access.name} exceeded {_MAX_PENDING_CALL_COUNT=}")
        self._call_counts[connection.access] += 1
        self.tasks.start(self._answer_request(connection, request))

    async def _answer_request(
        self, connection: "_ClientConnection", request: messages.Request
    ) -> None:
        client, end_position = connection.access, 0
        with suppress(TimeoutError):
            async with asyncio.timeout(
                _compute_timeout_s(request, connection.get_transfer_state())
            ):
                match request:
                    case messages.Append():
                        await self._append_records(client, request)
                    case messages.GetEndPosition():
                        end_position = await self._backend.read_end_position()
                    case messages.Trim():
                        self._trim_votes.add_report(client, request.through_position)
                        await self._trim_records(self._trim_votes.get_agreed_position() or 0)
            if not connection.send_message(messages.Reply(request.call_id, end_position)):
                connection.abort()
        self._call_counts[client] -= 1

    async def _append_records(self, client: ClientAccess, append: messages.Append) -> None:
        if not (client.is_signer or client in self._quotas):
            self._quotas[client] = GatewayQuota(
                self._config, self.reads, lambda: self.fanout.delivered_position
            )
        records = list(map(self._settlements.invalidate_if_late, append.records))
        write = partial(
            self._merger.write_records,
            client.get_write_id(append),
            records,
            interval_s=compute_write_interval_s(self.fanout.estimate_records_per_second()),
        )
        quota = self._quotas.get(client)
        await (quota.admit_write(records, write) if quota else write())

    async def _trim_records(self, through_position: int) -> None:
        if through_position > self._trimmed_position and (
            position := min(through_position, await self._backend.read_end_position())
        ):
            await self._backend.trim_records(position)
            self._trimmed_position = max(self._trimmed_position, position)
        for quota in self._quotas.values():
            quota.release_space(self._trimmed_position)

    async def _send_heartbeats(self) -> None:
        while True:
            needs_progress = any(quota.needs_progress() for quota in self._quotas.values())
            records_per_second = self.fanout.estimate_records_per_second()
            is_idle = records_per_second <= _MAX_IDLE_RECORDS_PER_SECOND and not needs_progress
            for connection in self.connections if self._backend.is_responsive() else ():
                if not self.fanout.is_subscriber(connection):
                    heartbeat = self._build_heartbeat(connection, needs_progress, is_idle)
                    connection.send_message(heartbeat)
            await sleep_aligned(messages.HEARTBEAT_INTERVAL_S * (2 if is_idle else 1))

    def _build_heartbeat(
        self, connection: "_ClientConnection", needs_progress: bool, is_idle: bool
    ) -> messages.Heartbeat:
        client = connection.access
        wait_reason = self._quotas[client].wait_reason if client in self._quotas else None
        return messages.Heartbeat(
            self.fanout.delivered_position,
            self.revocations.digest,
            wait_reason or self._backend.describe_failure(),
            requests_progress=client.is_signer
            and (needs_progress or not self.reads.has_report(client)),
            monotonic_ms=int(1000 * time.monotonic()),
            transfer=connection.get_transfer_state(),
            is_idle=is_idle,
            rules_version=RULES_VERSION,
        )


class _ClientConnection(messages.LogConnection[messages.ClientMessage]):
    decoder = msgspec.msgpack.Decoder(messages.ClientMessage)

    def __init__(self, server: LogServer) -> None:
        super().__init__(server.revocations)
        self._server = server
        self._transfer_duration_s = 0.0

    def get_transfer_state(self) -> messages.TransferState:
        duration_ms = int(1000 * self._transfer_duration_s)
        return messages.TransferState(duration_ms, 0)

    def data_received(self, data: bytes) -> None:
        gap_s = self._loop.time() - self.last_received_s
        if self._partial_frame and gap_s <= _MAX_TRANSFER_GAP_S:
            self._transfer_duration_s += gap_s
        super().data_received(data)

    def handle_open(self) -> None:
        super().handle_open()
        self.access = self._server.get_access(*get_peer_identity(self.transport))
        self.access.admit_connection(self)
        enable_keepalive(self.transport)
        self._server.connections.add(self)

    def handle_close(self) -> None:
        self._server.connections.discard(self)
        self._server.fanout.remove_subscriber(self)

    def handle_message(self, message: messages.ClientMessage) -> None:
        self.access.check_message(message, self.last_received_s)
        match message:
            case messages.Subscribe():
                self._server.fanout.add_subscriber(self, self.access, message.after_position)
            case messages.Revocations():
                self._revocations.merge_pem(message.pem)
                self.send_message(messages.Revocations(self._revocations.encode_pem()))
            case messages.Progress():
                self._server.reads.add_report(self.access, message.position)
            case _:
                self._server.start_call(self, message)
