"""What the gateways have told a node. Only the word of a majority has a lasting effect.

A majority counts every stored gateway, reachable or not, and every other one that has reported.
"""

from collections.abc import Iterable, Mapping
from statistics import mode
from typing import TypeVar

from msgspec.structs import replace

from venire.protocol.messages import FINAL_STATUSES, MembershipUpdate

Value = TypeVar("Value")


def find_majority(reports: Mapping[str, Value], stored_names: Iterable[str]) -> Value | None:
    values, gateway_count = list(reports.values()), len(reports.keys() | stored_names)
    return next((value for value in values if 2 * values.count(value) > gateway_count), None)


class MembershipReports:
    def __init__(self) -> None:
        # By gateway name. A report outlives its connection, which a final status closes.
        self.updates: dict[str, MembershipUpdate] = {}
        # A gateway without a ledger reports no status, and so does not count.
        self.light_names: set[str] = set()

    def compute_membership(self, stored_names: Iterable[str]) -> MembershipUpdate:
        """Return a final status only if a majority reports one.

        The `use_count` is the highest that a majority has reached. A signature of a later one
        would let a gateway rejoin or remove the node in the future.
        """
        updates = [update for name, update in self.updates.items() if name not in self.light_names]
        majority_count = len((self.updates.keys() | stored_names) - self.light_names) // 2 + 1
        final_updates = [update for update in updates if update.status in FINAL_STATUSES]
        if len(final_updates) >= majority_count:
            return mode(final_updates)
        use_counts = sorted(update.use_count for update in updates)
        use_count = use_counts[-majority_count] if len(use_counts) >= majority_count else 0
        # One report suffices here, or a gateway could lift the limits that a joining node ignores.
        members = (item for item in updates if item.status in ("active", "suspended"))
        return replace(next(members, MembershipUpdate("joining")), use_count=use_count)
