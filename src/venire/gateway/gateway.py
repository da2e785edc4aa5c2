"""Assembles a gateway's main process. Each part calls only those that are created before it.

A request passes from a frontend to `requests`, which hands it to `binder` and `driver`. Those
append to the log. Its outcome returns in a signed round from the source, which is an archive.
"""

import asyncio
import math
import socket
from collections.abc import Coroutine
from contextlib import suppress
from statistics import median_low
from typing import Any, Final, NamedTuple

from venire.clock import read_boot_time_ms
from venire.feed.calls import Settings
from venire.feed.interface import RoundUpdate
from venire.feed.local import Adopt, LinkCommand, RelayReport
from venire.feed.messages import TenantsProof
from venire.feed.records import SharedRecords
from venire.feed.tenant_directory import TenantDirectory
from venire.gateway.admission.binder import RequestBinder
from venire.gateway.admission.inputs import BULK_DEADLINE_MS, build_request
from venire.gateway.admission.lookups import BindingLookups
from venire.gateway.admission.missed_outcomes import MissedOutcomes
from venire.gateway.admission.own_answers import OwnAnswers
from venire.gateway.admission.rate_limits import RateLimits
from venire.gateway.admission.service import RequestService
from venire.gateway.admission.unappended import UnappendedRequests
from venire.gateway.call_router import CallRouter
from venire.gateway.config import GatewayConfig
from venire.gateway.delivery.links import RelayConnection
from venire.gateway.delivery.registrar import Registrar
from venire.gateway.delivery.sender import TaskSender
from venire.gateway.driver import Driver
from venire.gateway.executor.batch import GatewayIdentity
from venire.gateway.executor.executor import RoundSummary
from venire.gateway.failure_reports import ReportExchange
from venire.gateway.frontend_connection import FrontendConnection
from venire.gateway.monitoring.health import Health
from venire.gateway.monitoring.latency import TimedLog
from venire.gateway.monitoring.response_counts import ResponseCounts
from venire.gateway.monitoring.status import StatusReporter
from venire.gateway.operations import OperationService
from venire.gateway.source.calls import RemoteCalls
from venire.gateway.source.connection import ArchiveConnection
from venire.gateway.source.rounds import RemoteStore
from venire.gateway.source.selection import Sources
from venire.gateway.usage_publisher import UsagePublisher
from venire.protocol.api import GatewayProgress, SweepProgress
from venire.protocol.entries import Accept
from venire.protocol.header import SignedHeader
from venire.protocol.policy import decode_genesis
from venire.replica.peers import PeerMesh
from venire.replica.pools import VerifierPools
from venire.runtime import BackgroundTasks, sleep_aligned
from venire.tenancy.secret_file import SecretFile

_HEALTH_INTERVAL_S: Final = 0.05
_MAINTENANCE_INTERVAL_S: Final = 1.0
# The source is changed after this many intervals in which the executor is stalled.
_MAX_STALLED_INTERVAL_COUNT: Final = 3
# Other gateways take over whatever is still pending this long after a shutdown began.
_DRAIN_TIMEOUT_S: Final = 5.0


class ChildProcesses(NamedTuple):
    frontend_sockets: list[socket.socket]
    response_counts: ResponseCounts
    pools: VerifierPools
    relay_sockets: list[socket.socket]


