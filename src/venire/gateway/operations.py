"""Serves the calls other than submissions and reads. The store performs those on the ledger."""

from collections.abc import Callable
from contextlib import suppress

import msgspec
from prometheus_client import CollectorRegistry, generate_latest
from prometheus_client.registry import Collector

from venire.cpu_budget import CpuBudget
from venire.feed import calls as messages
from venire.feed.errors import UnavailableError
from venire.feed.interface import Operations
from venire.feed.tenant_directory import TenantDirectory
from venire.gateway.monitoring.health import Health
from venire.gateway.monitoring.metrics import OverviewCollector, StatusCollector
from venire.gateway.monitoring.status import StatusReporter
from venire.protocol.api import GatewayProgress, NetworkStatus
from venire.runtime import BackgroundTasks


class OperationService:
    def __init__(
        self,
        store_operations: Operations,
        *,
        health: Health,
        reporter: StatusReporter,
        registry: CollectorRegistry,
        tenant_directory: TenantDirectory,
        get_progress: Callable[[], GatewayProgress],
        tasks: BackgroundTasks,
    ) -> None:
        self._store_operations = store_operations
        self._health = health
        self._reporter = reporter
        self._registry = registry
        self._tenant_directory = tenant_directory
        self._get_progress = get_progress
        self._tasks = tasks
        self._budget = CpuBudget()

    def handle_call(self, caller: messages.Caller, call: messages.Perform) -> None:
        self._tasks.start(self._answer_call(caller, call))

    async def _answer_call(self, caller: messages.Caller, call: messages.Perform) -> None:
        try:
            body = await self._perform_operation(call.operation, call.is_authenticated)
        except Exception as error:  # A defect must not let one call end every gateway.
            caller.send_result(messages.Failure.from_error(call.call_id, error))
        else:
            caller.send_result(messages.Document(call.call_id, body))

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
                network = None
                # A light gateway has no source during most outages, and must still report them.
                with suppress(UnavailableError):
                    network = await self._fetch_network_status(is_authenticated)
                async with self._budget.acquire_slice(is_busy=True):
                    overview = self._reporter.build_overview(network)
                    if isinstance(operation, messages.GetOverview):
                        return msgspec.json.encode(overview) + b"\n"
                    collectors: list[Collector] = [OverviewCollector(overview), self._registry]
                    if network:
                        collectors.append(StatusCollector(self._reporter.build_status(network)))
                    return b"".join(map(generate_latest, collectors))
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
