"""Starts batches, and routes every input to the batch that it concerns.

Each method takes the driver's monotonic time, and the driver performs the returned effects.
"""

from collections.abc import Collection, Iterable, Mapping, Sequence
from itertools import count
from random import Random
from typing import Any, Final, NamedTuple

from msgspec.structs import replace

from venire.gateway.executor.announcements import (
    MAX_DEFERRAL_MS,
    BatchAnnouncement,
    PeerBatches,
    contains_requests,
)
from venire.gateway.executor.batch import Batch, GatewayIdentity, SignedExecution
from venire.gateway.executor.effects import (
    AnnounceBatch,
    AppendEntry,
    BindRequests,
    Effect,
    SendPings,
)
from venire.gateway.executor.evictions import Evictions
from venire.gateway.executor.failure_detector import FailureDetector
from venire.gateway.executor.latency import MAX_SLOWDOWN, compute_ttl_ms
from venire.gateway.executor.optimism import OptimisticMode
from venire.gateway.executor.pings import PING_INTERVAL_MS, Pinger
from venire.gateway.executor.scheduler import Scheduler
from venire.gateway.executor.window import TARGET_DELAY_MS
from venire.gateway.executor.workers import WorkerPool
from venire.protocol.entries import Commit, Entry, Evict, LoggedEntry, Settle
from venire.protocol.epochs import Epoch
from venire.protocol.header import SignedHeader
from venire.protocol.limits import SEGMENT_COUNT
from venire.protocol.messages import Acknowledgement, TaskReply

