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


def aggregate_votes(message: bytes, quorum: Votes, unverified: Votes) -> bytes | list[bytes]:
    """Return the verified aggregate of `quorum`, or else the keys with invalid signatures.

    Those are sought among all `unverified` votes, so that the next quorum needs no second search.
    """
    return (
        _aggregate_if_valid(message, quorum)
        or (_find_invalid_signers(message, unverified) if unverified else [])
        or _find_invalid_signers(message, quorum)
    )


def _aggregate_if_valid(message: bytes, votes: Votes) -> bytes | None:
    public_keys, signatures = zip(*votes, strict=True)
    try:
        aggregate = bls.aggregate_signatures(signatures)
    except InvalidPointError:
        return None
    return aggregate if bls.verify_statements([(public_keys, message, aggregate)]) else None


def _find_invalid_signers(message: bytes, votes: Votes) -> list[bytes]:
    """Bisect `votes`, whose aggregate is invalid."""
    if len(votes) == 1:
        # Two keys that sum to infinity spoil an aggregate of valid votes, so elimination alone
        # proves nothing.
        return [] if _aggregate_if_valid(message, votes) else [votes[0][0]]
    left, right = votes[: len(votes) // 2], votes[len(votes) // 2 :]
    if _aggregate_if_valid(message, left):
        return _find_invalid_signers(message, right)
    invalid_keys = [left[0][0]] if len(left) == 1 else _find_invalid_signers(message, left)
    if len(right) > 1 and _aggregate_if_valid(message, right):
        return invalid_keys
    return invalid_keys + _find_invalid_signers(message, right)
