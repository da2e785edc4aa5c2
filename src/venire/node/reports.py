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

        The `use_count` is the highest that a majority has reached, and at least `stored_use_count`,
        since a stale gateway can be part of a majority. A signature of a later one would let a
        gateway rejoin or remove the node in the future.
        """
        updates, majority_count = self._list_updates(), self._count_majority(stored_names)
        final_updates = [update for update in updates if update.status in FINAL_STATUSES]
        if len(final_updates) >= majority_count:
            membership = mode(replace(update, next_use_count=0) for update in final_updates)
            use_counts = [update.next_use_count for update in final_updates]
        else:
            # One report suffices, or a gateway could lift the limits that a joining node ignores.
            members = (item for item in updates if item.status in ("active", "suspended"))
            membership = next(members, MembershipUpdate("joining"))
            use_counts = [update.use_count for update in updates]
        use_count = _find_reached_count(use_counts, majority_count)
        return replace(membership, use_count=max(use_count, stored_use_count))

    def compute_active_use_count(self, stored_names: Collection[str]) -> int:
        """Return the highest use count with which a majority reports the node as active, or 0."""
        use_counts = [item.use_count for item in self._list_updates() if item.status == "active"]
        return _find_reached_count(use_counts, self._count_majority(stored_names))

    def _list_updates(self) -> list[MembershipUpdate]:
        return [update for name, update in self.updates.items() if name not in self.light_names]

    def _count_majority(self, stored_names: Collection[str]) -> int:
        names = self.updates.keys() | self.list_gateway_names(stored_names)
        return len(names - self.light_names) // 2 + 1


def _find_reached_count(use_counts: Collection[int], majority_count: int) -> int:
    return sorted(use_counts)[-majority_count] if len(use_counts) >= majority_count else 0
