"""The life of a request key: unbound, then pending, then exactly one outcome."""

import heapq
from collections import Counter, OrderedDict
from dataclasses import dataclass

from venire.ledger.outcomes import OutcomeIndex
from venire.ledger.schema import Counters, Outcome, PendingRequest, Tables
from venire.protocol.effects import OutcomeRun, RoundEffects
from venire.protocol.entries import Accept, Settle
from venire.protocol.limits import MAX_DEADLINE_MS
from venire.protocol.requests import compute_certified_leaf, compute_refused_leaf


@dataclass(slots=True)
class OpenAccept:
    gateway: str
    model_id: bytes
    pending_count: int


class RequestRegistry:
    def __init__(self, tables: Tables, counters: Counters, index: OutcomeIndex) -> None:
        self._accept_times = tables.open_accepts
        self._outcomes = tables.outcomes
        self._counters = counters
        self._index = index
        self.get_state = index.get_state
        # By request key. Read-only for callers.
        self.pending = index.pending
        self._get_accept = index.get_accept
        self._open_outcomes = index.open_outcomes
        self._deadlines: list[tuple[int, bytes]] = []
        # By log position, in ascending order. Read-only for callers.
        self.open_accepts: OrderedDict[int, OpenAccept] = OrderedDict()
        self.gateway_pending_counts: Counter[str] = Counter()
        self.open_round()
        self.reload_pending([int.from_bytes(key) for key, _ in tables.open_accepts.scan()])

    def reload_pending(self, new_positions: list[int]) -> None:
        """Derive the pending requests from the rows of the open accepts and of `new_positions`."""
        positions = [*self.open_accepts, *new_positions]
        for collection in (
            self.pending,
            self.open_accepts,
            self.gateway_pending_counts,
            self._deadlines,
        ):
            collection.clear()
        for position in positions:
            if (time_ms := self._accept_times.get(position)) is not None:
                self._add_unbound_requests(self._get_accept(position), position, time_ms)

    def open_round(self) -> None:
        # What the open round has bound, and its outcome leaves by request key.
        self.bound_keys: list[bytes] = []
        self.outcome_leaves: dict[bytes, bytes] = {}
        self._open_outcomes.clear()
        self._closed_accepts: list[int] = []

    def write_outcomes(self, rules_version: int) -> None:
        """Write the rows of the round that has just been counted."""
        if rules_version > 1:
            self._outcomes.put_many(self._open_outcomes, self._counters.round)
            self._index.cache_open_outcomes()
            return
        for key, outcome in self._open_outcomes.items():
            self._outcomes[key] = outcome

    def collect_effects(self) -> RoundEffects:
        runs: list[list[int]] = []
        expected = None
        for outcome in self._open_outcomes.values():
            position, index = outcome.accept_position, outcome.accept_index
            settle_position, leaf_index = outcome.settle_position or 0, outcome.leaf_index
            if (position, index, settle_position, leaf_index) == expected:
                runs[-1][-1] += 1
            else:
                runs.append([position, index, settle_position, leaf_index, 1])
            expected = (position, index + 1, settle_position, settle_position and leaf_index + 1)
        return RoundEffects(list(map(OutcomeRun._make, runs)), self._closed_accepts)

    def _rebuild_deadlines(self) -> None:
        self._deadlines = [(row.deadline_ms, key) for key, row in self.pending.items()]
        heapq.heapify(self._deadlines)

    def get_oldest_pending_position(self) -> int | None:
        """Return the log position of the first `Accept` that still has a pending request."""
        return next(iter(self.open_accepts), None)

    def count_pending_by_model(self) -> Counter[bytes]:
        counts: Counter[bytes] = Counter()
        for open_accept in self.open_accepts.values():
            counts[open_accept.model_id] += open_accept.pending_count
        return counts

    def bind_requests(self, entry: Accept, *, position: int, time_ms: int) -> None:
        # The heap keeps the keys of certified requests until it is rebuilt.
        if len(self._deadlines) > 2 * len(self.pending) + 1024:
            self._rebuild_deadlines()
        if keys := self._add_unbound_requests(entry, position, time_ms):
            self.bound_keys += keys
            self._accept_times[position] = time_ms
        else:
            self._closed_accepts.append(position)
        self.refuse_expired_requests(time_ms)

    def _add_unbound_requests(self, entry: Accept, position: int, time_ms: int) -> list[bytes]:
        keys, pending, max_deadline_ms = [], self.pending, time_ms + 2 * MAX_DEADLINE_MS
        outcomes = self._outcomes.get_many(entry.request_keys)
        for index, (key, outcome) in enumerate(zip(entry.request_keys, outcomes, strict=True)):
            if outcome is not None or key in pending or key in self._open_outcomes:
                continue
            deadline_ms = min(entry.deadlines_ms[index], max_deadline_ms)
            commitment = entry.input_commitments[index]
            pending[key] = PendingRequest(
                commitment, position, index, entry.model_id, deadline_ms, entry.gateway
            )
            heapq.heappush(self._deadlines, (deadline_ms, key))
            keys.append(key)
        if keys:
            self.open_accepts[position] = OpenAccept(entry.gateway, entry.model_id, len(keys))
            self.gateway_pending_counts[entry.gateway] += len(keys)
        return keys

    def certify_requests(self, entry: Settle, *, position: int) -> None:
        evidence_hash, model_id = entry.evidence.compute_hash(), entry.evidence.model_id
        for leaf_index, key in enumerate(entry.request_keys):
            request, commitment = self.pending.get(key), entry.input_commitments[leaf_index]
            if request and request.input_commitment == commitment and request.model_id == model_id:
                leaf = compute_certified_leaf(
                    request_key=key,
                    input_commitment=commitment,
                    evidence_hash=evidence_hash,
                    leaf_index=leaf_index,
                )
                self._record_outcome(key, leaf, position, leaf_index)
                self._counters.certified_count += 1

    def refuse_expired_requests(self, time_ms: int) -> None:
        while self._deadlines and self._deadlines[0][0] < time_ms:
            _, key = heapq.heappop(self._deadlines)
            if request := self.pending.get(key):
                leaf = compute_refused_leaf(
                    request_key=key, input_commitment=request.input_commitment
                )
                self._record_outcome(key, leaf, None, 0)
                self._counters.refused_count += 1

    def _record_outcome(
        self, key: bytes, leaf: bytes, settle_position: int | None, leaf_index: int
    ) -> None:
        request = self.pending.pop(key)
        position = request.accept_position
        open_accept = self.open_accepts[position]
        open_accept.pending_count -= 1
        self.gateway_pending_counts[open_accept.gateway] -= 1
        if not open_accept.pending_count:
            del self.open_accepts[position], self._accept_times[position]
            self._closed_accepts.append(position)
        self._open_outcomes[key] = Outcome(
            request.input_commitment,
            position,
            request.accept_index,
            self._counters.round + 1,
            len(self.outcome_leaves),
            settle_position,
            leaf_index,
        )
        self.outcome_leaves[key] = leaf
