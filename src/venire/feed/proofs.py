"""Builds the part of a certificate that the answers of one batch share."""

import msgspec

from venire.feed.calls import BatchProof
from venire.ledger.ledger import build_commitment_tree
from venire.protocol.certificate import Inclusion
from venire.protocol.evidence import Evidence
from venire.protocol.header import SignedHeader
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
    return BatchProof(*map(msgspec.json.encode, (manifest, inclusion, evidence)))
