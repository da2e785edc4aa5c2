"""Exchanges with every other gateway what each has itself seen fail, outside the log.

A gateway subscribes at the peer port of each other one. TLS authenticates the reporter. The
reports also carry the members' backlogs, and the announcements of batches, for which they are sent
early.
"""

from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Annotated, Final

import msgspec
from msgspec import Meta
from msgspec.structs import replace

from venire.clock import read_clock_ms
from venire.gateway.config import GatewayConfig
from venire.gateway.driver import Driver
from venire.gateway.executor.announcements import MAX_PREFIXES_SIZE_BYTES, BatchAnnouncement
from venire.gateway.executor.loads import MAX_LOAD_REPORT_SIZE_BYTES
from venire.gateway.source.rounds import RemoteStore
from venire.gateway.source.selection import Sources
from venire.protocol.limits import MAX_CACHE_COUNT, MAX_REFERENCE_SIZE
from venire.protocol.messages import Message
from venire.replica.messages import SubscribeFailures
from venire.replica.peers import RECONNECT_TIMEOUT_S, dial_peer
from venire.runtime import sleep_aligned
from venire.transport.dialing import DialerSet
from venire.transport.messaging import MessageConnection, PeerError, encode_message
from venire.transport.rates import TokenBucket
from venire.transport.revocation import RevocationSet

_REPORT_INTERVAL_S: Final = 0.1
# In intervals of the receiver's loop, so that its own stall expires nothing.
_EXPIRY_INTERVAL_COUNT: Final = 20
# A report without news is repeated after this many intervals.
_REPEAT_INTERVAL_COUNT: Final = _EXPIRY_INTERVAL_COUNT // 4
_MAX_ANNOUNCEMENT_COUNT: Final = 4  # In one report. Older ones are dropped.
_MAX_REPORT_SIZE_BYTES: Final = (
    MAX_REFERENCE_SIZE // 8
    + 256 * MAX_CACHE_COUNT
    + MAX_LOAD_REPORT_SIZE_BYTES
    + 2 * _MAX_ANNOUNCEMENT_COUNT * MAX_PREFIXES_SIZE_BYTES
)
# With the periodic reports, that stays within each subscriber's budget.
_EARLY_REPORTS_PER_SECOND: Final = 8


class FailureReport(Message, frozen=True):
    members: bytes  # A bitmap of invite indices.
    cache_addresses: Annotated[list[str], Meta(max_length=MAX_CACHE_COUNT)]
    announcements: Annotated[
        tuple[BatchAnnouncement, ...], Meta(max_length=_MAX_ANNOUNCEMENT_COUNT)
    ] = ()
    loads: Annotated[bytes, Meta(max_length=MAX_LOAD_REPORT_SIZE_BYTES)] = b""


class _Subscription(MessageConnection[FailureReport]):
    decoder = msgspec.msgpack.Decoder(FailureReport)

    def __init__(
        self,
        revocations: RevocationSet,
        budget: TokenBucket,
        handle_report: Callable[[FailureReport], None],
    ) -> None:
        super().__init__(max_frame_size_bytes=_MAX_REPORT_SIZE_BYTES, max_buffer_size_bytes=1024)
        self._revocations = revocations
        self._budget = budget
        self._handle_report = handle_report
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
        self._revocations.admit_connection(self)
        self.send_message(SubscribeFailures())

    def handle_message(self, message: FailureReport) -> None:
        if not self._budget.take_token(self.last_received_s):
            raise PeerError("the gateway sent too many failure reports")
        self._report, self._silent_interval_count = message, 0
        self._handle_report(message)


class ReportExchange:
    def __init__(
        self,
        config: GatewayConfig,
        store: RemoteStore,
        driver: Driver,
        sources: Sources,
        publish_report: Callable[[bytes, list[str]], None],
    ) -> None:
        """`publish_report` sends a frame to the subscribers with the given names."""
        self._address_overrides = {peer.name: peer.address for peer in config.peers}
        self._store = store
        self._driver = driver
        self._sources = sources
        self._publish_report = publish_report
        self._dialers = DialerSet(self._dial_gateway)
        self._subscriptions: dict[str, _Subscription] = {}
        self._report = FailureReport(b"", [])
        self._sent_frame, self._omitted_count = b"", 0
        self._names: list[str] = []  # Of the other gateways.
        self._unsent: deque[BatchAnnouncement] = deque(maxlen=_MAX_ANNOUNCEMENT_COUNT)
        rate = _EARLY_REPORTS_PER_SECOND
        self._early_budget = TokenBucket(tokens_per_second=rate, capacity=rate)
        driver.announcement_listeners.append(self._announce_batch)

    async def run(self) -> None:
        try:
            while True:
                self._exchange_reports()
                await sleep_aligned(_REPORT_INTERVAL_S)
        finally:
            self._dialers.set_targets(())

    def _exchange_reports(self) -> None:
        policy, executor = self._store.get_epoch().policy, self._driver.executor
        addresses = {
            spec.name: self._address_overrides.get(spec.name, spec.peer_address)
            for spec in policy.gateways
            if spec.name != self._store.name
        }
        self._dialers.set_targets(addresses.items())
        sender, self._names = self._driver.sender, list(addresses)
        self._report = FailureReport(
            executor.detector.build_report(), sender.get_failed_addresses()
        )
        self._send_report()
        reports = {}
        for name in addresses:
            subscription = self._subscriptions.get(name)
            if subscription and (report := subscription.count_interval()):
                reports[name] = report
        executor.handle_failure_reports({name: item.members for name, item in reports.items()})
        sender.set_reported_addresses(
            address for report in reports.values() for address in report.cache_addresses
        )

    def _announce_batch(self, announcement: BatchAnnouncement) -> None:
        self._unsent.append(announcement)
        if self._early_budget.take_token(read_clock_ms() / 1000):
            self._send_report()

    def _send_report(self) -> None:
        loads = self._driver.executor.detector.loads.collect_report(read_clock_ms())
        frame = encode_message(
            replace(self._report, announcements=tuple(self._unsent), loads=loads)
        )
        self._unsent.clear()
        self._omitted_count += 1
        if frame != self._sent_frame or loads or self._omitted_count >= _REPEAT_INTERVAL_COUNT:
            self._sent_frame, self._omitted_count = frame, 0
            self._publish_report(frame, self._names)

    def _handle_report(self, name: str, report: FailureReport) -> None:
        if report.loads:
            self._driver.executor.detector.loads.apply_report(report.loads, read_clock_ms())
        for announcement in report.announcements:
            self._driver.handle_announcement(name, announcement)

    async def _dial_gateway(self, name: str, address: str) -> None:
        handle_report = partial(self._handle_report, name)

        def create_connection() -> _Subscription:
            self._subscriptions[name] = _Subscription(
                self._sources.revocations, budget, handle_report
            )
            return self._subscriptions[name]

        # It covers the backlog after a pause of this gateway, and outlives connections.
        rate = 2 / _REPORT_INTERVAL_S
        budget = TokenBucket(tokens_per_second=rate, capacity=rate * RECONNECT_TIMEOUT_S)
        await dial_peer("gateway", name, address, create_connection, self._sources.client_context)
