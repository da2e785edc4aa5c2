"""A modeled node with the production backlog. It replies after the time that a task would take.

Its strategies follow those of `venire.cluster.dishonest`.
"""

from functools import lru_cache

from msgspec.structs import replace

from benchmarks.executor.cases import CLAUSE_SIZE_BYTES
from venire.cluster.dishonest.statements import compute_feigned_time_ms
from venire.cluster.dishonest.strategies import LATE_REPLY_TIME_MS
from venire.gateway.executor.failure_detector import VOTES_PER_PENALTY
from venire.node.backlog import Backlog
from venire.protocol.limits import SEGMENT_COUNT
from venire.protocol.messages import (
    MAX_ACKNOWLEDGEMENT_COUNT,
    Acknowledgement,
    Claim,
    Decline,
    Vote,
)
from venire.protocol.requests import build_activation_tree

_LIES = ("acknowledge-only", "postpone", "decline", "claim-fastest")
_MIXED_STRATEGIES = (
    *("withhold", "delay", "answer-probes-only", "intermittent"),
    *_LIES,
    *(f"{name}-waves" for name in _LIES),
)
STRATEGIES = ("none", "mixed", *_MIXED_STRATEGIES, "feign-queue", "feign-busy", "capture-workers")
SIGNATURE = bytes(48)
ACTIVATION_SIZE_BYTES = 1536
_TASK_OVERHEAD_MS = 0.7
_SEGMENT_OVERHEAD_MS = 0.2
_MESSAGE_MS = 0.1
_BYTES_PER_MS = 200e3


@lru_cache(1024)
def _compute_root(keyed_salts, size_bytes):
    outputs = [bytes(size_bytes)] * len(keyed_salts)
    return build_activation_tree(keyed_salts=keyed_salts, activations=outputs).root


def build_reply(task, model):
    is_last = task.segment_index + task.segment_count == SEGMENT_COUNT
    size_bytes = model.manifest.output_size_bytes if is_last else ACTIVATION_SIZE_BYTES
    inner_roots = (bytes(32),) * (task.segment_count - 1)
    if task.draw:
        root = _compute_root(task.keyed_salts, size_bytes)
        return Vote(task.task_id, root, 2 * SIGNATURE, inner_roots)
    return Claim(
        task.task_id,
        bytes(size_bytes * len(task.inputs)),
        SIGNATURE,
        inner_roots=inner_roots,
        inner_signatures=(SIGNATURE,) * len(inner_roots),
    )


