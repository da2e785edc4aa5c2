"""Finds the state of a request key.

From version 2 of the rules, the row of a key holds only the round of its outcome. The rest is
derived from that round's effects and entries.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from functools import lru_cache
from itertools import count
from typing import Final

import msgspec

from venire.ledger.schema import Outcome, PendingRequest, Tables
from venire.ledger.store import OUTCOME_PREFIX
from venire.protocol.effects import OutcomeRun, decode_effects
from venire.protocol.entries import Accept, Settle
from venire.protocol.requests import compute_certified_leaf, compute_refused_leaf

# Replies are assembled within a few rounds of their outcome.
_CACHED_ROW_COUNT: Final = 64
_CACHED_OUTCOME_COUNT: Final = 16_384


class OutcomeIndex:
    def __init__(self, tables: Tables) -> None:
        self._tables = tables
        # By request key. Only `RequestRegistry` changes these two.
        self.pending: dict[bytes, PendingRequest] = {}
        self.open_outcomes: dict[bytes, Outcome] = {}
        self._recent_outcomes: dict[bytes, Outcome] = {}
        self._get_round_outcomes = lru_cache(_CACHED_ROW_COUNT)(self._load_round_outcomes)
        self.get_accept = lru_cache(_CACHED_ROW_COUNT)(self._load_accept)

    def get_state(self, request_key: bytes) -> PendingRequest | Outcome | None:
        row = (
            self.pending.get(request_key)
            or self.open_outcomes.get(request_key)
            or self._recent_outcomes.get(request_key)
            or self._tables.outcomes.get(request_key)
        )
        return self._get_round_outcomes(row)[request_key] if isinstance(row, int) else row

    def cache_open_outcomes(self) -> None:
        """Keep the outcomes of the round that has just been completed, for their replies."""
        if len(self._recent_outcomes) > _CACHED_OUTCOME_COUNT:
            self._recent_outcomes.clear()
        self._recent_outcomes |= self.open_outcomes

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
        outcomes, outcome_indices = {}, count()
        for run in decode_effects(self._tables.state_changes[round_number]).outcome_runs:
            accept = self.get_accept(run.accept_position)
            for index in range(run.accept_index, run.accept_index + run.request_count):
                outcomes[accept.request_keys[index]] = Outcome(
                    accept.input_commitments[index],
                    run.accept_position,
                    index,
                    round_number,
                    next(outcome_indices),
                    run.settle_position or None,
                    run.settle_position and run.leaf_index + index - run.accept_index,
                )
        return outcomes
