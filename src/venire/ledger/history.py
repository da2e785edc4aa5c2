"""Signed rounds with their effects, and the hashes that authenticate them."""

from collections.abc import Iterator, Sequence
from typing import Annotated, Final

import msgspec
from msgspec import Meta, Struct

from venire.ledger.schema import Tables
from venire.protocol import bls
from venire.protocol.effects import compute_effects_hash
from venire.protocol.encoding import Hash, Uint, hash_fields
from venire.protocol.entries import LoggedEntry
from venire.protocol.header import Header

# A round of this size is cut without a token, so that it fits one peer message.
MAX_ROUND_ENTRY_COUNT: Final = 64
# Each header covers the beacon signature of the round this far before it, so catch-up checks
# old signatures by hash instead of by 0.3 ms of curve arithmetic. In return, signers can cut
# only this many rounds beyond the last signed one.
SIGNATURE_LAG_ROUND_COUNT: Final = 64

_ENTRY_DECODER: Final = msgspec.msgpack.Decoder(LoggedEntry)


class StoredEntry(Struct, frozen=True, array_like=True, gc=False):
    position: Uint
    data: bytes  # An encoded `LoggedEntry`.
    payload: bytes  # Empty if the entry has none, or is invalid. It may lack items.

    def decode_entry(self) -> LoggedEntry:
        return _ENTRY_DECODER.decode(self.data)


class StoredRound(Struct, frozen=True, array_like=True, gc=False):
    header: Header
    signature: bls.Signature
    entries: Annotated[tuple[StoredEntry, ...], Meta(max_length=MAX_ROUND_ENTRY_COUNT)]
    # From version 2, these two are empty and `state_changes` is an encoded `RoundEffects`.
    commitments: tuple[Hash, ...]
    outcome_leaves: tuple[Hash, ...]
    state_changes: bytes

    def decode_entries(self) -> list[LoggedEntry]:
        return [_ENTRY_DECODER.decode(entry.data) for entry in self.entries]


def compute_changes_hash(
    *,
    encoded_entries: tuple[bytes, ...],
    commitments: tuple[bytes, ...],
    outcome_leaves: tuple[bytes, ...],
    state_changes: bytes,
    lagged_signature: bytes,
) -> bytes:
    """Return the `changes_hash` of a version 1 header."""
    return hash_fields(
        "changes",
        encoded_entries,
        b"".join(commitments),
        b"".join(outcome_leaves),
        state_changes,
        lagged_signature,
    )


def has_authentic_changes(stored: StoredRound, lagged_signature: bytes) -> bool:
    """Return whether `stored.header` covers all but the entries and payloads."""
    if stored.header.rules_version == 1:
        return stored.header.changes_hash == compute_changes_hash(
            encoded_entries=tuple([entry.data for entry in stored.entries]),
            commitments=stored.commitments,
            outcome_leaves=stored.outcome_leaves,
            state_changes=stored.state_changes,
            lagged_signature=lagged_signature,
        )
    return not (stored.commitments or stored.outcome_leaves) and (
        stored.header.changes_hash == compute_effects_hash(stored.state_changes, lagged_signature)
    )


def has_authentic_entries(
    stored: StoredRound, entries: Sequence[LoggedEntry], previous: Header
) -> bool:
    """Return whether `stored.header` follows `previous` and covers the decoded `entries`.

    Under version 1, `has_authentic_changes` covers the entries.
    """
    header = stored.header
    log_hash = header.log_hash
    if header.rules_version > 1:
        log_hash = previous.log_hash
        for logged in entries:
            log_hash = logged.extend_log_hash(log_hash, previous.rules_version)
    return (header.previous_hash, header.log_hash) == (previous.compute_hash(), log_hash) and [
        entry.position for entry in stored.entries
    ] == [entry.position for entry in entries]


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
        while entries[-1].position < row.header.log_position:
            entries.append(next(all_entries))
        yield StoredRound(
            row.header,
            signature,
            tuple(entries),
            row.commitments if row.header.rules_version == 1 else (),
            row.outcome_leaves,
            state_changes,
        )


def _scan_entries(tables: Tables, positions: range) -> Iterator[StoredEntry]:
    payloads = tables.payloads.scan(positions)
    payload_key, next_payload = next(payloads, (None, b""))
    resealed_keys = dict(tables.reseals.scan(positions))
    for key, data in tables.entries.scan_encoded(positions):
        position, payload = int.from_bytes(key), b""
        if key == payload_key:
            payload = next_payload
            payload_key, next_payload = next(payloads, (None, b""))
        if other_position := resealed_keys.get(key):
            # The payload travels with the `Reseal`, whose hashes authenticate it.
            payload = (other_position < position and tables.payloads.get(other_position)) or b""
        yield StoredEntry(position, data, payload)
