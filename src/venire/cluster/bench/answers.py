"""Checks stored replies: each verifies offline, matches its request and has the right output."""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from venire.cluster.bench.results import BenchError
from venire.model.interface import BaseEngine
from venire.model.weights import load_model
from venire.protocol.certificate import Certificate, Reply, decode_reply
from venire.protocol.errors import VerificationError
from venire.protocol.verifier import Verifier


@dataclass
class AnswerFindings:
    counts: Counter[str] = field(default_factory=Counter)
    violations: list[str] = field(default_factory=list)
    last_round: int = 0


def load_engines(model_paths: Iterable[Path]) -> dict[bytes, BaseEngine]:
    from venire.model.engine import Engine

    engines = (Engine(load_model(path)) for path in model_paths)
    return {item.model.model_id: item for engine in engines for item in engine.list_variants()}


class AnswerChecker:
    def __init__(
        self, verifier: Verifier, engines: Mapping[bytes, BaseEngine], tenant_ids: Collection[bytes]
    ) -> None:
        self._verifier = verifier
        self._engines = engines
        self._tenant_ids = tenant_ids

    def check_replies(self, items: Iterable[tuple[str, str, bytes]]) -> AnswerFindings:
        findings = AnswerFindings()
        for request_id, text, body in items:
            try:
                reply = self._verify_reply(request_id, text, body)
            except VerificationError as error:
                findings.counts["wrong_replies"] += 1
                findings.violations.append(f"{request_id=}: {error}")
                continue
            assert reply.certificate is not None
            findings.last_round = max(findings.last_round, reply.certificate.outcome.header.round)
            if reply.output is None:
                findings.counts["verified_refusals"] += 1
            else:
                findings.counts["verified_answers"] += 1
                findings.counts["certificate_bytes"] += len(msgspec.json.encode(reply.certificate))
        return findings

    def _verify_reply(self, request_id: str, text: str, body: bytes) -> Reply:
        reply = decode_reply(body)
        if (reply.request_id, reply.text) != (request_id, text):
            raise VerificationError("the reply is for another request ID or text")
        reply = self._verifier.verify_reply(reply)
        if reply.certificate is None or reply.certificate.tenant_id not in self._tenant_ids:
            raise VerificationError("the certificate is for another tenant")
        if reply.output is None or not isinstance(reply.certificate, Certificate):
            return reply
        model_id = reply.certificate.evidence.model_id
        if model_id not in self._engines:
            raise BenchError(
                f"cannot recompute the outputs of model {model_id.hex()}: "
                "pass its file to `venire bench check --model`"
            )
        if [reply.output] != self._engines[model_id].compute_outputs([text]):
            raise VerificationError("the certified output differs from the locally computed one")
        return reply
