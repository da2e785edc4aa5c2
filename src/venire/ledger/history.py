"""Signed rounds with every row that they wrote, and the hash that authenticates those rows."""

from collections.abc import Iterator
from typing import Annotated, Final

from msgspec import Meta, Struct

from venire.ledger.schema import Tables
from venire.protocol import bls
from venire.protocol.encoding import Hash, hash_fields
from venire.protocol.entries import LoggedEntry
from venire.protocol.header import Header

# A round of this size is cut without a token, so that it fits one peer message.
MAX_ROUND_ENTRY_COUNT: Final = 64
# Each header covers the beacon signature of the round this far before it, so catch-up checks
# old signatures by hash instead of by 0.3 ms of curve arithmetic. In return, signers can cut
# only this many rounds beyond the last signed one.
SIGNATURE_LAG_ROUND_COUNT: Final = 64


class StoredRound(Struct, frozen=True, array_like=True, gc=False):
    header: Header
    signature: bls.Signature
    # Each entry with its payload, which is empty if there is none or if it has been pruned.
    entries: Annotated[list[tuple[LoggedEntry, bytes]], Meta(max_length=MAX_ROUND_ENTRY_COUNT)]
    commitments: tuple[Hash, ...]
    outcome_leaves: tuple[Hash, ...]
    state_changes: bytes


def compute_changes_hash(
    *,
    commitments: tuple[bytes, ...],
    outcome_leaves: tuple[bytes, ...],
    state_changes: bytes,
    lagged_signature: bytes,
) -> bytes:
    return hash_fields(
        "changes", b"".join(commitments), b"".join(outcome_leaves), state_changes, lagged_signature
    )


def read_lagged_signature(tables: Tables, round_number: int) -> bytes:
    """Return the signature that the header of `round_number` covers, if it covers one."""
    lagged_round = round_number - SIGNATURE_LAG_ROUND_COUNT
    return tables.signatures[lagged_round] if lagged_round > 0 else b""


def read_stored_rounds(tables: Tables, round_numbers: range) -> Iterator[StoredRound]:
    """Yield `round_numbers`, which lie between 1 and the signed round, with one scan per table."""
    if not round_numbers:
        return
    positions = range(
        tables.rounds[round_numbers[0] - 1].header.log_position + 1,
        tables.rounds[round_numbers[-1]].header.log_position + 1,
    )
    all_entries = _scan_entries(tables, positions)
    for (_, row), (_, signature), (_, state_changes) in zip(
        tables.rounds.scan(round_numbers),
        tables.signatures.scan(round_numbers),
        tables.state_changes.scan(round_numbers),
        strict=True,
    ):
        entries = [next(all_entries)]
        while entries[-1][0].position < row.header.log_position:
            entries.append(next(all_entries))
        yield StoredRound(
            row.header, signature, entries, row.commitments, row.outcome_leaves, state_changes
        )


def _scan_entries(tables: Tables, positions: range) -> Iterator[tuple[LoggedEntry, bytes]]:
    payloads = tables.payloads.scan(positions)
    payload_key, payload = next(payloads, (None, b""))
    for key, logged in tables.entries.scan(positions):
        if key == payload_key:
            yield logged, payload
            payload_key, payload = next(payloads, (None, b""))
        else:
            yield logged, b""
