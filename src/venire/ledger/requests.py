"""The life of a request key: unbound, then pending, then exactly one outcome."""

import heapq
from collections import Counter, OrderedDict
from typing import TypeVar

from venire.ledger.schema import Counters, Outcome, PendingRequest, Tables
from venire.protocol.entries import Accept, Settle
from venire.protocol.limits import MAX_DEADLINE_MS
from venire.protocol.requests import compute_certified_leaf, compute_refused_leaf

Key = TypeVar("Key")


def _decrement_count(counts: dict[Key, int], key: Key) -> None:
    if count := counts[key] - 1:
        counts[key] = count
    else:
        del counts[key]


class RequestRegistry:
    def __init__(self, tables: Tables, counters: Counters) -> None:
        self._pending = tables.pending
        self._outcomes = tables.outcomes
        self._counters = counters
        self._rebuild_deadlines()
        # Pending requests by model ID, and by the position of their `Accept` in ascending order.
        self.model_pending_counts = Counter(row.model_id for row in self._pending.rows.values())
        positions = Counter(row.accept_position for row in self._pending.rows.values())
        self._position_pending_counts = OrderedDict(sorted(positions.items()))
        # What the open round has bound, and its outcome leaves by request key.
        self.bound_keys: list[bytes] = []
        self.outcome_leaves: dict[bytes, bytes] = {}

    def _rebuild_deadlines(self) -> None:
        self._deadlines = [(row.deadline_ms, key) for key, row in self._pending.rows.items()]
        heapq.heapify(self._deadlines)

    def get_state(self, request_key: bytes) -> PendingRequest | Outcome | None:
        return self._pending.rows.get(request_key) or self._outcomes.get(request_key)

    def get_oldest_pending_position(self) -> int | None:
        """Return the log position of the first `Accept` that still has a pending request."""
        return next(iter(self._position_pending_counts), None)

    def bind_requests(self, entry: Accept, *, position: int, time_ms: int) -> None:
        # The heap keeps the keys of certified requests until it is rebuilt.
        if len(self._deadlines) > 2 * len(self._pending.rows) + 1024:
            self._rebuild_deadlines()
        previous_count = len(self.bound_keys)
        for index, key in enumerate(entry.request_keys):
            if self.get_state(key) is not None:
                continue
            deadline_ms = min(entry.deadlines_ms[index], time_ms + 2 * MAX_DEADLINE_MS)
            commitment = entry.input_commitments[index]
            self._pending[key] = PendingRequest(
                commitment, position, index, entry.model_id, deadline_ms, entry.gateway
            )
            heapq.heappush(self._deadlines, (deadline_ms, key))
            self.bound_keys.append(key)
        if bound_count := len(self.bound_keys) - previous_count:
            self.model_pending_counts[entry.model_id] += bound_count
            self._position_pending_counts[position] = bound_count
        self.refuse_expired_requests(time_ms)

    def certify_requests(self, entry: Settle, *, position: int) -> None:
        evidence_hash = entry.evidence.compute_hash()
        for leaf_index, key in enumerate(entry.request_keys):
            request = self._pending.rows.get(key)
            if (
                request is None
                or request.input_commitment != entry.input_commitments[leaf_index]
                or request.model_id != entry.evidence.model_id
            ):
                continue
            leaf = compute_certified_leaf(
                request_key=key,
                input_commitment=request.input_commitment,
                evidence_hash=evidence_hash,
                leaf_index=leaf_index,
            )
            self._record_outcome(key, leaf, position, leaf_index)
            self._counters.certified_count += 1

    def refuse_expired_requests(self, time_ms: int) -> None:
        while self._deadlines and self._deadlines[0][0] < time_ms:
            _, key = heapq.heappop(self._deadlines)
            if request := self._pending.rows.get(key):
                leaf = compute_refused_leaf(
                    request_key=key, input_commitment=request.input_commitment
                )
                self._record_outcome(key, leaf, None, 0)
                self._counters.refused_count += 1

    def _record_outcome(
        self, key: bytes, leaf: bytes, settle_position: int | None, leaf_index: int
    ) -> None:
        request = self._pending.pop(key)
        _decrement_count(self.model_pending_counts, request.model_id)
        _decrement_count(self._position_pending_counts, request.accept_position)
        self._outcomes[key] = Outcome(
            input_commitment=request.input_commitment,
            accept_position=request.accept_position,
            accept_index=request.accept_index,
            round=self._counters.round + 1,
            outcome_index=len(self.outcome_leaves),
            settle_position=settle_position,
            leaf_index=leaf_index,
        )
        self.outcome_leaves[key] = leaf
