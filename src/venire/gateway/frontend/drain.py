"""Graceful shutdown."""

import asyncio
from collections.abc import Coroutine
from typing import Any, Final

from venire.gateway.gateway import Gateway

# Other gateways take over whatever is still pending after this time.
_DRAIN_TIMEOUT_S: Final = 5.0
_POLL_INTERVAL_S: Final = 0.02


async def run_with_drain(gateway: Gateway, coroutine: Coroutine[Any, Any, None]) -> None:
    """Run `coroutine`. A cancellation reaches it only after admitted requests have finished."""
    loop, task = asyncio.get_running_loop(), asyncio.create_task(coroutine)
    try:
        await asyncio.wait([task])
    except asyncio.CancelledError:
        gateway.requests.is_draining = True
        end_time_s = loop.time() + _DRAIN_TIMEOUT_S
        while gateway.dispatcher.scheduler.requests and not task.done():
            if loop.time() >= end_time_s or not gateway.follower.is_current():
                break
            await asyncio.sleep(_POLL_INTERVAL_S)
        task.cancel()
    await task
