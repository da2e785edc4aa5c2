"""The routes that OpenAI's clients call: the list of models, and embeddings."""

import secrets
import struct
from typing import Annotated, Final, Literal

import msgspec
from aiohttp import web
from msgspec import Meta, Struct

from venire.gateway.frontend import batches, calls
from venire.gateway.frontend.backend import Backend
from venire.gateway.frontend.calls import Call, Route
from venire.gateway.frontend.requests import RequestClient
from venire.protocol import api


class EmbeddingRequest(Struct, frozen=True):
    model: str
    # Token IDs are decoded only so that the error can name them.
    input: (
        str
        | Annotated[
            list[str | int | list[int]], Meta(min_length=1, max_length=api.MAX_BULK_REQUEST_COUNT)
        ]
    )
    encoding_format: Literal["float", "base64"] | None = None
    dimensions: int | None = None
    # Extensions. Several texts get the IDs `<request_id>/<index>`, and the default is random.
    request_id: str | None = None
    deadline_ms: int | None = None
    include_replies: bool = False


class Embedding(Struct, frozen=True, tag_field="object", tag="embedding", omit_defaults=True):
    index: int
    embedding: tuple[float, ...] | bytes  # The bytes are little-endian float32 values.
    request_id: str
    reply: msgspec.Raw | msgspec.UnsetType = msgspec.UNSET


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
                max_body_size_bytes=api.MAX_BULK_BODY_SIZE_BYTES,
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
            request = calls.decode_body(_REQUEST_DECODER, call.body)
        models = self._backend.models
        manifest = models.manifests[batches.find_addressed_model(models, request.model, call)]
        if not (manifest.profile and manifest.is_embedding):
            raise api.InvalidRequestError(f"the model {request.model!r} returns no embeddings")
        if request.dimensions not in (None, manifest.profile.output_count):
            raise api.InvalidRequestError(
                f"dimensions={request.dimensions}, expected {manifest.profile.output_count}"
            )
        inputs = [request.input] if isinstance(request.input, str) else request.input
        texts = [value for value in inputs if isinstance(value, str)]
        if len(texts) < len(inputs):
            raise api.InvalidRequestError("input must be a text or a list of texts, not token IDs")
        call_id = request.request_id or secrets.token_hex(16)
        request_ids = batches.derive_request_ids(call_id, len(texts))
        submissions = [
            api.Submission(request_id, text, request.deadline_ms, request.model)
            for request_id, text in zip(request_ids, texts, strict=True)
        ]
        results = await batches.certify_texts(self._requests, call, manifest, submissions)
        token_count = sum(result.output.token_count or 0 for result in results)
        embeddings = [_build_embedding(request, *item) for item in enumerate(results)]
        document = EmbeddingList(request.model, embeddings, TokenUsage(token_count, token_count))
        return await calls.send_body(
            call, calls.encode_line(document), {"Content-Type": calls.JSON_TYPE}
        )


def _build_embedding(
    request: EmbeddingRequest, index: int, result: batches.CertifiedText
) -> Embedding:
    values = result.output.embedding
    is_binary = request.encoding_format == "base64"
    return Embedding(
        index,
        struct.pack(f"<{len(values)}f", *values) if is_binary else values,
        result.request_id,
        msgspec.Raw(result.reply_json) if request.include_replies else msgspec.UNSET,
    )
