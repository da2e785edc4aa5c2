"""Bounds idle connections, and the requests that one iteration of the event loop starts."""

import asyncio
import logging
from collections import OrderedDict
from typing import Final

from aiohttp import web
from aiohttp.http import HttpVersion11, RawRequestMessage
from aiohttp.streams import EMPTY_PAYLOAD

from venire.gateway.frontend.problems import HttpError, build_error_response
from venire.gateway.frontend.router import Router

logger = logging.getLogger(__name__)

# A connection is idle outside a route handler: while the client sends headers, reads a response
# or does nothing. The router's memory budgets bound the others.
_IDLE_TIMEOUT_S: Final = 75.0
_MAX_IDLE_CONNECTION_COUNT: Final = 16_384
# A batch needs dozens of consecutive iterations, so goodput falls as iterations get longer.
_MAX_STARTS_PER_ITERATION: Final = 32


class HttpServer(web.Server):
    def __init__(self, router: Router) -> None:
        super().__init__(self._track_request, handler_cancellation=True)
        self._router = router
        # Connections with a parsed request that has not started, in order of arrival.
        self._queued_connections: OrderedDict[_Connection, None] = OrderedDict()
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
            or next(iter(self._idle_times_s.values())) <= expiry_time_s
        ):
            handler, _ = self._idle_times_s.popitem(last=False)
            self._transports[handler].abort()

    def queue_connection(self, connection: "_Connection") -> None:
        if not self._queued_connections:
            self._loop.call_soon(self._start_requests)
        self._queued_connections[connection] = None

    def _start_requests(self) -> None:
        for _ in range(min(len(self._queued_connections), _MAX_STARTS_PER_ITERATION)):
            connection, _ = self._queued_connections.popitem(last=False)
            if connection in self._idle_times_s:
                self._idle_times_s[connection] = self._loop.time()
                self._idle_times_s.move_to_end(connection)
            connection.start_request(self._router)
        if self._queued_connections:
            self._loop.call_soon(self._start_requests)

    async def _track_request(self, request: web.BaseRequest) -> web.StreamResponse:
        handler = request.protocol
        self._idle_times_s.pop(handler, None)
        try:
            return await self._router.handle_request(request)
        finally:
            if handler in self._transports:
                self._idle_times_s[handler] = self._loop.time()


class _Connection(web.RequestHandler):
    """Can reject a request before aiohttp creates its task, request, writer and response.

    aiohttp's parser alone delimits requests. Its connection task awaits `_waiter` only once every
    earlier response is written, so a rejection at that time is in order.
    """

    def data_received(self, data: bytes) -> None:
        # Without `_waiter`, aiohttp appends to `_messages` and does not wake its connection task.
        waiter, self._waiter = self._waiter, None
        try:
            super().data_received(data)
        finally:
            self._waiter = waiter
        if waiter is not None and self._messages and isinstance(self._manager, HttpServer):
            self._manager.queue_connection(self)

    def start_request(self, router: Router) -> None:
        waiter = self._waiter
        if waiter is None or waiter.done() or self.transport is None or self._parser is None:
            return
        if rejection := self._find_rejection(router):
            self._messages.clear()
            self._parser.message_consumed()
            self.transport.write(rejection)
        else:
            waiter.set_result(None)

    def _find_rejection(self, router: Router) -> bytes | None:
        """Leave pipelining, partial bodies, upgrades, closing and backpressure to aiohttp."""
        message, payload = self._messages[0]
        if (
            len(self._messages) == 1
            and isinstance(message, RawRequestMessage)
            and message.version == HttpVersion11
            and not (message.should_close or message.upgrade or self.writing_paused)
            and payload is not EMPTY_PAYLOAD
            and payload.is_eof()
        ):
            return router.find_rejection(message, b"".join(payload._buffer))
        return None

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
