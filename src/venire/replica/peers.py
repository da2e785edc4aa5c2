"""Mutually authenticated connections to the other gateways and signers."""

import asyncio
import math
import ssl
from collections import defaultdict
from collections.abc import Callable, Container, Iterable
from typing import Final

import msgspec

from venire.protocol.entries import Settle
from venire.protocol.policy import Policy, SignerSpec
from venire.replica import messages
from venire.replica.config import ReplicaConfig
from venire.replica.messages import Query, Response, Share, Status
from venire.runtime import run_together
from venire.transport import tls
from venire.transport.accepting import Listener, open_server_sockets
from venire.transport.dialing import (
    DialerSet,
    enable_keepalive,
    maintain_connection,
    read_round_trip_ms,
)
from venire.transport.framing import FrameConnection
from venire.transport.messaging import MessageConnection, PeerError, encode_message
from venire.transport.rates import TokenBucket
from venire.transport.revocation import RevocationSet

POLL_INTERVAL_S: Final = 0.1
# No request waits for what a signer learns from a poll.
SIGNER_POLL_INTERVAL_S: Final = 0.2
# Nor does one wait for a status from the other role, so such a peer is polled this rarely while it
# answers. Its shares and announcements need no poll.
_OTHER_ROLE_POLL_INTERVAL_S: Final = 0.5
# A peer that has answered no poll for this long counts as down.
STATUS_TIMEOUT_S: Final = 0.5
# Longer than the idle heartbeat plus an election of the log's leader.
STALL_TIMEOUT_S: Final = 2.5
# A new connection recovers from a partition sooner than TCP's retransmission back-off.
RECONNECT_TIMEOUT_S: Final = 3.0
# An honest peer sends 10 polls, and at most 50 fetches and 40 announcements a second.
MAX_QUERIES_PER_SECOND: Final = 100
_MAX_ANNOUNCEMENTS_PER_SECOND: Final = 40
# An honest signer sends one share per round, and the ledger allows 500 rounds a second.
MAX_RESPONSES_PER_SECOND: Final = 1_000
# The backlog that a paused replica reads on resuming fits this much of either rate.
BURST_DURATION_S: Final = 2
_MAX_UNSOLICITED_SIZE_BYTES: Final = 4096
# A response that arrives at least this fast does not time out. All peers may share one slow link.
_MIN_BYTES_PER_SECOND: Final = 4096
# Polls, the feed and failure reports.
_CONNECTION_KIND_COUNT: Final = 3


class PeerBudget:
    """The work that one peer may cause. It outlives connections, so redialing gains nothing."""

    def __init__(self) -> None:
        self.queries, self.responses = (
            TokenBucket(tokens_per_second=rate, capacity=rate * BURST_DURATION_S)
            for rate in (MAX_QUERIES_PER_SECOND, MAX_RESPONSES_PER_SECOND)
        )
        self.next_transfer_s = 0.0


class InboundPeer(MessageConnection[Query]):
    decoder = msgspec.msgpack.Decoder(Query)

    def __init__(self, mesh: "PeerMesh") -> None:
        super().__init__(
            max_frame_size_bytes=messages.MAX_QUERY_SIZE_BYTES,
            max_buffer_size_bytes=8 * messages.TRANSFER_SIZE_BYTES,
        )
        self._mesh = mesh
        self._registry: dict[str, InboundPeer] = {}
        self.role = self.name = self._registry_key = ""
        self.signed_round: int | None = None
        self.allows_standby = False
        self.last_shared_round = 0
        self.is_transfer_pending = False

    def handle_open(self) -> None:
        self._mesh.revocations.admit_connection(self)
        self.role, self.name = tls.get_peer_identity(self.transport)
        if self.role not in ("gateway", "signer"):
            raise PeerError(f"a peer with role={self.role!r} is not a replica")
        self.budget = self._mesh.budgets[self.name]
        enable_keepalive(self.transport)
        if self.name != self._mesh.name:  # Commands on this machine may run concurrently.
            # A gateway that starts dials a connection of each kind at once.
            registry = self._mesh.new_connections
            keys = [f"{self.name}/{index}" for index in range(_CONNECTION_KIND_COUNT)]
            self._register_connection(
                registry,
                min(keys, key=lambda key: key in registry and registry[key].last_received_s),
            )

    def handle_message(self, message: Query) -> None:
        mesh = self._mesh
        if not self.budget.queries.take_token(self.last_received_s):
            raise PeerError(f"{self.name} exceeded {MAX_QUERIES_PER_SECOND=}")
        is_subscription = isinstance(message, messages.SubscribeFailures)
        # A gateway's feed must not replace the connection of its archive, which has the same name.
        if self._registry is mesh.new_connections and not isinstance(message, messages.OpenFeed):
            self._register_connection(
                mesh.failure_subscribers if is_subscription else mesh.inbound, self.name
            )
        if not is_subscription:
            mesh.handle_query(self, message)

    def handle_close(self) -> None:
        if self._registry.get(self._registry_key) is self:
            del self._registry[self._registry_key]

    def _register_connection(self, registry: dict[str, "InboundPeer"], key: str) -> None:
        self.handle_close()
        if previous := registry.get(key):
            previous.abort()
        self._registry, self._registry_key, registry[key] = registry, key, self


