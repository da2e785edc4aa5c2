"""Finds the state of a request key.

From version 2 of the rules, the row of a key holds only the round of its outcome. The rest is
derived from that round's effects and entries. From version 4, signers keep no such row.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import cache, lru_cache
from itertools import chain, count
from typing import Final, NamedTuple

import msgspec

from venire.ledger.pending import PendingRequests
from venire.ledger.schema import Outcome, PendingRequest, Tables
from venire.ledger.store import OUTCOME_PREFIX
from venire.protocol.effects import OutcomeRun, collect_certified_masks, decode_effects
from venire.protocol.entries import Accept, Settle
from venire.protocol.payloads import encode_mask
from venire.protocol.requests import (
    compute_certified_leaf,
    compute_refused_leaf,
    compute_settled_leaf,
)

# Replies are assembled within a few rounds of their outcome.
_CACHED_ROW_COUNT: Final = 64
_CACHED_SETTLE_COUNT: Final = 4  # One answer needs its entry three times.
_CACHED_OUTCOME_COUNT: Final = 16_384


class FinishedRun(NamedTuple):
    run: OutcomeRun
    # Those of the run's requests.
    request_keys: Sequence[bytes]
    input_commitments: Sequence[bytes]


class RoundOutcomes:
    """The outcomes of one round. Their objects are created only if one of them is read."""

    def __init__(self, round_number: int, rules_version: int) -> None:
        self.round_number = round_number
        # In the order of `outcomes_root`. An open round appends to it.
        self.runs: list[FinishedRun] = []
        # Set by `compute_leaves`, by the position of each `Settle`: its bitmap and leaf's index.
        self.settled_leaves: dict[int, tuple[bytes, int]] = {}
        self.set_rules_version(rules_version)

    def set_rules_version(self, rules_version: int) -> None:
        """That of the round's own header decides whether a settlement has a single leaf."""
        self._has_settled_leaves = rules_version >= 4
        self._expanded_run_count = self._leaf_count = 0
        self._outcomes: dict[bytes, Outcome] = {}

    def has_one_leaf(self) -> bool:
        """Return whether the round's only outcomes are those of one settlement of version 4."""
        positions = {finished.run.settle_position for finished in self.runs}
        return self._has_settled_leaves and len(positions) == 1 and 0 not in positions

    def expand_runs(self) -> dict[bytes, Outcome]:
        """Return the outcomes by request key, in the order of `runs`."""
        outcomes = self._outcomes
        while (run_index := self._expanded_run_count) < len(self.runs):
            run, keys, commitments = self.runs[run_index]
            self._expanded_run_count += 1
            position, first_index, settle_position, first_leaf_index, _ = run
            has_one_leaf = self._has_settled_leaves and settle_position
            if has_one_leaf:
                # The runs of a settlement are consecutive.
                previous_position = run_index and self.runs[run_index - 1].run.settle_position
                self._leaf_count += previous_position != settle_position
            for offset, key in enumerate(keys):
                self._leaf_count += not has_one_leaf
                outcomes[key] = Outcome(
                    commitments[offset],
                    position,
                    first_index + offset,
                    self.round_number,
                    self._leaf_count - 1,
                    settle_position or None,
                    settle_position and first_leaf_index + offset,
                )
        return outcomes

    def compute_leaves(self, get_evidence_hash: Callable[[int], bytes]) -> list[bytes]:
        """Return the leaves of `outcomes_root`. `get_evidence_hash` takes a `Settle`'s position."""
        leaves: list[bytes] = []
        masks = collect_certified_masks(finished.run for finished in self.runs)
        for run, keys, commitments in self.runs:
            if not (position := run.settle_position):
                leaves += (
                    compute_refused_leaf(request_key=key, input_commitment=commitment)
                    for key, commitment in zip(keys, commitments, strict=True)
                )
            elif not self._has_settled_leaves:
                evidence_hash = get_evidence_hash(position)
                leaves += [
                    compute_certified_leaf(
                        request_key=key,
                        input_commitment=commitment,
                        evidence_hash=evidence_hash,
                        leaf_index=leaf_index,
                    )
                    for key, commitment, leaf_index in zip(keys, commitments, count(run.leaf_index))
                ]
            elif mask := masks.pop(position, 0):
                evidence_hash, certified = get_evidence_hash(position), encode_mask(mask)
                self.settled_leaves[position] = certified, len(leaves)
                leaves.append(
                    compute_settled_leaf(evidence_hash=evidence_hash, certified=certified)
                )
        return leaves


