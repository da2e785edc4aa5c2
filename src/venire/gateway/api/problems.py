"""Maps errors to RFC 9457 responses."""

from functools import lru_cache
from http import HTTPStatus
from typing import Final

import msgspec
from aiohttp import web

from venire.errors import VenireError
from venire.gateway import errors
from venire.protocol.api import InvalidRequestError, Problem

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
    headers = error.headers if isinstance(error, HttpError) else None
    return web.Response(
        status=status,
        body=_encode_problem(status, str(error), has_error_member),
        headers=headers or _DEFAULT_HEADERS.get(status),
        content_type="application/problem+json",
    )


@lru_cache(maxsize=64)
def _encode_problem(status: int, detail: str, has_error_member: bool) -> bytes:
    problem = build_problem(status, detail)
    if has_error_member:
        problem = msgspec.structs.replace(problem, error=detail)
    return msgspec.json.encode(problem) + b"\n"
