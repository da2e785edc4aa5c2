"""Deletes the rounds that the archives hold. A signer keeps the key set and the latest rounds."""

import asyncio
import logging
from collections.abc import Mapping
from typing import Final

from msgspec.structs import replace

from venire.ledger.checkpoints import list_signed_rounds
from venire.ledger.ledger import Ledger
from venire.ledger.schema import HistoryStart
from venire.protocol.policy import Policy
from venire.replica.replica import Replica

logger = logging.getLogger(__name__)

_MIN_ARCHIVE_COUNT: Final = 3
_CHECK_INTERVAL_S: Final = 5.0


def has_enough_archives(policy: Policy) -> bool:
    return len(policy.list_ledger_gateways()) >= _MIN_ARCHIVE_COUNT


async def drop_archived_rounds(replica: Replica) -> None:
    ledger = replica.ledger
    _delete_rounds(replica)  # A crash may have followed the write of `history_start`.
    while True:
        await asyncio.sleep(_CHECK_INTERVAL_S)
        peers = replica.peers.get_live_peers()
        positions = {name: status.durable_position for name, (_, status) in peers.items()}
        start = _select_start(ledger, positions, replica.key_set.progress.durable_position)
        if start != ledger.history_start:
            ledger.set_history_start(start)
            _delete_rounds(replica)
            logger.info("dropped the rounds that the archives hold", extra={"round": start.round})


def _select_start(
    ledger: Ledger, durable_positions: Mapping[str, int], key_position: int
) -> HistoryStart:
    """A restart fills the key set from the rounds after its durable `key_position`."""
    start, policies = (
        ledger.history_start,
        (ledger.membership.epoch.policy, ledger.membership.get_latest_policy()),
    )
    archived_position = min(
        durable_positions.get(spec.name, 0)
        for policy in policies
        for spec in policy.list_ledger_gateways()
    )
    if archived_position < start.log_position:
        return start
    number = ledger.checkpoints.find_expiring_round()
    if (
        number > start.round
        and all(map(has_enough_archives, policies))
        and ledger.checkpoints.rows[number].log_position <= min(archived_position, key_position)
    ):
        return ledger.checkpoints.build_history_start(number, is_replicated=True)
    # Even with few archives, or the signer would never count toward trimming the log.
    return replace(start, is_replicated=True)


def _delete_rounds(replica: Replica) -> None:
    tables, start = replica.ledger.tables, replica.ledger.history_start
    if not start.round:
        return
    stop_position = start.log_position + 1
    for table, stop in (
        (tables.rounds, start.first_draw_round),
        (tables.signatures, list_signed_rounds(start.round).start),
        (tables.state_changes, start.round + 1),
        (tables.entries, start.first_entry_position),
        (tables.dropped_items, start.first_entry_position),
        (tables.outcome_rounds, start.first_entry_position),
        (tables.payloads, stop_position),
        (tables.payload_gaps, stop_position),
        (tables.settled_commits, stop_position),
        (tables.reseals, stop_position),
        (tables.due_reseals, stop_position),
    ):
        replica.store.delete_range(table.encode_key(1), table.encode_key(max(stop, 1)))
    # Only the requests of earlier versions have these rows.
    if start.first_entry_position > tables.get_version_4_state().start_position and next(
        tables.outcomes.scan(), None
    ):
        replica.store.delete_range(
            tables.outcomes.encode_key(b""), tables.outcomes.encode_key(b"\xff" * 33)
        )
    replica.ledger.erasures.needs_purge = True
