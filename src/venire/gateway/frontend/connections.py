"""Accepts client connections, passes them to aiohttp and bounds what they hold outside calls."""

import asyncio
import logging
import math
import socket
from collections import deque
from functools import partial
from typing import Any, Final, cast

from aiohttp import web
from aiohttp.http import HttpVersion11, RawRequestMessage
from aiohttp.streams import EMPTY_PAYLOAD, StreamReader
from aiohttp.web_protocol import ERROR, _ErrInfo

from venire.gateway.frontend.connection_budget import ConnectionBudget
from venire.gateway.frontend.https import HttpsContext
from venire.gateway.frontend.problems import HttpError, build_error_response
from venire.gateway.frontend.router import Router
from venire.runtime import run_together
from venire.transport.accepting import Listener
from venire.transport.tls_threads import HandshakeThreads

logger = logging.getLogger(__name__)

# A connection is idle outside a route handler: while the client sends headers, reads a response
# or does nothing.
_IDLE_TIMEOUT_S: Final = 75.0
_IDLE_CHECK_INTERVAL_S: Final = 1.0
# The limits for connections that have presented an API key, and for the others. The sizes are
# those of buffered requests and responses, and exclude the fixed cost of a connection.
_MAX_TENANT_CONNECTION_COUNT: Final = 12_288
_MAX_TENANT_SIZE_BYTES: Final = 256 * 1024 * 1024
_MAX_ANONYMOUS_CONNECTION_COUNT: Final = 4_096
_MAX_ANONYMOUS_SIZE_BYTES: Final = 32 * 1024 * 1024
# aiohttp holds a header as bytes and as a string, which has two bytes for each invalid one.
_INPUT_COPY_COUNT: Final = 3
# The objects of a parsed request with the most headers.
_PIPELINED_REQUEST_SIZE_BYTES: Final = 16 * 1024
# A call's reservation covers this much of its connection's buffers.
_RESERVED_SIZE_BYTES: Final = 24 * 1024
_HANDSHAKE_TIMEOUT_S: Final = 10.0
# At up to 3 ms of CPU each, this many finish within the timeout.
_MAX_HANDSHAKE_COUNT: Final = 4096
# Lets responses that are being written finish. The main process has waited for their outcomes.
_SHUTDOWN_TIMEOUT_S: Final = 1.0


class HttpServer:
    def __init__(self, router: Router) -> None:
        self.router = router
        self.tenant_budget = ConnectionBudget["_Connection"](
            max_count=_MAX_TENANT_CONNECTION_COUNT, max_size_bytes=_MAX_TENANT_SIZE_BYTES
        )
        self.anonymous_budget = ConnectionBudget["_Connection"](
            max_count=_MAX_ANONYMOUS_CONNECTION_COUNT, max_size_bytes=_MAX_ANONYMOUS_SIZE_BYTES
        )

    async def run(self, sockets: list[socket.socket], https: HttpsContext | None) -> None:
        """Serve until cancelled, and then close `sockets` and finish the responses in progress."""
        server = web.Server(
            lambda request: cast(_Connection, request.protocol).serve_request(request),
            request_factory=_create_request,
            handler_cancellation=True,
        )
        listener = Listener(
            partial(_Connection, self, server),
            ssl_context=https.get_context if https else None,
            max_handshake_count=_MAX_HANDSHAKE_COUNT,
            handshake_timeout_s=_HANDSHAKE_TIMEOUT_S,
            threads=HandshakeThreads(),
        )
        try:
            await run_together(listener.serve_sockets(sockets), self._close_idle_connections())
        finally:
            server.pre_shutdown()
            await server.shutdown(_SHUTDOWN_TIMEOUT_S)

    async def _close_idle_connections(self) -> None:
        while True:
            # The time precedes the sleep, so requests that arrived during a pause are read first.
            expiry_time_s = asyncio.get_running_loop().time() - _IDLE_TIMEOUT_S
            await asyncio.sleep(_IDLE_CHECK_INTERVAL_S)
            for connection in (*self.tenant_budget, *self.anonymous_budget):
                if connection.idle_time_s <= expiry_time_s:
                    connection.abort()


def _create_request(message: RawRequestMessage, *arguments: Any) -> web.BaseRequest:
    """Replace a request whose absolute target has an invalid host or port by aiohttp's `ERROR`."""
    arguments += (asyncio.get_running_loop(),)
    try:
        return web.BaseRequest(message, *arguments)
    except ValueError:
        return web.BaseRequest(ERROR, *arguments)


