"""A child process of a gateway that holds node connections.

Relays share one listening port. They do the TLS work, authenticate nodes, copy each task to its
recipients and serve model files, so that none of this delays the gateway's own loop.
"""

import asyncio
import logging
import secrets
import socket
from collections import OrderedDict, deque
from contextlib import ExitStack
from functools import partial
from itertools import count
from pathlib import Path
from typing import Final, TypeAlias

import msgspec

from venire.clock import read_clock_ms
from venire.gateway.children import Ping, ProcessConnection
from venire.gateway.config import GatewayConfig
from venire.gateway.delivery.batch_verifier import BatchVerifier
from venire.protocol import messages
from venire.protocol.encoding import HASH_SIZE_BYTES
from venire.protocol.limits import SETTLE_WINDOW_MS
from venire.protocol.messages import MAX_MESSAGE_SIZE_BYTES, MODEL_CHUNK_SIZE_BYTES, NodeMessage
from venire.replica.processes import fork_child
from venire.service import run_service
from venire.transport import tls
from venire.transport.accepting import AnonymousConnection, Listener, open_server_sockets
from venire.transport.dialing import enable_keepalive, read_acknowledged_size, read_round_trip_ms
from venire.transport.framing import CLOSE_TIMEOUT_S
from venire.transport.messaging import MessageConnection, PeerError, encode_message
from venire.transport.revocation import RevocationSet

logger = logging.getLogger(__name__)

_HANDSHAKE_TIMEOUT_S: Final = 20.0
# Per relay. At about 4 ms of CPU each, this many finish well within the timeout.
_MAX_HANDSHAKE_COUNT: Final = 2048
_MAX_HELLO_SIZE_BYTES: Final = 1024
# A frame is encrypted for a link one chunk at a time, as its socket drains, so the recipients of a
# large task share one copy of it.
_CHUNK_SIZE_BYTES: Final = 512 * 1024
# The chunks that a relay writes, in about 1 ms, before it reads its sockets again. Each counts as
# at least 16 KiB, for its system call.
_SLICE_SIZE_BYTES: Final = 512 * 1024
_MIN_WRITE_SIZE_BYTES: Final = 16 * 1024
# A paused node's frames are dropped once this much is queued for it.
_MAX_QUEUE_SIZE_BYTES: Final = 4 * 1024 * 1024
# While the gateway is this far behind, replies are dropped and their senders count as late.
_MAX_BACKLOG_SIZE_BYTES: Final = 32 * 1024 * 1024
# Each message wakes the gateway, so the events within this time after one share the next.
_FLUSH_INTERVAL_S: Final = 0.002
_INITIAL_CREDIT_COUNT: Final = 16
# A node without credit earns one message in this time, with which it can pause or resume.
_CREDIT_INTERVAL_S: Final = 0.25


class Deliver(messages.Message, frozen=True):
    """Sends `frame` on each link. The first delivery on a link admits its node."""

    link_ids: list[int]
    frame: bytes
    # Of a worker's claim, and otherwise 0. It raises the link's limit of MAX_MESSAGE_SIZE_BYTES.
    max_reply_size_bytes: int = 0
    reply_count: int = 2  # The messages to which the frame entitles each node.


class SendModelChunk(messages.Message, frozen=True):
    link_id: int
    path: str | None  # None if the gateway lacks the model.
    offset: int


class CloseLink(messages.Message, frozen=True):
    link_id: int


class LinkOpened(messages.Message, frozen=True):
    hello: messages.Hello
    round_trip_ms: float


RelayCommand: TypeAlias = Deliver | SendModelChunk | CloseLink | Ping
# A link ID with its event or its node's message. None means that the link has closed.
RelayEvents: TypeAlias = list[tuple[int, LinkOpened | NodeMessage | None]]


