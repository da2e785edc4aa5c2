"""A policy, or an absence from the roster, that a holder of only the network ID can verify."""

from typing import Final

import msgspec

from venire.protocol import bls
from venire.protocol.encoding import Record
from venire.protocol.epochs import Epoch
from venire.protocol.header import SignedHeader
from venire.protocol.policy import Genesis, Policy

# How far the proof's log time may be from the verifier's clock. A replaced policy can be replayed
# for this long.
MAX_PROOF_AGE_MS: Final = 300_000


class _PolicyProof(Record, frozen=True):
    genesis: Genesis
    signed_header: SignedHeader
    policy: Policy


def encode_policy_proof(genesis: Genesis, signed_header: SignedHeader, policy: Policy) -> bytes:
    """`policy` is the one that `signed_header` pins."""
    return msgspec.msgpack.encode(_PolicyProof(genesis, signed_header, policy))


def verify_policy_proof(
    data: bytes, *, network_id: bytes, min_sequence: int, time_ms: float
) -> Policy | None:
    """Return the policy that a round signed near `time_ms` pins, if it has `min_sequence`."""
    proof = _verify_proof(data, network_id=network_id, min_sequence=min_sequence, time_ms=time_ms)
    return proof.policy if proof else None


def verify_absence(
    data: bytes,
    keys_by_index: tuple[bytes, ...],
    *,
    public_key: bytes,
    network_id: bytes,
    since_ms: float,
    time_ms: float,
) -> bool:
    """Return whether a roster that covers the log until `since_ms` lacks `public_key`."""
    proof = _verify_proof(data, network_id=network_id, min_sequence=0, time_ms=time_ms)
    if proof is None:
        return False
    header, policy = proof.signed_header.header, proof.policy
    return (
        # A roster of version 1 also lacks the suspended members.
        policy.rules_version > 1
        and header.time_ms >= since_ms + policy.epoch_duration_ms
        # The root covers the concatenation of the keys, and not their boundaries.
        and all(len(key) in (0, len(public_key)) for key in keys_by_index)
        and public_key not in keys_by_index
        and Epoch(header.epoch, keys_by_index, policy).roster_root == header.roster_root
    )


def _verify_proof(
    data: bytes, *, network_id: bytes, min_sequence: int, time_ms: float
) -> _PolicyProof | None:
    try:
        proof = msgspec.msgpack.decode(data, type=_PolicyProof)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return None
    header, signature = proof.signed_header.header, proof.signed_header.signature
    is_valid = (
        proof.policy.sequence >= min_sequence
        and abs(time_ms - header.time_ms) <= MAX_PROOF_AGE_MS
        and proof.genesis.compute_network_id() == header.network_id == network_id
        and proof.policy.compute_hash() == header.policy_hash
        and bls.verify_signature(proof.genesis.beacon_key, header.compute_hash(), signature)
    )
    return proof if is_valid else None
