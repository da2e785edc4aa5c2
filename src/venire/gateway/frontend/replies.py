"""Assembles a reply and its certificate from the main process's answer."""

from functools import lru_cache, partial
from typing import Any

import msgspec

from venire.feed.calls import Answer
from venire.protocol.certificate import (
    REFUSAL_REASON,
    Certificate,
    Inclusion,
    RefusalReceipt,
    Reply,
)
from venire.protocol.inputs import ModelInput, decode_input
from venire.protocol.limits import MAX_MODEL_COUNT
from venire.protocol.manifest import ModelManifest
from venire.protocol.output import build_output


def build_reply(
    answer: Answer, *, tenant_id: bytes, request_id: str, model_input: ModelInput | None
) -> Reply:
    """Return a reply whose certificate holds encoded JSON, and so can only be encoded.

    `model_input` is that of a submission.
    """
    text, query, truncate = model_input or decode_input(answer.text or b"")
    create_reply = partial(Reply, request_id=request_id, text=text, query=query, truncate=truncate)
    if (proof := answer.proof) is None:
        return create_reply(status="pending")
    outcome = Inclusion(_embed_json(proof.header_json), proof.signature, proof.index, proof.path)
    fields: dict[str, Any] = {
        "version": proof.version,
        "tenant_id": tenant_id,
        "salt": proof.salt,
        "outcome": outcome,
    }
    if (certified := proof.output) is None:
        return create_reply(
            status="refused",
            certificate=RefusalReceipt(**fields),
            reason=REFUSAL_REASON,
        )
    output = build_output(_decode_manifest(certified.batch.manifest_json), certified.data, text)
    return create_reply(
        status="certified",
        output=output.to_version_1() if proof.version == 1 else output,
        certificate=Certificate(
            **fields,
            draw=_embed_json(certified.batch.draw_json),
            evidence=_embed_json(certified.batch.evidence_json),
            leaf_index=certified.leaf_index,
            input_path=certified.input_path,
            output_path=certified.output_path,
            certified=certified.certified,
        ),
    )


def read_manifest(answer: Answer) -> ModelManifest | None:
    """Return None unless `answer` is certified."""
    certified = answer.proof and answer.proof.output
    return _decode_manifest(certified.batch.manifest_json) if certified else None


def _embed_json(data: bytes) -> Any:
    return msgspec.Raw(data)


@lru_cache(2 * MAX_MODEL_COUNT)
def _decode_manifest(data: bytes) -> ModelManifest:
    return msgspec.json.decode(data, type=ModelManifest)
