"""Bounds the number and lifetime of connections on which the gateway waits for the client."""

import asyncio
import logging
from collections import OrderedDict
from collections.abc import Awaitable, Callable
from typing import Final

from aiohttp import web

from venire.gateway.api.problems import HttpError, build_error_response

logger = logging.getLogger(__name__)

# A connection is idle outside a route handler: while the client sends headers, reads a response
# or does nothing. The router's memory budgets bound the others.
_IDLE_TIMEOUT_S: Final = 75.0
_MAX_IDLE_CONNECTION_COUNT: Final = 8_192


class HttpServer(web.Server):
    def __init__(
        self, handle_request: Callable[[web.BaseRequest], Awaitable[web.StreamResponse]]
    ) -> None:
        super().__init__(self._track_request, handler_cancellation=True)
        self._handle_request = handle_request
        self._idle_times_s: OrderedDict[web.RequestHandler, float] = OrderedDict()
        # aiohttp forgets a transport when it starts to close, which a slow reader can prolong.
        self._transports: dict[web.RequestHandler, asyncio.Transport] = {}

    def __call__(self) -> web.RequestHandler:
        return _Connection(
            self,
            loop=self._loop,
            access_log=None,  # type: ignore[arg-type]
            auto_decompress=False,
            max_headers=48,
            max_field_size=4096,
            read_bufsize=64 * 1024,
            lingering_time=2.0,
        )

    def connection_made(self, handler: web.RequestHandler, transport: asyncio.Transport) -> None:
        super().connection_made(handler, transport)
        self._transports[handler] = transport
        self._idle_times_s[handler] = self._loop.time()
        self.close_idle_connections()

    def connection_lost(
        self, handler: web.RequestHandler, exc: BaseException | None = None
    ) -> None:
        super().connection_lost(handler, exc)
        self._transports.pop(handler, None)
        self._idle_times_s.pop(handler, None)

    def close_idle_connections(self) -> None:
        expiry_time_s = self._loop.time() - _IDLE_TIMEOUT_S
        while self._idle_times_s and (
            len(self._idle_times_s) > _MAX_IDLE_CONNECTION_COUNT
            or next(iter(self._idle_times_s.values())) < expiry_time_s
        ):
            handler, _ = self._idle_times_s.popitem(last=False)
            self._transports[handler].abort()

    async def _track_request(self, request: web.BaseRequest) -> web.StreamResponse:
        handler = request.protocol
        self._idle_times_s.pop(handler, None)
        try:
            return await self._handle_request(request)
        finally:
            if handler in self._transports:
                self._idle_times_s[handler] = self._loop.time()


class _Connection(web.RequestHandler):
    def handle_error(
        self,
        request: web.BaseRequest,
        status: int = 500,
        exc: BaseException | None = None,
        message: str | None = None,
    ) -> web.StreamResponse:
        """Replace aiohttp's plain-text error, whose log record can quote an API key."""
        if status >= 500 and not isinstance(exc, ConnectionError):
            logger.error("HTTP handler failed", exc_info=exc)
        if request.writer.output_size:
            if self.transport:
                self.transport.abort()
            raise ConnectionAbortedError("the response has already started")
        detail = "the gateway failed; see its log" if status >= 500 else "malformed HTTP request"
        response = build_error_response(HttpError(status, detail))
        response.force_close()
        return response
