"""A gateway's connections to archives, one of which is its source at a time.

A gateway with an archive dials the others only while that is silent, behind or backfilling.
"""

import asyncio
import logging
from typing import Final

from venire.feed import messages as feed
from venire.gateway.config import GatewayConfig
from venire.gateway.source.addresses import SourceAddresses
from venire.gateway.source.connection import (
    ArchiveConnection,
    Inbox,
    PeerSourceConnection,
    SourceConnection,
    SourceListener,
)
from venire.protocol.epochs import Epoch
from venire.replica.peers import STALL_TIMEOUT_S, dial_peer
from venire.runtime import run_together
from venire.transport import tls
from venire.transport.dialing import DialerSet
from venire.transport.revocation import RevocationSet

logger = logging.getLogger(__name__)

# A source that sent a false round, that lagged or that stalled is chosen last for this long.
_PENALTY_S: Final = 60.0
_LAG_TIMEOUT_FACTOR: Final = 3
# A silent archive of its own remains the source for as long as a stalled beacon is tolerated.
_MAX_ARCHIVE_SILENT_INTERVAL_COUNT: Final = STALL_TIMEOUT_S / feed.HEARTBEAT_INTERVAL_S


class Sources(Inbox):
    def __init__(
        self, config: GatewayConfig, archive: ArchiveConnection | None, listener: SourceListener
    ) -> None:
        super().__init__(listener)
        self._config = config
        self.archive = archive
        self.client_context = tls.create_client_context(config.tls)
        self._loop = asyncio.get_running_loop()
        self._addresses = SourceAddresses(config.data_directory)
        self._dialers = DialerSet(self._dial_source)
        self._connections: dict[str, SourceConnection] = {}
        self._penalty_ends_s: dict[str, float] = {}
        self._lag_interval_count = 0  # For which the source has lagged, and another has not.
        self.revocations = RevocationSet(config.tls.ca_path)
        self.latest_round = 0  # A new source continues after it.
        if archive:
            archive.inbox, self._connections[archive.name] = self, archive

    async def run(self) -> None:
        try:
            await run_together(
                tls.reload_certificates(self._config.tls, self.client_context),
                self.revocations.follow_file(),
                *([self.archive.run()] if self.archive else []),
            )
        finally:
            self._dialers.set_targets(())

    def list_live_connections(self) -> list[SourceConnection]:
        return list(filter(SourceConnection.is_live, self._connections.values()))

    def send_heartbeat(self, heartbeat: feed.LightHeartbeat) -> None:
        for connection in self._connections.values():
            if connection.is_open:
                connection.send_heartbeat(heartbeat)

    def get_timeout_factor(self) -> int:
        """Return how many times longer than usual the source may stall.

        A penalty discards rounds, and with them the running batches. That only adds work while
        every archive lags. A source that lags alone is replaced without one.
        """
        return _LAG_TIMEOUT_FACTOR if self.selected and self.selected.heartbeat.is_lagging else 1

    def penalize_source(self, connection: SourceConnection) -> None:
        if connection is not self.archive:
            self._penalty_ends_s[connection.name] = self._loop.time() + _PENALTY_S
            self.latest_round = 0

    def select_source(self, epoch: Epoch) -> None:
        selected, call_target = (
            self._choose_peers(epoch) if self._needs_peers(epoch) else (None, None)
        )
        if (archive := self.archive) and (
            selected is None or (archive.is_usable() and not selected.is_complete())
        ):
            is_stalled = archive.silent_interval_count > _MAX_ARCHIVE_SILENT_INTERVAL_COUNT
            selected = call_target = None if is_stalled else archive
        if selected is not self.selected:
            if self.selected:
                self.selected.send_message(feed.Subscribe(None))
            if selected:
                selected.send_message(feed.Subscribe(self.latest_round))
        if (selected, call_target) != (self.selected, self.call_target) and self.results.empty():
            self.results.put_nowait([])  # Its consumer repeats the unanswered calls.
        self.selected, self.call_target = selected, call_target

    def _needs_peers(self, epoch: Epoch) -> bool:
        """Before rules version 4, another gateway's archive could hide a revoked API key."""
        if (archive := self.archive) is None:
            return True
        rules_version = max(epoch.policy.rules_version, archive.heartbeat.proposed_rules_version)
        if rules_version >= 4 and not archive.is_complete():
            return True
        self._dialers.set_targets(())
        return False

    def _choose_peers(
        self, epoch: Epoch
    ) -> tuple[SourceConnection | None, SourceConnection | None]:
        """The light gateways prefer different sources, and return to them after a failure."""
        policy, addresses = epoch.policy, self._addresses.update_addresses(epoch)
        addresses |= {
            peer.name: peer.address for peer in self._config.peers if peer.role == "gateway"
        }
        if self.archive:
            addresses.pop(self.archive.name, None)
        self._dialers.set_targets(addresses.items())
        light_names = [spec.name for spec in policy.gateways if not spec.has_ledger]
        offset = sum(name < self._config.name for name in light_names) % max(len(addresses), 1)
        names, now_s = [*addresses][offset:] + [*addresses][:offset], self._loop.time()
        self._penalize_lagging_source(now_s)
        names.sort(key=lambda name: max(self._penalty_ends_s.get(name, 0), now_s))
        connections = list(filter(None, map(self._connections.get, names)))
        connections.sort(
            key=lambda item: (
                item.heartbeat.is_backfilling,
                item.heartbeat.is_lagging and item is not self.selected,
            )
        )
        selected = next(filter(SourceConnection.is_usable, connections), None)
        call_target = selected or next(filter(SourceConnection.is_live, connections), None)
        return selected, call_target

    def _penalize_lagging_source(self, now_s: float) -> None:
        """Each archive states its own lag, so a hostile one cannot make another seem late."""
        source = self.selected
        if (
            source
            and source.heartbeat.is_lagging
            and any(
                item.is_complete() and not item.heartbeat.is_lagging
                for item in self._connections.values()
            )
        ):
            self._lag_interval_count += 1
            if self._lag_interval_count > feed.MAX_SILENT_INTERVAL_COUNT:
                self._penalty_ends_s[source.name] = now_s + _PENALTY_S
        else:
            self._lag_interval_count = 0

    async def _dial_source(self, name: str, address: str) -> None:
        def create_connection() -> SourceConnection:
            self._connections[name] = PeerSourceConnection(name, self, self.revocations)
            return self._connections[name]

        await dial_peer("gateway", name, address, create_connection, self.client_context)
