"""Exchanges with every other gateway what each has itself seen fail, outside the log.

A gateway subscribes at the peer port of each other one. TLS authenticates the reporter.
"""

import asyncio
from typing import Annotated, Final

import msgspec
from msgspec import Meta

from venire.gateway.config import GatewayConfig
from venire.gateway.driver import Driver
from venire.gateway.store.interface import Store
from venire.protocol.limits import MAX_CACHE_COUNT, MAX_REFERENCE_SIZE
from venire.protocol.messages import Message
from venire.replica.messages import SubscribeFailures
from venire.replica.peers import RECONNECT_TIMEOUT_S, PeerMesh, dial_peer
from venire.transport.dialing import DialerSet
from venire.transport.messaging import MessageConnection, PeerError, encode_message
from venire.transport.rates import TokenBucket

_REPORT_INTERVAL_S: Final = 0.1
# In intervals of the receiver's loop, so that its own stall expires nothing.
_EXPIRY_INTERVAL_COUNT: Final = 20
_MAX_REPORT_SIZE_BYTES: Final = MAX_REFERENCE_SIZE // 8 + 256 * MAX_CACHE_COUNT


class FailureReport(Message, frozen=True):
    members: bytes  # A bitmap of invite indices.
    cache_addresses: Annotated[list[str], Meta(max_length=MAX_CACHE_COUNT)]


class _Subscription(MessageConnection[FailureReport]):
    decoder = msgspec.msgpack.Decoder(FailureReport)

    def __init__(self, mesh: PeerMesh, budget: TokenBucket) -> None:
        super().__init__(max_frame_size_bytes=_MAX_REPORT_SIZE_BYTES, max_buffer_size_bytes=1024)
        self._mesh = mesh
        self._budget = budget
        self._report: FailureReport | None = None
        self._silent_interval_count = 0

    def count_interval(self) -> FailureReport | None:
        """Return the latest report unless it has expired."""
        self._silent_interval_count += self.is_open
        if self._silent_interval_count * _REPORT_INTERVAL_S > RECONNECT_TIMEOUT_S:
            self.abort()
        is_current = self.is_open and self._silent_interval_count <= _EXPIRY_INTERVAL_COUNT
        return self._report if is_current else None

    def handle_open(self) -> None:
        self._mesh.revocations.admit_connection(self)
        self.send_message(SubscribeFailures())

    def handle_message(self, message: FailureReport) -> None:
        if not self._budget.take_token(self.last_received_s):
            raise PeerError("the gateway sent too many failure reports")
        self._report, self._silent_interval_count = message, 0


class ReportExchange:
    def __init__(self, config: GatewayConfig, store: Store, driver: Driver, mesh: PeerMesh) -> None:
        self._address_overrides = {peer.name: peer.address for peer in config.peers}
        self._store = store
        self._driver = driver
        self._mesh = mesh
        self._dialers = DialerSet(self._dial_gateway)
        self._subscriptions: dict[str, _Subscription] = {}

    async def run(self) -> None:
        try:
            while True:
                self._exchange_reports()
                await asyncio.sleep(_REPORT_INTERVAL_S)
        finally:
            self._dialers.set_targets(())

    def _exchange_reports(self) -> None:
        policy, executor = self._store.get_epoch().policy, self._driver.executor
        addresses = {
            spec.name: self._address_overrides.get(spec.name, spec.peer_address)
            for spec in policy.gateways
            # Release 0.2.0 would take a subscription for a replica's new connection.
            if spec.name != self._store.name and policy.rules_version >= 3
        }
        self._dialers.set_targets(addresses.items())
        sender = self._driver.sender
        own_report = FailureReport(executor.detector.build_report(), sender.get_failed_addresses())
        frame = encode_message(own_report)
        reports = {}
        for name in addresses:
            if subscriber := self._mesh.failure_subscribers.get(name):
                subscriber.send_frame(frame)
            subscription = self._subscriptions.get(name)
            if subscription and (report := subscription.count_interval()):
                reports[name] = report
        executor.handle_failure_reports({name: item.members for name, item in reports.items()})
        sender.set_reported_addresses(
            address for report in reports.values() for address in report.cache_addresses
        )

    async def _dial_gateway(self, name: str, address: str) -> None:
        def create_connection() -> _Subscription:
            self._subscriptions[name] = _Subscription(self._mesh, budget)
            return self._subscriptions[name]

        # It covers the backlog after a pause of this gateway, and outlives connections.
        rate = 2 / _REPORT_INTERVAL_S
        budget = TokenBucket(tokens_per_second=rate, capacity=rate * RECONNECT_TIMEOUT_S)
        await dial_peer("gateway", name, address, create_connection, self._mesh.client_context)
