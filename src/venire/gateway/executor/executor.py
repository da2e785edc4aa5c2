"""Starts batches, and routes every input to the batch that it concerns.

Each method takes the driver's monotonic time, and the driver performs the returned effects.
"""

import math
from collections.abc import Collection, Iterable, Sequence
from itertools import count
from random import Random
from typing import Any, Final, NamedTuple

from venire.gateway.executor.admission import Admission
from venire.gateway.executor.batch import Batch, GatewayIdentity
from venire.gateway.executor.congestion import CongestionSample, CongestionWindow
from venire.gateway.executor.effects import AppendEntry, Effect, RunJob, SendTask
from venire.gateway.executor.failure_detector import FailureDetector
from venire.gateway.executor.lane import Lane
from venire.gateway.executor.latency import MAX_SLOWDOWN, MIN_TTL_MS, compute_ttl_ms
from venire.gateway.executor.signatures import verify_eviction
from venire.gateway.executor.workers import WorkerPool
from venire.protocol.encoding import HASH_SIZE_BYTES
from venire.protocol.entries import Commit, Entry, Evict, LoggedEntry, Settle
from venire.protocol.epochs import Epoch
from venire.protocol.header import SignedHeader
from venire.protocol.messages import Task, TaskReply

# The ID of a probe, and of a job that belongs to no batch.
PROBE_TASK_ID: Final = 0
# The low bits of a task or job ID count within its batch.
_BATCH_ID_SHIFT: Final = 16
# The period of readmissions, probes and batch timeouts, and the first pause after a failed batch.
MAINTENANCE_INTERVAL_MS: Final = 100
# For the whole network, since every signer checks every proof. An offender is quarantined at once,
# so a fifth of the pool turning dishonest need not queue its pairings before settlements.
_EVICTION_INTERVAL_MS: Final = 7


class RoundSummary(NamedTuple):
    signed_header: SignedHeader
    epoch: Epoch  # The one that the header pins.
    entries: Sequence[LoggedEntry]
    commitments: Collection[bytes]
    finished_keys: Iterable[bytes]


