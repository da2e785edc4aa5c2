"""Matches a request to its route, authenticates it and reads its body within the limits."""

import asyncio
import logging
import re
import time
from collections import Counter
from collections.abc import Callable, Iterable
from typing import Final

from aiohttp import web
from aiohttp.http import HttpProcessingError, RawRequestMessage

from venire.errors import VenireError
from venire.gateway.frontend.authentication import ANONYMOUS_ACCOUNT, Authenticator
from venire.gateway.frontend.budgets import CpuBudget, MemoryBudget, Reservation
from venire.gateway.frontend.calls import NDJSON_TYPE, Call, Route
from venire.gateway.frontend.problems import (
    HttpError,
    build_error_response,
    encode_error_response,
    get_error_status,
)

logger = logging.getLogger(__name__)

# One tenant can reserve half: about 8,000 waiting requests or 100,000 bulk items.
_TENANT_MEMORY_BYTES: Final = 1024 * 1024 * 1024
_ANONYMOUS_MEMORY_BYTES: Final = 64 * 1024 * 1024
# A body is held as bytes, as decoded strings and as UTF-8 texts.
_BODY_COPY_COUNT: Final = 3
_BODY_TIMEOUT_S: Final = 30.0
# `find_rejection` repeats work for an admitted request, so it runs only this long after a
# response with one of these statuses.
_SHEDDING_DURATION_S: Final = 1.0
_SHEDDING_STATUSES: Final = (429, 503)


class Router:
    def __init__(
        self,
        routes: Iterable[Route],
        authenticator: Authenticator,
        response_counts: Counter[int],
        is_busy: Callable[[], bool],
    ) -> None:
        self._authenticator = authenticator
        self._response_counts = response_counts
        self._shedding_end_s = 0.0
        # Separate, so that anonymous callers cannot delay the epoch records that clients need.
        self._tenant_budgets = MemoryBudget(_TENANT_MEMORY_BYTES), CpuBudget(is_busy)
        self._anonymous_budgets = MemoryBudget(_ANONYMOUS_MEMORY_BYTES), CpuBudget(is_busy)
        self._static_routes: dict[str, dict[str, Route]] = {}
        for route in routes:
            self._static_routes.setdefault(route.path, {})[route.method] = route
            if route.method == "GET" and route.content_type != NDJSON_TYPE:
                self._static_routes[route.path]["HEAD"] = route
        self._template_routes = [
            (_compile_template(path), self._static_routes.pop(path))
            for path in list(self._static_routes)
            if "{" in path
        ]

    async def handle_request(self, request: web.BaseRequest) -> web.StreamResponse:
        # The raw path is never normalized, so "%2F" and ".." stay part of a request ID.
        path = request.rel_url.raw_path
        try:
            response = await self._call_route(request, *self._match_route(request.method, path))
        except VenireError as error:
            if request.writer.output_size:
                raise
            response = build_error_response(error, has_error_member=path.startswith("/v2"))
        self._record_response(response.status)
        return response

    def find_rejection(self, message: RawRequestMessage, body: bytes) -> bytes | None:
        """Return a complete error response, or None to leave the request to `handle_request`."""
        if time.monotonic() >= self._shedding_end_s or "Content-Encoding" in message.headers:
            return None
        route = self._static_routes.get(message.path, {}).get(message.method)
        if not route or not route.check_admission or len(body) > route.max_body_size_bytes:
            return None
        account = self._authenticator.find_account(message.headers.get("Authorization", ""))
        if account is ANONYMOUS_ACCOUNT:
            return None
        try:
            route.check_admission(account, body)
        except VenireError as error:
            self._record_response(get_error_status(error))
            return encode_error_response(error)
        except Exception:
            # An exception in the caller would strand the requests of other connections.
            logger.exception("admission check failed")
        return None

    def _record_response(self, status: int) -> None:
        self._response_counts[status] += 1
        if status in _SHEDDING_STATUSES:
            self._shedding_end_s = time.monotonic() + _SHEDDING_DURATION_S

    def _match_route(self, method: str, path: str) -> tuple[Route, tuple[str, ...]]:
        routes, arguments = self._match_path(path)
        if route := routes.get(method):
            return route, arguments
        allowed = ", ".join(routes)
        raise HttpError(405, f"this path accepts only {allowed}", {"Allow": allowed})

    def _match_path(self, path: str) -> tuple[dict[str, Route], tuple[str, ...]]:
        if routes := self._static_routes.get(path):
            return routes, ()
        for pattern, routes in self._template_routes:
            if match := pattern.fullmatch(path):
                return routes, match.groups()
        raise HttpError(404, "no route has this path; /openapi.json lists the routes")

    async def _call_route(
        self, request: web.BaseRequest, route: Route, arguments: tuple[str, ...]
    ) -> web.StreamResponse:
        account = self._authenticator.find_account(request.headers.get("Authorization", ""))
        if account is not ANONYMOUS_ACCOUNT:
            memory_budget, cpu_budget = self._tenant_budgets
        elif route.is_public:
            memory_budget, cpu_budget = self._anonymous_budgets
        else:
            raise HttpError(401, "the Authorization header must be 'Bearer <valid API key>'")
        body_size_bytes = _check_body_headers(request, route) if route.max_body_size_bytes else 0
        with Reservation(memory_budget, account.tenant_id) as reservation:
            reservation.add_bytes(route.memory_bytes + _BODY_COPY_COUNT * body_size_bytes)
            body = await _read_body(request, body_size_bytes) if body_size_bytes else b""
            call = Call(request, account, cpu_budget, reservation, arguments, body)
            return await route.handle_call(call)


def _compile_template(path: str) -> re.Pattern[str]:
    """A request ID takes the rest of the path, because some encoders leave "/" unescaped."""
    return re.compile(re.sub(r"{\w+}", "([^/]+)", path.replace("{request_id}", "(.*)")))


def _build_size_error(max_size_bytes: int) -> HttpError:
    return HttpError(413, f"the body must have at most {max_size_bytes} bytes")


def _check_body_headers(request: web.BaseRequest, route: Route) -> int:
    """Return an upper bound on the size of the body."""
    if request.headers.get("Content-Encoding", "identity").lower() != "identity":
        raise HttpError(415, "the body must not be compressed", {"Accept-Encoding": "identity"})
    size_bytes = request.content_length
    if size_bytes is None:
        return route.max_body_size_bytes
    if size_bytes > route.max_body_size_bytes:
        raise _build_size_error(route.max_body_size_bytes)
    return size_bytes


async def _read_body(request: web.BaseRequest, max_size_bytes: int) -> bytes:
    content = request.content
    if content.is_eof() and content.total_bytes <= max_size_bytes:
        return content.read_nowait()
    if request.headers.get("Expect", "").lower() == "100-continue" and request.transport:
        request.transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")
    body = bytearray()
    try:
        async with asyncio.timeout(_BODY_TIMEOUT_S):
            while chunk := await content.readany():
                body += chunk
                if len(body) > max_size_bytes:
                    raise _build_size_error(max_size_bytes)
    except TimeoutError:
        raise HttpError(408, f"the body did not arrive within {_BODY_TIMEOUT_S:g} s") from None
    except (web.RequestPayloadError, HttpProcessingError):
        raise HttpError(400, "the body has an invalid transfer encoding") from None
    return bytes(body)
