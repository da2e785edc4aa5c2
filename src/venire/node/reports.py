"""What the gateways have told a node. Only the word of a majority has a lasting effect.

A majority counts every gateway of the latest proven policy, or else every stored one, reachable or
not, and every other one that has reported.
"""

import time
from collections.abc import Collection, Iterable, Mapping
from statistics import mode
from typing import TypeVar

from msgspec.structs import replace

from venire.protocol.messages import FINAL_STATUSES, MembershipUpdate
from venire.protocol.policy_proof import verify_policy_proof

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
        # The gateways of the latest proven policy, or none if the stored list replaces them.
        self._proven_names: frozenset[str] = frozenset()
        self._min_sequence = 0

    def list_gateway_names(self, stored_names: Collection[str]) -> Collection[str]:
        return self._proven_names or stored_names

    def record_update(self, name: str, update: MembershipUpdate, *, network_id: bytes) -> bool:
        """Return whether `update` differs from the previous one of gateway `name`."""
        if policy := verify_policy_proof(
            update.policy_proof,
            network_id=network_id,
            min_sequence=self._min_sequence,
            time_ms=time.time() * 1000,
        ):
            self._min_sequence = policy.sequence + 1
            self._proven_names = frozenset(spec.name for spec in policy.gateways)
            self.light_names = {spec.name for spec in policy.gateways if not spec.has_ledger}
        previous = self.updates.get(name)
        self.updates[name] = replace(update, policy_proof=b"", roster=())
        return previous != self.updates[name]

    def replace_gateways(self, *, old_names: Iterable[str], new_names: Collection[str]) -> None:
        """Take the list that a majority reports."""
        for name in {*old_names, *self._proven_names}.difference(new_names):
            self.updates.pop(name, None)
        self._proven_names = frozenset()

    def compute_membership(
        self, stored_names: Collection[str], *, stored_use_count: int
    ) -> MembershipUpdate:
        """Return a final status only if a majority reports one.

        The `use_count` is the highest that a majority has reached, or `stored_use_count` until a
        majority has reported. A signature of a later one would let a gateway rejoin or remove the
        node in the future.
        """
        updates = [update for name, update in self.updates.items() if name not in self.light_names]
        names = self.updates.keys() | self.list_gateway_names(stored_names)
        majority_count = len(names - self.light_names) // 2 + 1
        final_updates = [update for update in updates if update.status in FINAL_STATUSES]
        if len(final_updates) >= majority_count:
            use_count = sorted(update.use_count for update in final_updates)[-majority_count]
            return mode(replace(update, use_count=use_count) for update in final_updates)
        # The count of a final status is that of the next membership, so no leave may sign it.
        use_counts = sorted(0 if item in final_updates else item.use_count for item in updates)
        has_majority = len(updates) >= majority_count
        use_count = use_counts[-majority_count] if has_majority else stored_use_count
        # One report suffices here, or a gateway could lift the limits that a joining node ignores.
        members = (item for item in updates if item.status in ("active", "suspended"))
        return replace(next(members, MembershipUpdate("joining")), use_count=use_count)
