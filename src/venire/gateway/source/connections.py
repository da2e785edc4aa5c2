"""A light gateway's connections to the ledger gateways, one of which is its source at a time."""

import asyncio
import logging
from collections import OrderedDict
from collections.abc import Callable, Collection
from typing import Final

import msgspec

from venire.feed import calls as messages
from venire.feed import messages as feed
from venire.feed.upgrades import OLD_PEER_DETAIL
from venire.gateway.config import GatewayConfig
from venire.gateway.source.addresses import SourceAddresses
from venire.ledger.schema import SharedRecord
from venire.protocol.epochs import Epoch
from venire.replica.messages import FindUnboundKeys, OpenFeed, UnboundKeys
from venire.replica.peers import dial_peer
from venire.runtime import run_together
from venire.transport import tls
from venire.transport.batching import BatchSender
from venire.transport.dialing import DialerSet
from venire.transport.messaging import MessageConnection, PeerError
from venire.transport.revocation import RevocationSet

logger = logging.getLogger(__name__)

# A source that sent a false round, or under which nothing advanced, is chosen last for this long.
_PENALTY_S: Final = 60.0
# Holds a new source's replayed rounds twice. A source that sends more unread messages is dropped.
_MAX_QUEUE_LENGTH: Final = 2 * feed.REPLAYED_ROUND_COUNT
# More than the bulk items that one tenant can queue at a frontend.
_MAX_BOUND_KEY_COUNT: Final = 2**17


class SourceConnection(MessageConnection[feed.LedgerMessage]):
    decoder = msgspec.msgpack.Decoder(feed.LedgerMessage)

    def __init__(self, sources: "Sources", name: str) -> None:
        size_bytes = feed.MAX_FEED_BUFFER_SIZE_BYTES
        super().__init__(max_frame_size_bytes=size_bytes, max_buffer_size_bytes=size_bytes)
        self._sources = sources
        self.name = name
        self.sender = BatchSender(self)
        self.heartbeat = feed.LedgerHeartbeat(False, [])
        # It is not live before its first message.
        self.silent_interval_count = feed.MAX_SILENT_INTERVAL_COUNT + 1
        # Per source, so that no record that one source made up outlasts its selection.
        self.records: dict[bytes, SharedRecord] = {}
        # The latest results of lookups, and by ID what to call after each outstanding one.
        self.bound_keys: OrderedDict[bytes, None] = OrderedDict()
        self.lookup_handlers: dict[int, Callable[[], None]] = {}

    def is_live(self) -> bool:
        return self.is_open and self.silent_interval_count <= feed.MAX_SILENT_INTERVAL_COUNT

    def is_usable(self) -> bool:
        return self.is_live() and self.heartbeat.is_current

    def handle_open(self) -> None:
        self._sources.revocations.admit_connection(self)
        self.send_message(OpenFeed())

    def handle_message(self, message: feed.LedgerMessage) -> None:
        self.silent_interval_count = 0
        if isinstance(message, feed.LedgerHeartbeat):
            if not message.supports_lookups:
                logger.error(f"the gateway {OLD_PEER_DETAIL}", extra={"source": self.name})
                raise PeerError(f"{self.name} {OLD_PEER_DETAIL}")
            self.heartbeat = message
        elif isinstance(message, feed.BoundKeys):
            self._finish_lookup(message)
        elif isinstance(message, FindUnboundKeys):
            held_keys = self._sources.find_unbound_keys(message.request_keys)
            self.send_message(UnboundKeys(tuple(sorted(held_keys))))
        elif isinstance(message, feed.TenantsProof):
            # An invalid one raises, which ends the connection and so bounds the pairings.
            self._sources.handle_tenants_proof(message)
        elif self._sources.rounds.full() or self._sources.results.full():
            raise PeerError(f"the source exceeded {_MAX_QUEUE_LENGTH=}")
        elif isinstance(message, feed.FeedRound):
            self.records |= message.records
            if self is self._sources.selected:
                self._sources.rounds.put_nowait((self, message))
        elif self is self._sources.call_target:
            self._sources.results.put_nowait(message.results)

    def _finish_lookup(self, message: feed.BoundKeys) -> None:
        for key in message.request_keys:
            self.bound_keys[key] = None
            self.bound_keys.move_to_end(key)
        while len(self.bound_keys) > _MAX_BOUND_KEY_COUNT:
            self.bound_keys.popitem(last=False)
        if handle_lookup := self.lookup_handlers.get(message.lookup_id):
            handle_lookup()


