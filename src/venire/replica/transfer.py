"""Signed rounds for a replica that is behind. The sender is not trusted."""

from collections import deque
from collections.abc import Sequence

import msgspec

from venire.ledger import history
from venire.ledger.erasure import is_authentic_payload
from venire.ledger.history import SIGNATURE_LAG_ROUND_COUNT, StoredRound
from venire.ledger.ledger import Ledger
from venire.ledger.schema import Tables
from venire.protocol.header import Header
from venire.replica.messages import MAX_TRANSFER_ROUND_COUNT, TRANSFER_SIZE_BYTES, Transfer


def build_transfer(tables: Tables, round_numbers: range) -> Transfer:
    rounds, size_bytes = [], 0
    for stored in history.read_stored_rounds(tables, round_numbers[:MAX_TRANSFER_ROUND_COUNT]):
        rounds.append(stored)
        size_bytes += len(msgspec.msgpack.encode(stored))
        if size_bytes >= TRANSFER_SIZE_BYTES:
            break
    return Transfer(rounds, tables.get_policy_change())


def list_uncovered_signatures(rounds: Sequence[StoredRound]) -> list[tuple[bytes, bytes]]:
    """Return the message and signature of each round that no later one in `rounds` covers."""
    return [
        (stored.header.compute_hash(), stored.signature)
        for stored in rounds[-SIGNATURE_LAG_ROUND_COUNT:]
    ]


class ChainChecker:
    """Checks that rounds extend the signed header `previous`, and that headers cover every row.

    The rounds are authentic once `list_uncovered_signatures` verifies too.
    """

    def __init__(self, ledger: Ledger, previous: Header) -> None:
        self._previous = previous
        self._lagged_signatures = deque(
            history.read_lagged_signature(ledger.tables, previous.round + 1 + offset)
            for offset in range(SIGNATURE_LAG_ROUND_COUNT)
        )

    def check_next_round(self, stored: StoredRound) -> bool:
        header, previous = stored.header, self._previous
        self._previous = header
        self._lagged_signatures.append(stored.signature)
        return history.is_authentic_round(
            stored, previous, self._lagged_signatures.popleft()
        ) and all(
            is_authentic_payload(entry.decode_entry(), entry.payload) for entry in stored.entries
        )
