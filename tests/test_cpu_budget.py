import asyncio
from types import SimpleNamespace

import pytest

from venire import cpu_budget


@pytest.mark.parametrize(
    ("is_elastic", "lateness_s", "expected_share"),
    [(False, 0, 0.15), (True, 0, 0.6), (True, 0.003, 0.15)],
)
async def test_elastic_share_rises_only_on_a_punctual_loop(
    monkeypatch, is_elastic, lateness_s, expected_share
):
    async def sleep(delay_s):
        clocks.wall_s += delay_s + lateness_s

    clocks = SimpleNamespace(wall_s=0.0, cpu_s=0.0)
    time = SimpleNamespace(monotonic=lambda: clocks.wall_s, thread_time=lambda: clocks.cpu_s)
    monkeypatch.setattr(cpu_budget, "time", time)
    monkeypatch.setattr(cpu_budget, "asyncio", SimpleNamespace(sleep=sleep, Lock=asyncio.Lock))
    budget = cpu_budget.CpuBudget()
    for _ in range(100):
        async with budget.acquire_slice(is_busy=True, is_elastic=is_elastic):
            start_s = clocks.wall_s
            clocks.wall_s += 0.001
            clocks.cpu_s += 0.001
    assert 0.001 / (budget._resume_time_s - start_s) == pytest.approx(expected_share)
