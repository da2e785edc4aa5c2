"""Keeps a change of the gateways from removing copies of the rounds that signers have dropped."""

from collections.abc import Sequence

from venire.deploy.errors import DeploymentError
from venire.protocol.api import NetworkStatus
from venire.protocol.limits import MIN_ARCHIVE_COUNT
from venire.protocol.policy import Policy


def check_history_copies(old: Policy, new: Policy, statuses: Sequence[NetworkStatus]) -> None:
    """An archive that is down or backfilling is no copy, so it may go while one copy remains."""
    old_names, new_names = (
        {spec.name for spec in policy.list_ledger_gateways()} for policy in (old, new)
    )
    reports = [item.complete_archives for item in statuses if item.complete_archives is not None]
    if old_names <= new_names or not reports:
        return
    complete_names = old_names.intersection(name for names in reports for name in names)
    required_count = max(min(len(complete_names), MIN_ARCHIVE_COUNT), 1)
    if (remaining_count := len(complete_names & new_names)) < required_count:
        raise DeploymentError(
            f"without {', '.join(sorted(old_names - new_names))}, {remaining_count} running "
            "gateways would hold the rounds that the signers have dropped, expected "
            f"{required_count}. Add a gateway with a ledger, and repeat this once its backfill has "
            "ended. To accept fewer copies, first stop the gateway that is to go."
        )