class Sources:
    def __init__(
        self,
        config: GatewayConfig,
        handle_tenants_proof: Callable[[feed.TenantsProof], None],
        find_unbound_keys: Callable[[Collection[bytes]], set[bytes]],
    ) -> None:
        self._config = config
        self.handle_tenants_proof = handle_tenants_proof
        self._context = tls.create_client_context(config.tls)
        self._loop = asyncio.get_running_loop()
        self._addresses = SourceAddresses(config.data_directory)
        self._dialers = DialerSet(self._dial_source)
        self._connections: dict[str, SourceConnection] = {}
        self._penalty_ends_s: dict[str, float] = {}
        self.revocations = RevocationSet(config.tls.ca_path)
        # Returns those of the keys that this gateway may still bind.
        self.find_unbound_keys = find_unbound_keys
        self.selected: SourceConnection | None = None
        # Without a source, a ledger gateway that is not current still serves its public log and
        # its status.
        self.call_target: SourceConnection | None = None
        self.latest_round = 0  # A new source continues after it.
        # What the selected source has sent.
        self.rounds: asyncio.Queue[tuple[SourceConnection, feed.FeedRound]] = asyncio.Queue(
            _MAX_QUEUE_LENGTH
        )
        self.results: asyncio.Queue[list[messages.Result]] = asyncio.Queue(_MAX_QUEUE_LENGTH)

    async def run(self) -> None:
        try:
            await run_together(
                tls.reload_certificates(self._config.tls, self._context),
                self.revocations.follow_file(),
            )
        finally:
            self._dialers.set_targets(())

    def list_live_connections(self) -> list[SourceConnection]:
        return list(filter(SourceConnection.is_live, self._connections.values()))

    def send_heartbeat(self, heartbeat: feed.LightHeartbeat) -> None:
        for connection in self._connections.values():
            if connection.is_open:
                connection.send_message(heartbeat)
                connection.silent_interval_count += 1
                if connection.silent_interval_count > feed.RECONNECT_INTERVAL_COUNT:
                    connection.abort()

    def penalize_source(self, connection: SourceConnection) -> None:
        self._penalty_ends_s[connection.name] = self._loop.time() + _PENALTY_S
        self.latest_round = 0

    def select_source(self, epoch: Epoch) -> None:
        """The light gateways prefer different sources, and return to them after a failure."""
        policy, addresses = epoch.policy, self._addresses.update_addresses(epoch)
        addresses |= {
            peer.name: peer.address for peer in self._config.peers if peer.role == "gateway"
        }
        self._dialers.set_targets(addresses.items())
        light_names = [spec.name for spec in policy.gateways if not spec.has_ledger]
        offset = sum(name < self._config.name for name in light_names) % len(addresses)
        names, now_s = [*addresses][offset:] + [*addresses][:offset], self._loop.time()
        names.sort(key=lambda name: max(self._penalty_ends_s.get(name, 0), now_s))
        connections = list(filter(None, map(self._connections.get, names)))
        selected = next(filter(SourceConnection.is_usable, connections), None)
        call_target = selected or next(filter(SourceConnection.is_live, connections), None)
        if selected is not self.selected:
            if self.selected:
                self.selected.send_message(feed.Subscribe(None))
            if selected:
                selected.send_message(feed.Subscribe(self.latest_round))
        if (selected, call_target) != (self.selected, self.call_target) and self.results.empty():
            self.results.put_nowait([])  # Its consumer repeats the unanswered calls.
        self.selected, self.call_target = selected, call_target

    async def _dial_source(self, name: str, address: str) -> None:
        def create_connection() -> SourceConnection:
            self._connections[name] = SourceConnection(self, name)
            return self._connections[name]

        await dial_peer("gateway", name, address, create_connection, self._context)
