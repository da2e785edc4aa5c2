"""Assembles a gateway's main process. Each part calls only those that are created before it.

A request passes from a frontend to `requests`, which hands it to `binder` and `driver`. Those
append to the log. Its outcome returns in a signed round, from which `reads` answers the frontend.
"""

import asyncio
import math
import socket
from abc import ABC, abstractmethod
from collections.abc import Coroutine
from contextlib import suppress
from typing import Any, Final, NamedTuple

from prometheus_client import CollectorRegistry

from venire.feed.calls import Settings
from venire.feed.interface import Operations, Reads, RoundUpdate, Store
from venire.feed.lease import read_boot_time_ms
from venire.feed.records import SharedRecords
from venire.feed.tenant_directory import TenantDirectory
from venire.gateway.admission.binder import RequestBinder
from venire.gateway.admission.lookups import BindingLookups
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
from venire.gateway.usage_publisher import UsagePublisher
from venire.protocol.api import GatewayProgress
from venire.protocol.header import SignedHeader
from venire.protocol.policy import decode_genesis
from venire.replica.peers import PeerMesh
from venire.replica.pools import VerifierPools
from venire.runtime import BackgroundTasks
from venire.tenancy.secret_file import SecretFile

_HEALTH_INTERVAL_S: Final = 0.05
# Other gateways take over whatever is still pending this long after a shutdown began.
_DRAIN_TIMEOUT_S: Final = 5.0


class ChildProcesses(NamedTuple):
    frontend_sockets: list[socket.socket]
    response_counts: ResponseCounts
    pools: VerifierPools
    relay_sockets: list[socket.socket]


class Gateway(ABC):
    def __init__(
        self,
        config: GatewayConfig,
        children: ChildProcesses,
        shipped_model_id: bytes,
        *,
        secret_file: SecretFile,
        store: Store,
        reads: Reads,
        store_operations: Operations,
        registrar: Registrar,
        peers: PeerMesh,
        lookups: BindingLookups | None = None,
    ) -> None:
        genesis = decode_genesis(config.genesis_path.read_bytes())
        network_id = genesis.compute_network_id()
        self._secret_file, keyring = secret_file, secret_file.keyring
        secret_file.apply_policy(store.get_epoch().policy)
        self._store = store
        self._tasks = BackgroundTasks()
        self._pools = children.pools
        self._confirmed_round = 0
        binder = RequestBinder(store, keyring, self._tasks)
        self._own_answers = OwnAnswers(store, reads, keyring)
        self.registrar = registrar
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
        self._report_exchange = ReportExchange(config, store, self.driver, peers)
        self._health = Health(store, self.driver)
        self._records = SharedRecords(store, keyring)
        self.tenant_directory = TenantDirectory(
            store,
            self._records,
            keyring,
            genesis=genesis,
            tenants_path=config.tenants_path,
            has_ledger=config.has_ledger,
        )
        self._usage_publisher = UsagePublisher(config.name, self._records, store_operations)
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
        self._registry = CollectorRegistry()
        operations = OperationService(
            store_operations,
            health=self._health,
            reporter=reporter,
            registry=self._registry,
            tenant_directory=self.tenant_directory,
            get_progress=self._get_progress,
            tasks=self._tasks,
        )
        self._router = CallRouter(self._requests, self._unappended, operations)
        self._relays = {RelayConnection(self.driver): end for end in children.relay_sockets}
        self._frontends = {
            FrontendConnection(self._router): end for end in children.frontend_sockets
        }

    @abstractmethod
    def _list_store_tasks(self) -> list[Coroutine[Any, Any, None]]: ...

    @abstractmethod
    def _get_erased_round(self) -> int | None: ...

    @abstractmethod
    def _handle_store_round(self, update: RoundUpdate) -> None:
        """Called before the driver learns of the round."""

    async def run(self) -> None:
        """Serve until cancelled, and then let the admitted requests finish."""
        task = asyncio.create_task(self._run_parts())
        try:
            await asyncio.wait([task])
        except asyncio.CancelledError:
            await self._drain_requests(task)
            task.cancel()
        await task

    def _remove_requests(self, request_keys: list[bytes]) -> None:
        """End the execution of requests whose outcome no batch of this gateway will be."""
        self.driver.remove_requests(request_keys)
        self._own_answers.release_reads(request_keys)

    def _get_progress(self) -> GatewayProgress:
        return GatewayProgress(
            name=self._store.name,
            round=self._confirmed_round,
            erased_round=self._get_erased_round(),
        )

    async def _run_parts(self) -> None:
        await self._store.run(
            self._tasks.run(),
            *self._list_store_tasks(),
            self._store.lease.run(),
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
                while self._store.is_current() and not task.done():
                    is_drained = not self.driver.requests
                    await self._usage_publisher.publish_usage()
                    if is_drained:
                        break
                    await asyncio.sleep(_HEALTH_INTERVAL_S)
        await asyncio.sleep(0)  # The last results are sent in the next iteration of the loop.

    async def _follow_rounds(self) -> None:
        async for update in self._store.follow_rounds():
            self._secret_file.apply_policy(self._store.get_epoch().policy)
            completed = update.completed
            self.registrar.handle_round()
            self._handle_store_round(update)
            # These two need the requests that the driver is about to remove.
            self._unappended.handle_round(update)
            self._own_answers.handle_round(update)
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

    async def _monitor_health(self) -> None:
        while True:
            self._health.update(
                beacon_pools=[self._pools.beacon],
                pools=[self._pools.general],
                relays=self._relays,
                frontends=self._frontends,
            )
            base_times = self.driver.executor.scheduler.delays.base_times
            base_times.log_round_trip_ms = self._store.lease.estimate_log_round_trip_ms()
            self._unappended.release_waiting_requests()
            if not self._store.is_serving:  # Another gateway may finish the requests.
                self._own_answers.release_reads()
            self._history.check_catch_up()
            self._update_frontends()
            await asyncio.sleep(_HEALTH_INTERVAL_S)

    def _update_frontends(self) -> None:
        store, lease, directory = self._store, self._store.lease, self.tenant_directory
        has_current_tenants = directory.update()
        lease_end_ms = lease.end_ms if has_current_tenants else -math.inf
        settings = Settings(directory.tenants, store.get_epoch().policy, store.is_current())
        # Log time is known once a lease has begun.
        log_time_ms = store.estimate_log_time_ms() if math.isfinite(lease_end_ms) else -math.inf
        offset_ms = log_time_ms - read_boot_time_ms()
        self._unappended.bind_erased_requests(directory.tenants, lease_end_ms=lease_end_ms)
        acknowledgements = [
            frontend.update_settings(
                settings, lease_end_ms=lease_end_ms, log_time_offset_ms=offset_ms
            )
            for frontend in self._frontends
        ]
        is_incomplete = lease.may_have_retired_holder() or self._unappended.has_erased_appends()
        if has_current_tenants and all(acknowledgements) and not is_incomplete:
            self._confirmed_round = lease.applied_round
