"""An archive's end of the connection to its own gateway, which lasts as long as both."""

import asyncio
from typing import Final

import msgspec

from venire.archive.feed_connection import FeedConnection, FeedParts
from venire.archive.membership import MembershipService
from venire.archive.round_index import IndexedRound
from venire.feed import local
from venire.feed import messages as feed
from venire.protocol.entries import LoggedEntry
from venire.replica.messages import Announcement
from venire.transport.tls import get_peer_expiry_time_s

# Between the parts of a backlog. Otherwise each heartbeat of the gateway starts a takeover.
_ADOPTION_INTERVAL_S: Final = 0.05


class LocalFeedConnection(FeedConnection):
    decoder = msgspec.msgpack.Decoder(local.GatewayMessage)

    def __init__(self, parts: FeedParts) -> None:
        super().__init__(parts, parts.follower.name)
        self.membership = MembershipService(parts.follower, self.send_message)
        self.stop_event = asyncio.Event()
        self._adoption_timer: asyncio.TimerHandle | None = None
        self._peer_transports: dict[str, asyncio.Transport] = {}

    def handle_open(self) -> None:
        self._round = -1
        self.send_round(self._parts.round_index.rounds[-1])
        self._round = None

    def handle_close(self) -> None:
        self.stop_event.set()

    def handle_message(self, message: local.GatewayMessage) -> None:
        if self._is_suspended():
            self.silent_interval_count = 0
            self._subscribe_gateway(self._round)
        if isinstance(message, Announcement):
            self._follower.announce_entry(message.entry)
        elif isinstance(message, local.RelayReport):
            self._follower.peers.send_failure_report(message.frame, message.names)
        elif isinstance(message, local.OpenLink | local.UpdateLink | local.CloseLink):
            self.membership.handle_event(message)
        elif isinstance(message, local.StopArchive):
            self.stop_event.set()
        else:
            super().handle_message(message)

    def send_round(self, indexed: IndexedRound, *, follows_gap: bool = False) -> None:
        if not self._is_suspended():
            super().send_round(indexed, follows_gap=follows_gap)

    def send_heartbeat(self, heartbeat: feed.LedgerHeartbeat) -> None:
        if self.status is None or self._is_suspended():
            self._parts.takeover.pause_tracking()
            return
        super().send_heartbeat(heartbeat)
        self._follower.is_serving &= self.is_live()
        if (transports := self._follower.get_peer_transports()) != self._peer_transports:
            self._peer_transports = transports
            times_s = {name: get_peer_expiry_time_s(item) for name, item in transports.items()}
            self.send_message(local.PeerCertificates(times_s))

    def _is_suspended(self) -> bool:
        """The connection cannot be replaced, so a paused gateway must not fill its buffer."""
        return self.silent_interval_count > feed.RECONNECT_INTERVAL_COUNT

    def _handle_heartbeat(self, heartbeat: feed.LightHeartbeat) -> None:
        super()._handle_heartbeat(heartbeat)
        self._follower.is_serving, self._follower.api_port = (
            heartbeat.is_serving,
            heartbeat.api_port,
        )
        self._follower.gateway_round = heartbeat.gateway_round
        if self._adoption_timer is None:
            self._adopt_requests()

    def _adopt_requests(self) -> None:
        takeover, self._adoption_timer = self._parts.takeover, None
        if (
            not (self.status and self.is_live() and self._follower.can_write())
            or self._round is None
        ):
            takeover.pause_tracking()
        elif requests := takeover.adopt_requests(
            serving_reports=self._follower.get_serving_reports(),
            served_model_ids=self.status.served_model_ids,
            is_congested=self.status.is_congested,
            lag_ms=self._follower.measure_lag_ms(),
        ):
            self._parts.round_index.adopted_keys.update(
                request.key for request in requests if request.origin != self.name
            )
            self._send_or_abort(local.Adopt(requests))
            self._adoption_timer = self._loop.call_later(_ADOPTION_INTERVAL_S, self._adopt_requests)

    def _list_unbound_keys(self, entries: list[LoggedEntry]) -> list[bytes]:
        """The gateway goes on executing a request that it has both bound in vain and taken over."""
        adopted_keys = self._parts.round_index.adopted_keys
        return [key for key in super()._list_unbound_keys(entries) if key not in adopted_keys]