_MAX_ABANDONED_COUNT: Final = 64  # Of batches, and of the executions of each.
# The low bits of a task or job ID count within its batch.
_BATCH_ID_SHIFT: Final = 16
# The period of readmissions, pings and batch timeouts, and the first pause after a failed batch.
MAINTENANCE_INTERVAL_MS: Final = 100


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
        self.has_handled_round = False
        self._random = random
        self.detector = FailureDetector(epoch)
        self._optimism = OptimisticMode()
        self._pinger = Pinger(self.detector, now_ms)
        self.scheduler = Scheduler(epoch, self.detector.loads)
        # By model ID, and by the first segment of a span.
        self._worker_pools: dict[bytes, dict[int, WorkerPool]] = {}
        self._apply_policy()
        # A restarted gateway must not mistake a reply to its earlier tasks.
        self._batch_ids = count(1 + random.getrandbits(32))
        # By ID: the running batches, and the closed ones that may still get replies.
        self._batches: dict[int, Batch] = {}
        # The batches that are running or that await a reply.
        self._timed_batches: dict[Batch, None] = {}
        self._peer_batches = PeerBatches(identity.name)
        self._announcements: dict[Batch, BatchAnnouncement] = {}  # Of the running batches.
        self._log_time_ms = 0
        self._round_time_ms = now_ms  # When the latest round arrived.
        self._evictions = Evictions(self.detector, identity.network_id)
        # By input root, the oldest first. A voter that one of them has quarantined is not asked
        # again, so only its earlier signature can evict it.
        self._abandoned_executions: dict[bytes, list[SignedExecution]] = {}
        self._retry_delay_ms = MAINTENANCE_INTERVAL_MS
        self._timer_time_ms = self._progress_time_ms = self._sweep_time_ms = now_ms
        self._maintenance_time_ms = self._retry_time_ms = now_ms

    def is_busy(self) -> bool:
        """Return whether `handle_timer` is needed more often than MAINTENANCE_INTERVAL_MS."""
        return bool(self.scheduler.requests or self._timed_batches or self._evictions.unverified)

    def is_stalled(self, *, now_ms: float) -> bool:
        """Return whether batches have run for far longer than usual without any settlement."""
        duration_ms = self.scheduler.duration.median_ms
        return self._has_work(now_ms) and now_ms - self._progress_time_ms > compute_ttl_ms(
            duration_ms
        )

    def handle_reply(self, public_key: bytes, reply: TaskReply, *, now_ms: float) -> list[Effect]:
        """`public_key` must be the authenticated sender of `reply`."""
        node = self.detector.get_record(public_key)
        self.detector.loads.record_backlog(public_key, reply.backlog_ms, now_ms)
        batch = self._batches.get(reply.task_id >> _BATCH_ID_SHIFT)
        if batch and batch.is_requested_reply(node, reply, now_ms):
            self.detector.record_requested_reply(node, reply.task_id, now_ms)
        else:
            self.detector.record_unrequested_reply(node, now_ms)
        return batch.handle_reply(node, reply, self._epoch, now_ms) if batch else []

    def handle_acknowledgement(
        self, public_key: bytes, message: Acknowledgement, *, now_ms: float
    ) -> None:
        """`public_key` must be the authenticated sender of `message`."""
        self.detector.loads.record_backlog(public_key, message.backlog_ms, now_ms)
        if batch := self._batches.get(message.task_id >> _BATCH_ID_SHIFT):
            batch.handle_acknowledgement(self.detector.get_record(public_key), message, now_ms)
            if batch.is_awaiting_replies():
                self._timed_batches[batch] = None

    def handle_ping_reply(self, public_key: bytes, *, now_ms: float) -> None:
        node = self.detector.get_record(public_key)
        self.detector.record_message(node, now_ms, is_ping_reply=True)

    def handle_failure_reports(self, reports: Mapping[str, bytes]) -> None:
        """Take the unexpired report of each other gateway, by its name."""
        self.detector.apply_reports(reports.values())
        self._pinger.set_gateways(self._identity.name, list(reports))

    def handle_announcement(
        self, name: str, announcement: BatchAnnouncement, *, now_ms: float
    ) -> list[Effect]:
        """`name` must be that of the authenticated sender."""
        self._peer_batches.add_announcement(name, announcement, now_ms)
        batches = [
            batch
            for batch in self._announcements
            if contains_requests(announcement, batch.requests)
        ]
        return [effect for batch in batches for effect in self._defer_duplicate(batch, now_ms)]

    def handle_cached_delivery(
        self, task_id: int, public_keys: Iterable[bytes], fallback_ms: float, round_trip_count: int
    ) -> None:
        """The recipients reply after `round_trip_count` round trips.

        One that the caches fail asks the gateway within `fallback_ms` and two more round trips.
        """
        if batch := self._batches.get(task_id >> _BATCH_ID_SHIFT):
            nodes = map(self.detector.get_record, public_keys)
            batch.handle_cached_delivery(task_id, nodes, fallback_ms, round_trip_count)

    def handle_cache_loss(self, *, now_ms: float) -> None:
        """Sent directly, the batches in flight would fill a small uplink for seconds."""
        for batch in [batch for batch in self._announcements if not batch.is_settling()]:
            self._close_batch(batch, now_ms)
        window = self.scheduler.window
        window.size_ms = min(window.size_ms, window.initial_size_ms)

    def handle_job_result(self, job_id: int, result: Any, *, now_ms: float) -> list[Effect]:
        if batch := self._batches.get(job_id >> _BATCH_ID_SHIFT):
            return batch.handle_job_result(job_id, result, self._epoch, now_ms)
        return [AppendEntry(result)] if isinstance(result, Evict) else []

    def handle_append_failure(self, entry: Entry, *, now_ms: float) -> None:
        if isinstance(entry, Evict):
            self._evictions.handle_append_failure(entry, now_ms)
        elif batch := self._find_batch(entry):
            self._abandon_batch(batch, now_ms)

    def handle_round(self, summary: RoundSummary, *, now_ms: float) -> list[Effect]:
        """Process each signed round in order."""
        header, epoch = summary.signed_header.header, summary.epoch
        self.has_handled_round, self._log_time_ms = True, header.time_ms
        self._round_time_ms = now_ms
        if epoch is not self._epoch or header.dishonest_count != self._dishonest_count:
            self._epoch, self._dishonest_count = epoch, header.dishonest_count
            self.detector.set_epoch(epoch, dishonest_count=header.dishonest_count)
            self._apply_policy()
        self.scheduler.remove_requests(summary.finished_keys)
        effects: list[Effect] = []
        for logged in summary.entries:
            if batch := self._find_batch(logged.entry):
                effects += self._handle_batch_entry(batch, logged, summary, now_ms)
            elif logged.is_valid and isinstance(logged.entry, Evict):
                self._evictions.handle_eviction(logged.entry.public_key, now_ms)
        return effects + self.start_batches(now_ms=now_ms)

    def handle_timer(self, *, now_ms: float) -> list[Effect]:
        """The driver must read its sockets between two calls.

        Timeouts are judged as of the previous call, so a stall of this process expires nothing.
        """
        cutoff_ms, self._timer_time_ms = self._timer_time_ms, now_ms
        effects: list[Effect] = []
        if self.scheduler.plans and self.scheduler.plans[0].start_time_ms <= cutoff_ms:
            self.scheduler.delays.record_timer(now_ms - cutoff_ms)
        for batch in list(self._timed_batches):
            effects += batch.handle_timer(self._epoch, cutoff_ms=cutoff_ms, now_ms=now_ms)
            if batch.is_closed and not batch.is_awaiting_replies():
                del self._timed_batches[batch]
        if now_ms >= self._maintenance_time_ms:
            self._maintenance_time_ms = now_ms + MAINTENANCE_INTERVAL_MS
            self._expire_batches(cutoff_ms=cutoff_ms, now_ms=now_ms)
            self.scheduler.rate_ratio = self._peer_batches.update_rate_ratio()
            self.detector.update_round_trip()
            self.detector.expire_timeouts(cutoff_ms)
            self.detector.readmit_nodes(now_ms)
            if public_keys := self._pinger.collect_targets(
                now_ms, is_busy=bool(self._announcements)
            ):
                effects.append(SendPings(public_keys))
        if now_ms >= self._sweep_time_ms:
            self._sweep_time_ms = now_ms + PING_INTERVAL_MS
            self.scheduler.delays.round_trip_ms = self.detector.round_trip_ms
            self.detector.expire_records(now_ms)
            self.detector.loads.update_speeds(now_ms)
            self._peer_batches.expire_announcements(now_ms)
        gateway_count = len(self._epoch.policy.gateways)
        effects += self._evictions.collect_effects(gateway_count=gateway_count, now_ms=now_ms)
        return effects + self.start_batches(now_ms=now_ms)

    def start_batches(self, *, now_ms: float) -> list[Effect]:
        effects: list[Effect] = []
        if not self.scheduler.queue.flows or now_ms < self._retry_time_ms:
            return effects
        if self._is_log_stalled(now_ms):
            for running_plan in self.scheduler.plans:
                running_plan.has_stalled = True
            return effects
        model_ids = set(filter(self.detector.can_reach_quorum, self._epoch.manifests))
        while plan := self.scheduler.plan_batch(model_ids, now_ms):
            batch_id = next(self._batch_ids)
            batch = self._batches[batch_id] = Batch(
                plan,
                self._identity,
                self._epoch,
                task_ids=count(batch_id << _BATCH_ID_SHIFT),
                scheduler=self.scheduler,
                detector=self.detector,
                optimism=self._optimism,
                worker_pools=self._worker_pools[plan.requests[0].model_id],
            )
            self._timed_batches[batch] = None
            self._announcements[batch] = self._peer_batches.build_announcement(plan.requests)
            effects.append(AnnounceBatch(self._announcements[batch]))
            effects += self._defer_duplicate(batch, now_ms) + batch.advance(self._epoch, now_ms)
        return effects

    def _defer_duplicate(self, batch: Batch, now_ms: float) -> list[Effect]:
        """The checks are most of a batch's cost. Half of its time to a deadline remains."""
        own = self._announcements[batch]
        if batch.has_committed() or own.is_settled:
            return []
        effects: list[Effect] = []
        timeout_ms = self.scheduler.estimate_batch_timeout_ms()
        if self._peer_batches.is_settled(batch.requests):
            self._announcements[batch] = replace(own, is_settled=True)
            effects.append(BindRequests([request.key for request in batch.requests]))
            time_ms = now_ms + timeout_ms
        else:
            time_ms = self._peer_batches.compute_commit_time_ms(
                batch.requests, rank=own.rank, timeout_ms=timeout_ms
            )
        if time_ms > now_ms:
            remaining_ms = min(item.deadline_ms for item in batch.requests) - self._log_time_ms
            max_time_ms = batch.plan.start_time_ms + min(remaining_ms / 2, MAX_DEFERRAL_MS)
            batch.plan.is_deferred = True
            batch.postpone_commit(min(time_ms, max_time_ms))
        return effects

    def _apply_policy(self) -> None:
        manifests = self._epoch.manifests
        self.scheduler.set_epoch(self._epoch)
        self._worker_pools = {
            model_id: self._worker_pools.get(model_id)
            or {
                index: WorkerPool(model_id, self.detector, self._random)
                for index in range(SEGMENT_COUNT)
            }
            for model_id in manifests
        }

    def _is_log_stalled(self, now_ms: float) -> bool:
        """Further batches would all be drawn at once. One large batch afterward costs less."""
        cutoff_ms = now_ms - TARGET_DELAY_MS
        return self._round_time_ms < cutoff_ms and any(
            batch.get_append_time_ms() < cutoff_ms for batch in self._announcements
        )

    def _has_work(self, now_ms: float) -> bool:
        """Return whether a batch is running and not deferred, or waits to be repeated."""
        scheduler = self.scheduler
        is_retrying = scheduler.requests and self._retry_time_ms > self._progress_time_ms
        return bool(is_retrying) or not all(
            batch.is_deferred(now_ms) for batch in self._announcements
        )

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
            batch.earlier_executions = self._abandoned_executions.pop(batch.input_root, [])
            report = batch.handle_settlement(logged.entry.evidence, logged.position, now_ms)
            self._collect_evictions(batch, now_ms)
            announcement = replace(self._announcements[batch], is_settled=True)
            self._close_batch(batch, now_ms)
            return [report, AnnounceBatch(announcement)]
        jobs = batch.handle_rejection(now_ms) if isinstance(logged.entry, Settle) else []
        if not batch.is_needed():
            self._close_batch(batch, now_ms)
        elif not batch.is_drawn() and not batch.is_allowed(summary.epoch):
            self._abandon_batch(batch, now_ms)
        elif logged.is_valid and batch.get_commitment() in summary.commitments:
            return batch.handle_draw(summary.signed_header, summary.epoch, now_ms)
        elif not batch.is_drawn() and batch.has_replaced_commit():
            # A new batch would follow the same forged claims, and need as many commits again.
            self._postpone_batches(now_ms)
            batch.postpone_commit(self._retry_time_ms)
        elif isinstance(logged.entry, Settle) or not batch.is_drawn():
            # The rejection of a copy of a drawn commit, which any signer can append, is ignored.
            self._abandon_batch(batch, now_ms)
        return jobs

    def _collect_evictions(self, batch: Batch, now_ms: float) -> None:
        for proof in batch.collect_evictions():
            self._evictions.add_proof(proof, now_ms)

    def _expire_batches(self, *, cutoff_ms: float, now_ms: float) -> None:
        if not self._has_work(now_ms):
            self._progress_time_ms = now_ms
        for batch_id, batch in list(self._batches.items()):
            if batch.is_closed:
                self._collect_evictions(batch, now_ms)
                if batch.has_timed_out(cutoff_ms) and not batch.is_in_grace_time(cutoff_ms):
                    del self._batches[batch_id]
            elif not batch.is_needed():
                self._close_batch(batch, now_ms)
            elif batch.has_timed_out(cutoff_ms):
                self._abandon_batch(batch, now_ms)

    def _abandon_batch(self, batch: Batch, now_ms: float) -> None:
        abandoned = self._abandoned_executions
        executions = [*abandoned.pop(batch.input_root, ()), *batch.iterate_signed_executions()]
        abandoned[batch.input_root] = executions[-_MAX_ABANDONED_COUNT:]
        if len(abandoned) > _MAX_ABANDONED_COUNT:
            del abandoned[next(iter(abandoned))]
        self._postpone_batches(now_ms)
        self._close_batch(batch, now_ms)

    def _postpone_batches(self, now_ms: float) -> None:
        # Without the pause, a spent draw budget would make rejected commits spin.
        if now_ms >= self._retry_time_ms:
            self._retry_time_ms = now_ms + self._retry_delay_ms
            self._retry_delay_ms = min(
                2 * self._retry_delay_ms, MAX_SLOWDOWN * MAINTENANCE_INTERVAL_MS
            )

    def _close_batch(self, batch: Batch, now_ms: float) -> None:
        batch.close(now_ms)
        del self._announcements[batch]
        self.scheduler.finish_batch(batch.plan, now_ms)
