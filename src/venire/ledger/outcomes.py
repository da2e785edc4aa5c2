"""Finds the state of a request key.

From version 2 of the rules, the row of a key holds only the round of its outcome. The rest is
derived from that round's effects and entries.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from functools import lru_cache
from typing import Final, NamedTuple

import msgspec

from venire.ledger.pending import PendingRequests
from venire.ledger.schema import Outcome, PendingRequest, Tables
from venire.ledger.store import OUTCOME_PREFIX
from venire.protocol.effects import OutcomeRun, decode_effects
from venire.protocol.entries import Accept, Settle
from venire.protocol.requests import compute_certified_leaf, compute_refused_leaf

# Replies are assembled within a few rounds of their outcome.
_CACHED_ROW_COUNT: Final = 64
_CACHED_OUTCOME_COUNT: Final = 16_384


class FinishedRun(NamedTuple):
    run: OutcomeRun
    # Those of the run's requests.
    request_keys: Sequence[bytes]
    input_commitments: Sequence[bytes]


class RoundOutcomes:
    """The outcomes of one round. Their objects are created only if one of them is read."""

    def __init__(self, round_number: int) -> None:
        self.round_number = round_number
        # In the order of `outcomes_root`. An open round appends to it.
        self.runs: list[FinishedRun] = []
        self._expanded_run_count = 0
        self._outcomes: dict[bytes, Outcome] = {}

    def expand_runs(self) -> dict[bytes, Outcome]:
        """Return the outcomes by request key, in the order of `runs`."""
        outcomes = self._outcomes
        while self._expanded_run_count < len(self.runs):
            run, keys, commitments = self.runs[self._expanded_run_count]
            self._expanded_run_count += 1
            position, first_index, settle_position, first_leaf_index, _ = run
            for offset, key in enumerate(keys):
                outcomes[key] = Outcome(
                    commitments[offset],
                    position,
                    first_index + offset,
                    self.round_number,
                    len(outcomes),
                    settle_position or None,
                    settle_position and first_leaf_index + offset,
                )
        return outcomes


class OutcomeIndex:
    def __init__(self, tables: Tables) -> None:
        self._tables = tables
        self.pending = PendingRequests()
        # By request key. It includes the open round, whose rows are not yet written.
        self._recent_rounds: dict[bytes, RoundOutcomes] = {}
        self._get_round_outcomes = lru_cache(_CACHED_ROW_COUNT)(self._load_round_outcomes)
        self.get_accept = lru_cache(_CACHED_ROW_COUNT)(self._load_accept)

    def get_state(self, request_key: bytes) -> PendingRequest | Outcome | None:
        if recent_round := self._recent_rounds.get(request_key):
            return recent_round.expand_runs()[request_key]
        row = self.pending.get(request_key) or self._tables.outcomes.get(request_key)
        return self._get_round_outcomes(row)[request_key] if isinstance(row, int) else row

    def add_recent_keys(self, request_keys: Sequence[bytes], open_round: RoundOutcomes) -> None:
        """`request_keys` are those of the run that has just been added to `open_round`."""
        if len(open_round.runs) == 1 and len(self._recent_rounds) > _CACHED_OUTCOME_COUNT:
            self._recent_rounds.clear()
        self._recent_rounds.update(dict.fromkeys(request_keys, open_round))

    def compute_leaves(self, round_number: int) -> list[bytes]:
        """Return the leaves of the `outcomes_root` of a completed round of version 2."""
        leaves, evidence_hashes = [], {}
        for key, outcome in self._get_round_outcomes(round_number).items():
            commitment, position = outcome.input_commitment, outcome.settle_position
            if position is None:
                leaves.append(compute_refused_leaf(request_key=key, input_commitment=commitment))
                continue
            if position not in evidence_hashes:
                settle = self._tables.entries[position].entry
                assert isinstance(settle, Settle)
                evidence_hashes[position] = settle.evidence.compute_hash()
            leaf = compute_certified_leaf(
                request_key=key,
                input_commitment=commitment,
                evidence_hash=evidence_hashes[position],
                leaf_index=outcome.leaf_index,
            )
            leaves.append(leaf)
        return leaves

    def find_leaves(self, accept_position: int, mask: int) -> dict[int, int]:
        """Return, by the position of each `Settle`, the leaves of the requests in `mask`."""
        leaf_masks: defaultdict[int, int] = defaultdict(int)
        while mask:
            index = mask.bit_length() - 1
            for run in self._iterate_runs(self.get_accept(accept_position).request_keys[index]):
                run_mask = mask >> run.accept_index & (1 << run.request_count) - 1
                if run_mask and run.accept_position == accept_position:
                    leaf_masks[run.settle_position] |= run_mask << run.leaf_index
                    mask &= ~(run_mask << run.accept_index)
            mask &= ~(1 << index)
        leaf_masks.pop(0, None)
        return leaf_masks

    def list_round_runs(self, round_number: int) -> Sequence[OutcomeRun]:
        tables = self._tables
        state_changes = tables.state_changes[round_number]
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
            yield from decode_effects(self._tables.state_changes[row]).outcome_runs

    def _load_accept(self, position: int) -> Accept:
        entry = self._tables.entries[position].entry
        assert isinstance(entry, Accept)
        return entry

    def _load_round_outcomes(self, round_number: int) -> dict[bytes, Outcome]:
        outcomes = RoundOutcomes(round_number)
        for run in decode_effects(self._tables.state_changes[round_number]).outcome_runs:
            accept = self.get_accept(run.accept_position)
            part = slice(run.accept_index, run.accept_index + run.request_count)
            keys, commitments = accept.request_keys[part], accept.input_commitments[part]
            outcomes.runs.append(FinishedRun(run, keys, commitments))
        return outcomes.expand_runs()
