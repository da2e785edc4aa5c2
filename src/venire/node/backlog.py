"""Orders a node's tasks, and decides what it promises for each: journal/node-backlog.md.

A task runs in steps, between which it can be cancelled or overtaken. This module does no I/O.
"""

from bisect import bisect_right
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Final, Generic, Protocol, TypeVar

from venire.protocol.manifest import ModelManifest
from venire.protocol.messages import (
    MAX_ACKNOWLEDGEMENT_COUNT,
    MAX_DURATION_MS,
    MAX_TASK_DATA_SIZE_BYTES,
    Acknowledgement,
    Decline,
    Task,
)
from venire.protocol.task_cost import TASK_OVERHEAD_MS, list_cumulative_macs

# A step on the event loop delays acknowledgements by this much. It has at least one execution.
STEP_MS: Final = 5.0
# A step on a thread delays only the tasks that overtake it, and each costs about 0.7 ms with cold
# CPU caches. It may cover several segments: journal/encoder-steps.md.
THREAD_STEP_MS: Final = 25.0
# Per gateway. They bound the memory of queued inputs, and a further task is declined.
MAX_JOB_COUNT: Final = 256
MAX_QUEUED_SIZE_BYTES: Final = 4 * MAX_TASK_DATA_SIZE_BYTES

# A promise counts each millisecond of the work up to its task with the sum of these weights. The
# first is a margin for wrong estimates. The others reserve time: work of the task's own gateway
# leaves some for other gateways, and work of its own flow (gateway, model and class) for the
# gateway's other flows. The reserve of a background task fits another task of its size.
_BASE_WEIGHT: Final = 1.2
_GATEWAY_WEIGHT: Final = 0.4
_FLOW_WEIGHT: Final = 0.4
_BACKGROUND_FLOW_WEIGHT: Final = 2.4

# The share of the estimate that a step of full length replaces.
_SAMPLE_WEIGHT: Final = 0.25
# A step counts as at most this many times slower than expected, since the process may have paused.
_MAX_SAMPLE_RATIO: Final = 4.0
_SLOWDOWN_HALF_LIFE_MS: Final = 30_000
# A step that overruns is expected to need this many times as long again as it has run.
_OVERRUN_FACTOR: Final = 2.0


class Peer(Protocol):
    gateway_name: str


PeerType = TypeVar("PeerType", bound=Peer)


class ModelSpeed:
    """A moving average of the time per MAC.

    Without samples it returns to its best value. Otherwise a node that was slow once would decline
    every task, and never measure again.
    """

    def __init__(self, manifest: ModelManifest, macs_per_ms: float, now_ms: float) -> None:
        self.manifest = manifest
        self._ms_per_mac = self.best_ms_per_mac = 1 / macs_per_ms
        self._sample_time_ms = now_ms

    def estimate_ms_per_mac(self, now_ms: float) -> float:
        decay: float = 0.5 ** ((now_ms - self._sample_time_ms) / _SLOWDOWN_HALF_LIFE_MS)
        return self.best_ms_per_mac + decay * (self._ms_per_mac - self.best_ms_per_mac)

    def add_sample(self, *, macs: int, duration_ms: float, now_ms: float) -> None:
        estimate = self.estimate_ms_per_mac(now_ms)
        sample = min(duration_ms / macs, _MAX_SAMPLE_RATIO * estimate)
        # A short step says little, because cold CPU caches dominate it.
        weight = _SAMPLE_WEIGHT * min(estimate * macs / STEP_MS, 1.0)
        self._ms_per_mac = estimate + weight * (sample - estimate)
        self.best_ms_per_mac = min(self.best_ms_per_mac, self._ms_per_mac)
        self._sample_time_ms = now_ms


