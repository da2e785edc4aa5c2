"""Appends entries that the operator has signed."""

from venire.archive.follower import Follower
from venire.archive.usage import UsageMeter
from venire.feed.errors import ConflictError, ForbiddenError, UnavailableError
from venire.ledger.ledger import Ledger
from venire.ledger.schema import TENANTS_RECORD_KEY
from venire.ledger.validation import find_policy_error, list_signature_checks
from venire.protocol.api import AppliedEntry
from venire.protocol.authorization import verify_entry_signatures
from venire.protocol.entries import ChangePolicy, ChangeTenants, Issue, OperatorEntry, Revoke


def check_operator_signature(ledger: Ledger, entry: OperatorEntry) -> None:
    # The entry that rotated the operator key may be submitted again.
    if not _is_applied(ledger, entry) and not verify_entry_signatures(
        entry, ledger.network_id, ledger.get_operator_key()
    ):
        raise ForbiddenError("the entry is not signed by this network's operator key")


async def apply_operator_entry(
    follower: Follower, usage: UsageMeter, entry: OperatorEntry
) -> AppliedEntry:
    """`entry` has passed `check_operator_signature`."""
    ledger = follower.ledger
    # Anyone can replay an entry from the public log, which must not cost an append.
    if not _is_superseded(ledger, entry):
        await follower.wait_for_barrier()
        # A rejected policy stays out of the public log, or it could be replayed once valid.
        if list_signature_checks(ledger, entry) is not None:
            if isinstance(entry, Issue) and (error := ledger.membership.find_reissue_error(entry)):
                raise ConflictError(error)
            if isinstance(entry, ChangePolicy):
                await _check_pruning(follower, usage, entry.policy.pruned_round)
            await follower.append_entry(entry)
            await follower.wait_for_barrier()
    if isinstance(entry, ChangeTenants):
        if _is_applied(ledger, entry):
            return AppliedEntry(ledger.tables.records.rows[TENANTS_RECORD_KEY].version)
        if list_signature_checks(ledger, entry) is None:
            raise ConflictError("previous_hash is not that of the latest change of the tenants")
    if _is_applied(ledger, entry):
        return AppliedEntry(follower.signed_header.round)
    if isinstance(entry, ChangePolicy) and (error := find_policy_error(ledger, entry.policy)):
        raise ConflictError(error)
    if isinstance(entry, Issue) and (
        error := ledger.membership.find_issue_error(entry, ledger.time_ms)
    ):
        raise ConflictError(error)
    raise UnavailableError("the log did not confirm the entry; submit it again")


async def _check_pruning(follower: Follower, usage: UsageMeter, pruned_round: int) -> None:
    """An archive that skips the pruned rounds cannot count their requests."""
    ledger = follower.ledger
    if pruned_round > ledger.membership.get_latest_policy().pruned_round:
        follower.require_history()
        if not await usage.wait_for_publication(ledger.get_header(pruned_round)):
            raise UnavailableError(f"the usage through {pruned_round=} is not published yet")


def _is_superseded(ledger: Ledger, entry: OperatorEntry) -> bool:
    if not isinstance(entry, ChangePolicy):
        return _is_applied(ledger, entry)
    return entry.policy.sequence <= ledger.membership.get_latest_policy().sequence


def _is_applied(ledger: Ledger, entry: OperatorEntry) -> bool:
    if isinstance(entry, Issue):
        return all(map(ledger.membership.is_known_invite, entry.invite_keys))
    if isinstance(entry, ChangeTenants):
        stored = ledger.tables.records.rows.get(TENANTS_RECORD_KEY)
        return stored is not None and stored.value == entry.encode()
    if isinstance(entry, Revoke):
        return ledger.tables.spent_invites.get(entry.invite_key) == b""
    return ledger.membership.get_latest_policy() == entry.policy
