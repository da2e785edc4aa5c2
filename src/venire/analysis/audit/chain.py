"""Checks that each header extends the previous one and covers its round's entries."""

from venire.protocol.entries import PublicRound, RedactedEntry
from venire.protocol.errors import VerificationError
from venire.protocol.header import Header


def check_order(previous: Header, public_round: PublicRound) -> None:
    header, position = public_round.header, previous.log_position
    if header.network_id != previous.network_id:
        raise VerificationError(
            f"the header is from network {header.network_id.hex()}, "
            f"but the genesis file is for network {previous.network_id.hex()}"
        )
    if header.round != previous.round + 1:
        raise VerificationError(f"expected round {previous.round + 1}")
    if header.time_ms < previous.time_ms or header.epoch < previous.epoch:
        raise VerificationError("time_ms or epoch decreases")
    for logged in public_round.entries:
        if logged.position <= position:
            raise VerificationError(f"log position {logged.position} follows {position}")
        position = logged.position


def check_hashes(previous: Header, public_round: PublicRound) -> None:
    header, position, log_hash = public_round.header, previous.log_position, previous.log_hash
    if header.previous_hash != previous.compute_hash():
        raise VerificationError(f"previous_hash is not the hash of header {previous.round}")
    for logged in public_round.entries:
        position = logged.position
        log_hash = logged.extend_log_hash(log_hash, previous.rules_version)
    if position != header.log_position or (
        log_hash != header.log_hash and can_authenticate(previous, public_round)
    ):
        raise VerificationError("the entries do not match the header's log_position and log_hash")


def can_authenticate(previous: Header, public_round: PublicRound) -> bool:
    """Under version 1, `log_hash` covers the complete entries."""
    return previous.rules_version > 1 or not is_redacted(public_round)


def is_redacted(public_round: PublicRound) -> bool:
    return any(isinstance(logged.entry, RedactedEntry) for logged in public_round.entries)
