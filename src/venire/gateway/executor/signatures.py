"""Signature jobs. They are pure, so that another process can run them."""

from collections.abc import Sequence
from typing import TypeAlias

from msgspec.structs import replace

from venire.protocol import bls
from venire.protocol.entries import Evict
from venire.protocol.errors import InvalidPointError

# Pairs of a public key and its uncompressed signature.
Votes: TypeAlias = Sequence[tuple[bytes, bytes]]


def verify_eviction(proof: Evict, network_id: bytes) -> Evict | None:
    """Return `proof` with its signature compressed, or None if that is invalid."""
    message = proof.execution.compute_message(network_id, proof.draw)
    if proof.draw is None:
        return proof if bls.verify_signature(proof.public_key, message, proof.signature) else None
    signature = _aggregate_if_valid(message, [(proof.public_key, proof.signature)])
    return replace(proof, signature=signature) if signature else None


def find_valid_eviction(proofs: Sequence[Evict], network_id: bytes) -> Evict | None:
    """Return the first of `proofs` that is valid, with its signature compressed."""
    return next(filter(None, (verify_eviction(proof, network_id) for proof in proofs)), None)


def aggregate_votes(message: bytes, quorum: Votes, unverified: Votes) -> bytes | list[bytes]:
    """Return the verified aggregate of `quorum`, or else the keys with invalid signatures.

    Those are sought among all `unverified` votes, so that the next quorum needs no second search.
    """
    return (
        _aggregate_if_valid(message, quorum)
        or bls.find_invalid_signers(message, unverified)
        or bls.find_invalid_signers(message, quorum)
    )


def _aggregate_if_valid(message: bytes, votes: Votes) -> bytes | None:
    public_keys, signatures = zip(*votes, strict=True)
    try:
        aggregate = bls.aggregate_signatures(signatures)
    except InvalidPointError:
        return None
    return aggregate if bls.verify_statements([(public_keys, message, aggregate)]) else None
