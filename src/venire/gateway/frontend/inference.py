"""Routes that submit and read requests, singly or in bulk."""

from collections.abc import AsyncGenerator
from contextlib import aclosing
from typing import Final
from urllib.parse import parse_qs, unquote

import msgspec
from aiohttp import web
from aiohttp.http import RawRequestMessage

from venire.errors import VenireError
from venire.feed.calls import Failure
from venire.gateway.frontend import calls
from venire.gateway.frontend.calls import Call, Route
from venire.gateway.frontend.problems import build_problem, get_error_status
from venire.gateway.frontend.requests import RequestClient
from venire.gateway.monitoring.response_counts import ResponseCounter
from venire.protocol import api
from venire.protocol.api import BulkSubmission, InvalidRequestError, Problem, Submission
from venire.protocol.certificate import Reply
from venire.protocol.limits import MAX_DEADLINE_MS, MAX_TEXT_SIZE_BYTES
from venire.tenancy.tenants import Tenant

# A JSON escape takes up to 6 bytes for each byte of text.
MAX_SUBMISSION_SIZE_BYTES: Final = 6 * MAX_TEXT_SIZE_BYTES + 4096
_BULK_ITEM_MEMORY_BYTES: Final = 4096

_SUBMISSION_DECODER: Final = msgspec.json.Decoder(Submission)
_BULK_DECODER: Final = msgspec.json.Decoder(BulkSubmission)


class InferenceRoutes:
    def __init__(self, requests: RequestClient, response_counter: ResponseCounter) -> None:
        self._requests = requests
        self._response_counter = response_counter

    def list_routes(self) -> list[Route]:
        return [
            Route(
                "POST",
                "/v1/requests",
                self._submit_request,
                "Submit one request and wait for its outcome, or with `Prefer: respond-async` "
                "for its acknowledgment",
                body_type=Submission,
                max_body_size_bytes=MAX_SUBMISSION_SIZE_BYTES,
                response_type=Reply,
                statuses=(200, 202),
                find_rejection=self._find_rejection,
            ),
            Route(
                "GET",
                "/v1/requests/{request_id}",
                self._read_request,
                "Read the state of a request",
                response_type=Reply,
                parameters=(("wait_ms", "How long to wait for the outcome. The default is 0."),),
                statuses=(200, 202),
            ),
            Route(
                "DELETE",
                "/v1/requests/{request_id}",
                self._erase_request,
                "Erase the text and output of a request at every replica. Its ID stays bound",
                required_parameters=(("request_id", "The path may be empty, or else equal."),),
                statuses=(204,),
            ),
            Route(
                "POST",
                "/v1/bulk",
                self._submit_bulk,
                "Submit many requests and stream one line for each, in order of completion",
                body_type=BulkSubmission,
                max_body_size_bytes=api.MAX_BULK_BODY_SIZE_BYTES,
                response_type=(Reply, Problem),
                content_type=calls.NDJSON_TYPE,
            ),
        ]

    def _find_rejection(
        self, tenant: Tenant, message: RawRequestMessage, body: bytes
    ) -> Failure | None:
        """Return the 429 of a valid submission whose flow is throttled."""
        try:
            submission = calls.decode_body(_SUBMISSION_DECODER, body)
            submission.check_limits()
        except InvalidRequestError:
            return None
        wait_ms = _parse_wait_preference(message)
        return self._requests.find_rejection(tenant, submission, wait_ms=wait_ms)

    async def _submit_request(self, call: Call) -> web.Response:
        submission = calls.decode_body(_SUBMISSION_DECODER, call.body)
        wait_ms = _parse_wait_preference(call.request)
        reply = await self._requests.submit_request(call.tenant, submission, wait_ms=wait_ms)
        return _build_reply_response(reply)

    async def _read_request(self, call: Call) -> web.Response:
        request_id = _parse_request_id(call)
        wait_ms = calls.parse_integer(
            call.request.query, "wait_ms", default=0, maximum=MAX_DEADLINE_MS
        )
        reply = await self._requests.read_reply(call.tenant, request_id, wait_ms=wait_ms)
        return _build_reply_response(reply)

    async def _erase_request(self, call: Call) -> web.Response:
        if "request_id" not in call.request.query:
            raise InvalidRequestError(
                "a DELETE must name its request in the query, because a proxy may change the path: "
                "use DELETE /v1/requests/?request_id=ID"
            )
        await self._requests.erase_request(call.tenant, _parse_request_id(call))
        return web.Response(status=204)

    async def _submit_bulk(self, call: Call) -> web.StreamResponse:
        async with call.cpu_budget.acquire_slice(is_busy=False):
            submissions = calls.decode_body(_BULK_DECODER, call.body).requests
        call.reservation.add_bytes(size_bytes := len(submissions) * _BULK_ITEM_MEMORY_BYTES)
        lines = self._generate_lines(call, submissions)
        return await calls.stream_lines(call, lines, compressible_size_bytes=size_bytes)

    async def _generate_lines(
        self, call: Call, submissions: list[Submission]
    ) -> AsyncGenerator[bytes, None]:
        def encode_result(index: int, result: Reply | VenireError) -> bytes:
            if isinstance(result, Reply):
                return calls.encode_line(result)
            problem = build_problem(get_error_status(result), str(result))
            self._response_counter.add_response(problem.status, is_tenant_call=True)
            request_id = submissions[index].request_id
            return calls.encode_line(
                msgspec.structs.replace(problem, index=index, request_id=request_id)
            )

        chunks = self._requests.submit_requests(
            call.tenant,
            submissions,
            wait_ms=_parse_wait_preference(call.request),
            is_bulk=True,
            is_atomic=False,
        )
        async with aclosing(chunks):
            async for results in chunks:
                yield b"".join([encode_result(*item) for item in results])


def _parse_request_id(call: Call) -> str:
    """A proxy may decode a path, merge its slashes and resolve its dots, but keeps the query."""
    (path_argument,) = call.path_arguments
    try:
        path_id = unquote(path_argument, errors="strict")
        query = parse_qs(
            call.request.rel_url.raw_query_string, keep_blank_values=True, errors="strict"
        )
    except UnicodeError:
        raise InvalidRequestError("request_id must be percent-encoded UTF-8") from None
    request_id, *other_ids = query.get("request_id", [path_id])
    if other_ids or path_id not in ("", request_id):
        raise InvalidRequestError("the path and the query must not name different request IDs")
    api.check_request_id(request_id)
    return request_id


def _parse_wait_preference(request: web.BaseRequest | RawRequestMessage) -> int | None:
    preferences = ",".join(request.headers.getall("Prefer", ()))
    return 0 if "respond-async" in preferences.lower() else None


def _build_reply_response(reply: Reply) -> web.Response:
    return calls.build_json_response(reply, 202 if reply.status == "pending" else 200)