class _Connection(web.RequestHandler):
    """Charges a budget with an upper bound on what aiohttp holds for one connection.

    That is the latest request and response, which aiohttp keeps until the next ones, and all later
    input. A route handler accounts for the part of a body that it has read.
    """

    def __init__(self, owner: HttpServer, server: web.Server) -> None:
        super().__init__(
            server,
            loop=asyncio.get_running_loop(),
            access_log=None,  # type: ignore[arg-type]
            auto_decompress=False,
            max_headers=48,
            max_field_size=4096,
            read_bufsize=64 * 1024,
            lingering_time=2.0,
        )
        self.idle_time_s = self._loop.time()
        self._router = owner.router
        self._tenant_budget, self._budget = owner.tenant_budget, owner.anonymous_budget
        self._tenant_id = b""
        self._has_reservation = False
        self._content = EMPTY_PAYLOAD
        self._response_size_bytes = 0
        # All input except the bodies of earlier requests.
        self._input_size_bytes = 0
        # Its values when the last three requests began with none queued. aiohttp does not tell
        # where a request starts, but the latest one started after the first of these.
        self._input_offsets = deque([0], maxlen=3)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        # aiohttp drops its reference when it starts to close, which a client can delay forever.
        self.abort = cast(asyncio.Transport, transport).abort
        super().connection_made(transport)
        self._update_budget()

    def connection_lost(self, exc: BaseException | None) -> None:
        super().connection_lost(exc)
        self._content = EMPTY_PAYLOAD
        self._budget.remove_connection(self)

    def data_received(self, data: bytes) -> None:
        """aiohttp also calls this, with no data, after a handler has read from a body."""
        # The idle task that starts handlers is woken only for a request that needs one.
        waiter, self._waiter = self._waiter, None
        try:
            super().data_received(data)
        except (ValueError, IndexError) as error:
            # aiohttp's parser does not translate the errors of an invalid absolute target.
            self._messages.append((_ErrInfo(400, error, ""), EMPTY_PAYLOAD))
        finally:
            self._waiter = waiter
        self._input_size_bytes += len(data)
        if self._messages and waiter and not waiter.done():
            if self._router.throttle.flows and self._reject_request():
                return
            waiter.set_result(None)
        message = self._messages[0][0] if self._messages and not self._tenant_id else None
        # A burst of first requests could exceed the anonymous budget before any handler runs.
        if isinstance(message, RawRequestMessage) and "Authorization" in message.headers:
            tenant_id = self._router.identify_tenant(message.headers["Authorization"])
            self._update_caller(tenant_id, self._has_reservation)
        else:
            self._update_budget()

    async def serve_request(self, request: web.BaseRequest) -> web.StreamResponse:
        if request._message is ERROR:
            return self.handle_error(request, 400)
        self._start_request(request.content)
        self.idle_time_s = math.inf
        try:
            response = await self._router.handle_request(request, self._update_caller)
            body = response.body if isinstance(response, web.Response) else None
            self._response_size_bytes = len(body) if isinstance(body, bytes) else 0
            return response
        finally:
            self._has_reservation, self.idle_time_s = False, self._loop.time()
            self._update_budget()

    def _reject_request(self) -> bool:
        """Answer the only queued request with 429 if it needs no handler, which costs far more."""
        (message, content), transport = self._messages[0], self.transport
        if (
            len(self._messages) > 1
            or not isinstance(message, RawRequestMessage)
            or message.version != HttpVersion11
            or message.should_close
            or self._upgraded
            or self._reading_paused
            or not content.is_eof()
            or not content.total_bytes
            or transport is None
            or transport.get_write_buffer_size()
            or not (rejection := self._router.reject_early(message, b"".join(content._buffer)))
        ):
            return False
        assert self._parser is not None
        self._messages.clear()
        self._parser.message_consumed()
        self._start_request(content)
        tenant_id, response = rejection
        transport.write(response)
        self.idle_time_s = self._loop.time()
        self._update_caller(tenant_id, False)
        return True

    def _start_request(self, content: StreamReader) -> None:
        self._input_size_bytes -= self._content.total_bytes
        self._content = content
        if not self._messages:
            self._input_offsets.append(self._input_size_bytes - content.total_bytes)

    def _update_caller(self, tenant_id: bytes, has_reservation: bool) -> None:
        if tenant_id:
            self._budget.remove_connection(self)
            self._budget, self._tenant_id = self._tenant_budget, tenant_id
        self._has_reservation = has_reservation
        self._update_budget()

    def _update_budget(self) -> None:
        if self.transport is None:
            return
        self._budget.remove_connection(self)
        content = self._content
        read_size_bytes = content.total_bytes and content.total_bytes - content._size
        size_bytes = (
            _INPUT_COPY_COUNT * (self._input_size_bytes - read_size_bytes - self._input_offsets[0])
            + _PIPELINED_REQUEST_SIZE_BYTES * len(self._messages)
            + self.transport.get_write_buffer_size()
            # The response, and its copy in the write buffer.
            + 2 * self._response_size_bytes * (not self._has_reservation)
        )
        if size_bytes > _RESERVED_SIZE_BYTES or not self._has_reservation:
            for connection in self._budget.add_connection(self, self._tenant_id, size_bytes):
                connection.abort()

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
