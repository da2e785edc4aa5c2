"""Maps errors to RFC 9457 responses."""

import time
from email.utils import formatdate
from functools import lru_cache
from http import HTTPStatus
from typing import Final

import msgspec
from aiohttp import web
from msgspec.structs import replace

from venire.errors import VenireError
from venire.feed import errors
from venire.protocol.api import InvalidRequestError, Problem

_PROBLEM_TYPE: Final = "application/problem+json"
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
    if isinstance(error, HttpError):
        return error.status
    if isinstance(error, errors.RequestError):
        return error.http_status
    return 400 if isinstance(error, InvalidRequestError) else 503


def build_problem(status: int, detail: str) -> Problem:
    title = HTTPStatus(status).phrase
    return Problem(type="about:blank", title=title, status=status, detail=detail)


def build_error_response(error: VenireError, path: str = "") -> web.Response:
    """`path` selects the members that the clients of another protocol read."""
    status, detail = get_error_status(error), str(error)
    problem = build_problem(status, detail)
    if path.startswith("/v2"):
        problem = replace(problem, error=detail, ready=False if path.endswith("/ready") else None)
    elif path.removeprefix("/v1") in ("/rerank", "/tokenize"):
        problem = replace(problem, error=detail)
    elif path.startswith(("/v1/embeddings", "/v1/models")):
        error_type = "invalid_request_error" if status < 500 else "server_error"
        problem = replace(problem, error={"message": detail, "type": error_type})
    headers = _DEFAULT_HEADERS.get(status)
    if isinstance(error, errors.OverloadedError):
        headers = {"Retry-After": str(error.retry_after_s)}
    elif isinstance(error, HttpError):
        headers = error.headers or headers
    body = msgspec.json.encode(problem) + b"\n"
    return web.Response(status=status, body=body, headers=headers, content_type=_PROBLEM_TYPE)


def encode_rejection(detail: str, retry_after_s: int) -> bytes:
    """Return the 429 of `build_error_response` as HTTP/1.1, for a connection that stays open."""
    return _encode_rejection(detail, retry_after_s, int(time.time()))


@lru_cache(64)
def _encode_rejection(detail: str, retry_after_s: int, time_s: int) -> bytes:
    response = build_error_response(errors.OverloadedError(detail, retry_after_s))
    body = response.body
    assert isinstance(body, bytes)
    headers = {
        **response.headers,
        "Content-Length": len(body),
        "Date": formatdate(time_s, usegmt=True),
    }
    lines = [f"HTTP/1.1 {response.status} {response.reason}"]
    lines += [f"{name}: {value}" for name, value in headers.items()]
    return "\r\n".join([*lines, "", ""]).encode() + body
