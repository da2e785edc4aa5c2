"""The routes that the clients of text-embeddings-inference call: rerank and tokenize."""

import math
from collections.abc import Callable
from pathlib import Path
from typing import Annotated, Final, Literal

import msgspec
from aiohttp import web
from msgspec import Meta, Struct

from venire.gateway.frontend import batches, calls
from venire.gateway.frontend.backend import Backend
from venire.gateway.frontend.calls import Call, Route
from venire.gateway.frontend.requests import RequestClient
from venire.gateway.frontend.tokenizers import Token, TokenizerCache
from venire.protocol import api
from venire.protocol.certificate import Reply
from venire.protocol.manifest import ModelManifest

# Those clients append a route's name to a base URL, which may be that of OpenAI's routes.
_PATH_PREFIXES: Final = ("/v1", "")
# A byte of text can become a token of 70 bytes, in three copies.
_MAX_TOKENIZE_SIZE_BYTES: Final = 512 * 1024
_MEMORY_BYTES_PER_TEXT_BYTE: Final = 256

_Texts = Annotated[list[str], Meta(min_length=1, max_length=api.MAX_BULK_REQUEST_COUNT)]


class RerankRequest(Struct, frozen=True):
    query: str
    texts: _Texts
    truncate: bool | None = None
    truncation_direction: Literal["Right", "right"] = "Right"
    raw_scores: bool = False
    return_text: bool = False
    # Extensions.
    model: str | None = None
    deadline_ms: int | None = None
    include_replies: bool = False


class Rank(Struct, frozen=True, omit_defaults=True):
    index: int
    score: float
    request_id: str
    text: str | None = None
    reply: Reply | None = None


class TokenizeRequest(Struct, frozen=True):
    inputs: str | _Texts
    add_special_tokens: bool = True
    prompt_name: None = None
    model: str | None = None  # An extension.


_RERANK_DECODER: Final = msgspec.json.Decoder(RerankRequest)
_TOKENIZE_DECODER: Final = msgspec.json.Decoder(TokenizeRequest)


class TextInferenceRoutes:
    def __init__(
        self, backend: Backend, requests: RequestClient, model_directory: Path | None
    ) -> None:
        self._backend = backend
        self._requests = requests
        self._tokenizers = TokenizerCache(model_directory)

    def list_routes(self) -> list[Route]:
        routes = (
            Route(
                "POST",
                "/rerank",
                self._rerank_texts,
                "Score texts against a query, and wait until all are certified",
                body_type=RerankRequest,
                max_body_size_bytes=batches.MAX_BODY_SIZE_BYTES,
                response_type=list[Rank],
            ),
            Route(
                "POST",
                "/tokenize",
                self._tokenize_texts,
                "List the tokens of texts. They are not certified, stored or billed",
                body_type=TokenizeRequest,
                max_body_size_bytes=_MAX_TOKENIZE_SIZE_BYTES,
                response_type=list[list[Token]],
            ),
        )
        return [item._replace(path=path + item.path) for item in routes for path in _PATH_PREFIXES]

    async def _rerank_texts(self, call: Call) -> web.StreamResponse:
        async with call.cpu_budget.acquire_slice(is_busy=False):
            request = calls.decode_body(_RERANK_DECODER, call.body)
        model_id = self._choose_model(
            call, request.model, "ranks texts", lambda manifest: manifest.output_kind == "ranking"
        )
        # The certified error would be billed, and a retry with another query could not reuse it.
        api.Submission("unused", "", query=request.query).check_limits()
        tokenizer = await self._tokenizers.load_tokenizer(model_id)
        if tokenizer.is_query_too_long(request.query):
            raise api.InvalidRequestError("the query takes more than half of the model's window")
        batch = batches.TextBatch(
            request.texts,
            model_id.hex(),
            request.deadline_ms,
            query=request.query,
            truncate=bool(request.truncate),
        )
        models = self._backend.models
        manifest = await batches.find_batch_manifest(self._requests, models, call, batch)
        results = await batches.certify_texts(self._requests, models, call, batch, manifest)
        ranks = [
            Rank(
                index,
                output.score or 0.0,
                reply.request_id,
                reply.text if request.return_text else None,
                reply if request.include_replies else None,
            )
            for index, (reply, output) in enumerate(results)
        ]
        ranks.sort(key=lambda rank: -rank.score)
        if not request.raw_scores:
            ranks = [msgspec.structs.replace(r, score=_compute_sigmoid(r.score)) for r in ranks]
        return await calls.send_json(call, calls.encode_line(ranks))

    async def _tokenize_texts(self, call: Call) -> web.StreamResponse:
        call.reservation.add_bytes(_MEMORY_BYTES_PER_TEXT_BYTE * len(call.body))
        async with call.cpu_budget.acquire_slice(is_busy=False):
            request = calls.decode_body(_TOKENIZE_DECODER, call.body)
        texts = [request.inputs] if isinstance(request.inputs, str) else request.inputs
        for text in texts:
            api.Submission("unused", text).check_limits()
        model_id = self._choose_model(
            call, request.model, "has a tokenizer", lambda manifest: manifest.profile is not None
        )
        tokenizer, rows = await self._tokenizers.load_tokenizer(model_id), []
        for text in texts:
            # Tokens are not billed, so they get the small share of the loop.
            async with call.cpu_budget.acquire_slice(is_busy=True):
                tokens = tokenizer.list_tokens(text, has_control_tokens=request.add_special_tokens)
                rows.append(msgspec.Raw(msgspec.json.encode(tokens)))
        return await calls.send_json(call, calls.encode_line(rows))

    def _choose_model(
        self,
        call: Call,
        reference: str | None,
        ability: str,
        is_suitable: Callable[[ModelManifest], bool],
    ) -> bytes:
        """These clients name no model, so the default is the tenant's or the only suitable one."""
        models = self._backend.models
        model_ids = [key for key, manifest in models.manifests.items() if is_suitable(manifest)]
        model_id = batches.find_addressed_model(models, reference, call)
        if model_id in model_ids:
            return model_id
        if reference is None and len(model_ids) == 1:
            return model_ids[0]
        names = [models.describe_model(key, call.tenant).id for key in model_ids]
        raise api.InvalidRequestError(
            f"`model` or the tenant's default must be a model that {ability}: "
            f"{', '.join(names) or 'the network has none'}"
        )


def _compute_sigmoid(logit: float) -> float:
    power = math.exp(-abs(logit))
    return (1 if logit >= 0 else power) / (1 + power)
