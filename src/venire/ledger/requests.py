"""The life of a request key: unbound, then pending, then exactly one outcome."""

import heapq
from collections import Counter, OrderedDict
from collections.abc import Sequence
from itertools import count

from venire.ledger.outcomes import FinishedRun, OutcomeIndex, RoundOutcomes
from venire.ledger.pending import OpenAccept
from venire.ledger.schema import Counters, Tables
from venire.protocol.effects import OutcomeRun, RoundEffects
from venire.protocol.entries import Accept, Settle
from venire.protocol.requests import compute_certified_leaf, compute_refused_leaf


class RequestRegistry:
    def __init__(self, tables: Tables, counters: Counters, index: OutcomeIndex) -> None:
        self._accept_times = tables.open_accepts
        self._outcomes = tables.outcomes
        self._counters = counters
        self._index = index
        self.get_state = index.get_state
        self.pending = index.pending
        self._accepts_by_key = index.pending.accepts_by_key
        # A heap of each open accept's `min_deadline_ms` and position.
        self._deadlines: list[tuple[int, int]] = []
        # By log position, in ascending order. Read-only for callers.
        self.open_accepts: OrderedDict[int, OpenAccept] = OrderedDict()
        self.gateway_pending_counts: Counter[str] = Counter()
        self.open_round()
        self.reload_pending([int.from_bytes(key) for key, _ in tables.open_accepts.scan()])

    def reload_pending(self, new_positions: list[int]) -> None:
        """Derive the pending requests from the rows of the open accepts and of `new_positions`."""
        positions = [*self.open_accepts, *new_positions]
        for collection in (
            self._accepts_by_key,
            self.open_accepts,
            self.gateway_pending_counts,
            self._deadlines,
        ):
            collection.clear()
        for position in positions:
            if (time_ms := self._accept_times.get(position)) is not None:
                self._add_unbound_requests(self._index.get_accept(position), position, time_ms)

    def open_round(self) -> None:
        # What the open round has bound, and its outcome leaves by request key.
        self.bound_keys: list[bytes] = []
        self.outcome_leaves: dict[bytes, bytes] = {}
        # By the position of each `Accept` of the open round, the requests that it has bound.
        self.bound_masks: dict[int, int] = {}
        self._round_outcomes = RoundOutcomes(self._counters.round + 1)
        self._closed_accepts: list[int] = []

    def write_outcomes(self, rules_version: int) -> None:
        """Write the rows of the round that has just been counted."""
        if rules_version > 1:
            self._outcomes.put_many(self.outcome_leaves, self._counters.round)
        else:
            for key, outcome in self._round_outcomes.expand_runs().items():
                self._outcomes[key] = outcome

    def collect_effects(self) -> RoundEffects:
        """Each certified run is already as long as possible, and each refusal is its own run."""
        runs: list[OutcomeRun] = []
        expected = None
        for run, _, _ in self._round_outcomes.runs:
            if run[:3] == expected:
                runs[-1] = runs[-1]._replace(request_count=runs[-1].request_count + 1)
            else:
                runs.append(run)
            expected = (
                None if run.settle_position else (run.accept_position, run.accept_index + 1, 0)
            )
        return RoundEffects(runs, self._closed_accepts)

    def get_oldest_pending_position(self) -> int | None:
        """Return the log position of the first `Accept` that still has a pending request."""
        return next(iter(self.open_accepts), None)

    def count_pending_by_model(self) -> Counter[bytes]:
        counts: Counter[bytes] = Counter()
        for accept in self.open_accepts.values():
            counts[accept.model_id] += len(accept.pending_indices)
        return counts

    def bind_requests(self, entry: Accept, *, position: int, time_ms: int) -> None:
        # The heap keeps the positions of closed accepts until it is rebuilt.
        if len(self._deadlines) > 2 * len(self.open_accepts) + 1024:
            self._deadlines = [item for item in self._deadlines if item[1] in self.open_accepts]
            heapq.heapify(self._deadlines)
        indices = self._add_unbound_requests(entry, position, time_ms)
        if len(indices) == len(entry.request_keys):
            self.bound_masks[position] = (1 << len(indices)) - 1
        else:
            self.bound_masks[position] = sum(1 << index for index in indices.values())
        if indices:
            self.bound_keys += indices
            self._accept_times[position] = time_ms
        else:
            self._closed_accepts.append(position)
        self.refuse_expired_requests(time_ms)

    def _add_unbound_requests(self, entry: Accept, position: int, time_ms: int) -> dict[bytes, int]:
        """Return the index in `entry` of each key that it binds."""
        keys, pending, finished = entry.request_keys, self._accepts_by_key, self.outcome_leaves
        rows, indices = self._outcomes.get_many(keys), dict(zip(keys, count()))
        if not (
            len(indices) == len(keys) == rows.count(None)
            and pending.keys().isdisjoint(keys)
            and finished.keys().isdisjoint(keys)
        ):
            indices = {}
            for index, (key, row) in enumerate(zip(keys, rows, strict=True)):
                if row is None and key not in pending and key not in finished:
                    indices.setdefault(key, index)
        if indices:
            accept = OpenAccept(entry, indices, position=position, time_ms=time_ms)
            self.open_accepts[position] = accept
            pending.update(dict.fromkeys(indices, accept))
            heapq.heappush(self._deadlines, (accept.min_deadline_ms, position))
            self.gateway_pending_counts[entry.gateway] += len(indices)
        return indices

    def certify_requests(self, entry: Settle, *, position: int) -> None:
        keys, commitments = entry.request_keys, entry.input_commitments
        evidence_hash, start = entry.evidence.compute_hash(), 0
        while start < len(keys):
            accept = self._accepts_by_key.get(keys[start])
            if not (accept and (request_count := accept.count_matching_leaves(entry, start))):
                start += 1
                continue
            stop = start + request_count
            leaves = [
                compute_certified_leaf(
                    request_key=keys[leaf_index],
                    input_commitment=commitments[leaf_index],
                    evidence_hash=evidence_hash,
                    leaf_index=leaf_index,
                )
                for leaf_index in range(start, stop)
            ]
            index = accept.pending_indices[keys[start]]
            run = OutcomeRun(accept.position, index, position, start, request_count)
            self._record_run(FinishedRun(run, keys[start:stop], commitments[start:stop]), leaves)
            self._counters.certified_count += request_count
            start = stop

    def refuse_expired_requests(self, time_ms: int) -> None:
        """Refusals are ordered by deadline, and then by key."""
        expired: list[tuple[int, bytes]] = []
        while self._deadlines and self._deadlines[0][0] < time_ms:
            _, position = heapq.heappop(self._deadlines)
            if accept := self.open_accepts.get(position):
                expired += accept.take_expired_requests(time_ms)
                heapq.heappush(self._deadlines, (accept.min_deadline_ms, position))
        for _, key in sorted(expired):
            request = self.pending[key]
            leaf = compute_refused_leaf(request_key=key, input_commitment=request.input_commitment)
            run = OutcomeRun(request.accept_position, request.accept_index, 0, 0, 1)
            self._record_run(FinishedRun(run, (key,), (request.input_commitment,)), [leaf])
        self._counters.refused_count += len(expired)

    def _record_run(self, finished: FinishedRun, leaves: Sequence[bytes]) -> None:
        keys, position = finished.request_keys, finished.run.accept_position
        accept = self.open_accepts[position]
        for key in keys:
            del self._accepts_by_key[key]
        self.gateway_pending_counts[accept.gateway] -= len(keys)
        if len(keys) < len(accept.pending_indices):
            accept.remove_requests(keys)
        else:
            del self.open_accepts[position], self._accept_times[position]
            self._closed_accepts.append(position)
        self.outcome_leaves.update(zip(keys, leaves, strict=True))
        self._round_outcomes.runs.append(finished)
        self._index.add_recent_keys(keys, self._round_outcomes)
