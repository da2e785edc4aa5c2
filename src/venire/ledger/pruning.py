"""Deletes the rows of the rounds that precede a store's `history_start`.

The key set and the epoch records remain. Each function can be repeated after a crash.
"""

from collections.abc import Iterator
from itertools import islice
from typing import Any, Final

from venire.ledger.checkpoints import list_signed_rounds
from venire.ledger.schema import TENANTS_RECORD_KEY, HistoryStart, Tables
from venire.ledger.store import Table
from venire.protocol.entries import Accept

KeyRange = tuple[bytes, bytes]

# Deleting the rows of this many keys takes about 2 ms.
_KEYS_PER_STEP: Final = 1024
_ENTRIES_PER_STEP: Final = 256


def list_deleted_ranges(tables: Tables, start: HistoryStart) -> list[KeyRange]:
    """Return the ranges of all tables but `outcomes`, whose rows are found by the entries.

    The round of the latest change of the tenants remains, as the proof of that change.
    """
    stop_position, kept_numbers = start.log_position + 1, {}
    if record := tables.records.rows.get(TENANTS_RECORD_KEY):
        number = record.version
        first, last = (tables.rounds[item].header.log_position for item in (number - 1, number))
        kept_numbers = {
            tables.rounds.encode_key(b""): range(number - 1, number + 1),
            tables.signatures.encode_key(b""): range(number, number + 1),
            tables.entries.encode_key(b""): range(first + 1, last + 1),
        }

    def split_range(table: Table[Any], stop: int) -> list[range]:
        kept = kept_numbers.get(table.encode_key(b""), range(stop, stop))
        return [range(1, min(kept.start, stop)), range(kept.stop, stop)]

    return [
        (table.encode_key(numbers.start), table.encode_key(numbers.stop))
        for table, stop in (
            (tables.payloads, stop_position),
            (tables.rounds, start.first_draw_round),
            (tables.signatures, list_signed_rounds(start.round).start),
            (tables.state_changes, start.round + 1),
            (tables.dropped_items, start.first_entry_position),
            (tables.outcome_rounds, start.first_entry_position),
            (tables.payload_gaps, stop_position),
            (tables.settled_commits, stop_position),
            (tables.reseals, stop_position),
            (tables.due_reseals, stop_position),
            (tables.tenant_chunks, stop_position),
            (tables.tenant_masks, stop_position),
            (tables.retained_checkpoints, start.round),
            (tables.retained_pages, start.round),
            (tables.entries, start.first_entry_position),
        )
        for numbers in split_range(table, stop)
        if numbers
    ]


def delete_outcome_rows(tables: Tables, start: HistoryStart) -> Iterator[tuple[int, int]]:
    """After each short step, yield the position of the next entry and the step's number of keys."""
    position = 1
    while position < start.first_entry_position:
        rows = tables.entries.scan(range(position, start.first_entry_position))
        position, keys = start.first_entry_position, list[bytes]()
        for entry_count, (_, logged) in enumerate(islice(rows, _ENTRIES_PER_STEP), 1):
            if logged.is_valid and isinstance(logged.entry, Accept):
                keys += logged.entry.request_keys
            if len(keys) >= _KEYS_PER_STEP or entry_count == _ENTRIES_PER_STEP:
                position = logged.position + 1
                break
        del rows  # It pins the store's files.
        tables.buffer.store.write(dict.fromkeys(map(tables.outcomes.encode_key, keys)))
        yield position, len(keys)
