"""The life of a request key: unbound, then pending, then exactly one outcome."""

import heapq
from collections import Counter, OrderedDict, defaultdict
from collections.abc import Iterable, Mapping
from itertools import chain, count

from venire.ledger.outcomes import FinishedRun, OutcomeIndex, RoundOutcomes
from venire.ledger.pending import OpenAccept
from venire.ledger.schema import Counters, Tables
from venire.protocol.effects import Binding, OutcomeRun, RoundEffects
from venire.protocol.entries import Accept, Settle
from venire.protocol.payloads import decode_mask, encode_mask, iterate_indices


class RequestRegistry:
    def __init__(
        self,
        tables: Tables,
        counters: Counters,
        index: OutcomeIndex,
        *,
        rules_version: int,
        has_outcome_index: bool,
    ) -> None:
        self._tables = tables
        self._outcomes = tables.outcomes
        self._counters = counters
        self._index = index
        self._has_outcome_index = has_outcome_index
        self.get_state = index.get_state
        self.pending = index.pending
        self._accepts_by_key = index.pending.accepts_by_key
        # A heap of each open accept's `min_deadline_ms` and position.
        self._deadlines: list[tuple[int, int]] = []
        # By log position, in ascending order. Read-only for callers.
        self.open_accepts: OrderedDict[int, OpenAccept] = OrderedDict()
        self.gateway_pending_counts: Counter[str] = Counter()
        self._model_pending_counts: Counter[bytes] = Counter()
        self.open_round(rules_version)
        self.reload_pending([int.from_bytes(key) for key, _ in tables.open_accepts.scan()])

    def reload_pending(self, new_positions: list[int]) -> None:
        """Derive the pending requests from the rows of the open accepts and of `new_positions`."""
        positions = [*self.open_accepts, *new_positions]
        for collection in (
            self._accepts_by_key,
            self.open_accepts,
            self.gateway_pending_counts,
            self._model_pending_counts,
            self._deadlines,
        ):
            collection.clear()
        for position in positions:
            if (time_ms := self._tables.open_accepts.get(position)) is not None:
                entry, bitmap = (
                    self._index.get_accept(position),
                    self._tables.pending_masks.get(position),
                )
                indices = self._select_keys(entry, decode_mask(bitmap) if bitmap else None)
                self._open_accept(entry, indices, position, time_ms)

    def install_effects(
        self,
        new_positions: list[int],
        *,
        closed_accepts: set[int],
        bound_bitmaps: Mapping[int, bytes],
        finished_bitmaps: Mapping[int, bytes],
    ) -> None:
        """Adopt what installed rounds did. The arguments are those of their `RoundRange`."""
        tables = self._tables
        for position in closed_accepts.intersection(self.open_accepts):
            self._delete_rows(position)
        for position in finished_bitmaps.keys() | bound_bitmaps.keys():
            # Without either, the `Accept` precedes version 4, and its keys have outcome rows.
            if bitmap := bound_bitmaps.get(position) or tables.pending_masks.get(position):
                mask = decode_mask(bitmap) & ~decode_mask(finished_bitmaps.get(position, b""))
                tables.pending_masks[position] = encode_mask(mask)
        self.reload_pending(new_positions)
        if self._rules_version >= 4:
            self._write_pending_masks(self.open_accepts)

    def open_round(self, rules_version: int) -> None:
        """`rules_version` is that of the previous round's header."""
        self._rules_version = rules_version
        # What the open round has bound and finished. The dict is an ordered set.
        self.bound_keys: list[bytes] = []
        self.finished_keys: dict[bytes, None] = {}
        self.finished_keys_by_gateway: defaultdict[str, list[bytes]] = defaultdict(list)
        self.bindings: list[Binding] = []
        self._round_outcomes = RoundOutcomes(self._counters.round + 1, rules_version)
        self._evidence_hashes: dict[int, bytes] = {}  # By the position of each `Settle`.
        self._closed_accepts: list[int] = []

    def finish_round(self, rules_version: int) -> list[bytes]:
        """Write the rows of the round that has just been counted, and return its outcome leaves."""
        outcomes, number = self._round_outcomes, self._counters.round
        if rules_version != self._rules_version:
            outcomes.set_rules_version(rules_version)
        if rules_version == 1:
            for key, outcome in outcomes.expand_runs().items():
                self._outcomes[key] = outcome
        elif rules_version < 4:
            self._outcomes.put_many(self.finished_keys, number)
        else:
            self._write_version_4_rows(number)
        return outcomes.compute_leaves(self._evidence_hashes.__getitem__)

    def _write_version_4_rows(self, round_number: int) -> None:
        new_positions = {binding.position for binding in self.bindings}
        runs, start_position = (
            self._round_outcomes.runs,
            self._tables.get_version_4_state().start_position,
        )
        positions = {finished.run.accept_position for finished in runs}
        keys: Iterable[bytes] = self.finished_keys
        if not self._has_outcome_index:
            # Erasure and `reload_pending` find the outcomes of an earlier `Accept` by these rows.
            earlier_runs = (item for item in runs if item.run.accept_position <= start_position)
            keys = chain.from_iterable(finished.request_keys for finished in earlier_runs)
        self._outcomes.put_many(keys, round_number)
        for position in positions:
            if position <= start_position:
                continue
            if position in new_positions:
                self._tables.outcome_rounds[position] = [round_number]
            else:
                self._index.add_rounds(position, [round_number])
        is_first = self._rules_version < 4
        self._write_pending_masks(self.open_accepts if is_first else positions | new_positions)

    def _write_pending_masks(self, positions: Iterable[int]) -> None:
        for position in positions:
            if accept := self.open_accepts.get(position):
                self._tables.pending_masks[position] = encode_mask(accept.pending_mask)

    def _delete_rows(self, position: int) -> None:
        del self._tables.open_accepts[position]
        if self._rules_version >= 4:
            del self._tables.pending_masks[position]

    def get_settled_leaves(self) -> Mapping[int, tuple[bytes, int]]:
        return self._round_outcomes.settled_leaves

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
        return RoundEffects(runs, self._closed_accepts, self.bindings)

    def get_oldest_pending_position(self) -> int | None:
        """Return the log position of the first `Accept` that still has a pending request."""
        return next(iter(self.open_accepts), None)

    def count_pending_by_model(self) -> Counter[bytes]:
        return self._model_pending_counts.copy()

    def bind_requests(
        self,
        entry: Accept,
        *,
        position: int,
        time_ms: int,
        bound_mask: int | None,
        voided_mask: int,
    ) -> Binding:
        """`bound_mask` marks the keys that were unbound. With None, the outcome rows decide."""
        # The heap keeps the positions of closed accepts until it is rebuilt.
        if len(self._deadlines) > 2 * len(self.open_accepts) + 1024:
            self._deadlines = [item for item in self._deadlines if item[1] in self.open_accepts]
            heapq.heapify(self._deadlines)
        assert bound_mask is not None or self._has_outcome_index or self._rules_version < 4
        indices = self._select_keys(entry, bound_mask)
        if accept := self._open_accept(entry, indices, position, time_ms):
            self.bound_keys += indices
            self._tables.open_accepts[position] = time_ms
        else:
            self._closed_accepts.append(position)
        mask = accept.pending_mask if accept else 0
        self.bindings.append(binding := Binding(position, mask, mask & voided_mask))
        self.refuse_expired_requests(time_ms)
        return binding

    def _select_keys(self, entry: Accept, mask: int | None) -> dict[bytes, int]:
        """Return the index in `entry` of each key in `mask`, or with None of each unbound key."""
        keys, pending, finished = entry.request_keys, self._accepts_by_key, self.finished_keys
        indices = dict(zip(keys, count()))
        if mask is not None:
            if mask.bit_count() < len(keys):
                indices = {keys[index]: index for index in iterate_indices(mask)}
            assert len(indices) == mask.bit_count() and pending.keys().isdisjoint(indices)
            return indices
        rows = self._outcomes.get_many(keys)
        if not (
            len(indices) == len(keys) == rows.count(None)
            and pending.keys().isdisjoint(keys)
            and finished.keys().isdisjoint(keys)
        ):
            indices = {}
            for index, (key, row) in enumerate(zip(keys, rows, strict=True)):
                if row is None and key not in pending and key not in finished:
                    indices.setdefault(key, index)
        return indices

    def _open_accept(
        self, entry: Accept, indices: dict[bytes, int], position: int, time_ms: int
    ) -> OpenAccept | None:
        if not indices:
            return None
        accept = OpenAccept(entry, indices, position=position, time_ms=time_ms)
        self.open_accepts[position] = accept
        self._accepts_by_key.update(dict.fromkeys(indices, accept))
        heapq.heappush(self._deadlines, (accept.min_deadline_ms, position))
        self.gateway_pending_counts[entry.gateway] += len(indices)
        self._model_pending_counts[entry.model_id] += len(indices)
        return accept

    def certify_requests(self, entry: Settle, *, position: int) -> None:
        keys, commitments, start = entry.request_keys, entry.input_commitments, 0
        self._evidence_hashes[position] = entry.evidence.compute_hash()
        while start < len(keys):
            accept = self._accepts_by_key.get(keys[start])
            if not (accept and (request_count := accept.count_matching_leaves(entry, start))):
                start += 1
                continue
            stop, index = start + request_count, accept.pending_indices[keys[start]]
            run = OutcomeRun(accept.position, index, position, start, request_count)
            self._record_run(FinishedRun(run, keys[start:stop], commitments[start:stop]))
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
            run = OutcomeRun(request.accept_position, request.accept_index, 0, 0, 1)
            self._record_run(FinishedRun(run, (key,), (request.input_commitment,)))
        self._counters.refused_count += len(expired)

    def _record_run(self, finished: FinishedRun) -> None:
        keys, position = finished.request_keys, finished.run.accept_position
        accept, accepts_by_key = self.open_accepts[position], self._accepts_by_key
        for key in keys:
            del accepts_by_key[key]
        self.gateway_pending_counts[accept.gateway] -= len(keys)
        self._model_pending_counts[accept.model_id] -= len(keys)
        if len(keys) < len(accept.pending_indices):
            accept.remove_requests(keys, first_index=finished.run.accept_index)
        else:
            del self.open_accepts[position]
            if not self._model_pending_counts[accept.model_id]:
                del self._model_pending_counts[accept.model_id]  # An entry may name any model.
            self._delete_rows(position)
            self._closed_accepts.append(position)
        self.finished_keys |= dict.fromkeys(keys)
        self.finished_keys_by_gateway[accept.gateway] += keys
        self._round_outcomes.runs.append(finished)
        self._index.add_recent_keys(keys, self._round_outcomes)
