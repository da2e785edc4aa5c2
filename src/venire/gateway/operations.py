"""Serves the calls other than submissions and reads. The store performs those on the ledger."""

from collections.abc import Callable
from contextlib import suppress

import msgspec
from prometheus_client import ProcessCollector, generate_latest
from prometheus_client.registry import Collector

from venire.cpu_budget import CpuBudget
from venire.feed import calls as messages
from venire.feed.errors import UnavailableError
from venire.feed.tenant_directory import TenantDirectory
from venire.gateway.monitoring.health import Health
from venire.gateway.monitoring.metrics import OverviewCollector, StatusCollector
from venire.gateway.monitoring.status import StatusReporter
from venire.gateway.source.calls import RemoteCalls
from venire.protocol.api import GatewayProgress, NetworkStatus
from venire.runtime import BackgroundTasks


class OperationService:
    def __init__(
        self,
        store_operations: RemoteCalls,
        *,
        health: Health,
        reporter: StatusReporter,
        uses_own_archive: Callable[[], bool],
        tenant_directory: TenantDirectory,
        get_progress: Callable[[], GatewayProgress],
        tasks: BackgroundTasks,
    ) -> None:
        self._store_operations = store_operations
        self._health = health
        self._reporter = reporter
        self._uses_own_archive = uses_own_archive
        self._process_collector = ProcessCollector(registry=None)
        self._tenant_directory = tenant_directory
        self._get_progress = get_progress
        self._tasks = tasks
        self._budget = CpuBudget()

    def handle_call(self, caller: messages.Caller, call: messages.Perform) -> None:
        self._tasks.start(messages.answer_call(caller, call, self._perform_operation))

    async def _perform_operation(
        self, operation: messages.Operation, is_authenticated: bool
    ) -> bytes:
        match operation:
            case messages.CheckReadiness():
                self._check_readiness(operation.model_ids)
                return b""
            case messages.GetProgress():
                return msgspec.json.encode(self._get_progress()) + b"\n"
            case messages.GetTenants():
                async with self._budget.acquire_slice(is_busy=True):
                    return msgspec.json.encode(self._tenant_directory.describe_tenants()) + b"\n"
            case messages.GetStatus():
                status = await self._fetch_network_status(is_authenticated)
                async with self._budget.acquire_slice(is_busy=True):
                    return msgspec.json.encode(self._reporter.build_status(status)) + b"\n"
            case messages.GetOverview() | messages.GetMetrics():
                network, ledger_metrics = None, b""
                # A gateway may have no source during an outage, and must still report them.
                with suppress(UnavailableError):
                    network = await self._fetch_network_status(is_authenticated)
                    if self._uses_own_archive() and isinstance(operation, messages.GetMetrics):
                        ledger_metrics = await self._perform_operation(
                            messages.GetLedgerMetrics(), is_authenticated
                        )
                async with self._budget.acquire_slice(is_busy=True):
                    overview = self._reporter.build_overview(network)
                    if isinstance(operation, messages.GetOverview):
                        return msgspec.json.encode(overview) + b"\n"
                    collectors: list[Collector] = [
                        OverviewCollector(overview),
                        self._process_collector,
                    ]
                    if network:
                        collectors.append(StatusCollector(self._reporter.build_status(network)))
                    return b"".join(map(generate_latest, collectors)) + ledger_metrics
            case messages.GetHistory():
                return self._reporter.history.encode_samples()
            case messages.GetTraces():
                return self._reporter.statistics.encode_page()
            case _:
                return await self._store_operations.perform_operation(
                    operation, is_authenticated=is_authenticated
                )

    async def _fetch_network_status(self, is_authenticated: bool) -> NetworkStatus:
        body = await self._perform_operation(messages.GetNetworkStatus(), is_authenticated)
        try:
            return msgspec.json.decode(body, type=NetworkStatus)
        except (msgspec.DecodeError, UnicodeError) as error:
            raise UnavailableError(f"the store sent an invalid status: {error}") from error

    def _check_readiness(self, model_ids: tuple[bytes, ...]) -> None:
        health = self._health
        for error in [*map(health.find_model_error, model_ids)] or [health.find_readiness_error()]:
            if error:
                raise UnavailableError(error)
