"""Assembles a reply and its certificate from the main process's answer."""

from functools import lru_cache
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
from venire.protocol.limits import MAX_MODEL_COUNT
from venire.protocol.manifest import ModelManifest
from venire.protocol.output import build_output


def build_reply(answer: Answer, *, tenant_id: bytes, request_id: str, text: str | None) -> Reply:
    """Return a reply whose certificate holds encoded JSON, and so can only be encoded.

    `text` is that of a submission.
    """
    if text is None:
        text = (answer.text or b"").decode(errors="replace")
    if (proof := answer.proof) is None:
        return Reply(request_id=request_id, status="pending", text=text)
    outcome = Inclusion(_embed_json(proof.header_json), proof.signature, proof.index, proof.path)
    fields: dict[str, Any] = {
        "version": proof.version,
        "tenant_id": tenant_id,
        "salt": proof.salt,
        "outcome": outcome,
    }
    if (certified := proof.output) is None:
        return Reply(
            request_id=request_id,
            status="refused",
            text=text,
            certificate=RefusalReceipt(**fields),
            reason=REFUSAL_REASON,
        )
    output = build_output(_decode_manifest(certified.batch.manifest_json), certified.data, text)
    return Reply(
        request_id=request_id,
        status="certified",
        text=text,
        output=output.to_version_1() if proof.version == 1 else output,
        certificate=Certificate(
            **fields,
            draw=_embed_json(certified.batch.draw_json),
            evidence=_embed_json(certified.batch.evidence_json),
            leaf_index=certified.leaf_index,
            input_path=certified.input_path,
            output_path=certified.output_path,
        ),
    )


def _embed_json(data: bytes) -> Any:
    return msgspec.Raw(data)


@lru_cache(2 * MAX_MODEL_COUNT)
def _decode_manifest(data: bytes) -> ModelManifest:
    return msgspec.json.decode(data, type=ModelManifest)
