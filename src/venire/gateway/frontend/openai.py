"""The routes that OpenAI's clients call: the list of models, and embeddings."""

import asyncio
import re
import struct
from typing import Annotated, Any, Final, Literal

import msgspec
from aiohttp import web
from msgspec import Meta, Struct

from venire.gateway.frontend import batches, calls
from venire.gateway.frontend.backend import Backend
from venire.gateway.frontend.calls import Call, Route
from venire.gateway.frontend.requests import RequestClient
from venire.protocol import api
from venire.protocol.certificate import Reply

_MAX_INPUT_COUNT: Final = 2_048  # OpenAI's limit.
# Embeddings that a call encodes before it yields to the loop: about 2 ms of work.
_SLICE_SIZE: Final = 64
# It cannot match inside a string, whose quotation marks are escaped.
_TOKEN_INPUT_PATTERN: Final = re.compile(rb'"input"\s{0,80}:\s{0,80}\[\s{0,80}[\[\d]')


class EmbeddingRequest(Struct, frozen=True):
    model: str
    input: str | Annotated[list[str], Meta(min_length=1, max_length=_MAX_INPUT_COUNT)]
    encoding_format: Literal["float", "base64"] | None = None
    dimensions: int | None = None
    # Extensions. Several texts get the IDs `<request_id>/<index>`, and the default is derived.
    request_id: str | None = None
    deadline_ms: int | None = None
    include_replies: bool = False
    truncate: bool = False


class Embedding(Struct, frozen=True, tag_field="object", tag="embedding", omit_defaults=True):
    index: int
    embedding: tuple[float, ...] | bytes  # The bytes are little-endian float32 values.
    request_id: str
    reply: Reply | msgspec.UnsetType = msgspec.UNSET


class TokenUsage(Struct, frozen=True):
    prompt_tokens: int
    total_tokens: int


class EmbeddingList(Struct, frozen=True, tag_field="object", tag="list"):
    model: str
    data: list[Embedding]
    usage: TokenUsage


_REQUEST_DECODER: Final = msgspec.json.Decoder(EmbeddingRequest)


class OpenAiRoutes:
    def __init__(self, backend: Backend, requests: RequestClient) -> None:
        self._backend = backend
        self._requests = requests

    def list_routes(self) -> list[Route]:
        return [
            calls.create_probe_route(
                "/v1/models", self._list_models, "List the models", api.ModelList, uses_api_key=True
            ),
            calls.create_probe_route(
                "/v1/models/{model}",
                self._describe_model,
                "Describe a model",
                api.ModelDescription,
                uses_api_key=True,
            ),
            Route(
                "POST",
                "/v1/embeddings",
                self._create_embeddings,
                "Submit texts to an embedding model and wait until all are certified",
                body_type=EmbeddingRequest,
                max_body_size_bytes=batches.MAX_BODY_SIZE_BYTES,
                response_type=EmbeddingList,
            ),
        ]

    async def _list_models(self, call: Call) -> web.Response:
        models = self._backend.models
        descriptions = [models.describe_model(key, call.tenant) for key in models.manifests]
        return calls.build_json_response(api.ModelList(descriptions))

    async def _describe_model(self, call: Call) -> web.Response:
        models = self._backend.models
        model_id = batches.find_addressed_model(models, call.path_arguments[0], call)
        return calls.build_json_response(models.describe_model(model_id, call.tenant))

    async def _create_embeddings(self, call: Call) -> web.StreamResponse:
        async with call.cpu_budget.acquire_slice(is_busy=False):
            if _TOKEN_INPUT_PATTERN.search(call.body):
                raise api.InvalidRequestError(
                    "input must be a text or a list of texts, not token IDs; "
                    "with LangChain, pass check_embedding_ctx_length=False"
                )
            request = calls.decode_body(_REQUEST_DECODER, call.body)
        models = self._backend.models
        texts = [request.input] if isinstance(request.input, str) else request.input
        call_id = request.request_id
        request_ids = batches.expand_call_id(call_id, len(texts)) if call_id else None
        batch = batches.TextBatch(
            texts, request.model, request.deadline_ms, request_ids, truncate=request.truncate
        )
        manifest = await batches.find_batch_manifest(self._requests, models, call, batch)
        if not (manifest.profile and manifest.is_embedding):
            raise api.InvalidRequestError(f"the model {request.model!r} returns no embeddings")
        if request.dimensions not in (None, manifest.profile.output_count):
            raise api.InvalidRequestError(
                f"dimensions={request.dimensions}, expected {manifest.profile.output_count}"
            )
        results = await batches.certify_texts(self._requests, models, call, batch, manifest)
        token_count = sum(result.output.token_count or 0 for result in results)
        embeddings: list[Any] = []  # Each is an encoded `Embedding`.
        for index, result in enumerate(results):
            embedding = _build_embedding(request, index, result)
            embeddings.append(msgspec.Raw(msgspec.json.encode(embedding)))
            if index % _SLICE_SIZE == _SLICE_SIZE - 1:
                await asyncio.sleep(0)
        document = EmbeddingList(request.model, embeddings, TokenUsage(token_count, token_count))
        return await calls.send_json(call, calls.encode_line(document))


def _build_embedding(
    request: EmbeddingRequest, index: int, result: batches.CertifiedText
) -> Embedding:
    values = result.output.embedding
    is_binary = request.encoding_format == "base64"
    return Embedding(
        index,
        struct.pack(f"<{len(values)}f", *values) if is_binary else values,
        result.reply.request_id,
        result.reply if request.include_replies else msgspec.UNSET,
    )
