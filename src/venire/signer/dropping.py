"""Deletes the rounds that the archives hold. A signer keeps the key set and the latest rounds."""

from collections.abc import Mapping

from msgspec.structs import replace

from venire.ledger.ledger import Ledger
from venire.ledger.schema import HistoryStart
from venire.protocol.limits import MIN_ARCHIVE_COUNT
from venire.protocol.policy import Policy
from venire.replica.pruning import delete_old_rounds, select_pruned_start
from venire.replica.replica import Replica


def has_enough_archives(policy: Policy) -> bool:
    return len(policy.list_ledger_gateways()) >= MIN_ARCHIVE_COUNT


async def drop_archived_rounds(replica: Replica) -> None:
    def select_start() -> HistoryStart:
        peers = replica.peers.get_live_peers()
        positions = {name: status.durable_position for name, (_, status) in peers.items()}
        start = _select_start(replica.ledger, positions, replica.key_set.progress.durable_position)
        return max(start, select_pruned_start(replica), key=lambda item: item.round)

    await delete_old_rounds(replica, select_start, has_outcome_index=False)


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