class _NodeLink(MessageConnection[NodeMessage], AnonymousConnection):
    decoder = msgspec.msgpack.Decoder(NodeMessage)

    def __init__(self, relay: "Relay", link_id: int) -> None:
        super().__init__(
            max_frame_size_bytes=_MAX_HELLO_SIZE_BYTES,
            max_buffer_size_bytes=_CHUNK_SIZE_BYTES,
        )
        self._relay = relay
        self._link_id = link_id
        self._credit_time_s = self._loop.time()
        self._has_sent_hello = False
        self._queued_chunks: deque[memoryview] = deque()
        self._queue_size_bytes = 0
        self._limit_timer: asyncio.TimerHandle | None = None
        self._revocations_digest = b""
        # The least `read_acknowledged_size` of a node that has its previous model chunk.
        self._chunk_end_bytes = 0
        self.is_admitted = False
        # Each frame sent to the node entitles it to a few, so that it cannot flood the gateway.
        self.credit_count = _INITIAL_CREDIT_COUNT

    def deliver_frame(self, command: Deliver) -> None:
        if not self.is_admitted:
            self.is_admitted = True
            self.max_frame_size_bytes = MAX_MESSAGE_SIZE_BYTES
        if command.max_reply_size_bytes > MAX_MESSAGE_SIZE_BYTES:
            self._raise_frame_limit(command.max_reply_size_bytes)
        self.credit_count = min(self.credit_count + command.reply_count, 4096)
        # A batch waits for six workers in turn, so their tasks overtake other links' frames.
        if command.max_reply_size_bytes:
            self.send_frame(command.frame)
        else:
            self._queue_frame(command.frame)

    def send_model_chunk(self, command: SendModelChunk) -> None:
        """A request frees the node's slot, so a pipelined one would fill the uplink's queue."""
        if self.transport.is_closing():
            return
        size_bytes = read_acknowledged_size(self.transport)
        if 0 < size_bytes < self._chunk_end_bytes:
            self.reject_peer(PeerError("the node sent FetchModel before it had the previous chunk"))
            return
        frame = encode_message(messages.ModelChunk(read_model_chunk(command.path, command.offset)))
        self._chunk_end_bytes = size_bytes + len(frame)
        self.deliver_frame(Deliver([self._link_id], frame))

    def send_revocations(self, digest: bytes, frame: bytes) -> None:
        if self.is_admitted and self._revocations_digest != digest and self.send_frame(frame):
            self._revocations_digest = digest

    def send_frame(self, frame: bytes) -> bool:
        """Write the link's first chunk at once."""
        is_queued = self._queue_frame(frame)
        self.write_chunk()
        return is_queued

    def write_chunk(self) -> int:
        """Return the number of bytes written. The relay calls this again if more are queued."""
        if not (self._queued_chunks and self.is_writable):
            return 0
        chunk = self._queued_chunks.popleft()
        self._queue_size_bytes -= len(chunk)
        self.transport.write(chunk)
        if self._queued_chunks:
            self._relay.schedule_write(self)
        return len(chunk)

    def close(self, *, timeout_s: float = CLOSE_TIMEOUT_S) -> None:
        while self.write_chunk():
            pass
        super().close(timeout_s=timeout_s)

    def resume_writing(self) -> None:
        super().resume_writing()
        self._relay.schedule_write(self)

    def handle_open(self) -> None:
        enable_keepalive(self.transport)
        self._challenge = messages.Challenge(
            1,
            secrets.token_bytes(HASH_SIZE_BYTES),
            read_clock_ms(),
            self._relay.config.has_ledger,
            self._relay.ca_pem,
        )
        self.send_message(self._challenge)

    def handle_message(self, message: NodeMessage) -> None:
        if self._relay.is_backlogged():
            if not isinstance(message, messages.TaskReply | messages.Acknowledgement):
                raise PeerError("the gateway is too far behind to take this message")
        elif isinstance(message, messages.Hello):
            self._handle_hello(message)
        elif not self.is_admitted or not (self.credit_count or self._refill_credit()):
            raise PeerError(f"the node sent an unsolicited {type(message).__name__}")
        else:
            self.credit_count -= 1
            self._relay.add_event(self._link_id, message)

    def handle_close(self) -> None:
        if self._relay.links.pop(self._link_id, None):
            self._relay.add_event(self._link_id, None)

    def _refill_credit(self) -> int:
        previous_s, self._credit_time_s = self._credit_time_s, self._loop.time()
        earned_count = int((self._credit_time_s - previous_s) / _CREDIT_INTERVAL_S)
        self.credit_count = min(earned_count, _INITIAL_CREDIT_COUNT)
        return self.credit_count

    def _queue_frame(self, frame: bytes) -> bool:
        while self._queue_size_bytes > _MAX_QUEUE_SIZE_BYTES:
            if not self.write_chunk():
                return False
        for start in range(0, len(frame), _CHUNK_SIZE_BYTES):
            self._queued_chunks.append(memoryview(frame)[start : start + _CHUNK_SIZE_BYTES])
        self._queue_size_bytes += len(frame)
        self._relay.schedule_write(self)
        return True

    def _raise_frame_limit(self, size_bytes: int) -> None:
        """Accept a large claim for as long as it can be useful, so that few links buffer one."""
        self.max_frame_size_bytes = max(self.max_frame_size_bytes, size_bytes)
        if self._limit_timer:
            self._limit_timer.cancel()
        self._limit_timer = self._loop.call_later(SETTLE_WINDOW_MS / 1000, self._reset_frame_limit)

    def _reset_frame_limit(self) -> None:
        self.max_frame_size_bytes = MAX_MESSAGE_SIZE_BYTES
        if len(self._partial_frame) > MAX_MESSAGE_SIZE_BYTES:
            self.reject_peer(PeerError(f"a claim is incomplete after {SETTLE_WINDOW_MS} ms"))

    def _handle_hello(self, hello: messages.Hello) -> None:
        if self._has_sent_hello:
            raise PeerError("the node sent a second Hello")
        self._has_sent_hello = True
        if hello.version < messages.LINK_VERSION:
            reason = (
                f"this node has link version {hello.version}, and the gateway needs "
                f"{messages.LINK_VERSION}: upgrade venire, and start the node again"
            )
            logger.info("refusing an outdated node", extra={"error": reason})
            self.send_message(messages.MembershipUpdate("rejected", reason))
            self.close()
            return
        self._revocations_digest = hello.revocations_digest
        relay = self._relay
        message = self._challenge.compute_message(relay.network_id, relay.config.name)
        relay.hello_verifier.add_signature(
            (hello.join.public_key, message, hello.signature),
            partial(self._handle_verdict, hello),
            self.transport.is_closing,
        )

    def _handle_verdict(self, hello: messages.Hello, is_valid: bool) -> None:
        if self.transport.is_closing():
            return
        if not is_valid:
            self.reject_peer(PeerError("the node's Hello has an invalid signature"))
            return
        relay = self._relay
        self.handshake_end_event.set()
        relay.links[self._link_id] = self
        relay.add_event(self._link_id, LinkOpened(hello, read_round_trip_ms(self.transport)))


