"""Routes that submit and read requests, singly or in bulk."""

import asyncio
from collections import Counter
from collections.abc import AsyncGenerator
from typing import Final, TypeAlias
from urllib.parse import unquote

import msgspec
from aiohttp import web

from venire.errors import VenireError
from venire.gateway.frontend import calls
from venire.gateway.frontend.authentication import Account
from venire.gateway.frontend.calls import Call, Route
from venire.gateway.frontend.problems import build_problem, get_error_status
from venire.gateway.requests import Query, RequestService
from venire.protocol import api
from venire.protocol.api import BulkSubmission, InvalidRequestError, Problem, Submission
from venire.protocol.certificate import Reply
from venire.protocol.limits import DEFAULT_DEADLINE_MS, MAX_DEADLINE_MS, MAX_TEXT_SIZE_BYTES
from venire.protocol.requests import compute_request_key

# A JSON escape takes up to 6 bytes for each byte of text.
MAX_SUBMISSION_SIZE_BYTES: Final = 6 * MAX_TEXT_SIZE_BYTES + 4096
# Items that a bulk call admits or encodes before it yields to the loop: about 1 ms of work.
BULK_SLICE_SIZE: Final = 24
_BULK_ITEM_MEMORY_BYTES: Final = 4096

_SUBMISSION_DECODER: Final = msgspec.json.Decoder(Submission)
_BULK_DECODER: Final = msgspec.json.Decoder(BulkSubmission)

_ItemTask: TypeAlias = asyncio.Task[Reply | Problem]


def admit_submission(
    requests: RequestService, account: Account, submission: Submission, default_deadline_ms: int
) -> Query:
    submission.check_limits()
    account.submission_limit.require_token()
    query = requests.admit_request(
        account.tenant_id,
        submission.request_id,
        submission.text.encode(),
        submission.deadline_ms or default_deadline_ms,
    )
    account.submission_limit.consume_token()
    return query


class InferenceRoutes:
    def __init__(self, requests: RequestService, response_counts: Counter[int]) -> None:
        self._requests = requests
        self._response_counts = response_counts

    def list_routes(self) -> list[Route]:
        return [
            Route(
                "POST",
                "/v1/requests",
                self._submit_request,
                "Submit one request and wait for its outcome, or with `Prefer: respond-async` "
                f"for its acknowledgment. A `{api.BATCH_HINT_HEADER}` response header says when "
                "this gateway starts its batches",
                body_type=Submission,
                max_body_size_bytes=MAX_SUBMISSION_SIZE_BYTES,
                check_admission=self._check_admission,
                response_type=Reply,
                statuses=(200, 202),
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

    def _check_admission(self, account: Account, body: bytes) -> None:
        submission = calls.decode_body(_SUBMISSION_DECODER, body)
        submission.check_limits()
        account.submission_limit.require_token()
        key = compute_request_key(account.tenant_id, submission.request_id)
        if not self._requests.is_known(key):
            deadline_ms = submission.deadline_ms or DEFAULT_DEADLINE_MS
            self._requests.require_capacity(account.tenant_id, deadline_ms)

    async def _submit_request(self, call: Call) -> web.Response:
        submission = calls.decode_body(_SUBMISSION_DECODER, call.body)
        query = admit_submission(self._requests, call.account, submission, DEFAULT_DEADLINE_MS)
        hint = self._requests.create_batch_hint()
        reply = await self._requests.wait_for_reply(query, wait_ms=_parse_wait_preference(call))
        response = _build_reply_response(reply)
        if hint:
            response.headers[api.BATCH_HINT_HEADER] = hint.format_header()
        return response

    async def _read_request(self, call: Call) -> web.Response:
        try:
            request_id = unquote(call.path_arguments[0], errors="strict")
        except UnicodeError:
            raise InvalidRequestError("request_id must be percent-encoded UTF-8") from None
        api.check_request_id(request_id)
        wait_ms = calls.parse_integer(
            call.request.query, "wait_ms", default=0, maximum=MAX_DEADLINE_MS
        )
        call.account.read_limit.consume_token()
        reply = await self._requests.read_reply(call.account.tenant_id, request_id, wait_ms=wait_ms)
        return _build_reply_response(reply)

    async def _submit_bulk(self, call: Call) -> web.StreamResponse:
        async with call.cpu_budget.acquire_slice():
            submissions = calls.decode_body(_BULK_DECODER, call.body).requests
        call.reservation.add_bytes(len(submissions) * _BULK_ITEM_MEMORY_BYTES)
        return await calls.stream_lines(call, self._generate_results(call, submissions))

    async def _generate_results(
        self, call: Call, submissions: list[Submission]
    ) -> AsyncGenerator[bytes, None]:
        wait_ms = _parse_wait_preference(call)
        unsent: set[_ItemTask] = set()
        finished: asyncio.Queue[_ItemTask] = asyncio.Queue()
        try:
            for index, submission in enumerate(submissions):
                task = asyncio.create_task(self._submit_item(call, index, submission, wait_ms))
                task.add_done_callback(finished.put_nowait)
                unsent.add(task)
                if len(unsent) % BULK_SLICE_SIZE == 0:
                    await asyncio.sleep(0)
            while unsent:
                tasks = [await finished.get()]
                while len(tasks) < BULK_SLICE_SIZE and not finished.empty():
                    tasks.append(finished.get_nowait())
                unsent.difference_update(tasks)
                yield b"".join([calls.encode_line(task.result()) for task in tasks])
                await asyncio.sleep(0)
        finally:
            for task in unsent:
                task.cancel()

    async def _submit_item(
        self, call: Call, index: int, submission: Submission, wait_ms: int | None
    ) -> Reply | Problem:
        try:
            query = admit_submission(
                self._requests, call.account, submission, api.DEFAULT_BULK_DEADLINE_MS
            )
            return await self._requests.wait_for_reply(query, wait_ms=wait_ms)
        except VenireError as error:
            problem = build_problem(get_error_status(error), str(error))
            self._response_counts[problem.status] += 1
            return msgspec.structs.replace(problem, index=index, request_id=submission.request_id)


def _parse_wait_preference(call: Call) -> int | None:
    preferences = ",".join(call.request.headers.getall("Prefer", ()))
    return 0 if "respond-async" in preferences.lower() else None


def _build_reply_response(reply: Reply) -> web.Response:
    return calls.build_json_response(reply, 202 if reply.status == "pending" else 200)
