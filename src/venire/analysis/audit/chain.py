"""Checks that each header extends the previous one and covers its round's entries."""

from venire.protocol.entries import PublicRound, RedactedEntry
from venire.protocol.errors import VerificationError
from venire.protocol.header import Header


def check_chain(previous: Header, public_round: PublicRound) -> bool:
    """Return False if the entries cannot be authenticated: redacted ones of version 1."""
    header = public_round.header
    if header.network_id != previous.network_id:
        raise VerificationError(
            f"the header is from network {header.network_id.hex()}, "
            f"but the genesis file is for network {previous.network_id.hex()}"
        )
    if header.round != previous.round + 1:
        raise VerificationError(f"expected round {previous.round + 1}")
    if header.previous_hash != previous.compute_hash():
        raise VerificationError(f"previous_hash is not the hash of header {previous.round}")
    if header.time_ms < previous.time_ms or header.epoch < previous.epoch:
        raise VerificationError("time_ms or epoch decreases")
    position, log_hash = previous.log_position, previous.log_hash
    for logged in public_round.entries:
        if logged.position <= position:
            raise VerificationError(f"log position {logged.position} follows {position}")
        position, log_hash = (
            logged.position,
            logged.extend_log_hash(log_hash, previous.rules_version),
        )
    is_hashable = previous.rules_version > 1 or not is_redacted(public_round)
    if position != header.log_position or (is_hashable and log_hash != header.log_hash):
        raise VerificationError("the entries do not match the header's log_position and log_hash")
    return is_hashable


def is_redacted(public_round: PublicRound) -> bool:
    return any(isinstance(logged.entry, RedactedEntry) for logged in public_round.entries)
