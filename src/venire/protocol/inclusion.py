"""Checks rounds of the public log, and an entry's place in them, against the beacon alone."""

from venire.protocol import bls
from venire.protocol.entries import Entry, PublicEntry, PublicRound, redact_entry
from venire.protocol.header import Header
from venire.protocol.policy import Genesis


def is_signed_round(signed: PublicRound, round_number: int, genesis: Genesis) -> bool:
    """This covers the header. Only `has_valid_entry` checks the entries."""
    header = signed.header
    if (header.network_id, header.round) != (genesis.compute_network_id(), round_number):
        return False
    return bls.verify_signature(genesis.beacon_key, header.compute_hash(), signed.signature)


def has_valid_entry(signed: PublicRound, entry: Entry, *, previous: Header) -> bool:
    """Return whether the signers accepted `entry` in `signed`, the round after `previous`."""
    log_hash = previous.log_hash
    for logged in signed.entries:
        log_hash = logged.extend_log_hash(log_hash, previous.rules_version)
    expected = redact_entry(PublicEntry(0, entry, True)).entry
    return log_hash == signed.header.log_hash and any(
        logged.is_valid and logged.entry == expected for logged in signed.entries
    )