class OutcomeIndex:
    def __init__(self, tables: Tables) -> None:
        self._tables = tables
        self.pending = PendingRequests()
        self._first_round = 1
        # By request key. It includes the open round, whose rows are not yet written.
        self._recent_rounds: dict[bytes, RoundOutcomes] = {}
        self._get_round_outcomes = lru_cache(_CACHED_ROW_COUNT)(self._load_round_outcomes)
        self.get_accept = lru_cache(_CACHED_ROW_COUNT)(self._load_accept)
        self.get_settle = lru_cache(_CACHED_SETTLE_COUNT)(self._load_settle)

    def set_first_round(self, round_number: int) -> None:
        """The keys whose outcomes are in earlier rounds then have no state."""
        self._first_round = round_number

    def get_state(self, request_key: bytes) -> PendingRequest | Outcome | None:
        if recent_round := self._recent_rounds.get(request_key):
            return recent_round.expand_runs()[request_key]
        row = self.pending.get(request_key) or self._tables.outcomes.get(request_key)
        if isinstance(row, int):
            if row < self._first_round:
                return None
            return self._get_round_outcomes(row).expand_runs()[request_key]
        return row

    def add_recent_keys(self, request_keys: Sequence[bytes], open_round: RoundOutcomes) -> None:
        """`request_keys` are those of the run that has just been added to `open_round`."""
        if len(open_round.runs) == 1 and len(self._recent_rounds) > _CACHED_OUTCOME_COUNT:
            self._recent_rounds.clear()
        self._recent_rounds.update(dict.fromkeys(request_keys, open_round))

    def compute_leaves(self, round_number: int, outcomes_root: bytes) -> list[bytes]:
        """Return the leaves of `outcomes_root`, which is that of a completed round of version 2."""
        outcomes = self._get_round_outcomes(round_number)
        if outcomes.has_one_leaf():
            return [outcomes_root]
        return outcomes.compute_leaves(
            cache(lambda position: self.get_settle(position).evidence.compute_hash())
        )

    def read_certified_bitmap(self, round_number: int, settle_position: int) -> bytes:
        """Return the field `certified` of a settlement's certificates, empty before version 4."""
        if self._tables.rounds[round_number].header.rules_version < 4:
            return b""
        runs = (finished.run for finished in self._get_round_outcomes(round_number).runs)
        return encode_mask(collect_certified_masks(runs)[settle_position])

    def add_rounds(self, accept_position: int, round_numbers: list[int]) -> None:
        """Record further rounds with outcomes of an `Accept` of version 4."""
        table = self._tables.outcome_rounds
        table[accept_position] = (table.get(accept_position) or []) + round_numbers

    def find_leaves(self, accept_position: int, mask: int) -> dict[int, int]:
        """Return, by the position of each `Settle`, the leaves of the requests in `mask`."""
        leaf_masks: defaultdict[int, int] = defaultdict(int)

        def take_runs(runs: Iterable[OutcomeRun]) -> None:
            nonlocal mask
            for run in runs:
                run_mask = mask >> run.accept_index & (1 << run.request_count) - 1
                if run_mask and run.accept_position == accept_position:
                    leaf_masks[run.settle_position] |= run_mask << run.leaf_index
                    mask &= ~(run_mask << run.accept_index)

        if round_numbers := self._tables.outcome_rounds.get(accept_position):
            take_runs(chain.from_iterable(map(self.list_round_runs, round_numbers)))
        else:
            while mask:
                index = mask.bit_length() - 1
                take_runs(self._iterate_runs(self.get_accept(accept_position).request_keys[index]))
                mask &= ~(1 << index)
        leaf_masks.pop(0, None)
        return leaf_masks

    def list_round_runs(self, round_number: int) -> Sequence[OutcomeRun]:
        tables = self._tables
        if (state_changes := tables.state_changes.get(round_number)) is None:
            return ()  # A signer has dropped the round, with the outputs of its settlements.
        if tables.rounds[round_number].header.rules_version > 1:
            return decode_effects(state_changes).outcome_runs
        keys = (
            key[1:] for key in msgspec.msgpack.decode(state_changes) if key[:1] == OUTCOME_PREFIX
        )
        return [run for key in keys for run in self._iterate_runs(key)]

    def _iterate_runs(self, request_key: bytes) -> Iterator[OutcomeRun]:
        """Yield runs that include the outcome of `request_key`, if it has one."""
        row = self._tables.outcomes.get(request_key)
        if isinstance(row, Outcome):
            position = row.settle_position or 0
            yield OutcomeRun(row.accept_position, row.accept_index, position, row.leaf_index, 1)
        elif row is not None:
            yield from self.list_round_runs(row)

    def _load_accept(self, position: int) -> Accept:
        entry = self._tables.entries[position].entry
        assert isinstance(entry, Accept)
        return entry

    def _load_settle(self, position: int) -> Settle:
        entry = self._tables.entries[position].entry
        assert isinstance(entry, Settle)
        return entry

    def _load_round_outcomes(self, round_number: int) -> RoundOutcomes:
        header = self._tables.rounds[round_number].header
        outcomes = RoundOutcomes(round_number, header.rules_version)
        for run in decode_effects(self._tables.state_changes[round_number]).outcome_runs:
            accept = self.get_accept(run.accept_position)
            part = slice(run.accept_index, run.accept_index + run.request_count)
            keys, commitments = accept.request_keys[part], accept.input_commitments[part]
            outcomes.runs.append(FinishedRun(run, keys, commitments))
        return outcomes