@dataclass(slots=True, weakref_slot=True, eq=False)
class Job(Generic[PeerType]):
    """A task that this node has accepted. Its times are on the node's clock."""

    peer: PeerType
    task: Task
    speed: ModelSpeed
    cumulative_macs: Sequence[int]
    size_bytes: int
    sent_time_ms: float
    # The gateway expects a reply by then: the promise, or the end of the task's threshold.
    reply_time_ms: float
    promise_time_ms: float = 0.0
    acknowledgement_count: int = 0
    started_count: int = 0  # Of executions.
    duration_ms: float = TASK_OVERHEAD_MS  # Measured so far.
    is_cancelled: bool = False

    def estimate_duration_ms(self, now_ms: float, first_index: int = 0) -> float:
        macs = self.cumulative_macs[-1] - self.cumulative_macs[first_index]
        return TASK_OVERHEAD_MS + macs * self.speed.estimate_ms_per_mac(now_ms)

    def estimate_remaining_ms(self, now_ms: float) -> float:
        return self.estimate_duration_ms(now_ms, self.started_count)

    def is_fully_started(self) -> bool:
        return self.started_count == len(self.cumulative_macs) - 1

    def can_acknowledge(self) -> bool:
        is_asked = self.task.deadline_ms > 0 and not self.is_cancelled
        return is_asked and self.acknowledgement_count < MAX_ACKNOWLEDGEMENT_COUNT

    def is_past_deadline(self, finish_time_ms: float) -> bool:
        return 0 < self.task.deadline_ms < finish_time_ms - self.sent_time_ms

    def compute_weight(self, other: "Job[PeerType]") -> float:
        """Return the weight of the work of `other` in this job's promise."""
        if other.peer.gateway_name != self.peer.gateway_name:
            return _BASE_WEIGHT
        if not self.has_same_flow(other):
            return _BASE_WEIGHT + _GATEWAY_WEIGHT
        flow_weight = _BACKGROUND_FLOW_WEIGHT if self.task.is_background else _FLOW_WEIGHT
        return _BASE_WEIGHT + _GATEWAY_WEIGHT + flow_weight

    def has_same_flow(self, other: "Job[PeerType]") -> bool:
        return (
            other.speed is self.speed
            and other.task.is_background == self.task.is_background
            and other.peer.gateway_name == self.peer.gateway_name
        )


@dataclass(slots=True)
class Step(Generic[PeerType]):
    """The next `execution_count` executions of `job`, of one segment unless a thread runs them."""

    job: Job[PeerType]
    execution_count: int
    macs: int
    start_time_ms: float
    end_time_ms: float  # Estimated.


