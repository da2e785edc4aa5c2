"""Matches a request to its route, authenticates it and reads its body within the limits."""

import asyncio
import re
from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import Final, TypeAlias

from aiohttp import web
from aiohttp.http import HttpProcessingError, RawRequestMessage

from venire.cpu_budget import CpuBudget
from venire.errors import VenireError
from venire.gateway.frontend.backend import Backend
from venire.gateway.frontend.calls import NDJSON_TYPE, Call, Route
from venire.gateway.frontend.memory_budget import MemoryBudget, Reservation
from venire.gateway.frontend.problems import (
    HttpError,
    build_error_response,
    encode_rejection,
)
from venire.gateway.monitoring.response_counts import ResponseCounter

# Per frontend. One tenant can reserve half: about 8,000 waiting requests or 100,000 bulk items.
_TENANT_MEMORY_BYTES: Final = 1024 * 1024 * 1024
_ANONYMOUS_MEMORY_BYTES: Final = 32 * 1024 * 1024
# A body is held as bytes, as decoded strings and as UTF-8 texts.
_BODY_COPY_COUNT: Final = 3
_BODY_TIMEOUT_S: Final = 30.0

# Takes the caller's tenant ID, which is empty without an API key, and whether it reserves memory.
_ConnectionUpdater: TypeAlias = Callable[[bytes, bool], None]


class Router:
    def __init__(
        self, routes: Iterable[Route], backend: Backend, response_counter: ResponseCounter
    ) -> None:
        self.throttle = backend.throttle
        self._backend = backend
        self._response_counter = response_counter
        self._cpu_budgets: defaultdict[bytes, CpuBudget] = defaultdict(CpuBudget)
        self._tenant_budget = MemoryBudget(_TENANT_MEMORY_BYTES)
        # By path, so that anonymous callers of one route cannot exclude those of another.
        self._anonymous_budgets: defaultdict[str, MemoryBudget] = defaultdict(
            lambda: MemoryBudget(_ANONYMOUS_MEMORY_BYTES)
        )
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

    async def handle_request(
        self, request: web.BaseRequest, update_connection: _ConnectionUpdater
    ) -> web.StreamResponse:
        # The raw path is never normalized, so "%2F" and ".." stay part of a request ID.
        path = request.rel_url.raw_path
        is_tenant_call = False
        try:
            route, arguments = self._match_route(request.method, path)
            is_tenant_call = not route.is_public
            response = await self._call_route(request, route, arguments, update_connection)
        except VenireError as error:
            if request.writer.output_size:
                raise
            # A frame that holds the error would form a cycle with its traceback. In an overload,
            # collecting those paused the loop for hundreds of milliseconds.
            response = build_error_response(error.with_traceback(None), path)
        self._response_counter.add_response(response.status, is_tenant_call=is_tenant_call)
        return response

    def reject_early(self, message: RawRequestMessage, body: bytes) -> tuple[bytes, bytes] | None:
        """Return the tenant ID and the encoded 429 of a request that needs no handler."""
        route = self._static_routes.get(message.path, {}).get(message.method)
        if route is None or route.find_rejection is None or len(body) > route.max_body_size_bytes:
            return None
        authorization = message.headers.get("Authorization", "")
        tenant, _, error = self._backend.authenticator.identify_caller(authorization)
        if error or not (failure := route.find_rejection(tenant, message, body)):
            return None
        self._response_counter.add_response(failure.http_status, is_tenant_call=True)
        return tenant.tenant_id, encode_rejection(failure.detail, failure.retry_after_s)

    def identify_tenant(self, authorization: str) -> bytes:
        """Return an empty tenant ID unless `authorization` has a valid API key."""
        return self._backend.authenticator.identify_caller(authorization).tenant.tenant_id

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
        self,
        request: web.BaseRequest,
        route: Route,
        arguments: tuple[str, ...],
        update_connection: _ConnectionUpdater,
    ) -> web.StreamResponse:
        authorization = request.headers.get("Authorization", "")
        tenant, is_auditor, error = self._backend.authenticator.identify_caller(authorization)
        if error is None:
            budget = self._tenant_budget
        # A key that is invalid, or cannot be checked, must not get the anonymous caller's content.
        elif route.is_public and not (authorization and route.uses_api_key):
            budget = self._anonymous_budgets[route.path]
        else:
            raise error
        update_connection(tenant.tenant_id, route.memory_bytes > 0)
        max_size_bytes = _check_body_headers(request, route) if route.max_body_size_bytes else 0
        with Reservation(budget, tenant.tenant_id, request.transport) as reservation:
            reservation.add_bytes(route.memory_bytes)
            is_uploading = error is None and not request.content.is_eof()
            body = await _read_body(request, max_size_bytes, reservation) if max_size_bytes else b""
            # The key may have been revoked during the upload.
            if is_uploading and (
                error := self._backend.authenticator.identify_caller(authorization).error
            ):
                raise error
            cpu_budget = self._cpu_budgets[tenant.tenant_id]
            call = Call(request, tenant, is_auditor, cpu_budget, reservation, arguments, body)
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


async def _read_body(
    request: web.BaseRequest, max_size_bytes: int, reservation: Reservation
) -> bytes:
    """Reserve memory as the body arrives, so that a declared length costs nothing."""
    content = request.content
    if content.is_eof() and content.total_bytes <= max_size_bytes:
        reservation.add_bytes(_BODY_COPY_COUNT * content.total_bytes)
        return content.read_nowait()
    if request.headers.get("Expect", "").lower() == "100-continue" and request.transport:
        request.transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")
    body = bytearray()
    try:
        async with asyncio.timeout(_BODY_TIMEOUT_S):
            with reservation.wait_for_client():
                while chunk := await content.readany():
                    if len(body) + len(chunk) > max_size_bytes:
                        raise _build_size_error(max_size_bytes)
                    reservation.add_bytes(_BODY_COPY_COUNT * len(chunk))
                    body += chunk
    except TimeoutError:
        raise HttpError(408, f"the body did not arrive within {_BODY_TIMEOUT_S:g} s") from None
    except (web.RequestPayloadError, HttpProcessingError):
        raise HttpError(400, "the body has an invalid transfer encoding") from None
    return bytes(body)
