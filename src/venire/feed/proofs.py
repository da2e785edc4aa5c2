"""The parts of a certificate that the answers of one batch share."""

from functools import lru_cache
from typing import Final

import msgspec
from msgspec.structs import replace

from venire.feed.calls import Answer, BatchProof, CertifiedOutput, OutcomeProof
from venire.ledger.ledger import build_commitment_tree
from venire.protocol.certificate import Inclusion
from venire.protocol.evidence import Evidence
from venire.protocol.header import SignedHeader
from venire.protocol.limits import MAX_MODEL_COUNT
from venire.protocol.manifest import ModelManifest

_OMITTED_BATCH: Final = BatchProof(b"", b"", b"")


def build_batch_proof(
    evidence: Evidence,
    manifest: ModelManifest,
    *,
    draw: SignedHeader,
    commitments: tuple[bytes, ...],
    commitment_index: int,
) -> BatchProof:
    """`commitments` are those of the round `draw`."""
    path = build_commitment_tree(commitments).get_path(commitment_index)
    inclusion = Inclusion(draw.header, draw.signature, commitment_index, path)
    return BatchProof(_encode_manifest(manifest), *map(msgspec.json.encode, (inclusion, evidence)))


@lru_cache(2 * MAX_MODEL_COUNT)
def _encode_manifest(manifest: ModelManifest) -> bytes:
    """Cached answers share the result."""
    return msgspec.json.encode(manifest)


class RepeatedProofs:
    """Omits from an answer the header and the batch of the previous one on a connection.

    Each end has an instance, through which it passes the same answers in the same order.
    """

    def __init__(self) -> None:
        self.reset()

    def reset(self) -> None:
        """Called if the receiver will not get the latest answer."""
        self._header_json, self._batch = b"", _OMITTED_BATCH

    def omit_parts(self, answer: Answer) -> Answer:
        if (proof := answer.proof) is None or (output := proof.output) is None:
            return answer
        if output.batch is self._batch and proof.header_json is self._header_json:
            return _replace_parts(answer, proof, output, b"", _OMITTED_BATCH)
        self._header_json, self._batch = proof.header_json, output.batch
        return answer

    def restore_parts(self, answer: Answer) -> Answer:
        if (proof := answer.proof) is None or (output := proof.output) is None:
            return answer
        if not proof.header_json:
            return _replace_parts(answer, proof, output, self._header_json, self._batch)
        self._header_json, self._batch = proof.header_json, output.batch
        return answer


def _replace_parts(
    answer: Answer,
    proof: OutcomeProof,
    output: CertifiedOutput,
    header_json: bytes,
    batch: BatchProof,
) -> Answer:
    output = replace(output, batch=batch)
    return replace(answer, proof=replace(proof, header_json=header_json, output=output))
