import asyncio
import threading
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tests.node.test_execution import KEYED_SALTS, TEXTS, build_task
from venire.model.segments import Footprint
from venire.node.runner import MAX_INLINE_MACS, MAX_QUEUED_TASK_COUNT, TaskRunner


class Harness:
    """Its long tasks block until `release_event` is set."""

    is_open = True

    def __init__(self):
        self.release_event = threading.Event()
        self.events = asyncio.Queue()
        self._runner = TaskRunner(
            handle_result=lambda session, task, result: self.events.put_nowait(task.task_id),
            decline_task=lambda session, task: self.events.put_nowait(f"declined {task.task_id}"),
            discard_engine=lambda engine: None,
            charge_cpu_time=lambda cpu_time_s: None,
        )

    def compute_remaining_ms(self, task):
        return task.ttl_ms - 2 * self.release_event.is_set()

    def reject_peer(self, error):
        self.events.put_nowait("rejected")

    def submit_task(self, task_id, *, segment_macs=MAX_INLINE_MACS, ttl_ms=10, **fields):
        def run_segment(segment_index, inputs):
            assert segment_macs == 1 or self.release_event.wait(30)
            return inputs

        manifest = SimpleNamespace(compute_max_segment_macs=lambda text_size: segment_macs)
        engine = SimpleNamespace(
            model=SimpleNamespace(manifest=manifest), run_segment=run_segment, footprint=Footprint()
        )
        task = replace(build_task(0, TEXTS, KEYED_SALTS), task_id=task_id, ttl_ms=ttl_ms, **fields)
        self._runner.submit_task(self, task, engine)

    async def collect_events(self, event_count):
        self.release_event.set()
        return [await self.events.get() for _ in range(event_count)]


@pytest.fixture
def harness():
    return Harness()


async def test_short_task_overtakes_long_ones_and_background_tasks_run_last(harness):
    harness.submit_task(1)
    harness.submit_task(2, is_background=True)
    harness.submit_task(3)
    harness.submit_task(4, segment_macs=1)
    assert await harness.collect_events(4) == [4, 1, 3, 2]


async def test_expired_and_invalid_tasks_do_not_block_the_queue(harness):
    harness.submit_task(1, inputs=())
    harness.submit_task(2, ttl_ms=1)
    harness.submit_task(3)
    assert await harness.collect_events(3) == ["rejected", "declined 2", 3]


async def test_full_queue_declines_a_background_task_first(harness):
    for task_id in range(MAX_QUEUED_TASK_COUNT + 2):
        harness.submit_task(task_id, is_background=task_id == 1)
    expected = ["declined 1", 0, *range(2, MAX_QUEUED_TASK_COUNT + 2)]
    assert await harness.collect_events(len(expected)) == expected
