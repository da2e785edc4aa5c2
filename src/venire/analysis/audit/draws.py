"""Checks that every drawn commitment was logged, and that draws stay within their budget."""

from collections.abc import Sequence

from venire.ledger.ledger import Ledger
from venire.protocol import entries
from venire.protocol.errors import VerificationError
from venire.protocol.evidence import compute_commitment_leaf
from venire.protocol.header import Header
from venire.protocol.merkle import MerkleTree
from venire.protocol.policy import Policy
from venire.protocol.quorum import compute_dishonest_count
from venire.protocol.threshold import compute_threshold


class DrawChecker:
    def __init__(self, genesis_header: Header, genesis_policy: Policy) -> None:
        self._previous = genesis_header
        self._previous_policy = genesis_policy
        self._highest_readings_ms: dict[bytes, int] = {}
        # The commits charged to the second of the previous header.
        self._charged_count = 0

    def adopt_state(self, ledger: Ledger) -> None:
        """Continue from a checkpoint that `ledger` has just installed."""
        self._previous, self._previous_policy = ledger.header, ledger.membership.epoch.policy
        readings = ledger.tables.clocks.rows.items()
        self._highest_readings_ms = {key: reading.time_ms for key, reading in readings}

    def check_round(
        self,
        header: Header,
        valid_entries: Sequence[entries.Entry | entries.RedactedEntry],
        policy: Policy,
    ) -> None:
        leaves, readings_ms = [], self._highest_readings_ms
        for entry in valid_entries:
            if isinstance(entry, entries.Commit):
                leaves.append(compute_commitment_leaf(entry.commitment))
            elif isinstance(entry, entries.Tick):
                key = entry.clock_key
                readings_ms[key] = max(readings_ms.get(key, 0), entry.reading.time_ms)
        # Either policy may have been in force at any entry of the round.
        policies = (self._previous_policy, policy)
        if header.time_ms > max(self._previous.time_ms, *map(self._compute_time_ms, policies)):
            raise VerificationError(f"time_ms={header.time_ms} is ahead of the signers' clocks")
        if self._count_drawn_leaves(header, leaves) and header.dishonest_count > (
            compute_dishonest_count(2 * header.roster_size)
        ):
            raise VerificationError("the round draws from a roster below half the reference size")
        self._charge_commits(
            header, len(leaves), max(item.max_commits_per_second for item in policies)
        )
        self._previous, self._previous_policy = header, policy

    def _compute_time_ms(self, policy: Policy) -> int:
        times_ms = sorted(
            self._highest_readings_ms.get(spec.clock_key, 0) for spec in policy.signers
        )
        return times_ms[-compute_threshold(len(times_ms))]

    def _count_drawn_leaves(self, header: Header, leaves: list[bytes]) -> int:
        # A new epoch whose roster is too small drops the commits before it.
        max_dropped_count = len(leaves) if header.epoch != self._previous.epoch else 0
        for dropped_count in range(max_dropped_count + 1):
            if MerkleTree(leaves[dropped_count:]).root == header.commitments_root:
                return len(leaves) - dropped_count
        raise VerificationError("commitments_root is not the root of the round's valid commits")

    def _charge_commits(self, header: Header, commit_count: int, limit: int) -> None:
        """Charge the commits to the earliest seconds of the round that have budget left."""
        if elapsed_s := header.time_ms // 1000 - self._previous.time_ms // 1000:
            earlier_budget = max(limit - self._charged_count, 0) + (elapsed_s - 1) * limit
            commit_count, self._charged_count = max(commit_count - earlier_budget, 0), 0
        self._charged_count += commit_count
        if commit_count and self._charged_count > limit:
            raise VerificationError(
                f"{self._charged_count} commits in one second exceed the draw budget of {limit}"
            )
