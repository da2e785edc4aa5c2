"""Runs short tasks on the event loop, and long ones on a thread to stay responsive."""

import asyncio
import time
from collections.abc import Callable
from functools import partial
from typing import Final, NamedTuple

from venire.errors import VenireError
from venire.model.interface import BaseEngine
from venire.model.segments import CorruptSegmentError
from venire.node.execution import TaskResult, run_task
from venire.node.session import Session
from venire.protocol.limits import MAX_TEXT_SIZE_BYTES
from venire.protocol.messages import Task

# About 10 ms with VNNI and 50 ms with AVX2. A thread would add two context switches to each task.
MAX_INLINE_MACS: Final = 2 * 10**9
# Bounds the memory of queued inputs. A further long task is declined.
MAX_QUEUED_TASK_COUNT: Final = 8


class _Job(NamedTuple):
    session: Session
    task: Task
    engine: BaseEngine


class TaskRunner:
    def __init__(
        self,
        *,
        handle_result: Callable[[Session, Task, TaskResult], None],
        decline_task: Callable[[Session, Task], None],
        discard_engine: Callable[[BaseEngine], None],
        charge_cpu_time: Callable[[float], None],
    ) -> None:
        """`charge_cpu_time` receives the seconds that were spent outside the loop's thread."""
        self._handle_result = handle_result
        self._decline_task = decline_task
        self._discard_engine = discard_engine
        self._charge_cpu_time = charge_cpu_time
        self._queue: list[_Job] = []
        self.is_busy = False

    def submit_task(self, session: Session, task: Task, engine: BaseEngine) -> None:
        segment_count = task.segment_index + task.segment_count - task.input_segment_index
        segment_macs = engine.model.manifest.compute_max_segment_macs(MAX_TEXT_SIZE_BYTES)
        is_short = segment_macs * segment_count * len(task.keyed_salts) <= MAX_INLINE_MACS
        # A mapped segment may have to be read from the disk.
        if is_short and not engine.footprint.task_bytes:
            self._handle_result(session, task, run_task(engine, task))
            return
        self._queue.append(_Job(session, task, engine))
        self._queue.sort(key=lambda job: job.task.is_background)
        if len(self._queue) > MAX_QUEUED_TASK_COUNT:
            self._decline_task(*self._queue.pop()[:2])
        self._start_next_job()

    def _start_next_job(self) -> None:
        while self._queue and not self.is_busy:
            job = self._queue.pop(0)
            if not job.session.is_open or job.session.compute_remaining_ms(job.task) < 0:
                self._decline_task(job.session, job.task)
                continue
            self.is_busy = True
            future = asyncio.get_running_loop().run_in_executor(None, _run_timed_job, job)
            future.add_done_callback(partial(self._finish_job, job))

    def _finish_job(self, job: _Job, future: asyncio.Future[tuple[TaskResult, float]]) -> None:
        self.is_busy = False
        try:
            result, cpu_time_s = future.result()
        except CorruptSegmentError:
            self._decline_task(job.session, job.task)
            self._discard_engine(job.engine)
        except VenireError as error:
            job.session.reject_peer(error)
        else:
            self._charge_cpu_time(cpu_time_s)
            self._handle_result(job.session, job.task, result)
        finally:
            self._start_next_job()


def _run_timed_job(job: _Job) -> tuple[TaskResult, float]:
    start_cpu_s = time.thread_time()
    return run_task(job.engine, job.task), time.thread_time() - start_cpu_s
