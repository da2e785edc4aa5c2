"""Calls that succeed only if every one of their texts is certified."""

import secrets
import time
from collections.abc import AsyncGenerator, Iterator, Mapping, Sequence
from contextlib import aclosing, contextmanager
from typing import Final, NamedTuple

from venire.clock import read_clock_ms
from venire.errors import VenireError
from venire.feed.errors import ConflictError, PrunedError, UnavailableError, UnknownRequestError
from venire.gateway.admission.inputs import BULK_DEADLINE_MS
from venire.gateway.executor.request import UNBOUND_TIME_SHARE
from venire.gateway.frontend.calls import Call
from venire.gateway.frontend.derived_ids import GENERATION_COUNT, IdDeriver
from venire.gateway.frontend.models import ModelCatalog, UnknownModelError
from venire.gateway.frontend.problems import HttpError
from venire.gateway.frontend.requests import RequestClient
from venire.protocol import api
from venire.protocol.certificate import Reply
from venire.protocol.inputs import ModelInput
from venire.protocol.manifest import ModelManifest
from venire.protocol.output import Output, build_output, encode_output
from venire.tenancy.tenants import Tenant

# OpenAI's limit is 300,000 tokens, and a token of prose has about 5 bytes.
MAX_BODY_SIZE_BYTES: Final = 4 * 1024 * 1024
# A call with more texts is bulk work, and has the default deadline of a bulk call.
_MAX_INTERACTIVE_COUNT: Final = 64
# The response is assembled in memory: about three copies of each certificate and output.
_ITEM_MEMORY_BYTES: Final = 16 * 1024
_MEMORY_BYTES_PER_OUTPUT_BYTE: Final = 32


class TextBatch(NamedTuple):
    texts: Sequence[str]
    model: str  # A name, or an ID in hex.
    deadline_ms: int | None = None
    # One for each text. None derives them.
    request_ids: Sequence[str] | None = None
    # Whether a derived ID replaces each of `request_ids` that has another text or is erased.
    are_ids_replaceable: bool = False
    query: str | None = None
    truncate: bool = False

    def create_submission(self, index: int, request_id: str) -> api.Submission:
        return api.Submission(
            request_id, self.texts[index], self.deadline_ms, self.model, self.query, self.truncate
        )


class CertifiedText(NamedTuple):
    reply: Reply
    output: Output


@contextmanager
def _report_unknown_model() -> Iterator[None]:
    try:
        yield
    except UnknownModelError as error:
        raise HttpError(404, str(error)) from None


def find_addressed_model(models: ModelCatalog, reference: str | None, call: Call) -> bytes:
    """Like `find_model_id`, for protocols in which an unknown model is 404."""
    with _report_unknown_model():
        return models.find_model_id(reference, call.tenant)


def expand_call_id(call_id: str, text_count: int) -> list[str]:
    api.check_request_id(call_id)
    return [call_id] if text_count == 1 else [f"{call_id}/{index}" for index in range(text_count)]


async def find_batch_manifest(
    requests: RequestClient, models: ModelCatalog, call: Call, batch: TextBatch
) -> ModelManifest:
    """The model of a retry with request IDs may have been renamed or retired."""
    with _report_unknown_model():
        try:
            return models.manifests[models.find_model_id(batch.model, call.tenant)]
        except UnknownModelError as error:
            if not batch.request_ids:
                raise
            submission = batch.create_submission(0, batch.request_ids[0])
            try:
                reply, manifest = await requests.read_retry(call.tenant, submission)
            except (ConflictError, PrunedError):
                if batch.are_ids_replaceable:
                    raise error from None
                raise
    if manifest is None:
        raise _convert_to_error(reply)
    return manifest


async def certify_texts(
    requests: RequestClient,
    models: ModelCatalog,
    call: Call,
    batch: TextBatch,
    manifest: ModelManifest,
) -> list[CertifiedText]:
    """Return the results in input order. A call with an invalid text or ID binds none."""
    try:
        model_id = models.find_model_id(batch.model, call.tenant)
    except UnknownModelError:  # No ID is derived, and only those that are bound get a result.
        model_id, batch = b"", batch._replace(are_ids_replaceable=False)
    item_size_bytes = (
        _ITEM_MEMORY_BYTES + _MEMORY_BYTES_PER_OUTPUT_BYTE * manifest.output_size_bytes
    )
    item_size_bytes += 3 * len(batch.query or "")
    call.reservation.add_bytes(len(batch.texts) * item_size_bytes)
    deriver = IdDeriver(call.request.headers["Authorization"], model_id, time_s=time.time())
    with _report_unknown_model():
        replies = await BatchSubmitter(requests, call.tenant, batch, model_id, deriver).run()
    _reject_long_texts(replies, manifest)
    return [CertifiedText(reply, _require_output(reply, manifest)) for reply in replies]


