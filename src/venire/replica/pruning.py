"""Advances a replica's `history_start`, and deletes the earlier rounds. See journal/pruning.md."""

import asyncio
import logging
from collections.abc import Callable
from typing import Final, Protocol

from venire.ledger.ledger import Ledger
from venire.ledger.pruning import delete_outcome_rows, list_deleted_ranges
from venire.ledger.rocks import RocksStore
from venire.ledger.schema import HistoryStart
from venire.protocol.header import Header
from venire.replica.checkpoints.serving import find_offered_round
from venire.replica.keys.key_set import KeySet

logger = logging.getLogger(__name__)

_CHECK_INTERVAL_S: Final = 5.0
# With steps of 2 ms, this deletes about 150,000 keys a second.
_STEP_INTERVAL_S: Final = 0.004
# A restart repeats at most this many steps.
_STEPS_PER_RANGE_DELETION: Final = 4096


class _Replica(Protocol):
    ledger: Ledger
    store: RocksStore
    key_set: KeySet
    signed_header: Header


def select_pruned_start(replica: _Replica, *, max_position: int | None = None) -> HistoryStart:
    """Return the latest start that omits only pruned rounds, and none beyond `max_position`."""
    ledger, start = replica.ledger, replica.ledger.history_start
    if not start.is_replicated or ledger.get_pruned_position() <= start.log_position:
        return start
    # A peer that needs a pruned round learns from this checkpoint that it may skip that round.
    if not (offered := find_offered_round(ledger, replica.key_set, replica.signed_header.round)):
        return start
    policy = ledger.epochs.get_epoch(ledger.get_header(offered).epoch).policy
    # A restart fills the key set from the rounds after its durable position.
    position = min(ledger.get_pruned_position(policy), replica.key_set.progress.durable_position)
    number = ledger.checkpoints.find_retained_round(
        min_round=start.round + 1,
        max_position=position if max_position is None else min(position, max_position),
    )
    return ledger.checkpoints.build_history_start(number, is_replicated=True) if number else start


async def delete_old_rounds(
    replica: _Replica, select_start: Callable[[], HistoryStart], *, has_outcome_index: bool
) -> None:
    ledger, deleted_round = replica.ledger, 0
    while True:
        if (start := select_start()) != ledger.history_start:
            ledger.set_history_start(start)
        if start.round > deleted_round:
            await _delete_rows(replica, start, has_outcome_index=has_outcome_index)
            deleted_round = start.round
            logger.info("deleted the rounds through a checkpoint", extra={"round": start.round})
        await asyncio.sleep(_CHECK_INTERVAL_S)


async def _delete_rows(replica: _Replica, start: HistoryStart, *, has_outcome_index: bool) -> None:
    store, tables = replica.store, replica.ledger.tables
    ranges, entry_prefix = list_deleted_ranges(tables, start), tables.entries.encode_key(b"")
    entry_ranges = [item for item in ranges if item[0].startswith(entry_prefix)]
    for key_range in ranges:
        if key_range not in entry_ranges:
            store.delete_range(*key_range)

    def delete_entries(stop_position: int) -> None:
        for first_key, stop in entry_ranges:
            if first_key < (stop := min(stop, tables.entries.encode_key(stop_position))):
                store.delete_range(first_key, stop)

    replica.ledger.erasures.needs_purge = True
    outcome_range = tables.outcomes.encode_key(b""), tables.outcomes.encode_key(b"\xff" * 33)
    if has_outcome_index:
        key_count = 0
        for step_count, (position, count) in enumerate(delete_outcome_rows(tables, start), 1):
            key_count += count
            if step_count % _STEPS_PER_RANGE_DELETION == 0:
                delete_entries(position)
            await asyncio.sleep(_STEP_INTERVAL_S)
        # This rewrites every outcome row. Fewer tombstones are left to RocksDB's own compactions.
        if 4 * key_count >= store.estimate_row_count(outcome_range[0]) + 1:
            ranges.append(outcome_range)
    # Only the requests of earlier versions need these rows at a signer.
    elif start.first_entry_position > tables.get_version_4_state().start_position and next(
        tables.outcomes.scan(), None
    ):
        store.delete_range(*outcome_range)
        ranges.append(outcome_range)
    delete_entries(start.first_entry_position)
    await store.compact_in_thread(ranges)
