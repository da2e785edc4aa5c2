"""What a route handler receives, and how it decodes input and encodes output."""

import asyncio
from collections.abc import AsyncGenerator, Awaitable, Callable, Mapping
from contextlib import aclosing
from typing import Final, NamedTuple, TypeVar

import msgspec
from aiohttp import web
from aiohttp.http import RawRequestMessage

from venire.cpu_budget import CpuBudget
from venire.feed.calls import Failure
from venire.gateway.frontend import compression
from venire.gateway.frontend.memory_budget import Reservation
from venire.protocol.api import InvalidRequestError
from venire.tenancy.tenants import Tenant

Body = TypeVar("Body")

JSON_TYPE: Final = "application/json"
NDJSON_TYPE: Final = "application/x-ndjson"

_WRITE_TIMEOUT_S: Final = 30.0
_CHUNK_SIZE_BYTES: Final = 1024 * 1024
# A decoder's message can quote a field name of any length.
_MAX_DETAIL_LENGTH: Final = 200
# msgspec checks an array's length only after building it, which for 1 MiB of empty arrays would
# block the loop for about 50 ms. The largest valid body has about 3,000 values.
_MAX_VALUE_COUNT: Final = 8_000
_ENCODER: Final = msgspec.json.Encoder()


class Call(NamedTuple):
    request: web.BaseRequest
    tenant: Tenant
    is_auditor: bool
    cpu_budget: CpuBudget
    reservation: Reservation
    path_arguments: tuple[str, ...]  # Still percent-encoded.
    body: bytes


class Route(NamedTuple):
    """A route and its description, from which the OpenAPI document is generated."""

    method: str
    path: str
    handle_call: Callable[[Call], Awaitable[web.StreamResponse]]
    summary: str
    is_public: bool = False
    body_type: object = None
    max_body_size_bytes: int = 0
    # Held while a call is in progress, apart from its body. The default covers a TLS connection.
    memory_bytes: int = 64 * 1024
    response_type: object = str
    content_type: str = JSON_TYPE
    # Integer query parameters, as (name, description).
    parameters: tuple[tuple[str, str], ...] = ()
    # Required string query parameters, in the same form.
    required_parameters: tuple[tuple[str, str], ...] = ()
    statuses: tuple[int, ...] = (200,)
    # Whether the response of a public route depends on the caller's API key, if there is one.
    uses_api_key: bool = False
    # Takes a complete request's body, and returns its 429 if that is known without the handler.
    find_rejection: Callable[[Tenant, RawRequestMessage, bytes], Failure | None] | None = None


def create_probe_route(
    path: str,
    handle_call: Callable[[Call], Awaitable[web.StreamResponse]],
    summary: str,
    response_type: object,
    content_type: str = JSON_TYPE,
    *,
    uses_api_key: bool = False,
) -> Route:
    """Return a public route with a small response. It reserves no memory, so it is never shed."""
    return Route(
        "GET",
        path,
        handle_call,
        summary,
        is_public=True,
        memory_bytes=0,
        response_type=response_type,
        content_type=content_type,
        uses_api_key=uses_api_key,
    )


def parse_integer(
    fields: Mapping[str, str], name: str, *, default: int, minimum: int = 0, maximum: int
) -> int:
    """Return the query parameter or header `name`."""
    text = fields.get(name)
    if text is None:
        return default
    if text.isdecimal() and len(text) < 20 and minimum <= int(text) <= maximum:
        return int(text)
    raise InvalidRequestError(f"{name} must be an integer between {minimum} and {maximum}")


def decode_body(decoder: msgspec.json.Decoder[Body], body: bytes) -> Body:
    if body.count(b",") > _MAX_VALUE_COUNT and _count_separators(body) > _MAX_VALUE_COUNT:
        raise InvalidRequestError(f"the JSON body has more than {_MAX_VALUE_COUNT} values")
    try:
        return decoder.decode(body.removeprefix(b"\xef\xbb\xbf"))
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise InvalidRequestError(f"invalid JSON body: {error}"[:_MAX_DETAIL_LENGTH]) from None


def _count_separators(body: bytes) -> int:
    """Count the commas outside strings. It overestimates only if `body` has too many strings."""
    unescaped = body.replace(b"\\\\", b"").replace(b'\\"', b"")
    parts = unescaped.split(b'"', 4 * _MAX_VALUE_COUNT)
    return b"".join(parts[::2]).count(b",")


def encode_line(value: object) -> bytes:
    return _ENCODER.encode_lines((value,))


def build_json_response(value: object, status: int = 200) -> web.Response:
    return web.Response(status=status, body=encode_line(value), content_type=JSON_TYPE)


async def stream_lines(
    call: Call, chunks: AsyncGenerator[bytes, None], *, compressible_size_bytes: int = 0
) -> web.StreamResponse:
    """With an estimate of its size, the response is compressed if the caller accepts that."""
    response = web.StreamResponse(headers={"Content-Type": NDJSON_TYPE})
    accept_encoding = call.request.headers.get("Accept-Encoding", "")
    if compressible_size_bytes and (encoding := compression.choose_encoding(accept_encoding)):
        response.headers["Content-Encoding"] = encoding
        chunks = compression.compress_chunks(
            chunks, encoding, size_bytes=compressible_size_bytes, reservation=call.reservation
        )
    async with aclosing(chunks):
        await response.prepare(call.request)
        async for chunk in chunks:
            await _write_chunk(call, response, chunk)
    return response


async def send_body(call: Call, body: bytes, headers: Mapping[str, str]) -> web.StreamResponse:
    """Write a large response, which keeps the call's reservation until the client has read it."""
    response = web.StreamResponse(headers=headers)
    response.content_length = len(body)
    await response.prepare(call.request)
    if call.request.method == "HEAD":
        return response
    for offset in range(0, len(body), _CHUNK_SIZE_BYTES):
        await _write_chunk(call, response, body[offset : offset + _CHUNK_SIZE_BYTES])
    return response


async def send_json(call: Call, body: bytes) -> web.StreamResponse:
    return await send_body(call, body, {"Content-Type": JSON_TYPE})


async def _write_chunk(call: Call, response: web.StreamResponse, chunk: bytes) -> None:
    try:
        async with asyncio.timeout(_WRITE_TIMEOUT_S):
            with call.reservation.wait_for_client():
                await response.write(chunk)
    except TimeoutError:
        raise ConnectionAbortedError("the client stopped reading") from None