class BatchSubmitter:
    """Submits each text under the first of its IDs that is free or holds its answer."""

    def __init__(
        self,
        requests: RequestClient,
        tenant: Tenant,
        batch: TextBatch,
        model_id: bytes,
        deriver: IdDeriver,
    ) -> None:
        self._requests = requests
        self._tenant = tenant
        self._batch = batch
        self._deriver = deriver
        self._can_derive = batch.request_ids is None or batch.are_ids_replaceable
        if self._can_derive:  # An alias would accept another model's answer.
            deadline_ms = (
                api.DEFAULT_BULK_DEADLINE_MS if batch.deadline_ms is None else batch.deadline_ms
            )
            self._batch = batch._replace(model=model_id.hex(), deadline_ms=deadline_ms)
        self._is_bulk = (
            len(batch.texts) > _MAX_INTERACTIVE_COUNT or (batch.deadline_ms or 0) > BULK_DEADLINE_MS
        )
        self._missing_texts = dict(enumerate(batch.texts))
        self._replies: dict[int, Reply] = {}

    async def run(self) -> list[Reply]:
        """Return a certified reply for each text."""
        for index in self._missing_texts:
            request_id = self._batch.request_ids[index] if self._batch.request_ids else "derived"
            self._batch.create_submission(index, request_id).check_limits()
        end_time_ms = read_clock_ms() + UNBOUND_TIME_SHARE * (self._batch.deadline_ms or 0)
        async with aclosing(self._generate_ids()) as attempts:
            async for request_ids in attempts:
                error = await self._submit_texts(request_ids) if request_ids else None
                if not self._missing_texts:
                    return [self._replies[index] for index in range(len(self._replies))]
                if error and read_clock_ms() >= end_time_ms:
                    break
        assert error is not None
        raise error

    async def _generate_ids(self) -> AsyncGenerator[dict[int, str], None]:
        """Yield IDs for missing texts, by their indices, once for each attempt."""
        if self._batch.request_ids:
            named_ids = dict(enumerate(self._batch.request_ids))
            yield await self._omit_erased_ids(named_ids) if self._can_derive else named_ids
        deriver = self._deriver
        previous_ids: dict[int, str] = {}
        for generation in range(GENERATION_COUNT * deriver.overlaps_previous_period):
            states = await self._read_states(self._derive_ids(deriver.period - 1, generation))
            previous_ids |= {
                index: state.request_id
                for index, state in states.items()
                if isinstance(state, Reply) and state.status != "refused"
            }
        for generation in range(GENERATION_COUNT):
            request_ids = self._derive_ids(deriver.period, generation) | previous_ids
            yield await self._omit_erased_ids(request_ids)
            previous_ids = {}
        yield {index: secrets.token_hex(16) for index in self._missing_texts}

    def _derive_ids(self, period: int, generation: int) -> dict[int, str]:
        query, truncate = self._batch.query, self._batch.truncate
        return {
            index: self._deriver.derive_id(
                ModelInput(text, query, truncate).encode(), period=period, generation=generation
            )
            for index, text in self._missing_texts.items()
        }

    async def _omit_erased_ids(self, request_ids: Mapping[int, str]) -> dict[int, str]:
        """Only an erasure that precedes a submission allows another ID. A later one covers the
        submitted text, which must not be stored again, and a submission's 410 fits both.
        """
        states = await self._read_states(request_ids)
        return {
            index: request_id
            for index, request_id in request_ids.items()
            if not isinstance(states[index], PrunedError)
        }

    async def _read_states(self, request_ids: Mapping[int, str]) -> dict[int, Reply | VenireError]:
        """The only errors in the result are those of unbound and of erased IDs."""
        indices, states = list(request_ids), dict[int, Reply | VenireError]()
        chunks = self._requests.read_replies(self._tenant, list(request_ids.values()))
        async with aclosing(chunks):
            async for results in chunks:
                for position, result in results:
                    if not isinstance(result, Reply | UnknownRequestError | PrunedError):
                        raise result
                    states[indices[position]] = result
        return states

    async def _submit_texts(self, request_ids: Mapping[int, str]) -> VenireError | None:
        """Return the error of a text that needs another ID, and raise any other error."""
        indices, id_error = list(request_ids), None
        submissions = [self._batch.create_submission(*item) for item in request_ids.items()]
        chunks = self._requests.submit_requests(
            self._tenant,
            submissions,
            wait_ms=None,
            is_bulk=self._is_bulk,
            is_reusable=self._can_derive,
        )
        async with aclosing(chunks):
            async for results in chunks:
                for position, result in results:
                    if isinstance(result, Reply) and result.status == "certified":
                        self._replies[indices[position]] = result
                        del self._missing_texts[indices[position]]
                        continue
                    id_error = _convert_to_error(result)
                    # The caller's own refused ID is final: its erasure would miss a copy.
                    is_used_up = isinstance(id_error, ConflictError) or (
                        isinstance(result, Reply)
                        and result.status == "refused"
                        and result.request_id not in (self._batch.request_ids or ())
                    )
                    if not (self._can_derive and is_used_up):
                        raise id_error
        return id_error


def _convert_to_error(result: Reply | VenireError) -> VenireError:
    if isinstance(result, VenireError):
        return result
    if result.status == "pending":
        return UnavailableError(f"request {result.request_id!r} is still pending")
    return HttpError(504, f"request {result.request_id!r} was refused at its deadline")


def _reject_long_texts(replies: Sequence[Reply], manifest: ModelManifest) -> None:
    causes = [
        f"text {index} has {reply.output.token_count} tokens"
        for index, reply in enumerate(replies)
        if reply.output and reply.output.error
    ]
    if causes and manifest.profile:
        raise api.InvalidRequestError(
            f"{', '.join(causes)}, but the model accepts at most {manifest.profile.max_token_count}"
        )


def _require_output(reply: Reply, manifest: ModelManifest) -> Output:
    output = reply.output
    label_count = len(manifest.labels) if manifest.is_classifier else 0
    if output is None or output.error or len(output.logits) != label_count:
        raise HttpError(409, f"request {reply.request_id!r} is bound to a model with other outputs")
    if output.logits and output.confidence is None:  # It accompanies a version 1 certificate.
        return build_output(manifest, encode_output(manifest, output), reply.text)
    return output