class Relay(ProcessConnection[RelayCommand]):
    """The relay's end of its socket to the gateway."""

    decoder = msgspec.msgpack.Decoder(RelayCommand)

    def __init__(self, config: GatewayConfig, *, network_id: bytes) -> None:
        super().__init__()
        self.config = config
        self.network_id = network_id
        self.ca_pem = config.tls.ca_path.read_text()
        self.links: dict[int, _NodeLink] = {}
        self.hello_verifier = BatchVerifier()
        self._events: RelayEvents = []
        self._next_flush_time_s = 0.0
        self._claim_size_bytes = 0
        # The links that may have a chunk to write, in order.
        self._ready_links: OrderedDict[_NodeLink, None] = OrderedDict()
        self._is_write_scheduled = False

    def handle_message(self, message: RelayCommand) -> None:
        if isinstance(message, Ping):
            self._send_events()
            return
        if isinstance(message, CloseLink):
            if link := self.links.get(message.link_id):
                link.close()
            return
        if isinstance(message, SendModelChunk):
            if link := self.links.get(message.link_id):
                link.send_model_chunk(message)
            return
        for link_id in message.link_ids:
            if link := self.links.get(link_id):
                link.deliver_frame(message)

    async def forward_revocations(self) -> None:
        """Send every node the revocations that the gateway's main process has stored."""
        revocations = RevocationSet(self.config.tls.ca_path)
        while True:
            await revocations.poll_file()
            if revocations.digest:
                frame = encode_message(messages.Revocations(revocations.encode_pem()))
                for link in self.links.values():
                    link.send_revocations(revocations.digest, frame)

    def schedule_write(self, link: _NodeLink) -> None:
        self._ready_links[link] = None
        if not self._is_write_scheduled:
            self._is_write_scheduled = True
            self._loop.call_soon(self._write_chunks)

    def is_backlogged(self) -> bool:
        size_bytes = self._claim_size_bytes + self.transport.get_write_buffer_size()
        return size_bytes > _MAX_BACKLOG_SIZE_BYTES

    def add_event(self, link_id: int, message: LinkOpened | NodeMessage | None) -> None:
        if isinstance(message, messages.Claim):
            self._claim_size_bytes += len(message.outputs)
        self._events.append((link_id, message))
        delay_s = self._next_flush_time_s - self._loop.time()
        # A batch has only two claims, so they are forwarded at once.
        if isinstance(message, messages.Claim) or (len(self._events) == 1 and delay_s <= 0):
            self._loop.call_soon(self._flush_events)
        elif len(self._events) == 1:
            self._loop.call_later(delay_s, self._flush_events)

    def _write_chunks(self) -> None:
        size_bytes = 0
        while self._ready_links and size_bytes < _SLICE_SIZE_BYTES:
            link, _ = self._ready_links.popitem(last=False)
            size_bytes += max(link.write_chunk(), _MIN_WRITE_SIZE_BYTES)
        self._is_write_scheduled = bool(self._ready_links)
        if self._ready_links:
            self._loop.call_soon(self._write_chunks)

    def _flush_events(self) -> None:
        if self._events:
            self._send_events()

    def _send_events(self) -> None:
        self._next_flush_time_s = self._loop.time() + _FLUSH_INTERVAL_S
        if not self.send_message(self._events):
            self.abort()
        self._events.clear()
        self._claim_size_bytes = 0


