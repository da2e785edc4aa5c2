"""Signed rounds for a replica that is behind. The sender is not trusted."""

import msgspec

from venire.ledger.ledger import Ledger
from venire.protocol.authorization import verify_entry_signatures
from venire.protocol.entries import is_matching_payload
from venire.protocol.header import Header
from venire.protocol.policy import Genesis
from venire.replica.messages import MAX_TRANSFER_ROUND_COUNT, TRANSFER_SIZE_BYTES, Transfer


def build_transfer(ledger: Ledger, round_numbers: range) -> Transfer:
    rounds, size_bytes = [], 0
    for round_number in round_numbers[:MAX_TRANSFER_ROUND_COUNT]:
        public_round = ledger.tables.read_public_round(round_number)
        payloads = [
            ledger.tables.payloads.get(logged.position) or b"" for logged in public_round.entries
        ]
        rounds.append((public_round, payloads))
        size_bytes += len(msgspec.msgpack.encode(rounds[-1]))
        if size_bytes >= TRANSFER_SIZE_BYTES:
            break
    return Transfer(rounds, ledger.counters.policy_change)


def is_consistent_transfer(transfer: Transfer, previous: Header, genesis: Genesis) -> bool:
    """Return whether the headers extend `previous` and cover every entry, verdict and payload.

    The caller verifies the headers' signatures.
    """
    change, pruned_round = transfer.policy_change, 0
    if change and verify_entry_signatures(change, previous.network_id, genesis.operator_key):
        pruned_round = change.policy.pruned_round
    for public_round, payloads in transfer.rounds:
        header, log_hash = public_round.header, previous.log_hash
        if len(payloads) != len(public_round.entries):
            return False
        for logged, payload in zip(public_round.entries, payloads, strict=True):
            log_hash = logged.extend_log_hash(log_hash)
            is_required = logged.is_valid and header.round > pruned_round
            if (payload or is_required) and not is_matching_payload(logged.entry, payload):
                return False
        if (header.previous_hash, header.log_hash) != (previous.compute_hash(), log_hash):
            return False
        previous = header
    return True
