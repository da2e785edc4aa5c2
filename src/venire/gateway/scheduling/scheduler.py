"""Decides when batches start, and routes every input to the batch that it concerns.

Each public method takes the driver's monotonic time. After any call, the driver performs the
result of `take_effects`.
"""

from collections import Counter
from collections.abc import Collection, Iterable
from random import Random
from typing import Any, Final

from venire.gateway.keyring import Keyring
from venire.gateway.scheduling.batch import Batch
from venire.gateway.scheduling.config import SchedulingConfig
from venire.gateway.scheduling.context import Context
from venire.gateway.scheduling.effects import Effect, FlushAccepts, RunJob
from venire.gateway.scheduling.lane import BULK_LIMITS, INTERACTIVE_LIMITS, Lane, create_lane
from venire.gateway.scheduling.nodes import NodePool
from venire.gateway.scheduling.queue import Request
from venire.gateway.scheduling.sanctions import Sanctions
from venire.gateway.scheduling.slots import SlotSchedule
from venire.ledger.ledger import CompletedRound
from venire.protocol.api import BatchHint
from venire.protocol.entries import Ban, Commit, Entry, Evict, LoggedEntry, Settle
from venire.protocol.epochs import Epoch
from venire.protocol.header import SignedHeader
from venire.protocol.limits import MAX_BATCH_TEXT_SIZE_BYTES
from venire.protocol.messages import TaskReply
from venire.transport.rates import TokenBucket

# A batch is given up after this time without a claim, draw or vote, or after the shorter one if
# a committee lacks members. Timing it from its start would let no batch finish on a slow pool.
BATCH_TIMEOUT_MS: Final = 5_000
_EXHAUSTED_TIMEOUT_MS: Final = 2_000
# Batches that start within this many round trips are in transit, and do not indicate slow nodes.
_BATCH_ROUND_TRIP_COUNT: Final = 10
# Timeouts allow for this many round trips.
_TRANSIT_ROUND_TRIP_COUNT: Final = 20
_PACING_ROUND_TRIP_COUNT: Final = 16
_RETRY_INTERVAL_MS: Final = 100
# From this round trip on, batches are kept small and paced.
_DISTANT_ROUND_TRIP_MS: Final = 15
# Without a settlement for this multiple of the last settled batch's duration, other gateways
# take over the pending requests. On a slow pool, an earlier takeover only duplicates the work.
_STALL_DURATION_FACTOR: Final = 3
_MIN_STALL_TIMEOUT_MS: Final = 3_000
_MAX_STALL_TIMEOUT_MS: Final = 6_000
# Interactive batches for nearby nodes follow the slots after a batch of at least this size.
_MIN_SLOT_BATCH_SIZE: Final = 4
# An idle lane stops waiting for the end of its slot after this time without a new request, since
# its callers may all be waiting for their answers.
_MAX_ARRIVAL_GAP_MS: Final = 12
# A gateway whose batches take more intervals than this gives no hint, so clients balance by load.
_MAX_HINT_INTERVAL_COUNT: Final = 2
_MAX_QUEUE_SIZE_BYTES: Final = 64 * 1024 * 1024
# A tenant with fewer requests at this gateway is admitted even while others are shed.
_TENANT_RESERVE_SIZE: Final = 128
# A long queue absorbs a burst or a failover, but under sustained overload it only adds latency
# and delays recovery. Each rejection therefore lowers the interactive backlog limit by one
# request, and the limit rises again at this rate.
_BACKLOG_GROWTH_PER_SECOND: Final = 256


