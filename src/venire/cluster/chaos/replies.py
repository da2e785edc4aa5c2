"""Reduces each recorded response body to the facts that the checkers compare."""

from collections.abc import Mapping
from contextlib import suppress

import msgspec

from venire.cluster.bench.answers import AnswerChecker
from venire.cluster.chaos.history import hash_content
from venire.model.interface import BaseEngine
from venire.protocol.api import Problem
from venire.protocol.certificate import decode_reply
from venire.protocol.errors import VerificationError
from venire.protocol.verifier import Verifier


class BodySummary(msgspec.Struct, kw_only=True, gc=False):
    # That of a reply, the HTTP status in a problem document, or None for any other body.
    status: str | int | None = None
    request_id: str = ""
    text_hash: bytes = b""
    has_output: bool = False
    # The next three come from the certificate.
    tenant_id: bytes | None = None
    round: int = 0
    time_ms: int = 0
    verification_error: str | None = None


def summarize_body(
    body: bytes, verifier: Verifier, engines: Mapping[bytes, BaseEngine]
) -> BodySummary:
    """Verify the certificate in `body`, if it has one, and recompute its output."""
    try:
        reply = decode_reply(body)
    except VerificationError:
        with suppress(msgspec.DecodeError):
            return BodySummary(status=msgspec.json.decode(body, type=Problem).status)
        return BodySummary()
    summary = BodySummary(
        status=reply.status,
        request_id=reply.request_id,
        text_hash=hash_content(reply.text.encode()),
        has_output=reply.output is not None,
    )
    if proof := reply.certificate:
        checker = AnswerChecker(verifier, engines, [proof.tenant_id])
        findings = checker.check_replies([(reply.request_id, reply.text, body)])
        summary.verification_error = next(iter(findings.violations), None)
        summary.tenant_id = proof.tenant_id
        summary.round, summary.time_ms = proof.outcome.header.round, proof.outcome.header.time_ms
    return summary