class Backlog(Generic[PeerType]):
    """The caller runs each step that `start_step` returns, and then calls `finish_step`."""

    def __init__(
        self,
        read_clock_ms: Callable[[], float],
        send_message: Callable[[PeerType, Acknowledgement | Decline], object],
        *,
        step_ms: float = STEP_MS,
    ) -> None:
        self._read_clock_ms = read_clock_ms
        self._send_message = send_message
        self._step_ms = step_ms
        self._speeds: dict[bytes, ModelSpeed] = {}
        self._threaded_model_ids: set[bytes] = set()
        # In order of execution. A job leaves when its last step starts.
        self._jobs: list[Job[PeerType]] = []
        self._step: Step[PeerType] | None = None

    def add_model(
        self,
        model_id: bytes,
        manifest: ModelManifest,
        macs_per_ms: float,
        *,
        is_threaded: bool = False,
    ) -> None:
        """Set the first estimate of the model's speed, unless it has one."""
        if is_threaded:
            self._threaded_model_ids.add(model_id)
        if model_id not in self._speeds:
            self._speeds[model_id] = ModelSpeed(manifest, macs_per_ms, self._read_clock_ms())

    def has_jobs(self) -> bool:
        """Return whether any execution has yet to start."""
        return bool(self._jobs)

    def estimate_speed(self, model_id: bytes) -> float:
        """Return MACs per millisecond."""
        return 1 / self._speeds[model_id].estimate_ms_per_mac(self._read_clock_ms())

    def estimate_backlog_ms(self) -> float:
        if not (self._jobs or self._step):
            return 0.0
        now_ms = self._read_clock_ms()
        queued_ms = sum(job.estimate_remaining_ms(now_ms) for job in self._jobs)
        return min(self._estimate_step_ms(now_ms) + queued_ms, MAX_DURATION_MS)

    def add_task(self, peer: PeerType, task: Task, age_ms: float = 0.0) -> None:
        """Queue or decline a task with valid inputs, which could have arrived `age_ms` ago."""
        now_ms, speed = self._read_clock_ms(), self._speeds[task.model_id]
        job = Job(
            peer,
            task,
            speed,
            list_cumulative_macs(speed.manifest, task),
            len(task.compressed_inputs) + sum(map(len, task.inputs)),
            now_ms - age_ms,
            now_ms + task.acknowledgement_threshold_ms,
        )
        index, finish_time_ms, job.promise_time_ms = self._find_position(job, now_ms)
        if job.is_past_deadline(finish_time_ms) or not self._has_space(job):
            self.decline_job(job)
            return
        self._jobs.insert(index, job)
        self._acknowledge_late_jobs(now_ms)

    def cancel_task(self, peer: PeerType, task_id: int) -> None:
        self._remove_jobs(lambda job: job.peer is peer and job.task.task_id == task_id)

    def remove_peer(self, peer: PeerType) -> None:
        self._remove_jobs(lambda job: job.peer is peer)

    def decline_job(self, job: Job[PeerType]) -> None:
        self._remove_jobs(lambda other: other is job)
        duration_ms = min(job.estimate_duration_ms(self._read_clock_ms()), MAX_DURATION_MS)
        decline = Decline(job.task.task_id, duration_ms, self.estimate_backlog_ms())
        self._send_message(job.peer, decline)

    def start_step(self) -> Step[PeerType] | None:
        """Return None if there is no work, or if a step is running."""
        now_ms = self._read_clock_ms()
        while self._jobs and self._step is None:
            job = self._jobs[0]
            if job.started_count == 0 and now_ms > job.sent_time_ms + job.task.ttl_ms:
                self.decline_job(job)
                continue
            self._step = self._cut_step(job, now_ms)
            job.started_count += self._step.execution_count
            if job.is_fully_started():
                del self._jobs[0]
            return self._step
        return None

    def find_check_time_ms(self) -> float | None:
        """Return the time before which `check_step` does nothing, unless a task is added."""
        if (step := self._step) is None:
            return None
        times_ms = [job.reply_time_ms for job in (step.job, *self._jobs) if job.can_acknowledge()]
        return max(step.end_time_ms, min(times_ms) - 2 * STEP_MS) if times_ms else None

    def check_step(self) -> None:
        """Postpone the jobs that the running step is about to make late.

        A step may wait for the disk, for much longer than its estimate.
        """
        step, now_ms = self._step, self._read_clock_ms()
        if step is None or now_ms <= step.end_time_ms:
            return
        jobs = [job for job in (step.job, *self._jobs) if job.can_acknowledge()]
        if any(job.reply_time_ms < now_ms + 2 * STEP_MS for job in jobs):
            remaining_ms = max(_OVERRUN_FACTOR * (now_ms - step.start_time_ms), 2 * STEP_MS)
            step.end_time_ms = now_ms + remaining_ms
            job = step.job
            if job.is_fully_started() and job in jobs and step.end_time_ms > job.reply_time_ms:
                self._acknowledge_job(job, remaining_ms, now_ms)
            self._acknowledge_late_jobs(now_ms)

    def finish_step(self) -> Job[PeerType] | None:
        """Return the step's job if it is complete, so that the caller sends its reply."""
        step, self._step, now_ms = self._step, None, self._read_clock_ms()
        assert step is not None
        job, duration_ms = step.job, now_ms - step.start_time_ms
        job.duration_ms += duration_ms
        if step.macs and duration_ms > 0 and not job.is_cancelled:
            job.speed.add_sample(macs=step.macs, duration_ms=duration_ms, now_ms=now_ms)
        self._acknowledge_late_jobs(now_ms)
        return job if job.is_fully_started() and not job.is_cancelled else None

    def _cut_step(self, job: Job[PeerType], now_ms: float) -> Step[PeerType]:
        costs, start, request_count = (
            job.cumulative_macs,
            job.started_count,
            len(job.task.keyed_salts),
        )
        step_ms, end = self._step_ms, start - start % request_count + request_count
        if job.task.model_id in self._threaded_model_ids:
            step_ms, end = max(step_ms, THREAD_STEP_MS), len(costs) - 1
        # By the best speed, or a busy machine would spend more of its time between steps.
        max_cost = costs[start] + step_ms / job.speed.best_ms_per_mac
        if costs[end] > max_cost:
            end = max(bisect_right(costs, max_cost, start, end) - 1, start + 1)
        macs = costs[end] - costs[start]
        duration_ms = macs * job.speed.estimate_ms_per_mac(now_ms)
        return Step(job, end - start, macs, now_ms, now_ms + duration_ms)

    def _estimate_step_ms(self, now_ms: float) -> float:
        return max(self._step.end_time_ms - now_ms, 0.0) if self._step else 0.0

    def _find_position(self, job: Job[PeerType], now_ms: float) -> tuple[int, float, float]:
        """Return the first index at which `job` fits, and its finish time and promise there.

        It fits before a job of another flow if the weighted work up to that job, its own included,
        ends before that job's promise. So no task breaks a promise, and no gateway or flow can use
        more than a part of the time that the others have left.
        """
        duration_ms, step_ms = job.estimate_duration_ms(now_ms), self._estimate_step_ms(now_ms)
        finish_time_ms = now_ms + step_ms + duration_ms
        promise_time_ms = now_ms + _BASE_WEIGHT * step_ms + job.compute_weight(job) * duration_ms
        position = 0, finish_time_ms, promise_time_ms
        for index, other in enumerate(self._jobs, 1):
            remaining_ms = other.estimate_remaining_ms(now_ms)
            finish_time_ms += remaining_ms
            promise_time_ms += job.compute_weight(other) * remaining_ms
            if promise_time_ms > other.promise_time_ms or job.has_same_flow(other):
                position = index, finish_time_ms, promise_time_ms
        return position

    def _has_space(self, job: Job[PeerType]) -> bool:
        name = job.peer.gateway_name
        sizes = [other.size_bytes for other in self._jobs if other.peer.gateway_name == name]
        return len(sizes) < MAX_JOB_COUNT and sum(sizes) + job.size_bytes <= MAX_QUEUED_SIZE_BYTES

    def _acknowledge_late_jobs(self, now_ms: float) -> None:
        """Tell the gateway of each job that will finish later than that gateway expects."""
        finish_time_ms = now_ms + self._estimate_step_ms(now_ms)
        for job in self._jobs.copy():
            remaining_ms = job.estimate_remaining_ms(now_ms)
            finish_time_ms += remaining_ms
            if finish_time_ms <= job.reply_time_ms:
                continue
            if job.started_count == 0 and job.is_past_deadline(finish_time_ms):
                finish_time_ms -= remaining_ms
                self.decline_job(job)
            elif job.can_acknowledge():
                self._acknowledge_job(job, finish_time_ms - now_ms, now_ms)

    def _acknowledge_job(self, job: Job[PeerType], finish_ms: float, now_ms: float) -> None:
        if now_ms + finish_ms > job.promise_time_ms:
            job.promise_time_ms = now_ms + job.compute_weight(job) * finish_ms
        job.reply_time_ms = job.promise_time_ms
        job.acknowledgement_count += 1
        times_ms = finish_ms, job.promise_time_ms - now_ms, job.estimate_duration_ms(now_ms)
        finish_ms, promise_ms, duration_ms = (min(value, MAX_DURATION_MS) for value in times_ms)
        backlog_ms = self.estimate_backlog_ms()
        message = Acknowledgement(job.task.task_id, finish_ms, promise_ms, duration_ms, backlog_ms)
        self._send_message(job.peer, message)

    def _remove_jobs(self, is_removed: Callable[[Job[PeerType]], bool]) -> None:
        for job in [*self._jobs, self._step.job] if self._step else self._jobs:
            job.is_cancelled = job.is_cancelled or is_removed(job)
        self._jobs = [job for job in self._jobs if not job.is_cancelled]