def read_model_chunk(path: str | None, offset: int) -> bytes:
    try:
        if path is not None:
            with Path(path).open("rb") as file:
                file.seek(offset)
                return file.read(MODEL_CHUNK_SIZE_BYTES)
        logger.warning("a node asked for a model that is not in model_directory")
    except OSError as error:
        logger.warning("cannot serve a model", extra={"error": error})
    return b""


async def serve_relay(
    config: GatewayConfig,
    network_id: bytes,
    server_sockets: list[socket.socket],
    parent_socket: socket.socket,
) -> None:
    """Accept nodes on `server_sockets` until the gateway closes `parent_socket`."""
    loop, link_ids = asyncio.get_running_loop(), count()
    relay = Relay(config, network_id=network_id)
    await loop.create_unix_connection(lambda: relay, sock=parent_socket)
    context = tls.create_server_context(config.tls, require_client_certificate=False)
    listener = Listener(
        lambda: _NodeLink(relay, next(link_ids)),
        ssl_context=context,
        max_handshake_count=_MAX_HANDSHAKE_COUNT,
        handshake_timeout_s=_HANDSHAKE_TIMEOUT_S,
    )
    async with asyncio.TaskGroup() as group:
        server = group.create_task(listener.serve_sockets(server_sockets))
        reloader = group.create_task(tls.reload_certificates(config.tls, context))
        forwarder = group.create_task(relay.forward_revocations())
        await relay.wait_closed()
        forwarder.cancel()
        server.cancel()
        reloader.cancel()


def fork_relays(config: GatewayConfig, *, network_id: bytes) -> list[socket.socket]:
    """Return a socket to each relay. Call this before any thread or event loop exists."""

    def run_relay(parent_socket: socket.socket) -> None:
        relay = serve_relay(config, network_id, server_sockets, parent_socket)
        run_service(relay, name=f"{config.name}/relay")

    server_sockets = list(open_server_sockets(config.node_listen_address, is_unpaced=True))
    with ExitStack() as stack:
        for server_socket in server_sockets:
            stack.enter_context(server_socket)
        return [fork_child(run_relay, name="relay") for _ in range(config.relay_count)]
