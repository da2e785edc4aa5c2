"""Maps errors to RFC 9457 responses."""

import time
from email.utils import formatdate
from functools import lru_cache
from http import HTTPStatus
from typing import Final, TypeAlias

import msgspec
from aiohttp import web

from venire.errors import VenireError
from venire.gateway import errors
from venire.protocol.api import InvalidRequestError, Problem

_Headers: TypeAlias = tuple[tuple[str, str], ...]

_PROBLEM_TYPE: Final = "application/problem+json"
_STATUSES: Final[dict[type[VenireError], int]] = {
    InvalidRequestError: 400,
    errors.UnknownRequestError: 404,
    errors.ConflictError: 409,
    errors.PrunedError: 410,
    errors.OverloadedError: 429,
}
_DEFAULT_HEADERS: Final = {
    401: {"WWW-Authenticate": "Bearer"},
    429: {"Retry-After": "1"},
    503: {"Retry-After": "1"},
}


class HttpError(VenireError):
    def __init__(self, status: int, detail: str, headers: dict[str, str] | None = None) -> None:
        super().__init__(detail)
        self.status = status
        self.headers = headers


def get_error_status(error: VenireError) -> int:
    """Any error without a status of its own leaves the request's state unknown, which is 503."""
    return error.status if isinstance(error, HttpError) else _STATUSES.get(type(error), 503)


def build_problem(status: int, detail: str) -> Problem:
    title = HTTPStatus(status).phrase
    return Problem(type="about:blank", title=title, status=status, detail=detail)


def build_error_response(error: VenireError, *, has_error_member: bool = False) -> web.Response:
    status = get_error_status(error)
    return web.Response(
        status=status,
        body=_encode_problem(status, str(error), has_error_member),
        headers=_get_headers(error, status),
        content_type=_PROBLEM_TYPE,
    )


def encode_error_response(error: VenireError) -> bytes:
    """Return what `build_error_response` sends on a persistent HTTP/1.1 connection."""
    status = get_error_status(error)
    return _encode_response(status, str(error), _get_headers(error, status), int(time.time()))


def _get_headers(error: VenireError, status: int) -> _Headers:
    headers = error.headers if isinstance(error, HttpError) else None
    return tuple((headers or _DEFAULT_HEADERS.get(status, {})).items())


@lru_cache(maxsize=64)
def _encode_response(status: int, detail: str, headers: _Headers, time_s: int) -> bytes:
    body = _encode_problem(status, detail, False)
    lines = [
        f"HTTP/1.1 {status} {HTTPStatus(status).phrase}",
        *map(": ".join, headers),
        f"Content-Type: {_PROBLEM_TYPE}",
        f"Content-Length: {len(body)}",
        f"Date: {formatdate(time_s, usegmt=True)}",
    ]
    return "\r\n".join([*lines, "", ""]).encode() + body


@lru_cache(maxsize=64)
def _encode_problem(status: int, detail: str, has_error_member: bool) -> bytes:
    problem = build_problem(status, detail)
    if has_error_member:
        problem = msgspec.structs.replace(problem, error=detail)
    return msgspec.json.encode(problem) + b"\n"
