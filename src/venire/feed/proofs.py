"""Builds the part of a certificate that the answers of one batch share."""

from functools import lru_cache

import msgspec

from venire.feed.calls import BatchProof
from venire.ledger.ledger import build_commitment_tree
from venire.protocol.certificate import Inclusion
from venire.protocol.evidence import Evidence
from venire.protocol.header import SignedHeader
from venire.protocol.limits import MAX_MODEL_COUNT
from venire.protocol.manifest import ModelManifest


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
