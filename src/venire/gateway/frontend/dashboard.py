"""Serves the dashboard's data, and its page, whose policy allows only its own script and style."""

import asyncio
import base64
import time
from hashlib import sha256
from importlib.resources import files
from typing import Final

from aiohttp import web

from venire.feed import calls as messages
from venire.gateway.frontend.backend import Backend
from venire.gateway.frontend.calls import JSON_TYPE, Call, Route, create_probe_route, send_body
from venire.gateway.monitoring.overview import Overview, Traffic
from venire.gateway.monitoring.traces import TracePage

_ASSET_NAMES: Final = {
    "style": ("dashboard.css",),
    "script": ("elements.js", "charts.js", "evictions.js", "dashboard.js"),
}
_CACHE_LIFETIME_S: Final = 0.5


class _CachedDocument:
    """Keeps the main process's work independent of the number of viewers."""

    def __init__(self, backend: Backend, operation: messages.Operation) -> None:
        self._backend = backend
        self._operation = operation
        self._lock = asyncio.Lock()
        self._body = b""
        self._expiry_time_s = 0.0

    async def send_document(self, call: Call) -> web.StreamResponse:
        async with self._lock:
            if time.monotonic() >= self._expiry_time_s:
                self._body = await self._backend.perform_operation(self._operation, b"")
                self._expiry_time_s = time.monotonic() + _CACHE_LIFETIME_S
        return await send_body(call, self._body, {"Content-Type": JSON_TYPE})


def create_dashboard_routes(backend: Backend) -> list[Route]:
    return [
        _create_page_route(),
        create_probe_route(
            "/v1/overview",
            _CachedDocument(backend, messages.GetOverview()).send_document,
            "Get the diagnosis, the margin of each role and the last minute's traffic",
            Overview,
        ),
        Route(
            "GET",
            "/v1/history",
            _CachedDocument(backend, messages.GetHistory()).send_document,
            "Get the request rates and latency of the last hour",
            is_public=True,
            memory_bytes=512 * 1024,
            response_type=list[Traffic],
        ),
        Route(
            "GET",
            "/v1/batches",
            _CachedDocument(backend, messages.GetTraces()).send_document,
            "Get the stages, votes and executions of each recent batch",
            is_public=True,
            memory_bytes=1024 * 1024,
            response_type=TracePage,
        ),
    ]


def _create_page_route() -> Route:
    assets = files("venire.gateway.frontend") / "assets"
    page = (assets / "dashboard.html").read_text("utf-8")
    policy = "default-src 'none'; connect-src 'self'; img-src data:; frame-ancestors 'none'"
    for tag, file_names in _ASSET_NAMES.items():
        source = "\n".join((assets / name).read_text("utf-8") for name in file_names)
        page = page.replace(f"</{tag}>", f"{source}</{tag}>")
        digest = base64.b64encode(sha256(source.encode()).digest()).decode()
        policy += f"; {tag}-src 'sha256-{digest}'"

    async def get_page(call: Call) -> web.Response:
        headers = {"Content-Security-Policy": policy}
        return web.Response(text=page, content_type="text/html", headers=headers)

    return create_probe_route("/", get_page, "Show the dashboard", str, "text/html")