class Executor:
    def __init__(
        self, identity: GatewayIdentity, epoch: Epoch, *, random: Random, now_ms: float
    ) -> None:
        self._identity = identity
        self._epoch = epoch
        self._dishonest_count = 0
        self.detector = FailureDetector(epoch, random, now_ms)
        self.window = CongestionWindow(len(epoch.policy.gateways))
        self.admission = Admission(self.window)
        self.admission.set_models(epoch.manifests)
        self._workers = WorkerPool(self.detector, random)
        # A restarted gateway must not mistake a reply to its earlier tasks.
        self._batch_ids = count(1 + random.getrandbits(32))
        # By ID: the running batches, and the closed ones that may still get replies.
        self._batches: dict[int, Batch] = {}
        # The batches that are running or that await a reply, each with its lane.
        self._timed_batches: dict[Batch, Lane] = {}
        self._evictions: dict[bytes, Evict] = {}  # Unverified, by public key.
        self._log_clock_offset_ms = 0.0
        self._retry_delay_ms = MAINTENANCE_INTERVAL_MS
        self._timer_time_ms = self._progress_time_ms = now_ms
        self._maintenance_time_ms = self._eviction_time_ms = self._retry_time_ms = now_ms

    def is_busy(self) -> bool:
        """Return whether `handle_timer` is needed more often than MAINTENANCE_INTERVAL_MS."""
        return bool(self.admission.requests or self._timed_batches or self._evictions)

    def is_stalled(self, *, now_ms: float) -> bool:
        """Return whether requests have waited far longer than usual for any settlement."""
        lanes = [lane for lane in self.admission.lanes.values() if lane.queue or lane.batches]
        duration_ms = max(map(self._estimate_lane_duration_ms, lanes), default=0.0)
        timeout_ms = compute_ttl_ms(duration_ms)
        return bool(lanes) and now_ms - self._progress_time_ms > timeout_ms

    def handle_reply(self, public_key: bytes, reply: TaskReply, *, now_ms: float) -> list[Effect]:
        """`public_key` must be the authenticated sender of `reply`."""
        node = self.detector.get_record(public_key)
        self.detector.record_message(node, now_ms, is_probe_reply=reply.task_id == PROBE_TASK_ID)
        batch = self._batches.get(reply.task_id >> _BATCH_ID_SHIFT)
        return batch.handle_reply(node, reply, self._epoch, now_ms) if batch else []

    def handle_cached_delivery(self, task_id: int, public_keys: Iterable[bytes]) -> None:
        if batch := self._batches.get(task_id >> _BATCH_ID_SHIFT):
            batch.handle_cached_delivery(task_id, map(self.detector.get_record, public_keys))

    def handle_job_result(self, job_id: int, result: Any, *, now_ms: float) -> list[Effect]:
        if batch := self._batches.get(job_id >> _BATCH_ID_SHIFT):
            return batch.handle_job_result(job_id, result, self._epoch, now_ms)
        return [AppendEntry(result)] if isinstance(result, Evict) else []

    def handle_append_failure(self, entry: Entry, *, now_ms: float) -> None:
        if batch := self._find_batch(entry):
            self._abandon_batch(batch, now_ms)

    def handle_round(self, summary: RoundSummary, *, now_ms: float) -> list[Effect]:
        """Process each signed round in order."""
        header, epoch = summary.signed_header.header, summary.epoch
        if epoch is not self._epoch or header.dishonest_count != self._dishonest_count:
            self._epoch, self._dishonest_count = epoch, header.dishonest_count
            self.detector.set_epoch(epoch, dishonest_count=header.dishonest_count)
            self.admission.set_models(epoch.manifests)
            self.window.set_gateway_count(len(epoch.policy.gateways))
        self._log_clock_offset_ms = header.time_ms - now_ms
        self.admission.finish_requests(
            summary.finished_keys, log_time_ms=header.time_ms, now_ms=now_ms
        )
        effects: list[Effect] = []
        for logged in summary.entries:
            if batch := self._find_batch(logged.entry):
                effects += self._handle_batch_entry(batch, logged, summary, now_ms)
            elif logged.is_valid and isinstance(logged.entry, Evict):
                public_key = logged.entry.public_key
                self.detector.quarantine_node(self.detector.get_record(public_key), now_ms)
                self._evictions.pop(public_key, None)
        return effects + self.start_batches(now_ms=now_ms)

    def handle_timer(self, *, now_ms: float) -> list[Effect]:
        """The driver must read its sockets between two calls.

        Timeouts are judged as of the previous call, so a stall of this process expires nothing.
        """
        cutoff_ms, self._timer_time_ms = self._timer_time_ms, now_ms
        effects: list[Effect] = []
        for batch in list(self._timed_batches):
            effects += batch.handle_timer(self._epoch, cutoff_ms=cutoff_ms, now_ms=now_ms)
            if batch.is_closed and not batch.is_awaiting_replies():
                del self._timed_batches[batch]
        if now_ms >= self._maintenance_time_ms:
            self._maintenance_time_ms = now_ms + MAINTENANCE_INTERVAL_MS
            self._expire_batches(cutoff_ms=cutoff_ms, now_ms=now_ms)
            self.detector.update_round_trip()
            self.detector.readmit_nodes(now_ms)
            effects += self._create_probes(now_ms)
        if self._evictions and now_ms >= self._eviction_time_ms:
            interval_ms = _EVICTION_INTERVAL_MS * len(self._epoch.policy.gateways)
            self._eviction_time_ms = now_ms + interval_ms
            proof = self._evictions.pop(next(iter(self._evictions)))
            arguments = (proof, self._identity.network_id)
            effects.append(RunJob(PROBE_TASK_ID, verify_eviction, arguments))
        return effects + self.start_batches(now_ms=now_ms)

    def start_batches(self, *, now_ms: float) -> list[Effect]:
        effects: list[Effect] = []
        while now_ms >= self._retry_time_ms and (lane := self._choose_lane(now_ms)):
            requests, share = lane.take_requests(
                log_time_ms=now_ms + self._log_clock_offset_ms, now_ms=now_ms
            )
            if not requests:
                continue
            batch_id = next(self._batch_ids)
            batch = self._batches[batch_id] = Batch(
                requests,
                self._identity,
                self._epoch,
                is_background=lane.is_background,
                has_spares=not self.window.is_congested()
                and not (lane.is_background and self.window.is_queueing),
                estimates=lane.estimates,
                task_ids=count(batch_id << _BATCH_ID_SHIFT),
                detector=self.detector,
                workers=self._workers,
                now_ms=now_ms,
            )
            lane.add_batch(batch, share)
            self._timed_batches[batch] = lane
            effects += batch.advance(self._epoch, now_ms)
        return effects

    def _estimate_lane_duration_ms(self, lane: Lane) -> float:
        return lane.estimate_duration_ms(
            max(
                [
                    lane.estimates.batch_total.median_cost_ms,
                    *(item.cost_ms for item in lane.batches),
                ]
            )
        )

    def _choose_lane(self, now_ms: float) -> Lane | None:
        """Each lane may run one batch. Beyond that, the background gets what the others leave."""
        lanes = self.admission.lanes.values()
        gateway_count = len(self._epoch.policy.gateways)
        is_pool_shared = any(lane.is_background and lane.batches for lane in lanes)
        due_lanes = [
            lane
            for lane in lanes
            if lane.is_batch_due(now_ms, gateway_count=gateway_count, is_pool_shared=is_pool_shared)
        ]
        due_lanes.sort(key=lambda lane: (lane.is_background, lane.compute_occupancy()))
        for lane in due_lanes:
            occupancy = sum(
                item.compute_occupancy()
                for item in lanes
                if lane.is_background or not item.is_background
            )
            if lane.has_room(occupancy, now_ms) and self.detector.can_reach_quorum(lane.model_id):
                return lane
        return None

    def _find_batch(self, entry: Entry) -> Batch | None:
        if not isinstance(entry, Commit | Settle) or not self._timed_batches:
            return None
        commitment = (
            entry.commitment if isinstance(entry, Commit) else entry.evidence.compute_commitment()
        )
        running = (batch for batch in self._timed_batches if not batch.is_closed)
        return next((batch for batch in running if batch.get_commitment() == commitment), None)

    def _handle_batch_entry(
        self, batch: Batch, logged: LoggedEntry, summary: RoundSummary, now_ms: float
    ) -> list[Effect]:
        if logged.is_valid and isinstance(logged.entry, Settle):
            self._progress_time_ms, self._retry_delay_ms = now_ms, MAINTENANCE_INTERVAL_MS
            report = batch.handle_settlement(logged.entry.evidence, logged.position, now_ms)
            self._collect_evictions(batch, now_ms)
            self._close_batch(batch, now_ms)
            return [report]
        if not batch.is_needed():
            self._close_batch(batch, now_ms)
        elif logged.is_valid and batch.get_commitment() in summary.commitments:
            return batch.handle_draw(summary.signed_header, summary.epoch, now_ms)
        elif isinstance(logged.entry, Settle) or not batch.is_drawn():
            # The rejection of a copy of a drawn commit, which any signer can append, is ignored.
            self._abandon_batch(batch, now_ms)
        return []

    def _collect_evictions(self, batch: Batch, now_ms: float) -> None:
        for proof in batch.collect_evictions():
            self.detector.quarantine_node(self.detector.get_record(proof.public_key), now_ms)
            self._evictions.setdefault(proof.public_key, proof)

    def _expire_batches(self, *, cutoff_ms: float, now_ms: float) -> None:
        if not any(lane.queue or lane.batches for lane in self.admission.lanes.values()):
            self._progress_time_ms = now_ms
        for batch_id, batch in list(self._batches.items()):
            if batch.has_expired_tasks(cutoff_ms):
                self.window.decrease_size(
                    math.inf, start_time_ms=batch.start_time_ms, now_ms=now_ms
                )
            if batch.is_closed:
                self._collect_evictions(batch, now_ms)
                if batch.has_timed_out(cutoff_ms):
                    del self._batches[batch_id]
            elif not batch.is_needed():
                self._close_batch(batch, now_ms)
            elif batch.has_timed_out(cutoff_ms):
                self._abandon_batch(batch, now_ms)

    def _abandon_batch(self, batch: Batch, now_ms: float) -> None:
        # Without the pause, a spent draw budget would make rejected commits spin.
        if now_ms >= self._retry_time_ms:
            self._retry_time_ms = now_ms + self._retry_delay_ms
            self._retry_delay_ms = min(
                2 * self._retry_delay_ms, MAX_SLOWDOWN * MAINTENANCE_INTERVAL_MS
            )
        self._close_batch(batch, now_ms)

    def _close_batch(self, batch: Batch, now_ms: float) -> None:
        lane = self._timed_batches[batch]
        if times := batch.measure_times(now_ms):
            lane.record_times(
                batch, times, round_trip_ms=self.detector.round_trip_ms, now_ms=now_ms
            )
            timeout_ms = (
                max(item.deadline_ms - item.arrival_time_ms for item in batch.requests)
                - self._log_clock_offset_ms
            )
            round_trip_ms = self.detector.round_trip_ms
            # Timeouts and extensions add round trips to every running batch, without adding load.
            transit_factor = 1 + 2 * MAX_SLOWDOWN * round_trip_ms / max(times.total_ms, 1.0)
            sample = CongestionSample(
                lane.model_id,
                start_time_ms=batch.start_time_ms,
                cost_ms=batch.cost_ms * self._epoch.policy.get_span(lane.model_id),
                # The network's jitter is no sign of a queue.
                vote_ms=max(times.vote_ms - round_trip_ms / 4, 0.0),
                share=lane.batches[batch],
                deadline_share=times.total_ms / max(timeout_ms, MIN_TTL_MS / 3),
                occupancy=sum(item.compute_occupancy() for item in self.admission.lanes.values()),
                is_limited=lane.queue.cost_ms >= lane.get_cost_limit_ms(now_ms)
                or (lane.compute_occupancy() - lane.batches[batch]) * transit_factor
                > self.window.size,
            )
            self.window.record_batch(sample, now_ms)
        lane.remove_batch(batch)

    def _create_probes(self, now_ms: float) -> list[Effect]:
        public_keys: dict[bytes, list[bytes]] = {}
        for node in self.detector.collect_probe_targets(now_ms):
            public_keys.setdefault(min(node.connection.model_ids), []).append(node.public_key)
        return [
            SendTask(
                Task(
                    task_id=PROBE_TASK_ID,
                    sent_ms=now_ms,
                    ttl_ms=MIN_TTL_MS,
                    model_id=model_id,
                    segment_index=0,
                    draw=None,
                    keyed_salts=(bytes(2 * HASH_SIZE_BYTES),),
                    inputs=(b"probe",),
                ),
                keys,
                direct_keys=frozenset(keys),
            )
            for model_id, keys in public_keys.items()
        ]