class Gateway:
    def __init__(
        self,
        config: GatewayConfig,
        children: ChildProcesses,
        archive: ArchiveConnection | None,
        shipped_model_id: bytes,
    ) -> None:
        genesis = decode_genesis(config.genesis_path.read_bytes())
        network_id = genesis.compute_network_id()
        self._archive = archive
        self._sources = Sources(config, archive, self)
        store = self.store = RemoteStore(config, genesis, self._sources, children.pools)
        self._calls = RemoteCalls(self._sources)
        # The peer port is the archive's. Without one, it only accepts subscriptions to reports.
        self._peers = (
            None if archive else PeerMesh(config, lambda peer, _: peer.abort(), lambda *_: None)
        )
        secret_file = SecretFile(config.secret_path, config.tls.key_path)
        self._secret_file, keyring = secret_file, secret_file.keyring
        secret_file.apply_policy(store.get_epoch().policy)
        self._tasks = BackgroundTasks()
        self._pools = children.pools
        self._confirmed_round = 0
        binder = RequestBinder(store, keyring, self._tasks)
        self._own_answers = OwnAnswers(store, self._calls, keyring)
        lookups = BindingLookups(self._sources)
        self._missed_outcomes = MissedOutcomes(self._sources, lookups, self._own_answers)
        registrar = self.registrar = Registrar(
            store, store.invite_keys, archive.send_message if archive else None
        )
        timed_log = TimedLog(self._own_answers)
        self.driver = Driver(
            GatewayIdentity(config.name, network_id, keyring),
            store.get_epoch(),
            log=timed_log,
            binder=binder,
            registrar=registrar,
            sender=TaskSender(config, registrar.links, store.get_epoch()),
            verifiers=children.pools.general,
        )
        self._report_exchange = ReportExchange(
            config, store, self.driver, self._sources, self._publish_report
        )
        self._health = Health(store, self.driver)
        self._records = SharedRecords(store, keyring)
        self.tenant_directory = TenantDirectory(
            store,
            self._records,
            keyring,
            genesis=genesis,
            tenants_path=config.tenants_path,
        )
        self._usage_publisher = UsagePublisher(config.name, self._records, self._calls)
        self._rate_limits = RateLimits(store, self._records, self.tenant_directory)
        self._unappended = UnappendedRequests(
            store=store,
            reads=self._own_answers,
            binder=binder,
            driver=self.driver,
            health=self._health,
        )
        self._requests = RequestService(
            store=store,
            lookups=lookups,
            unappended=self._unappended,
            scheduler=self.driver.executor.scheduler,
            keyring=keyring,
            rate_limits=self._rate_limits,
            health=self._health,
        )
        reporter = StatusReporter(
            config,
            store=store,
            registrar=registrar,
            driver=self.driver,
            health=self._health,
            response_counts=children.response_counts,
            shipped_model_id=shipped_model_id,
            secret_file=secret_file,
            log=timed_log,
        )
        self._history = reporter.history
        operations = OperationService(
            self._calls,
            health=self._health,
            reporter=reporter,
            uses_own_archive=self._uses_own_archive,
            tenant_directory=self.tenant_directory,
            get_progress=self._get_progress,
            tasks=self._tasks,
        )
        router = CallRouter(self._requests, operations)
        self._relays = {RelayConnection(self.driver): end for end in children.relay_sockets}
        self._frontends = {FrontendConnection(router): end for end in children.frontend_sockets}

    def handle_tenants_proof(self, proof: TenantsProof) -> None:
        self.tenant_directory.add_proof(proof)

    def handle_link_command(self, command: LinkCommand) -> None:
        self.registrar.handle_command(command)

    async def run(self, *coroutines: Coroutine[Any, Any, None]) -> None:
        """Serve beside `coroutines` until cancelled, and then let the admitted requests finish."""
        task = asyncio.create_task(self._run_parts(*coroutines))
        try:
            await asyncio.wait([task])
        except asyncio.CancelledError:
            await self._drain_requests(task)
            task.cancel()
        await task

    def _uses_own_archive(self) -> bool:
        return self._archive is not None and self._sources.selected in (self._archive, None)

    def _publish_report(self, frame: bytes, names: list[str]) -> None:
        if self._peers:
            self._peers.send_failure_report(frame, names)
        elif self._archive and self._archive.is_live():
            self._archive.send_message(RelayReport(frame, names))

    def _get_sweep_progress(self) -> SweepProgress | None:
        """Return what its own archive has reached, or else a majority of those that report one."""
        sources = [self._archive] if self._archive else self._sources.list_live_connections()
        reports = [source.heartbeat.sweep for source in sources if source.heartbeat.sweep]
        if not reports:
            return None
        round_number = median_low(report.round for report in reports)
        cutoffs_ms = sorted(
            item.incomplete_cutoff_ms for item in reports if item.round >= round_number
        )
        return SweepProgress(round_number, cutoffs_ms[len(reports) // 2])

    def _get_progress(self) -> GatewayProgress:
        return GatewayProgress(
            name=self.store.name,
            round=self._confirmed_round,
            sweep=self._get_sweep_progress(),
        )

    async def _run_parts(self, *coroutines: Coroutine[Any, Any, None]) -> None:
        await self.store.run(
            *coroutines,
            self._tasks.run(),
            self._calls.run(),
            *([self._peers.run()] if self._peers else []),
            self._maintain_requests(),
            self.store.lease.run(),
            self.driver.run(),
            self._report_exchange.run(),
            self._usage_publisher.run(),
            self._rate_limits.run(),
            self._history.run(),
            self._requests.run(),
            self._follow_rounds(),
            self._monitor_health(),
            *(relay.run(end) for relay, end in self._relays.items()),
            *(frontend.run(end) for frontend, end in self._frontends.items()),
        )

    async def _drain_requests(self, task: asyncio.Task[None]) -> None:
        self._health.start_draining()
        with suppress(TimeoutError):
            async with asyncio.timeout(_DRAIN_TIMEOUT_S):
                await self._rate_limits.release_holds()
                while self.store.is_current() and not task.done():
                    is_drained = not self.driver.requests
                    await self._usage_publisher.publish_usage()
                    if is_drained:
                        break
                    await asyncio.sleep(_HEALTH_INTERVAL_S)
        await asyncio.sleep(0)  # The last results are sent in the next iteration of the loop.

    async def _follow_rounds(self) -> None:
        async for message in self.store.follow_rounds():
            if isinstance(message, Adopt):
                self._adopt_requests(message)
            else:
                self._handle_round(message)

    def _handle_round(self, update: RoundUpdate) -> None:
        self._secret_file.apply_policy(self.store.get_epoch().policy)
        completed = update.completed
        self.registrar.handle_round()
        # An `Accept` whose append seemed to fail has bound requests whose texts are gone from here.
        if missing_keys := set(completed.bound_keys).difference(
            self.driver.requests, completed.finished_keys
        ):
            self.store.abandoned_positions += (
                logged.position
                for logged in completed.entries
                if isinstance(logged.entry, Accept)
                and missing_keys & set(logged.entry.request_keys)
            )
        # These two need the requests that the driver is about to remove.
        self._unappended.handle_round(update)
        self._own_answers.handle_round(update)
        self._missed_outcomes.handle_round(update)
        self.driver.handle_round(
            RoundSummary(
                SignedHeader(completed.header, update.signature),
                update.epoch,
                completed.entries,
                completed.commitments,
                completed.finished_keys,
            )
        )
        self._records.handle_round(update)
        self._rate_limits.handle_round(update)

    def _adopt_requests(self, message: Adopt) -> None:
        bulk_time_ms = self.store.estimate_log_time_ms() + BULK_DEADLINE_MS
        for key, stored, origin, model_id, deadline_ms in message.requests:
            own = self.driver.requests.get(key)
            if not own or (own.input_commitment, own.model_id) != (stored.commitment, model_id):
                request = build_request(
                    key,
                    stored,
                    # One fair share for each origin, however many requests it has bound.
                    tenant_id=origin.encode(),
                    model_id=model_id,
                    deadline_ms=deadline_ms,
                    is_bulk=deadline_ms > bulk_time_ms,
                )
                self.driver.add_request(request)

    async def _maintain_requests(self) -> None:
        stalled_interval_count = 0
        while True:
            await sleep_aligned(_MAINTENANCE_INTERVAL_S)
            if (requests := self.driver.requests) and self.store.is_current():
                # A refusal can go unreported in a gap between the source's rounds.
                time_ms = self.store.estimate_log_time_ms()
                keys = [key for key, item in requests.items() if item.deadline_ms < time_ms]
                self.driver.remove_requests(keys)
                self._own_answers.release_reads(keys)
            if not self.store.is_serving:
                self._missed_outcomes.handle_stall()
            # A source that withholds or forges draws may be the cause.
            is_stalled = self.driver.is_stalled()
            stalled_interval_count = stalled_interval_count + 1 if is_stalled else 0
            max_count = _MAX_STALLED_INTERVAL_COUNT * self._sources.get_timeout_factor()
            if stalled_interval_count >= max_count and self._sources.selected:
                self._sources.penalize_source(self._sources.selected)
                stalled_interval_count = 0

    async def _monitor_health(self) -> None:
        while True:
            self._health.update(
                beacon_pools=[self._pools.beacon],
                pools=[self._pools.general],
                relays=self._relays,
                frontends=self._frontends,
                archives=[self._archive] if self._archive and self._uses_own_archive() else [],
            )
            self.store.served_model_ids = tuple(sorted(self._health.served_model_ids))
            self.store.is_congested = self.driver.executor.scheduler.is_congested()
            base_times = self.driver.executor.scheduler.delays.base_times
            base_times.log_round_trip_ms = self.store.lease.estimate_log_round_trip_ms()
            self._unappended.release_waiting_requests()
            if not (self._sources.selected or self.store.is_advancing()):  # They get 503.
                self._own_answers.release_reads(self._own_answers.list_waiting_keys())
            self._history.check_catch_up()
            self._update_frontends()
            await sleep_aligned(_HEALTH_INTERVAL_S * (1 if self.driver.requests else 2))

    def _update_frontends(self) -> None:
        store, lease, directory = self.store, self.store.lease, self.tenant_directory
        has_current_tenants = directory.update()
        lease_end_ms = lease.end_ms if has_current_tenants else -math.inf
        settings = Settings(directory.tenants, store.get_epoch().policy, store.is_current())
        # Log time is known once a lease has begun.
        log_time_ms = store.estimate_log_time_ms() if math.isfinite(lease_end_ms) else -math.inf
        offset_ms = log_time_ms - read_boot_time_ms()
        self._requests.update_cutoffs(directory.tenants)
        acknowledgements = [
            frontend.update_settings(
                settings, lease_end_ms=lease_end_ms, log_time_offset_ms=offset_ms
            )
            for frontend in self._frontends
        ]
        if has_current_tenants and all(acknowledgements) and not lease.may_have_retired_holder():
            self._confirmed_round = lease.applied_round
