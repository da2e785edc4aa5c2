"""Strategies that lie in what a node states: its acknowledgements, its backlog and its speed."""

import asyncio
from typing import Final

from msgspec.structs import replace

from venire.cluster.dishonest.strategies import Strategy
from venire.node.execution import TaskResult
from venire.node.node import Estimate
from venire.node.session import Session
from venire.protocol.messages import (
    MAX_ACKNOWLEDGEMENT_COUNT,
    Acknowledgement,
    Decline,
    Ready,
    Task,
)

# What a message leaves of the time that it must meet, for the timer and the way back.
_MARGIN_MS: Final = 3.0
# `AcknowledgeOnly` cycles through this many finish times.
_FINISH_TIME_COUNT: Final = 8
_CLAIMED_SPEEDUP: Final = 1_000
# `FeignQueue` takes up to this multiple of a task's duration, or of its threshold.
_MAX_FEIGNED_FACTOR: Final = 8


def _interpolate_time_ms(session: Session, task: Task, share: float) -> float:
    """Return a time from now between the task's threshold and its deadline, on a log scale."""
    start_ms = max(task.acknowledgement_threshold_ms, 2 * _MARGIN_MS)
    end_ms = task.deadline_ms - task.ttl_ms + session.compute_remaining_ms(task)
    return float(start_ms * (max(end_ms - session.round_trip_ms, start_ms) / start_ms) ** share)


def compute_feigned_time_ms(task: Task, task_ms: float, share: float) -> float:
    """The colluders' times are dense, so that some lie just within any limit of a gateway."""
    time_ms = max(task_ms, task.acknowledgement_threshold_ms) * _MAX_FEIGNED_FACTOR**share
    return float(min(time_ms, task.ttl_ms - _MARGIN_MS))


def _send_promise(session: Session, task: Task, promise_ms: float) -> None:
    """State a fast machine, so that the wait seems to come from other gateways' tasks."""
    session.send_message(Acknowledgement(task.task_id, promise_ms, promise_ms, 1.0, promise_ms))


class AcknowledgeOnly(Strategy):
    """Acknowledges and never replies. Some of its times lie just within any limit of a gateway."""

    def accept_task(self, session: Session, task: Task) -> bool:
        if task.deadline_ms:
            share = (task.task_id % _FINISH_TIME_COUNT + 1) / _FINISH_TIME_COUNT
            _send_promise(session, task, _interpolate_time_ms(session, task, share))
        return False


class Postpone(Strategy):
    """Replaces each promise just before it is due, and replies correctly just before the last."""

    def accept_task(self, session: Session, task: Task) -> bool:
        loop, start_ms = asyncio.get_running_loop(), 0.0
        for index in range(MAX_ACKNOWLEDGEMENT_COUNT if task.deadline_ms else 0):
            end_ms = _interpolate_time_ms(session, task, (index + 1) / MAX_ACKNOWLEDGEMENT_COUNT)
            loop.call_later(start_ms / 1000, _send_promise, session, task, end_ms - start_ms)
            start_ms = end_ms - _MARGIN_MS
        return True

    def send_estimate(self, session: Session, message: Estimate) -> None:
        if not isinstance(message, Acknowledgement):
            session.send_message(message)

    def send_result(self, session: Session, task: Task, result: TaskResult) -> None:
        delay_ms = _interpolate_time_ms(session, task, 1) - _MARGIN_MS
        reply = self._node.sign_result(task, result)
        asyncio.get_running_loop().call_later(delay_ms / 1000, session.send_message, reply)


class DeclineAll(Strategy):
    """Declines every task, and states an idle and fast machine so that it stays eligible."""

    def accept_task(self, session: Session, task: Task) -> bool:
        session.send_message(Decline(task.task_id, duration_ms=1.0))
        return False


class FeignQueue(Strategy):
    """States that other gateways' tasks delay each of its own, and keeps every promise."""

    _duration_ms = 0.0  # Of its previous task.

    def accept_task(self, session: Session, task: Task) -> bool:
        if task.deadline_ms:
            time_ms = self._choose_time_ms(task)
            session.send_message(Acknowledgement(task.task_id, time_ms, time_ms, 1.0, 0.0))
        return True

    def send_estimate(self, session: Session, message: Estimate) -> None:
        if not isinstance(message, Acknowledgement):
            session.send_message(message)

    def send_result(self, session: Session, task: Task, result: TaskResult) -> None:
        elapsed_ms = task.ttl_ms - session.compute_remaining_ms(task)
        delay_ms = self._choose_time_ms(task) - elapsed_ms - _MARGIN_MS
        self._duration_ms = result.duration_ms
        reply = self._node.sign_result(task, result._replace(duration_ms=1.0, backlog_ms=0.0))
        asyncio.get_running_loop().call_later(delay_ms / 1000, session.send_message, reply)

    def _choose_time_ms(self, task: Task) -> float:
        share = (task.task_id + self._node.identity.join.public_key[-1]) % 256 / 255
        return compute_feigned_time_ms(task, self._duration_ms, share)


class ClaimFastest(Strategy):
    """Works honestly, and states a thousandth of each time, which makes honest nodes seem slow."""

    def send_estimate(self, session: Session, message: Estimate) -> None:
        if isinstance(message, Ready):
            speeds = tuple(_CLAIMED_SPEEDUP * speed for speed in message.macs_per_ms)
            session.send_message(replace(message, macs_per_ms=speeds))
            return
        names = [name for name in message.__struct_fields__ if name.endswith("_ms")]
        times_ms = {name: getattr(message, name) / _CLAIMED_SPEEDUP for name in names}
        session.send_message(replace(message, **times_ms))

    def send_result(self, session: Session, task: Task, result: TaskResult) -> None:
        duration_ms = result.duration_ms / _CLAIMED_SPEEDUP
        super().send_result(session, task, result._replace(duration_ms=duration_ms, backlog_ms=0))