class OutboundPeer(MessageConnection[Response]):
    decoder = msgspec.msgpack.Decoder(Response)

    def __init__(
        self,
        handle_share: Callable[[Share], object],
        budget: PeerBudget,
        revocations: RevocationSet,
    ) -> None:
        super().__init__(
            max_frame_size_bytes=_MAX_UNSOLICITED_SIZE_BYTES,
            max_buffer_size_bytes=64 * messages.MAX_QUERY_SIZE_BYTES,
        )
        self._handle_share = handle_share
        self._budget = budget
        self._revocations = revocations
        self._response: asyncio.Future[Response | None] | None = None
        self._query_lock = asyncio.Lock()
        self.status: Status | None = None
        self.round_trip_ms = math.inf
        self.allows_standby = False  # As of the latest poll.
        self._status_time_s = -math.inf
        self._unanswered_duration_s = 0.0
        self._frame: bytes | memoryview = b""
        self.response_frame = b""  # Of the latest response to a query.

    def handle_open(self) -> None:
        self._revocations.admit_connection(self)
        self.round_trip_ms = read_round_trip_ms(self.transport)

    def get_silence_s(self) -> float:
        """Exclude the time in which this replica's own loop was too slow to poll or to read."""
        polled_s = self._unanswered_duration_s + POLL_INTERVAL_S
        return min(self._loop.time() - self.last_received_s, polled_s)

    def get_status_age_s(self) -> float:
        return self._loop.time() - self._status_time_s

    def send_poll(self, signed_round: int, interval_s: float = POLL_INTERVAL_S) -> None:
        self._unanswered_duration_s += interval_s * self.send_message(
            messages.Poll(signed_round, self.allows_standby)
        )

    def data_received(self, data: bytes) -> None:
        self._unanswered_duration_s = 0.0
        super().data_received(data)

    async def send_query(self, query: Query, *, timeout_s: float) -> Response | None:
        """Return the response, or None if the connection ends or `timeout_s` passes first.

        Each `_MIN_BYTES_PER_SECOND` bytes of an incomplete response add a second to the timeout.
        """
        async with self._query_lock:
            return await self._exchange_query(query, timeout_s)

    async def _exchange_query(self, query: Query, timeout_s: float) -> Response | None:
        timer: asyncio.TimerHandle

        def check_progress(credited_size_bytes: int) -> None:
            nonlocal timer
            size_bytes = len(self._partial_frame)
            if (extension_s := (size_bytes - credited_size_bytes) / _MIN_BYTES_PER_SECOND) > 0:
                timer = self._loop.call_later(extension_s, check_progress, size_bytes)
            else:
                self.abort()

        if not self.send_message(query):
            return None
        self._response = self._loop.create_future()
        self.max_frame_size_bytes = messages.MAX_RESPONSE_SIZE_BYTES
        timer = self._loop.call_later(timeout_s, check_progress, 0)
        try:
            return await self._response
        finally:
            timer.cancel()
            self.max_frame_size_bytes = _MAX_UNSOLICITED_SIZE_BYTES

    def handle_frame(self, payload: bytes | memoryview) -> None:
        if not self._budget.responses.take_token(self.last_received_s):
            raise PeerError(f"the peer exceeded {MAX_RESPONSES_PER_SECOND=}")
        if len(payload) > _MAX_UNSOLICITED_SIZE_BYTES:
            # Each query permits one large frame.
            self.max_frame_size_bytes = _MAX_UNSOLICITED_SIZE_BYTES
        self._frame = payload
        super().handle_frame(payload)

    def handle_message(self, message: Response) -> None:
        if isinstance(message, Share):
            self._handle_share(message)
        elif isinstance(message, Status):
            self.status, self._status_time_s = message, self.last_received_s
        else:
            self._deliver_response(message)

    def handle_close(self) -> None:
        self._deliver_response(None)

    def _deliver_response(self, response: Response | None) -> None:
        if self._response is not None and not self._response.done():
            self.response_frame = bytes(self._frame)
            self._response.set_result(response)


