"""Under load, a frontend polls its sockets instead of waking for each request.

A wakeup finds the CPU's caches cold, which costs more than the request: journal/http-servers.md.
"""

import asyncio
import math
import time
from collections.abc import Callable
from typing import Final

from venire.clock import block_thread
from venire.runtime import sleep_aligned

# The most by which a request, and then its response, is delayed.
POLL_INTERVAL_S: Final = 0.01
# At fewer submissions a second, too few of them would share a wakeup.
MIN_SUBMISSION_RATE: Final = 1.4 / POLL_INTERVAL_S
_RATE_INTERVAL_S: Final = 0.5
# An iteration of the loop did no work if it took less than this many times the shortest one.
_IDLE_DURATION_RATIO: Final = 4


async def poll_under_load(get_submission_count: Callable[[], int]) -> None:
    """Block the loop until the next poll whenever it is idle, so its throughput is not limited."""
    is_loaded, min_duration_s = False, math.inf
    while True:
        start_s, start_count, idle_count = time.monotonic(), get_submission_count(), 0
        if not is_loaded:
            await sleep_aligned(_RATE_INTERVAL_S)
        while is_loaded and (now_s := time.monotonic()) < start_s + _RATE_INTERVAL_S:
            await asyncio.sleep(0)
            duration_s = time.monotonic() - now_s
            min_duration_s = min(min_duration_s, duration_s or math.inf)
            idle_count = idle_count + 1 if duration_s < _IDLE_DURATION_RATIO * min_duration_s else 0
            # One short iteration may only have scheduled a callback.
            if idle_count == 2:
                idle_count = 0
                # A gateway's frontends wake together, so their calls share its main loop's wakeup.
                block_thread(-time.time() % POLL_INTERVAL_S)
        rate = (get_submission_count() - start_count) / (time.monotonic() - start_s)
        is_loaded = rate >= MIN_SUBMISSION_RATE