class Scheduler:
    def __init__(
        self,
        config: SchedulingConfig,
        *,
        gateway_name: str,
        network_id: bytes,
        epoch: Epoch,
        keyring: Keyring,
        random: Random,
        now_ms: float,
    ) -> None:
        self._context = Context(
            gateway_name=gateway_name,
            network_id=network_id,
            config=config,
            keyring=keyring,
            nodes=NodePool(random),
            epoch=epoch,
            now_ms=now_ms,
            last_quorum_time_ms=now_ms,
            next_task_id=random.getrandbits(48),
        )
        self._context.nodes.set_roster(epoch.roster, now_ms)
        self._sanctions = Sanctions(self._context)
        self._slots = SlotSchedule(
            gateway_name, epoch.policy.gateways, batches_per_second=config.batches_per_second
        )
        # Indexed by `Request.is_bulk`.
        self._lanes = [create_lane(config, item) for item in (INTERACTIVE_LIMITS, BULK_LIMITS)]
        # The number of interactive requests that may wait beyond those that fit the window.
        self._backlog_limit = TokenBucket(
            tokens_per_second=_BACKLOG_GROWTH_PER_SECOND,
            capacity=INTERACTIVE_LIMITS.max_queue_length,
        )
        self.requests: dict[bytes, Request] = {}
        self._tenant_request_counts: Counter[bytes] = Counter()
        self._log_time_ms = 0
        self._settled_duration_ms = 0.0
        self._progress_time_ms = self._retry_time_ms = self._resume_time_ms = now_ms

    def take_effects(self) -> list[Effect]:
        effects, self._context.effects = self._context.effects, []
        return effects

    def is_busy(self) -> bool:
        """Return whether `handle_timer` is needed every few milliseconds, not just every 100."""
        return bool(self.requests or self._context.timed_tasks) or self._sanctions.has_work()

    def is_stalled(self, *, now_ms: float) -> bool:
        transit_ms = _TRANSIT_ROUND_TRIP_COUNT * self._context.round_trip_ms
        idle_ms = now_ms - self._progress_time_ms
        timeout_ms = max(
            _MIN_STALL_TIMEOUT_MS + transit_ms,
            min(_STALL_DURATION_FACTOR * self._settled_duration_ms, _MAX_STALL_TIMEOUT_MS),
        )
        return bool(self.requests) and idle_ms > timeout_ms

    def has_capacity(self, tenant_id: bytes, *, is_bulk: bool, now_ms: float) -> bool:
        lane = self._lanes[is_bulk]
        has_reserve = self._tenant_request_counts[tenant_id] < _TENANT_RESERVE_SIZE
        if not is_bulk and not has_reserve:
            backlog_size = len(lane.queue) - lane.compute_free_size()
            if backlog_size >= self._backlog_limit.count_tokens(now_ms / 1000):
                return False
        head = lane.queue.peek()
        batch_limit = lane.window.compute_batch_limit(self._context.round_trip_ms)
        queue_length = len(lane.queue) + len(lane.deferred_queue)
        if queue_length < min(self._context.config.max_batch_size, batch_limit):
            return True
        fill = max(
            queue_length / lane.limits.max_queue_length,
            (lane.queue.size_bytes + lane.deferred_queue.size_bytes) / _MAX_QUEUE_SIZE_BYTES,
        )
        if has_reserve:
            return fill < 2
        queue_time_ms = now_ms - head.arrival_time_ms if head else 0
        return fill < 1 and queue_time_ms < lane.limits.max_queue_time_ms

    def create_batch_hint(self, *, now_ms: float) -> BatchHint | None:
        """Return when interactive batches start, or None if they do not follow the slots."""
        lane = self._lanes[False]
        is_slow = lane.last_duration_ms > _MAX_HINT_INTERVAL_COUNT * self._slots.interval_ms
        if is_slow or not self._is_following_slots(lane, now_ms):
            return None
        return self._slots.create_hint(now_ms)

    def record_rejection(self, *, is_bulk: bool, now_ms: float) -> None:
        if not is_bulk:
            self._backlog_limit.take_token(now_ms / 1000)

    def add_request(self, request: Request, *, now_ms: float) -> None:
        """Queue `request` in place of any other with its key. `handle_timer` starts batches."""
        self.remove_requests([request.key])
        if not self.requests:
            self._progress_time_ms = now_ms
        request.arrival_time_ms = now_ms
        self.requests[request.key] = request
        self._tenant_request_counts[request.tenant_id] += 1
        lane = self._lanes[request.is_bulk]
        lane.last_arrival_ms = now_ms
        lane.queue.push(request)

    def remove_requests(self, request_keys: Iterable[bytes]) -> None:
        for key in request_keys:
            if request := self.requests.pop(key, None):
                request.is_active = False
                lane = self._lanes[request.is_bulk]
                lane.queue.discard(request)
                lane.deferred_queue.discard(request)
                self._tenant_request_counts[request.tenant_id] -= 1

    def set_node_models(
        self, public_key: bytes, model_ids: Collection[bytes], *, now_ms: float
    ) -> None:
        """Record the models that a connected node can run, or none if it has disconnected."""
        self._context.nodes.set_models(public_key, model_ids, now_ms)

    def set_round_trip(self, round_trip_ms: float) -> None:
        """Record the network round trip to the median connected node."""
        self._context.round_trip_ms = (
            round_trip_ms if round_trip_ms >= _DISTANT_ROUND_TRIP_MS else 0.0
        )

    def set_log_time(self, log_time_ms: float, *, now_ms: float) -> None:
        """Record an estimate of the present log time, which aligns the gateways' slots."""
        self._slots.clock_offset_ms = log_time_ms - now_ms

    def handle_reply(self, public_key: bytes, reply: TaskReply, *, now_ms: float) -> None:
        """`public_key` must be the authenticated sender of `reply`."""
        context = self._context
        context.now_ms = now_ms
        node = context.nodes.get_record(public_key, now_ms)
        node.record_reply(now_ms)
        if task := context.open_tasks.get(reply.task_id):
            task.handle_reply(node, reply)

    def handle_job_result(self, job: RunJob, result: Any, *, now_ms: float) -> None:
        self._context.now_ms = now_ms
        job.handle_result(result)

    def handle_append_failure(self, entry: Entry, *, now_ms: float) -> None:
        self._context.now_ms = now_ms
        if batch := self._find_batch(entry):
            self._abandon_batch(batch)

    def handle_round(
        self, completed: CompletedRound, signature: bytes, epoch: Epoch, *, now_ms: float
    ) -> None:
        """Process each signed round in order, with the epoch that its header pins."""
        context = self._context
        context.now_ms = now_ms
        if epoch is not context.epoch:
            context.epoch = epoch
            context.nodes.set_roster(epoch.roster, now_ms)
            self._slots.set_gateways(epoch.policy.gateways)
        self._log_time_ms = completed.header.time_ms
        self._sanctions.record_round()
        self.remove_requests(completed.finished_keys)
        for logged in completed.entries:
            entry = logged.entry
            if batch := self._find_batch(entry):
                self._advance_batch(batch, logged, completed, signature)
            elif logged.is_valid and isinstance(entry, Ban | Evict):
                self._sanctions.handle_entry(entry)
        self._start_batches()

    def handle_timer(self, *, now_ms: float) -> None:
        context = self._context
        context.now_ms = now_ms
        for task_id, task in list(context.timed_tasks.items()):
            if not task.handle_timer():
                del context.timed_tasks[task_id]
        if now_ms >= self._retry_time_ms:
            self._retry_time_ms = now_ms + _RETRY_INTERVAL_MS
            while context.unsampled_checks and context.unsampled_checks[0].sample_absence():
                context.unsampled_checks.popleft()
            self._expire_tasks()
            self._retry_batches()
        self._sanctions.handle_timer()
        self._start_batches()

    def _find_batch(self, entry: Entry) -> Batch | None:
        if not isinstance(entry, Commit | Settle):
            return None
        commitment = (
            entry.commitment if isinstance(entry, Commit) else entry.evidence.compute_commitment()
        )
        batches = (batch for lane in self._lanes for batch in lane.batches)
        return next((batch for batch in batches if batch.get_commitment() == commitment), None)

    def _advance_batch(
        self, batch: Batch, logged: LoggedEntry, completed: CompletedRound, signature: bytes
    ) -> None:
        if logged.is_valid and isinstance(logged.entry, Settle):
            self._progress_time_ms = self._context.now_ms
            self._settled_duration_ms = self._context.now_ms - batch.start_time_ms
            batch.handle_settlement(logged.entry.evidence, logged.position)
            self._close_batch(batch)
        elif not batch.is_needed():
            self._close_batch(batch)
        elif logged.is_valid and batch.get_commitment() in completed.commitments:
            batch.handle_draw(SignedHeader(completed.header, signature))
        elif isinstance(logged.entry, Settle) or not batch.is_drawn():
            # The rejection of a copy of a drawn commit, which any signer can append, is ignored.
            self._abandon_batch(batch)

    def _expire_tasks(self) -> None:
        open_tasks = self._context.open_tasks
        while open_tasks:
            task_id, task = next(iter(open_tasks.items()))
            if task.expiry_ms > self._context.now_ms:
                break
            del open_tasks[task_id]

    def _retry_batches(self) -> None:
        transit_ms = _TRANSIT_ROUND_TRIP_COUNT * self._context.round_trip_ms
        for batch in [batch for lane in self._lanes for batch in lane.batches]:
            age_ms = self._context.now_ms - batch.start_time_ms
            if age_ms < _RETRY_INTERVAL_MS:
                continue
            timeout_ms = BATCH_TIMEOUT_MS if batch.retry_asks() else _EXHAUSTED_TIMEOUT_MS
            timeout_ms += round(transit_ms)
            has_failed = age_ms > _EXHAUSTED_TIMEOUT_MS + transit_ms and batch.has_failed()
            if not batch.is_needed():
                self._close_batch(batch)
            elif has_failed or batch.measure_idle_time_ms() > timeout_ms:
                self._abandon_batch(batch)

    def _abandon_batch(self, batch: Batch) -> None:
        # Without the pause, a spent draw budget would make rejected commits spin.
        self._resume_time_ms = self._context.now_ms + _RETRY_INTERVAL_MS
        self._close_batch(batch)

    def _close_batch(self, batch: Batch) -> None:
        lane = self._lanes[batch.requests[0].is_bulk]
        lane.last_duration_ms = self._context.now_ms - batch.start_time_ms
        lane.deferred_queue.move_requests(lane.queue)
        lane.window.record_batch(
            weight=batch.weight,
            duration_ms=lane.last_duration_ms,
            vote_time_ms=batch.measure_vote_time_ms(),
            round_trip_ms=self._context.round_trip_ms,
        )
        batch.close()
        lane.batches.remove(batch)
        for request in batch.requests:
            if request.is_active:
                lane.queue.push(request)

    def _start_batches(self) -> None:
        context = self._context
        if context.now_ms < self._resume_time_ms:
            return
        for lane in self._lanes:
            self._drop_expiring_requests(lane)
            lane.defer_expiring_requests(self._log_time_ms)
            while lane.queue.peek() and (batch_size := self._choose_batch_size(lane)):
                requests = lane.queue.take_batch(batch_size)
                if requests[0].model_id not in context.epoch.manifests:
                    # The model was retired, so the ledger will refuse these at their deadlines.
                    self.remove_requests(request.key for request in requests)
                    continue
                lane.last_start_ms, lane.last_size = context.now_ms, len(requests)
                lane.due_time_ms = self._slots.compute_due_time_ms(context.now_ms)
                lane.batches.append(Batch(context, self._sanctions, requests))
                context.effects.append(FlushAccepts())

    def _drop_expiring_requests(self, lane: Lane) -> None:
        """Leave to their refusal the requests that have waited too long to finish in time.

        Otherwise a backlog spends every batch on the requests that are about to expire.
        """
        context = self._context
        transit_ms = _TRANSIT_ROUND_TRIP_COUNT * context.round_trip_ms
        while (
            transit_ms
            and (head := lane.queue.peek())
            and len(lane.queue) > 2 * lane.window.compute_batch_limit(context.round_trip_ms)
            and head.deadline_ms - self._log_time_ms < 3 * transit_ms
        ):
            lane.queue.take_batch(1)

    def _choose_batch_size(self, lane: Lane) -> int:
        """Return the size limit of a batch to start now, or 0 to keep waiting."""
        config, round_trip_ms = self._context.config, self._context.round_trip_ms
        max_size = min(config.max_batch_size, lane.window.compute_batch_limit(round_trip_ms))
        if lane.compute_free_size() < min(len(lane.queue), max_size):
            return 0
        if lane.batches:
            # Starting a whole window at once would overflow the uplink's buffers.
            share = lane.batches[-1].weight / lane.window.size
            pacing_ms = share * _PACING_ROUND_TRIP_COUNT * round_trip_ms
            if self._context.now_ms - lane.last_start_ms < pacing_ms:
                return 0
        if len(lane.queue) >= max_size or lane.queue.size_bytes >= MAX_BATCH_TEXT_SIZE_BYTES:
            return max_size
        batches_per_second = config.batches_per_second
        # Small batches save round trips but cost CPU, which saturated nodes lack.
        prefers_small_batches = round_trip_ms > 0 and not self._context.is_saturated()
        if prefers_small_batches and len(lane.queue) >= config.distant_batch_size:
            batches_per_second = max(batches_per_second, config.max_distant_batches_per_second)
            if len(lane.queue) < 2 * config.distant_batch_size:
                max_size = config.distant_batch_size
        interval_ms = 1000 * len(self._context.epoch.policy.gateways) / batches_per_second
        transit_count = _BATCH_ROUND_TRIP_COUNT * round_trip_ms // interval_ms
        if len(lane.batches) >= config.max_partial_batch_count + transit_count:
            return 0
        now_ms = self._context.now_ms
        if not self._is_following_slots(lane, now_ms):
            return max_size if not lane.batches or now_ms - lane.last_start_ms >= interval_ms else 0
        is_filling = now_ms - lane.last_arrival_ms < _MAX_ARRIVAL_GAP_MS
        is_waiting = lane.batches or (is_filling and self._slots.is_own_slot(now_ms))
        return 0 if is_waiting and now_ms < lane.due_time_ms else max_size

    def _is_following_slots(self, lane: Lane, now_ms: float) -> bool:
        return (
            lane is self._lanes[False]
            and not self._context.round_trip_ms
            and lane.last_size >= _MIN_SLOT_BATCH_SIZE
            and now_ms < lane.due_time_ms + self._slots.interval_ms
        )
