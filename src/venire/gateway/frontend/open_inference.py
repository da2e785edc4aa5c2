"""Routes of the Open Inference Protocol v2, for clients such as tritonclient."""

import asyncio
import secrets
from importlib.metadata import version
from typing import Final

import msgspec
from aiohttp import web

from venire.gateway.errors import UnavailableError
from venire.gateway.frontend.calls import (
    JSON_TYPE,
    Call,
    Route,
    build_json_response,
    parse_integer,
    write_chunk,
)
from venire.gateway.frontend.inference import BULK_SLICE_SIZE, admit_submission
from venire.gateway.frontend.problems import HttpError
from venire.gateway.frontend.tensors import (
    InferenceRequest,
    InferenceResponse,
    Tensor,
    decode_inference_request,
)
from venire.gateway.requests import Query, RequestService
from venire.protocol import api
from venire.protocol.limits import DEFAULT_DEADLINE_MS

# The name stands for whichever model the policy assigns to new requests.
_MODEL_NAME: Final = "venire"
_MODEL_PATH: Final = f"/v2/models/{_MODEL_NAME}"
_JSON_SIZE_HEADER: Final = "Inference-Header-Content-Length"
# A larger tensor gets the default deadline of a bulk call.
_MAX_INTERACTIVE_COUNT: Final = 64
# The response is assembled in memory: about three copies of each certificate.
_ITEM_MEMORY_BYTES: Final = 16 * 1024


class ServerMetadata(msgspec.Struct):
    name: str
    version: str
    extensions: list[str]


class ModelMetadata(msgspec.Struct):
    name: str
    platform: str
    inputs: list[Tensor]
    outputs: list[Tensor]


class ModelReadiness(msgspec.Struct):
    name: str
    ready: bool


class OpenInferenceRoutes:
    def __init__(self, requests: RequestService) -> None:
        self._requests = requests
        self._server_metadata = ServerMetadata("venire", version("venire"), ["binary_tensor_data"])

    def list_routes(self) -> list[Route]:
        return [
            Route(
                "POST",
                f"{_MODEL_PATH}/infer",
                self._infer_tensor,
                "Submit a tensor of texts and wait until all are certified",
                body_type=InferenceRequest,
                max_body_size_bytes=api.MAX_BULK_BODY_SIZE_BYTES,
                response_type=InferenceResponse,
            ),
            *(
                Route("GET", path, handle_call, summary, is_public=True, response_type=body_type)
                for path, handle_call, summary, body_type in (
                    ("/v2", self._describe_server, "Describe the server", ServerMetadata),
                    (_MODEL_PATH, self._describe_model, "Describe the tensors", ModelMetadata),
                    (f"{_MODEL_PATH}/ready", self._check_model, "Check readiness", ModelReadiness),
                )
            ),
        ]

    async def _describe_server(self, call: Call) -> web.Response:
        return build_json_response(self._server_metadata)

    async def _describe_model(self, call: Call) -> web.Response:
        outputs = [
            Tensor("label", "BYTES", [-1]),
            Tensor("logits", "INT32", [-1, -1]),
            Tensor("reply", "BYTES", [-1]),
        ]
        inputs = [Tensor("text", "BYTES", [-1])]
        return build_json_response(ModelMetadata(_MODEL_NAME, "venire", inputs, outputs))

    async def _check_model(self, call: Call) -> web.Response:
        if error := self._requests.find_readiness_error():
            raise UnavailableError(error)
        return build_json_response(ModelReadiness(_MODEL_NAME, True))

    async def _infer_tensor(self, call: Call) -> web.StreamResponse:
        size_bytes = len(call.body)
        json_size_bytes = parse_integer(
            call.request.headers, _JSON_SIZE_HEADER, default=size_bytes, maximum=size_bytes
        )
        async with call.cpu_budget.acquire_slice():
            request, inputs = decode_inference_request(call.body, json_size_bytes)
        call.reservation.add_bytes(len(inputs["text"]) * _ITEM_MEMORY_BYTES)
        call_id = request.id or secrets.token_hex(16)
        queries: list[Query] = []
        is_bulk = len(inputs["text"]) > _MAX_INTERACTIVE_COUNT
        deadline_ms = api.DEFAULT_BULK_DEADLINE_MS if is_bulk else DEFAULT_DEADLINE_MS
        for submission in _build_submissions(inputs, call_id, request.parameters.deadline_ms):
            queries.append(admit_submission(self._requests, call.account, submission, deadline_ms))
            if len(queries) % BULK_SLICE_SIZE == 0:
                await asyncio.sleep(0)
        is_binary = request.select_outputs()
        outputs = [t for t in await self._collect_outputs(queries) if t.name in is_binary]
        binary_parts = [tensor.take_binary_data() for tensor in outputs if is_binary[tensor.name]]
        header = msgspec.json.encode(InferenceResponse(_MODEL_NAME, call_id, outputs))
        response = web.StreamResponse()
        response.content_length = len(header) + sum(map(len, binary_parts))
        if binary_parts:
            response.headers[_JSON_SIZE_HEADER] = str(len(header))
        else:
            response.content_type = JSON_TYPE
        # Writing here keeps the reservation until a slow client has read the response.
        await response.prepare(call.request)
        await write_chunk(response, b"".join([header, *binary_parts]))
        return response

    async def _collect_outputs(self, queries: list[Query]) -> list[Tensor]:
        labels: list[str] = []
        logits: list[int] = []
        replies: list[str] = []
        for query in queries:
            reply = await self._requests.wait_for_reply(query, wait_ms=None)
            # The protocol has no status for a result that is pending or refused.
            if reply.status == "pending":
                raise UnavailableError(f"request {query.request_id!r} is still pending")
            if reply.output is None:
                detail = f"request {query.request_id!r} was refused at its deadline; use a new ID"
                raise HttpError(504, detail)
            labels.append(reply.output.label or "")
            logits += reply.output.logits
            replies.append(msgspec.json.encode(reply).decode())
            if len(logits) != len(labels) * len(reply.output.logits):
                raise HttpError(409, "the request IDs are bound to models with different labels")
            if len(labels) % BULK_SLICE_SIZE == 0:
                await asyncio.sleep(0)
        return [
            Tensor("label", "BYTES", [len(labels)], labels),
            Tensor("logits", "INT32", [len(labels), len(logits) // len(labels)], logits),
            Tensor("reply", "BYTES", [len(labels)], replies),
        ]


def _build_submissions(
    inputs: dict[str, list[str]], call_id: str, deadline_ms: int | None
) -> list[api.Submission]:
    """Check every element first, so that an invalid call admits none."""
    api.check_request_id(call_id)
    texts = inputs["text"]
    request_ids = inputs.get("request_id") or (
        [call_id] if len(texts) == 1 else [f"{call_id}/{index}" for index in range(len(texts))]
    )
    submissions = [
        api.Submission(request_id, text, deadline_ms)
        for request_id, text in zip(request_ids, texts, strict=True)
    ]
    for submission in submissions:
        submission.check_limits()
    return submissions