def compute_answer_cost_ms(model):
    """Return the time of the 34 executions of each segment that define the limit."""
    size_bytes = CLAUSE_SIZE_BYTES + (SEGMENT_COUNT // model.span - 1) * ACTIVATION_SIZE_BYTES
    return 34 * (SEGMENT_COUNT * model.segment_ms + size_bytes / _BYTES_PER_MS)


def _interpolate_time_ms(task, share):
    """Return a time between the task's threshold and its deadline, on a log scale."""
    start_ms = max(task.acknowledgement_threshold_ms, 6)
    return start_ms * (max(task.deadline_ms - 3, start_ms) / start_ms) ** share


def _scale_times(message, factor):
    names = [name for name in message.__struct_fields__ if name.endswith("_ms")]
    return replace(message, **{name: factor * getattr(message, name) for name in names})


class Node:
    def __init__(self, network, public_key, site, machine, *, is_dishonest):
        self._network, self._clock = network, network.clock
        self.public_key = public_key
        self.site = site
        self.machine = machine
        self.is_dishonest = is_dishonest
        self._strategy = network.case.strategy if is_dishonest else "none"
        if self._strategy == "mixed":
            index = int.from_bytes(public_key[-4:]) % len(_MIXED_STRATEGIES)
            self._strategy = _MIXED_STRATEGIES[index]
        self.is_killed = False
        self.resume_time_ms = 0.0
        self.backlog = Backlog(
            lambda: self._clock.now_ms, self._send_estimate, step_ms=network.step_ms
        )
        for model_id, model in network.models.items():
            macs = model.manifest.estimate_segment_macs(CLAUSE_SIZE_BYTES)
            self.backlog.add_model(
                model_id, model.manifest, macs * machine.speed / model.segment_ms
            )

    def state_speed(self, model_id):
        is_lying = self._strategy.startswith("claim-fastest")
        return self.backlog.estimate_speed(model_id) * (1_000 if is_lying else 1)

    def get_strategy(self):
        now_ms, strategy = self._clock.now_ms, self._strategy
        if now_ms < self._network.start_ms + 1000 * self._network.case.turn_s:
            return "none"
        if strategy == "intermittent":
            return "answer-probes-only" if now_ms // 5_000 % 2 else "none"
        if strategy.endswith("-waves"):
            return strategy.removesuffix("-waves") if now_ms % 10_000 < 3_000 else "none"
        return strategy

    def receive_task(self, gateway, task, arrival_ms):
        strategy = self.get_strategy()
        if self.is_killed or strategy in ("withhold", "answer-probes-only"):
            return
        if strategy == "decline":
            self._network.send_reply(gateway, self, Decline(task.task_id, duration_ms=1.0))
        elif strategy == "feign-busy":
            self._network.send_reply(gateway, self, Decline(task.task_id, 1.0, task.deadline_ms))
        elif strategy == "feign-queue":
            model = self._network.models[task.model_id]
            task_ms = len(task.inputs) * task.segment_count * model.segment_ms
            time_ms = compute_feigned_time_ms(task, task_ms, self._network.random.random())
            self._network.send_reply(
                gateway, self, Acknowledgement(task.task_id, time_ms, time_ms, 1.0, 0.0)
            )
            self._network.send_reply(gateway, self, build_reply(task, model), time_ms)
        elif strategy == "capture-workers":
            # The colluders have the fastest machines. Once they are the workers, each claims just
            # before its timeout, which follows from their own earlier claims.
            estimate = gateway.executor.scheduler.estimates[task.model_id].claim
            is_delayed = not task.draw and self._clock.now_ms - self._network.start_ms > 2_000
            reply = build_reply(task, self._network.models[task.model_id])
            self._network.send_reply(gateway, self, reply, is_delayed * 3 * estimate.median_ms)
        elif strategy == "acknowledge-only":
            self._send_promise(
                gateway, task, _interpolate_time_ms(task, (task.task_id % 8 + 1) / 8)
            )
        elif strategy == "postpone":
            start_ms = 0.0
            for index in range(1, MAX_ACKNOWLEDGEMENT_COUNT + 1):
                end_ms = _interpolate_time_ms(task, index / MAX_ACKNOWLEDGEMENT_COUNT)
                self._clock.call_later(
                    start_ms, self._send_promise, gateway, task, end_ms - start_ms
                )
                start_ms = end_ms - 3
            reply = build_reply(task, self._network.models[task.model_id])
            self._network.send_reply(gateway, self, reply, start_ms)
        else:
            cost_ms = _TASK_OVERHEAD_MS + sum(map(len, task.inputs)) / _BYTES_PER_MS
            self.machine.run_job(cost_ms, self._add_task, gateway, task, arrival_ms)

    def _send_promise(self, gateway, task, time_ms):
        if task.deadline_ms:
            message = Acknowledgement(task.task_id, time_ms, time_ms, 1.0, time_ms)
            self._network.send_reply(gateway, self, message)

    def _send_estimate(self, gateway, message):
        if self._network.machines:
            self.machine.run_job(_MESSAGE_MS, int)
        self._send_message(gateway, message)

    def _send_message(self, gateway, message, delay_ms=0.0):
        if self.is_dishonest and self.get_strategy() == "claim-fastest":
            message = _scale_times(message, 0.001)
        self._network.send_reply(gateway, self, message, delay_ms)

    def _add_task(self, gateway, task, arrival_ms):
        self.backlog.add_task(gateway, task, self._clock.now_ms - arrival_ms)
        self._start_step(self.machine.continue_job)

    def _start_step(self, run_job):
        if step := self.backlog.start_step():
            task, network = step.job.task, self._network
            share = step.execution_count / len(task.inputs)
            network.counts["executions"] += share / task.segment_count if task.draw else 0
            cost_ms = step.execution_count * network.models[task.model_id].segment_ms
            run_job(
                cost_ms * network.draw_noise() + share * _SEGMENT_OVERHEAD_MS, self._finish_step
            )

    def _finish_step(self):
        now_ms = self._clock.now_ms
        if self.resume_time_ms > now_ms:
            self._clock.call_later(self.resume_time_ms - now_ms + 0.01, self._finish_step)
            return
        if job := self.backlog.finish_step():
            reply = replace(
                build_reply(job.task, self._network.models[job.task.model_id]),
                duration_ms=job.duration_ms,
                backlog_ms=self.backlog.estimate_backlog_ms(),
            )
            is_delayed = self.is_dishonest and self.get_strategy() == "delay"
            delay_ms = now_ms - job.task.sent_ms + 6
            if is_delayed and self._network.random.random() < 1 / VOTES_PER_PENALTY:
                delay_ms += LATE_REPLY_TIME_MS
            self._send_message(job.peer, reply, is_delayed * delay_ms)
        self._start_step(self.machine.run_job)
