"""Accepts the gateways' connections, and sends each its rounds and heartbeats."""

from collections.abc import Callable

from venire.archive.feed_connection import FeedConnection, FeedParts, PeerFeedConnection
from venire.feed import messages as feed
from venire.feed.interface import RoundUpdate
from venire.protocol.api import SweepProgress
from venire.runtime import run_together, sleep_aligned


class FeedServer:
    def __init__(
        self,
        parts: FeedParts,
        local: FeedConnection,
        get_sweep_progress: Callable[[], SweepProgress | None],
    ) -> None:
        self._parts = parts
        self._follower = parts.follower
        self._get_sweep_progress = get_sweep_progress
        self.connections = {local.name: local}  # By gateway.

    def handle_round(self, update: RoundUpdate) -> None:
        indexed = self._parts.round_index.add_round(update)
        for connection in self.connections.values():
            connection.send_round(indexed)

    async def run(self) -> None:
        try:
            await run_together(self._accept_connections(), self._send_heartbeats())
        finally:
            for name, connection in self.connections.items():
                if name != self._follower.name:
                    connection.abort()

    async def _accept_connections(self) -> None:
        follower = self._follower
        while True:
            peer = await follower.feed_peers.get()
            is_listed = peer.role == "gateway" and follower.get_epoch().policy.has_gateway(
                peer.name
            )
            if not (peer.is_open and is_listed) or peer.name == follower.name:
                peer.abort()
                continue
            if previous := self.connections.get(peer.name):
                previous.abort()
            peer.handle_close()
            connection = self.connections[peer.name] = PeerFeedConnection(self._parts, peer.name)
            peer.transport.set_protocol(connection)
            connection.connection_made(peer.transport)

    async def _send_heartbeats(self) -> None:
        follower, pools = self._follower, self._follower.pools
        while True:
            await sleep_aligned(feed.HEARTBEAT_INTERVAL_S)
            heartbeat = feed.LedgerHeartbeat(
                follower.is_current(),
                [*follower.list_serving_peers(), *[follower.name] * follower.is_serving],
                follower.find_peer_errors(),
                follower.get_outcome_counts(),
                supports_lookups=True,
                sweep=self._get_sweep_progress(),
                api_ports=follower.get_api_ports(),
                disk_forecasts_s=follower.get_disk_forecasts(),
                has_hung_child=not (pools.beacon.is_responsive() and pools.general.is_responsive()),
                proposed_rules_version=follower.proposed_rules_version,
                is_backfilling=follower.is_backfilling(),
                is_lagging=follower.is_lagging(),
            )
            for connection in self.connections.values():
                connection.send_heartbeat(heartbeat)
