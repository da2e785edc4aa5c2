"""An HTTP server over an in-memory network, whose responses a test can alter."""

from contextlib import AsyncExitStack, asynccontextmanager

import msgspec
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from venire.gateway.frontend.problems import HttpError, build_error_response
from venire.protocol.api import LogHead


class FakeGateway:
    def __init__(self, network):
        self._network = network
        self.url = ""
        self.targets = []
        self.error_statuses = []  # Returned, in order, instead of the next responses.
        self.compute_result = network.infer
        self.alter_record = lambda record: record

    async def handle_request(self, request):
        if request.path == "/readyz":
            return build_error_response(HttpError(503, "a failed gateway stays unhealthy"))
        self.targets.append(request.path_qs)
        if self.error_statuses:
            error = HttpError(self.error_statuses.pop(0), "injected", {"Retry-After": "0"})
            return build_error_response(error)
        values = await self._compute_values(request)
        # The in-memory network schedules a repeated ID again, although it has an outcome.
        self._network.executor.scheduler.remove_requests(
            list(self._network.executor.scheduler.requests)
        )
        body = msgspec.json.Encoder().encode_lines(values)
        return web.Response(body=body)

    async def _compute_values(self, request):
        network, header = self._network, self._network.ledger.header
        if request.method == "POST":
            body = await request.json()
            items = body.get("requests", [body])
            return [self.compute_result(item["text"], item["request_id"]) for item in items[::-1]]
        if request.path == "/v1/log/head":
            fields = {name: getattr(header, name) for name in ("network_id", "round", "epoch")}
            return [LogHead(**fields, is_current=True)]
        first, count = int(request.query["first"]), int(request.query["count"])
        if request.path == "/v1/log/rounds":
            return network.list_rounds()[first - 1 :][:count]
        return list(map(self.alter_record, network.list_epoch_records()[first:][:count]))


@asynccontextmanager
async def serve_gateways(network, gateway_count):
    gateways = [FakeGateway(network) for _ in range(gateway_count)]
    async with AsyncExitStack() as stack:
        for gateway in gateways:
            server = await stack.enter_async_context(RawTestServer(gateway.handle_request))
            gateway.url = str(server.make_url(""))
        yield gateways