class PeerMesh:
    def __init__(
        self,
        config: ReplicaConfig,
        handle_query: Callable[[InboundPeer, Query], None],
        handle_share: Callable[[str, Share], object],
    ) -> None:
        self.name = config.name
        self._config = config
        self.handle_query = handle_query
        self._handle_share = handle_share
        self.client_context = tls.create_client_context(config.tls)
        self._dialers = DialerSet(self._dial_peer)
        self._outbound: dict[str, OutboundPeer] = {}
        self.revocations = RevocationSet(config.tls.ca_path)
        # Each peer has at most one connection of each kind. Its first message determines the kind.
        self.new_connections: dict[str, InboundPeer] = {}
        self.inbound: dict[str, InboundPeer] = {}
        self.failure_subscribers: dict[str, InboundPeer] = {}
        self.budgets: defaultdict[str, PeerBudget] = defaultdict(PeerBudget)
        self._announcements = TokenBucket(
            tokens_per_second=_MAX_ANNOUNCEMENTS_PER_SECOND,
            capacity=_MAX_ANNOUNCEMENTS_PER_SECOND / 4,
        )

    async def run(self) -> None:
        context = tls.create_server_context(self._config.tls, require_client_certificate=True)
        sockets = list(open_server_sockets(self._config.peer_listen_address))
        try:
            await run_together(
                Listener(lambda: InboundPeer(self), ssl_context=context).serve_sockets(sockets),
                tls.reload_certificates(self._config.tls, context, self.client_context),
                self.revocations.follow_file(),
            )
        finally:
            self._dialers.set_targets(())
            for registry in (self.new_connections, self.inbound, self.failure_subscribers):
                for peer in list(registry.values()):
                    peer.abort()

    def poll_peers(
        self, policies: list[Policy], signed_round: int, interval_s: float, *, is_idle: bool
    ) -> None:
        """With `is_idle`, the peers of this replica's role are polled as rarely as the others."""
        self._update_dialers(policies)
        signer_names = {spec.name for policy in policies for spec in policy.signers}
        for name, peer in self._outbound.items():
            if peer.is_open and peer.get_silence_s() > RECONNECT_TIMEOUT_S:
                peer.abort()
            is_own_role = (name in signer_names) == (self.name in signer_names)
            if (
                is_own_role and not is_idle
            ) or peer.get_status_age_s() + interval_s > _OTHER_ROLE_POLL_INTERVAL_S:
                peer.send_poll(signed_round, interval_s)

    def set_standby_signers(self, signer_names: Container[str], signed_round: int) -> None:
        """A new connection starts with no such permission, so the caller repeats this."""
        for name, peer in self._outbound.items():
            if peer.allows_standby != (name in signer_names):
                peer.allows_standby = name in signer_names
                peer.send_poll(signed_round, 0.0)

    def announce_entry(self, entry: Settle, signers: Iterable[SignerSpec], now_s: float) -> None:
        """A signer without the announcement starts to verify `entry` one log write later."""
        frame, peers = encode_message(messages.Announcement(entry)), self.get_live_peers()
        if len(frame) <= messages.MAX_QUERY_SIZE_BYTES and self._announcements.take_token(now_s):
            for peer, _ in (peers[spec.name] for spec in signers if spec.name in peers):
                if not peer.allows_standby:
                    peer.send_frame(frame)

    def send_failure_report(self, frame: bytes, names: list[str]) -> None:
        for subscriber in filter(None, map(self.failure_subscribers.get, names)):
            subscriber.send_frame(frame)

    def get_live_peers(self) -> dict[str, tuple[OutboundPeer, Status]]:
        return {
            name: (peer, peer.status)
            for name, peer in self._outbound.items()
            if peer.is_open and peer.status and peer.get_silence_s() < STATUS_TIMEOUT_S
        }

    def _update_dialers(self, policies: list[Policy]) -> None:
        addresses: dict[tuple[str, str], str] = {}
        for policy in policies:
            addresses |= {("signer", spec.name): spec.peer_address for spec in policy.signers}
            addresses |= {
                ("gateway", spec.name): spec.peer_address for spec in policy.list_ledger_gateways()
            }
        addresses |= {(peer.role, peer.name): peer.address for peer in self._config.peers}
        self._dialers.set_targets(
            (role, name, address)
            for (role, name), address in addresses.items()
            if name != self._config.name
        )

    async def _dial_peer(self, role: str, name: str, address: str) -> None:
        def create_connection() -> OutboundPeer:
            self._outbound[name] = OutboundPeer(
                lambda share: self._handle_share(name, share), self.budgets[name], self.revocations
            )
            return self._outbound[name]

        await dial_peer(role, name, address, create_connection, self.client_context)


async def dial_peer(
    role: str,
    name: str,
    address: str,
    create_connection: Callable[[], FrameConnection],
    context: ssl.SSLContext,
) -> None:
    await maintain_connection(
        address,
        create_connection,
        ssl_context=context,
        server_hostname=tls.format_identity(role, name),
        min_backoff_s=0.05,
        max_backoff_s=0.4,
        connect_timeout_s=2.0,
    )
