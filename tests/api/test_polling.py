import asyncio
import itertools

from tests.support.waiting import wait_until_async
from venire.gateway.frontend import polling
from venire.runtime import cancel_tasks


async def test_loop_blocks_only_while_it_is_idle_and_the_rate_is_high(monkeypatch):
    delays_s, submission_counts = [], itertools.repeat(0)
    monkeypatch.setattr(polling, "_RATE_INTERVAL_S", 0.01)
    monkeypatch.setattr("venire.gateway.frontend.polling.block_thread", delays_s.append)
    task = asyncio.create_task(polling.poll_under_load(lambda: next(submission_counts)))
    await asyncio.sleep(0.05)
    assert delays_s == []

    submission_counts = itertools.count(0, 10**6)
    await wait_until_async(lambda: len(delays_s) > 100)
    assert 0 <= min(delays_s) <= max(delays_s) <= polling.POLL_INTERVAL_S

    delays_s.clear()
    for _ in range(20):
        sum(range(200_000))
        await asyncio.sleep(0)
    assert len(delays_s) <= 1
    await cancel_tasks(task)
