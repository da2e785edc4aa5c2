"""Splits verified rounds of version 2 into rows and a small remainder that depends on the state.

That needs no ledger, so catch-up does it for several ranges at once, in other processes.
"""

from collections import Counter
from collections.abc import Mapping, Sequence

from msgspec import Struct

from venire.ledger.erasure import PayloadChange, build_voided_change, get_absent_mask
from venire.ledger.history import StoredRound
from venire.ledger.schema import Tables
from venire.ledger.store import NullStore
from venire.protocol.effects import OutcomeRun, decode_effects
from venire.protocol.entries import Accept, Erase, LoggedEntry, Reseal, Settle
from venire.protocol.header import Header
from venire.protocol.payloads import encode_mask


class RangeRound(Struct, array_like=True, gc=False):
    header: Header
    # In log order. A valid `Accept` is only its position, and a valid `Settle` its position and
    # commitment.
    entries: list[LoggedEntry | int | tuple[int, bytes]]


class RoundRange(Struct, array_like=True):
    last_signature: bytes
    rounds: list[RangeRound] = []
    finished_keys: list[bytes] = []
    certified_count: int = 0
    refused_count: int = 0
    # With its round, each run of an `Accept` from before the range.
    earlier_runs: list[tuple[int, OutcomeRun]] = []
    closed_accepts: set[int] = set()
    # Those that may drop items or leave a gap.
    payload_changes: list[PayloadChange] = []
    # The positions among them of entries whose items are all in use.
    fully_used_positions: list[int] = []
    # By the position of each `Accept` that stays open: the bitmaps of the requests that it bound in
    # a round of version 4, and of those that the range has finished.
    bound_bitmaps: dict[int, bytes] = {}
    finished_bitmaps: dict[int, bytes] = {}
    # By the position of each `Accept`, the rounds of version 4 that hold its outcomes.
    outcome_rounds: dict[int, list[int]] = {}


def split_rounds(
    rounds: Sequence[StoredRound], entries: Sequence[Sequence[LoggedEntry]]
) -> tuple[RoundRange, Mapping[bytes, bytes | None]]:
    """`entries` holds the decoded entries of each of `rounds`."""
    result, tables = RoundRange(rounds[-1].signature), Tables(NullStore())
    payload_changes: list[PayloadChange] = []
    accepts: dict[int, Accept] = {}
    used_counts: Counter[int] = Counter()
    bound_masks: dict[int, int] = {}
    finished_masks: Counter[int] = Counter()
    for stored, logged_entries in zip(rounds, entries, strict=True):
        number, remainder = stored.header.round, RangeRound(stored.header, [])
        result.rounds.append(remainder)
        tables.signatures[number] = stored.signature
        tables.state_changes[number] = stored.state_changes
        effects = decode_effects(stored.state_changes)
        bindings = {binding.position: binding for binding in effects.bindings}
        for item, logged in zip(stored.entries, logged_entries, strict=True):
            position, entry = item.position, logged.entry
            tables.entries.put_encoded(position, item.data)
            if not isinstance(entry, Accept | Settle):
                remainder.entries.append(logged)
                if logged.is_valid and isinstance(entry, Erase | Reseal):
                    payload_changes.append(PayloadChange(number, position, entry, item.payload))
            elif logged.is_valid:
                payload_changes.append(PayloadChange(number, position, entry, item.payload))
                if item.payload:
                    tables.payloads[position] = item.payload
                if isinstance(entry, Accept):
                    accepts[position] = entry
                    remainder.entries.append(position)
                    if binding := bindings.get(position):
                        bound_masks[position] = binding.bound_mask
                        if binding.voided_mask:
                            payload_changes.append(build_voided_change(number, binding))
                else:
                    remainder.entries.append((position, entry.evidence.compute_commitment()))
        result.closed_accepts.update(effects.closed_accepts)
        if stored.header.rules_version >= 4:
            for position in {run.accept_position for run in effects.outcome_runs}:
                result.outcome_rounds.setdefault(position, []).append(number)
        for run in effects.outcome_runs:
            finished_masks[run.accept_position] |= (1 << run.request_count) - 1 << run.accept_index
            if run.settle_position:
                result.certified_count += run.request_count
            else:
                result.refused_count += run.request_count
            if accept := accepts.get(run.accept_position):
                result.finished_keys += index_run(tables, accept, run, round_number=number)
                used_counts[run.accept_position] += run.request_count
                used_counts[run.settle_position] += run.request_count
                if used_counts[run.accept_position] > len(accept.request_keys):
                    raise ValueError(f"{run=} repeats an outcome")
            else:
                result.earlier_runs.append((number, run))
    result.bound_bitmaps, result.finished_bitmaps = (
        {
            position: encode_mask(masks[position])
            for position in masks.keys() - result.closed_accepts
        }
        for masks in (bound_masks, finished_masks)
    )
    result.payload_changes = [
        payload_change
        for payload_change in payload_changes
        if isinstance(payload_change.entry, Erase | Reseal)
        or used_counts[payload_change.position] < len(payload_change.entry.request_keys)
        or get_absent_mask(payload_change.entry, payload_change.payload)
    ]
    result.fully_used_positions = [
        position
        for _, position, entry, _ in result.payload_changes
        if isinstance(entry, Accept | Settle) and used_counts[position] == len(entry.request_keys)
    ]
    return result, tables.list_changes()


def index_run(
    tables: Tables, accept: Accept, run: OutcomeRun, *, round_number: int
) -> Sequence[bytes]:
    """Write the outcome rows of `run`, and return their keys."""
    keys = accept.request_keys[run.accept_index : run.accept_index + run.request_count]
    tables.outcomes.put_many(keys, round_number)
    return keys


def delete_uninstalled_rows(tables: Tables, header: Header) -> None:
    """A range's rows are durable before its state is, so a crash can leave them beyond `header`."""
    for key, logged in tables.entries.scan_from(header.log_position + 1):
        del tables.entries[key], tables.payloads[key]
        if isinstance(logged.entry, Accept):
            keys = logged.entry.request_keys
            for request_key, row in zip(keys, tables.outcomes.get_many(keys), strict=True):
                if isinstance(row, int) and row > header.round:
                    del tables.outcomes[request_key]
    for key, _ in tables.state_changes.scan_from(header.round + 1):
        del tables.state_changes[key]
        tables.buffer.changes[tables.signatures.encode_key(key)] = None
    if tables.buffer.changes:
        tables.buffer.flush()
