"""Polling for conditions in real time."""

import asyncio
import time


def wait_until(get_value, *, timeout_s=90):
    """Return the first true result of `get_value`."""
    deadline_s = time.monotonic() + timeout_s
    while not (value := get_value()):
        assert time.monotonic() < deadline_s, f"still false after {timeout_s} s"
        time.sleep(0.1)
    return value


async def wait_until_async(is_satisfied, *, timeout_s=30):
    async with asyncio.timeout(timeout_s):
        while not is_satisfied():
            await asyncio.sleep(0.002)
