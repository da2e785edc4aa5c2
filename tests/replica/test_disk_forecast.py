"""The forecast of a full disk."""

import asyncio
from contextlib import suppress
from types import SimpleNamespace

import pytest

from venire.replica import disk_forecast
from venire.replica.disk_forecast import MAX_FORECAST_S, DiskForecast

GIBIBYTE, DAY_MINUTES = 1024**3, 1440


async def compute_forecast_days(monkeypatch, free_sizes_bytes, catch_up_minutes=()):
    """Each of `free_sizes_bytes` is the reading of one minute."""
    readings, minute = enumerate(free_sizes_bytes), 0

    def read_usage(directory):
        nonlocal minute
        minute, free_bytes = next(readings, (None, None))
        if minute is None:
            raise asyncio.CancelledError
        return SimpleNamespace(total=1000 * GIBIBYTE, free=free_bytes)

    monkeypatch.setattr(disk_forecast, "disk_usage", read_usage)
    monkeypatch.setattr(disk_forecast, "asyncio", SimpleNamespace(sleep=lambda _: asyncio.sleep(0)))
    forecast = DiskForecast(None)
    with suppress(asyncio.CancelledError):
        await forecast.run(lambda: minute not in catch_up_minutes)
    return round(forecast.full_in_s / 86_400)


def list_free_sizes(last_gibibytes, daily_gibibytes, minute_count):
    return [
        int((last_gibibytes + daily_gibibytes * minute / DAY_MINUTES) * GIBIBYTE)
        for minute in reversed(range(minute_count))
    ]


@pytest.mark.parametrize(
    ("free_sizes_bytes", "catch_up_minutes", "expected_days"),
    [
        pytest.param(list_free_sizes(241, 24, 40), (), 10, id="steady"),
        pytest.param(list_free_sizes(241, 24, 20), (), 365, id="too few samples"),
        pytest.param(list_free_sizes(241, -24, 40), (), 365, id="shrinking"),
        pytest.param(list_free_sizes(0.9, 0, 1), (), 0, id="full"),
        pytest.param(list_free_sizes(50, 24, DAY_MINUTES) * 2, (), 365, id="pruned daily"),
        pytest.param([900 * GIBIBYTE] * 2 + list_free_sizes(241, 24, 40), [1], 10, id="catch-up"),
        pytest.param([900 * GIBIBYTE, *list_free_sizes(241, 24, 1441)], (), 10, id="old step"),
    ],
)
async def test_forecast(monkeypatch, free_sizes_bytes, catch_up_minutes, expected_days):
    days = await compute_forecast_days(monkeypatch, free_sizes_bytes, catch_up_minutes)
    assert days == expected_days <= MAX_FORECAST_S // 86_400
