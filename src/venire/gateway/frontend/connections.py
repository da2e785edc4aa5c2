"""Accepts client connections, passes them to aiohttp and bounds the idle ones."""

import asyncio
import logging
import socket
import ssl
from collections import OrderedDict
from contextlib import ExitStack
from functools import partial
from typing import Final

from aiohttp import web

from venire.gateway.frontend.problems import HttpError, build_error_response
from venire.gateway.frontend.router import Router
from venire.runtime import run_together
from venire.transport.accepting import BACKLOG_SIZE, AnonymousConnection, Listener
from venire.transport.tls_threads import HandshakeThreads

logger = logging.getLogger(__name__)

# A connection is idle outside a route handler: while the client sends headers, reads a response
# or does nothing. The router's memory budgets bound the others.
_IDLE_TIMEOUT_S: Final = 75.0
_MAX_IDLE_CONNECTION_COUNT: Final = 8_192
_IDLE_CHECK_INTERVAL_S: Final = 0.5
_HANDSHAKE_TIMEOUT_S: Final = 10.0
# At up to 3 ms of CPU each, this many finish within the timeout.
_MAX_HANDSHAKE_COUNT: Final = 4096
_MAX_BUFFER_SIZE_BYTES: Final = 128 * 1024
# libuv accepts one connection per listening descriptor and loop iteration. On a busy loop that
# is fewer than clients open when latency rises, so the socket is watched through duplicates.
_ACCEPTS_PER_ITERATION: Final = 8
# Lets responses that are being written finish. The main process has waited for their outcomes.
_SHUTDOWN_TIMEOUT_S: Final = 1.0


class HttpServer:
    def __init__(self, router: Router) -> None:
        self._router = router
        self._loop = asyncio.get_running_loop()
        self._server = web.Server(self._track_request, handler_cancellation=True)
        self._transports: dict[web.RequestHandler, asyncio.Transport] = {}
        self._idle_times_s: OrderedDict[web.RequestHandler, float] = OrderedDict()

    async def run(self, sockets: list[socket.socket], context: ssl.SSLContext | None) -> None:
        """Serve until cancelled, and then close `sockets` and finish the responses in progress."""
        try:
            await run_together(self._accept_connections(sockets, context), self._check_idle_times())
        finally:
            self._server.pre_shutdown()
            await self._server.shutdown(_SHUTDOWN_TIMEOUT_S)

    def add_connection(self, handler: web.RequestHandler, transport: asyncio.Transport) -> None:
        self._transports[handler] = transport
        self._idle_times_s[handler] = self._loop.time()
        self._close_idle_connections()

    def remove_connection(self, handler: web.RequestHandler) -> None:
        self._transports.pop(handler, None)
        self._idle_times_s.pop(handler, None)

    async def _accept_connections(
        self, sockets: list[socket.socket], context: ssl.SSLContext | None
    ) -> None:
        create_connection = partial(_Connection, self, self._server)
        if context:
            await Listener(
                create_connection,
                ssl_context=context,
                max_handshake_count=_MAX_HANDSHAKE_COUNT,
                handshake_timeout_s=_HANDSHAKE_TIMEOUT_S,
                threads=HandshakeThreads(),
            ).serve_sockets(sockets)
            return
        with ExitStack() as stack:
            for bound in sockets:
                for copy in [bound, *(bound.dup() for _ in range(_ACCEPTS_PER_ITERATION - 1))]:
                    listener = await self._loop.create_server(
                        create_connection, sock=copy, backlog=BACKLOG_SIZE
                    )
                    stack.callback(listener.close)
            await asyncio.Event().wait()

    async def _check_idle_times(self) -> None:
        while True:
            await asyncio.sleep(_IDLE_CHECK_INTERVAL_S)
            self._close_idle_connections()

    def _close_idle_connections(self) -> None:
        expiry_time_s = self._loop.time() - _IDLE_TIMEOUT_S
        while self._idle_times_s and (
            len(self._idle_times_s) > _MAX_IDLE_CONNECTION_COUNT
            or next(iter(self._idle_times_s.values())) <= expiry_time_s
        ):
            handler, _ = self._idle_times_s.popitem(last=False)
            self._transports[handler].abort()

    async def _track_request(self, request: web.BaseRequest) -> web.StreamResponse:
        handler = request.protocol
        self._idle_times_s.pop(handler, None)
        try:
            return await self._router.handle_request(request)
        finally:
            if handler in self._transports:
                self._idle_times_s[handler] = self._loop.time()


class _Connection(AnonymousConnection):
    """Adapts aiohttp's protocol to `Listener`, whose TLS needs no buffer per connection."""

    def __init__(self, owner: HttpServer, server: web.Server) -> None:
        super().__init__(max_frame_size_bytes=0, max_buffer_size_bytes=_MAX_BUFFER_SIZE_BYTES)
        self._owner = owner
        self._handler = _Handler(
            server,
            loop=self._loop,
            access_log=None,  # type: ignore[arg-type]
            auto_decompress=False,
            max_headers=48,
            max_field_size=4096,
            read_bufsize=64 * 1024,
            lingering_time=2.0,
        )

    def handle_open(self) -> None:
        self.handshake_end_event.set()
        self._handler.connection_made(self.transport)
        self._owner.add_connection(self._handler, self.transport)

    def data_received(self, data: bytes) -> None:
        self._handler.data_received(data)

    def pause_writing(self) -> None:
        self._handler.pause_writing()

    def resume_writing(self) -> None:
        self._handler.resume_writing()

    def handle_close(self) -> None:
        self._owner.remove_connection(self._handler)
        self._handler.connection_lost(None)


class _Handler(web.RequestHandler):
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
