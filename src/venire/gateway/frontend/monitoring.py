"""Health, readiness, status, metrics and dashboard routes."""

from aiohttp import web
from prometheus_client import CollectorRegistry, generate_latest

from venire.gateway.errors import UnavailableError
from venire.gateway.frontend.calls import Call, Route, build_json_response
from venire.gateway.frontend.metrics import StatusCollector
from venire.gateway.frontend.statistics import Statistics
from venire.gateway.gateway import Gateway
from venire.protocol.api import GatewayStatus
from venire.replica.metrics import register_replica_metrics


class MonitoringRoutes:
    def __init__(self, gateway: Gateway, statistics: Statistics) -> None:
        self._requests = gateway.requests
        self._statistics = statistics
        self._registry = CollectorRegistry()
        self._registry.register(StatusCollector(statistics.build_status))
        register_replica_metrics(gateway.follower, self._registry)

    def list_routes(self) -> list[Route]:
        return [
            *(
                # A probe never waits and reserves no memory, so it is never shed.
                Route(
                    "GET",
                    path,
                    handle_call,
                    summary,
                    is_public=True,
                    memory_bytes=0,
                    response_type=dict[str, str],
                )
                for paths, handle_call, summary in (
                    (("/healthz", "/v2/health/live"), self._get_health, "Check liveness"),
                    (("/readyz", "/v2/health/ready"), self._get_readiness, "Check readiness"),
                )
                for path in paths
            ),
            Route(
                "GET",
                "/v1/status",
                self._get_status,
                "Get the state of the network and of this gateway",
                is_public=True,
                response_type=GatewayStatus,
            ),
            Route(
                "GET",
                "/metrics",
                self._get_metrics,
                "Get Prometheus metrics",
                is_public=True,
                content_type="text/plain",
            ),
        ]

    async def _get_health(self, call: Call) -> web.Response:
        return build_json_response({"status": "live"})

    async def _get_readiness(self, call: Call) -> web.Response:
        if error := self._requests.find_readiness_error():
            raise UnavailableError(error)
        return build_json_response({"status": "ready"})

    async def _get_status(self, call: Call) -> web.Response:
        async with call.cpu_budget.acquire_slice():
            return build_json_response(self._statistics.build_status())

    async def _get_metrics(self, call: Call) -> web.Response:
        async with call.cpu_budget.acquire_slice():
            body = generate_latest(self._registry)
        return web.Response(body=body, headers={"Content-Type": "text/plain; version=0.0.4"})
