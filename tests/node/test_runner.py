import asyncio
import threading
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tests.node.test_execution import KEYED_SALTS, TEXTS, build_task
from tests.support.fakes import FakeEngine
from venire.cluster.slow_machine import SlowMachine
from venire.model.segments import Footprint
from venire.node.execution import run_task
from venire.node.machine import Machine
from venire.node.runner import TaskRunner
from venire.protocol.messages import Acknowledgement, Decline


class MappedEngine(FakeEngine):
    """Its steps run on a thread, and block until `release_event` is set."""

    footprint = Footprint(task_bytes=1)

    def __init__(self):
        super().__init__()
        self.start_event, self.release_event = threading.Event(), threading.Event()
        self.execution_count = 0

    def _run_segment(self, segment_index, inputs):
        self.start_event.set()
        assert self.release_event.wait(30)
        self.execution_count += len(inputs)
        return super()._run_segment(segment_index, inputs)


class Harness:
    """Is the node and its session. It expects about 10 ms per execution, so a step has one."""

    gateway_name = "gateway-0"
    meter = SimpleNamespace(charge_cpu_time=lambda cpu_time_s: None)

    def __init__(self, engine, machine=None, *, macs_per_ms=500_000, is_threaded=False):
        self.machine, self.events = machine or Machine(), asyncio.Queue()
        self._model_id = engine.model.model_id
        self.runner = TaskRunner(self, {self._model_id: engine})
        self.runner.backlog.add_model(
            self._model_id, engine.model.manifest, macs_per_ms, is_threaded=is_threaded
        )

    def compute_remaining_ms(self, task):
        return task.ttl_ms

    def send_estimate(self, session, message):
        self.events.put_nowait((message.task_id, type(message)))

    def handle_result(self, session, task, result):
        self.events.put_nowait((task.task_id, result))

    def reject_peer(self, error):
        self.events.put_nowait("rejected")

    def submit_task(self, task_id, **fields):
        task = replace(build_task(0, TEXTS, KEYED_SALTS), task_id=task_id, ttl_ms=60_000)
        task = replace(task, model_id=self._model_id, **fields)
        self.runner.submit_task(self, task)
        return task


@pytest.mark.parametrize("fields", [{}, {"segment_index": 2, "segment_count": 3}])
async def test_steps_give_the_result_of_one_run(fields):
    harness = Harness(FakeEngine())
    task = harness.submit_task(1, **fields)
    _, result = await harness.events.get()
    assert result[:2] == run_task(FakeEngine(), task)[:2]


async def test_node_acknowledges_and_cancels_while_it_computes():
    harness = Harness(engine := MappedEngine())
    harness.submit_task(1)
    await asyncio.to_thread(engine.start_event.wait, 30)
    harness.submit_task(2, deadline_ms=60_000)
    assert harness.events.get_nowait() == (2, Acknowledgement)
    harness.runner.backlog.cancel_task(harness, 1)
    engine.release_event.set()
    while (event := await harness.events.get()) == (2, Acknowledgement):
        pass
    assert (event[0], engine.execution_count) == (2, 1 + len(TEXTS))


@pytest.mark.parametrize("macs_per_ms", [500_000, 1_500_000, 10**9])
async def test_steps_across_segments_give_the_result_of_one_run(macs_per_ms):
    harness = Harness(engine := MappedEngine(), macs_per_ms=macs_per_ms, is_threaded=True)
    engine.release_event.set()
    task = harness.submit_task(1, segment_index=2, segment_count=4)
    _, result = await harness.events.get()
    assert result[:2] == run_task(FakeEngine(), task)[:2]


async def test_cancellation_ends_a_step_after_its_present_segment():
    harness = Harness(engine := MappedEngine(), macs_per_ms=10**9, is_threaded=True)
    harness.submit_task(1, segment_count=6)
    await asyncio.to_thread(engine.start_event.wait, 30)
    assert not harness.runner.backlog.has_jobs()
    harness.runner.backlog.cancel_task(harness, 1)
    harness.submit_task(2)
    engine.release_event.set()
    task_id, _ = await harness.events.get()
    assert (task_id, engine.execution_count) == (2, 2 * len(TEXTS))


async def test_node_postpones_a_task_that_arrives_while_a_step_waits_for_the_disk():
    harness = Harness(engine := MappedEngine())
    harness.submit_task(1)
    await asyncio.to_thread(engine.start_event.wait, 30)
    harness.submit_task(2, deadline_ms=60_000)
    assert [await harness.events.get() for _ in range(2)] == [(2, Acknowledgement)] * 2
    engine.release_event.set()


async def test_node_postpones_a_task_whose_step_waits_for_the_disk():
    harness = Harness(engine := MappedEngine())
    harness.submit_task(1, deadline_ms=60_000)
    assert [await harness.events.get() for _ in range(2)] == [(1, Acknowledgement)] * 2
    engine.release_event.set()


async def test_invalid_task_does_not_block_the_queue():
    harness = Harness(FakeEngine())
    harness.submit_task(1, segment_index=1, input_segment_index=1)
    harness.submit_task(2)
    events = [await harness.events.get() for _ in range(3)]
    assert (*events[:2], events[2][0]) == ((1, Decline), "rejected", 2)


async def test_emulated_duration_is_measured():
    harness = Harness(FakeEngine(), SlowMachine(segment_ms=50, slowdown=1))
    harness.submit_task(1)
    _, result = await harness.events.get()
    assert result.duration_ms >= 49 * len(TEXTS)
