"""The round header: the message of the beacon."""

from functools import lru_cache

from venire.protocol import bls
from venire.protocol.encoding import Hash, Record, Uint, hash_fields
from venire.protocol.quorum import QuorumRule, get_quorum_rule


class Header(Record, frozen=True, kw_only=True, omit_defaults=True):
    network_id: Hash
    round: Uint
    previous_hash: Hash
    log_position: Uint
    log_hash: Hash
    time_ms: Uint
    epoch: Uint
    roster_root: Hash
    roster_size: Uint
    dishonest_count: Uint
    policy_hash: Hash
    commitments_root: Hash
    outcomes_root: Hash
    # Covers the effects of the round, so that catch-up need not recompute them.
    changes_hash: Hash
    # With a 16th field, MessagePack would need a longer prefix even for a version 1 header.
    rules_version: Uint = 1

    def compute_hash(self) -> bytes:
        return _hash_header(self)

    def get_quorum_rule(self) -> QuorumRule:
        return get_quorum_rule(roster_size=self.roster_size, dishonest_count=self.dishonest_count)


@lru_cache(maxsize=128)
def _hash_header(header: Header) -> bytes:
    """A signer needs this five times per round, and for each status."""
    return hash_fields("header", header)


class SignedHeader(Record, frozen=True):
    header: Header
    # The threshold signature of the header's hash, which is the round's randomness.
    signature: bls.Signature
