"""Helpers for asyncio tasks, chunking and the garbage collector."""

import asyncio
import gc
import time
from collections.abc import Coroutine, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

Item = TypeVar("Item")


async def run_together(*coroutines: Coroutine[Any, Any, None]) -> None:
    """Run `coroutines` until one fails, and raise its exception rather than a group."""
    try:
        async with asyncio.TaskGroup() as group:
            for coroutine in coroutines:
                group.create_task(coroutine)
    except ExceptionGroup as errors:
        raise errors.exceptions[0] from None


async def run_until_first(*coroutines: Coroutine[Any, Any, Item]) -> Item:
    """Return the result of the first of `coroutines` to end, once the others are cancelled."""
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        return next(task for task in tasks if task.done()).result()
    finally:
        await cancel_tasks(*tasks)


async def cancel_tasks(*tasks: asyncio.Task[Any]) -> None:
    """Cancel `tasks`, wait until they have ended, and discard their exceptions."""
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)


async def sleep_aligned(interval_s: float) -> None:
    """Sleep for 0.5 to 1.5 times `interval_s`, until the wall clock is a multiple of it.

    Periodic tasks, and the messages of peers' tasks, then share a wakeup. With cold caches, that
    costs several times as much as the work that most of them do.
    """
    phase_s = interval_s and (time.time() + interval_s / 2) % interval_s
    await asyncio.sleep(1.5 * interval_s - phase_s)


def run_in_new_loop(coroutine: Coroutine[Any, Any, Item]) -> Item:
    """Like `asyncio.run`, but the calling thread may already be running an event loop."""
    with ThreadPoolExecutor(1) as executor:
        return executor.submit(asyncio.run, coroutine).result()


def tune_garbage_collector() -> None:
    """Keep existing objects out of collections, which pause the loop and unshare forked pages."""
    gc.freeze()
    gc.set_threshold(10_000, 10, 20)


def split_chunks(items: Sequence[Item], chunk_size: int) -> Iterator[Sequence[Item]]:
    return (items[start : start + chunk_size] for start in range(0, len(items), chunk_size))


class BackgroundTasks:
    """Tasks started from callbacks. `run` raises the first failure and cancels them on exit."""

    def __init__(self) -> None:
        self._tasks: set[asyncio.Task[Any]] = set()
        self._failure: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    def start(self, coroutine: Coroutine[Any, Any, Item]) -> asyncio.Task[Item]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._finish_task)
        return task

    async def run(self) -> None:
        try:
            await self._failure
        finally:
            for task in self._tasks:
                task.cancel()

    def _finish_task(self, task: asyncio.Task[Any]) -> None:
        self._tasks.remove(task)
        if not task.cancelled() and (error := task.exception()) and not self._failure.done():
            self._failure.set_exception(error)
