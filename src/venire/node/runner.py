"""Runs the backlog's steps: on the event loop, or on a thread if they may wait for the disk."""

import asyncio
import time
from collections.abc import Mapping
from functools import partial
from typing import Protocol
from weakref import WeakKeyDictionary

from venire.clock import read_clock_ms
from venire.errors import VenireError
from venire.model.interface import BaseEngine
from venire.model.segments import CorruptSegmentError
from venire.node.backlog import STEP_MS, Backlog, Job, Step
from venire.node.execution import TaskResult, TaskRun, check_inputs
from venire.node.limits import UsageMeter
from venire.node.machine import Machine
from venire.node.session import Session
from venire.protocol.messages import Acknowledgement, Decline, Task


class TaskHandler(Protocol):
    meter: UsageMeter
    machine: Machine

    def send_estimate(self, session: Session, message: Acknowledgement | Decline) -> None: ...

    def handle_result(self, session: Session, task: Task, result: TaskResult) -> None: ...

    def discard_engine(self, engine: BaseEngine) -> None: ...


class TaskRunner:
    def __init__(self, handler: TaskHandler, engines: Mapping[bytes, BaseEngine]) -> None:
        self._handler = handler
        self._engines = engines
        self.backlog = Backlog(
            read_clock_ms, handler.send_estimate, step_ms=handler.machine.step_ms
        )
        self._runs: WeakKeyDictionary[Job[Session], TaskRun] = WeakKeyDictionary()
        self._is_running = False
        self._is_on_thread = False
        self._check_timer: asyncio.TimerHandle | None = None

    def submit_task(self, session: Session, task: Task) -> None:
        check_inputs(task)
        self.backlog.add_task(session, task, task.ttl_ms - session.compute_remaining_ms(task))
        self._schedule_step()
        if self._is_on_thread:
            self._schedule_check()

    def _schedule_step(self) -> None:
        """The sockets are read between two steps, so no gateway's tasks wait unacknowledged."""
        if not self._is_running and self.backlog.has_jobs():
            self._is_running = True
            asyncio.get_running_loop().call_soon(self._start_step)

    def _start_step(self) -> None:
        if (step := self.backlog.start_step()) is None:
            self._is_running = False
            return
        job = step.job
        if (run := self._runs.get(job)) is None:
            if (engine := self._engines.get(job.task.model_id)) is None:
                self.backlog.decline_job(job)
                self._finish_step()
                return
            run = self._runs[job] = TaskRun(engine, job.task)
        if run.engine.footprint.task_bytes:
            loop = asyncio.get_running_loop()
            future = loop.run_in_executor(None, _run_timed_step, run, step)
            future.add_done_callback(partial(self._handle_thread_result, step))
            self._is_on_thread = True
            self._schedule_check()
            return
        try:
            cpu_time_s = _run_timed_step(run, step)
        except Exception as error:
            self._handle_error(job, error)
        else:
            self._await_step_end(step, cpu_time_s)

    def _schedule_check(self, min_delay_ms: float = 0.0) -> None:
        """Polling would wake the loop many times per step on a busy machine."""
        if self._check_timer:
            self._check_timer.cancel()
        if self._is_on_thread and (time_ms := self.backlog.find_check_time_ms()) is not None:
            delay_s = max(time_ms - read_clock_ms(), min_delay_ms) / 1000
            self._check_timer = asyncio.get_running_loop().call_later(delay_s, self._check_step)

    def _check_step(self) -> None:
        self.backlog.check_step()
        self._schedule_check(STEP_MS)

    def _handle_thread_result(self, step: Step[Session], future: asyncio.Future[float]) -> None:
        self._is_on_thread = False
        self._schedule_check()
        if error := future.exception():
            self._handle_error(step.job, error)
        else:
            self._handler.meter.charge_cpu_time(future.result())
            self._await_step_end(step, future.result())

    def _handle_error(self, job: Job[Session], error: BaseException) -> None:
        self.backlog.decline_job(job)
        self._finish_step()
        if isinstance(error, CorruptSegmentError):
            self._handler.discard_engine(self._runs[job].engine)
        elif isinstance(error, VenireError):
            job.peer.reject_peer(error)
        else:
            raise error

    def _await_step_end(self, step: Step[Session], cpu_time_s: float) -> None:
        machine = self._handler.machine
        duration_ms = machine.compute_duration_ms(1000 * cpu_time_s, step.execution_count)
        delay_ms = step.start_time_ms + duration_ms - read_clock_ms()
        # A timer cannot wait for less than a millisecond.
        if delay_ms >= 0.5:
            asyncio.get_running_loop().call_later(delay_ms / 1000, self._finish_step)
        else:
            self._finish_step()

    def _finish_step(self) -> None:
        job, self._is_running = self.backlog.finish_step(), False
        self._schedule_step()
        if job:
            run, backlog_ms = self._runs.pop(job), self.backlog.estimate_backlog_ms()
            result = TaskResult(run.roots, run.outputs, job.duration_ms, backlog_ms)
            self._handler.handle_result(job.peer, job.task, result)


def _run_timed_step(run: TaskRun, step: Step[Session]) -> float:
    """Return the CPU time in seconds."""
    start_cpu_s, remaining_count = time.thread_time(), step.execution_count
    while remaining_count and not step.job.is_cancelled:
        remaining_count -= run.run_executions(remaining_count)
    return time.thread_time() - start_cpu_s
