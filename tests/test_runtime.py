from unittest.mock import AsyncMock, Mock

import pytest

from venire import runtime


@pytest.mark.parametrize(
    ("time_s", "expected_duration_s"),
    [(100.0, 2.0), (100.25, 1.75), (100.75, 1.25), (101.25, 2.75), (101.999, 2.001)],
)
async def test_aligned_sleep_ends_at_a_multiple_and_skips_a_near_one(
    monkeypatch, time_s, expected_duration_s
):
    sleep = AsyncMock()
    monkeypatch.setattr(runtime, "asyncio", Mock(sleep=sleep))
    monkeypatch.setattr(runtime, "time", Mock(time=lambda: time_s))
    await runtime.sleep_aligned(2.0)
    sleep.assert_awaited_once_with(pytest.approx(expected_duration_s))
