"""The share of the loop that bulk admission gets."""

import asyncio
from collections import deque
from contextlib import asynccontextmanager
from types import SimpleNamespace

import pytest

from venire.cpu_budget import CpuBudget
from venire.gateway.admission import queues
from venire.runtime import cancel_tasks


@pytest.mark.parametrize(
    ("is_admitted", "is_congested", "expected_is_busy"),
    [(True, False, False), (True, True, True), (False, False, True)],
    ids=["executor keeps up", "congested", "rejected"],
)
async def test_only_admissions_that_the_executor_needs_get_the_idle_share(
    monkeypatch, is_admitted, is_congested, expected_is_busy
):
    @asynccontextmanager
    async def acquire_one_turn(budget, *, is_busy, is_elastic):
        busy_flags.append(is_busy)
        yield len(busy_flags)

    def serve_group(group):
        call_id = group.next_call_ids.popleft()
        if is_admitted:
            scheduler.requests[call_id] = None
        clock.now_s += 1

    busy_flags, clock = [], SimpleNamespace(now_s=0)
    monkeypatch.setattr(CpuBudget, "acquire_slice", acquire_one_turn)
    monkeypatch.setattr(queues, "time", SimpleNamespace(monotonic=lambda: clock.now_s))
    scheduler = SimpleNamespace(requests={"running": None}, is_congested=lambda: is_congested)
    call_queues = queues.CallQueues(pytest.fail, serve_group, scheduler)
    options = SimpleNamespace(tenant_id=b"tenant")
    call_queues.add_group(SimpleNamespace(options=options, next_call_ids=deque(range(3))))
    task = asyncio.create_task(call_queues.run())
    await asyncio.sleep(0)
    await cancel_tasks(task)
    assert busy_flags == [True, expected_is_busy, expected_is_busy]
