"""Calls that succeed only if every one of their texts is certified."""

from collections.abc import Sequence
from contextlib import aclosing
from typing import Final, NamedTuple

import msgspec

from venire.errors import VenireError
from venire.feed.errors import UnavailableError
from venire.gateway.frontend.calls import Call
from venire.gateway.frontend.models import ModelCatalog, UnknownModelError
from venire.gateway.frontend.problems import HttpError
from venire.gateway.frontend.requests import RequestClient
from venire.protocol import api
from venire.protocol.certificate import Reply
from venire.protocol.manifest import ModelManifest
from venire.protocol.output import Output, build_output, encode_output

# A call with more texts is bulk work, and has the default deadline of a bulk call.
_MAX_INTERACTIVE_COUNT: Final = 64
# The response is assembled in memory: about three copies of each certificate and output.
_ITEM_MEMORY_BYTES: Final = 16 * 1024
_MEMORY_BYTES_PER_OUTPUT_BYTE: Final = 32


class CertifiedText(NamedTuple):
    request_id: str
    output: Output
    reply_json: bytes


def find_addressed_model(models: ModelCatalog, reference: str, call: Call) -> bytes:
    """Like `find_model_id`, for protocols in which an unknown model is 404."""
    try:
        return models.find_model_id(reference, call.tenant)
    except UnknownModelError as error:
        raise HttpError(404, str(error)) from None


def derive_request_ids(call_id: str, text_count: int) -> list[str]:
    api.check_request_id(call_id)
    return [call_id] if text_count == 1 else [f"{call_id}/{index}" for index in range(text_count)]


async def certify_texts(
    requests: RequestClient,
    call: Call,
    manifest: ModelManifest,
    submissions: Sequence[api.Submission],
) -> list[CertifiedText]:
    """Return the results in input order. A call with an invalid submission binds none."""
    for submission in submissions:
        submission.check_limits()
    item_size_bytes = (
        _ITEM_MEMORY_BYTES + _MEMORY_BYTES_PER_OUTPUT_BYTE * manifest.output_size_bytes
    )
    call.reservation.add_bytes(len(submissions) * item_size_bytes)
    is_bulk, certified = len(submissions) > _MAX_INTERACTIVE_COUNT, {}
    chunks = requests.submit_requests(call.tenant, submissions, wait_ms=None, is_bulk=is_bulk)
    async with aclosing(chunks):
        async for results in chunks:
            for index, reply in results:
                if isinstance(reply, VenireError):
                    raise reply
                output = _require_output(index, reply, manifest)
                certified[index] = CertifiedText(
                    reply.request_id, output, msgspec.json.encode(reply)
                )
    return [certified[index] for index in range(len(submissions))]


def _require_output(index: int, reply: Reply, manifest: ModelManifest) -> Output:
    output = reply.output
    if reply.status == "pending":
        raise UnavailableError(f"request {reply.request_id!r} is still pending")
    if output is None:
        detail = f"request {reply.request_id!r} was refused at its deadline; use a new ID"
        raise HttpError(504, detail)
    if output.error and manifest.profile:
        raise api.InvalidRequestError(
            f"text {index} has {output.token_count} tokens, "
            f"but the model accepts at most {manifest.profile.max_token_count}"
        )
    if output.error or len(output.logits) != len(manifest.labels):
        raise HttpError(409, f"request {reply.request_id!r} is bound to a model with other outputs")
    if output.logits and output.confidence is None:  # It accompanies a version 1 certificate.
        return build_output(manifest, encode_output(manifest, output), reply.text)
    return output
