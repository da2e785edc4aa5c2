"""Runs the tasks of a bulk job concurrently, and returns their results in order."""

import asyncio
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import TYPE_CHECKING, Final, Generic, Protocol, TypeVar

from venire.client.window import RequestWindow
from venire.client.workers import WorkerPool
from venire.runtime import cancel_tasks

if TYPE_CHECKING:
    from venire.client.asynchronous import AsyncClient

Item = TypeVar("Item")
Result = TypeVar("Result")
Result_co = TypeVar("Result_co", covariant=True)

# A worker process takes as long to start as this many answers take to verify.
_MAX_LOCAL_ITEM_COUNT: Final = 4_096
# No task starts while the unfinished tasks and the results that await their turn hold this much.
_MAX_SIZE_BYTES: Final = 32 * 1024 * 1024


class Task(Protocol[Result_co]):
    """A worker process may run it, so the task and its result must be picklable."""

    def get_size_bytes(self) -> int: ...

    async def run(self, client: "AsyncClient") -> tuple[Result_co, int]:
        """Return the result and its size in bytes."""


# Takes the greatest number of items. It returns None once there are no more.
TaskFactory = Callable[[int], Task[Result] | None]


def take_items(
    items: Iterator[Item], max_count: int, measure_item: Callable[[Item], int], size_bytes: int
) -> list[Item]:
    """Return the next items, up to `max_count` or to the first that reaches `size_bytes`."""
    taken = []
    for item in items:
        taken.append(item)
        size_bytes -= measure_item(item)
        if len(taken) == max_count or size_bytes <= 0:
            break
    return taken


@dataclass(slots=True)
class _Entry(Generic[Result]):
    future: asyncio.Task[tuple[Result, int]]
    # The number of items that the task was allowed.
    weight: int
    input_size_bytes: int


def _has_failed(entry: _Entry[Result]) -> bool:
    return entry.future.done() and entry.future.exception() is not None


class TaskRunner(Generic[Result]):
    """The caller creates each task, so that its own thread reads the input."""

    def __init__(
        self,
        client: "AsyncClient",
        window: RequestWindow,
        workers: WorkerPool | None,
        item_count: int = 0,
    ) -> None:
        """`workers` take over once the items so far, or the expected `item_count`, are many."""
        self._client = client
        self._window = window
        self._workers = workers
        self._entries: deque[_Entry[Result]] = deque()
        self._item_count = item_count if item_count > _MAX_LOCAL_ITEM_COUNT else 0
        # The number of items that the next task may have, or 0 if no task may start.
        self._task_size = window.call_size

    def iterate_steps(self, create_task: TaskFactory[Result]) -> Iterator[Task[Result] | None]:
        """Yield the argument of each call of `advance`, until every task has ended."""
        try:
            while (task := self._task_size and create_task(self._task_size)) or self._entries:
                yield task or None
        except Exception:
            # The results of the earlier input are paid for, so they precede its error.
            while self._entries:
                yield None
            raise

    async def advance(self, task: Task[Result] | None) -> list[Result]:
        """Start `task`, or wait until one ends if it is None. Return the results now in turn."""
        entries = self._entries
        if task is not None:
            future = asyncio.create_task(self._run_task(task, self._task_size))
            entries.append(_Entry(future, self._task_size, task.get_size_bytes()))
            await asyncio.sleep(0)
        elif not entries[0].future.done() and not any(map(_has_failed, entries)):
            futures = [entry.future for entry in entries if not entry.future.done()]
            await asyncio.wait(futures, return_when=asyncio.FIRST_COMPLETED)
        results = []
        while entries and entries[0].future.done() and not _has_failed(entries[0]):
            results.append(entries.popleft().future.result()[0])
        weight = size_bytes = 0
        for entry in entries:
            if not entry.future.done():
                weight, size_bytes = weight + entry.weight, size_bytes + entry.input_size_bytes
            elif results and _has_failed(entry):
                weight = self._window.request_count  # The next call raises its error.
            else:
                size_bytes += entry.future.result()[1]
        has_room = weight < self._window.request_count and size_bytes < _MAX_SIZE_BYTES
        self._task_size = self._window.call_size if has_room else 0
        return results

    async def aclose(self) -> None:
        await cancel_tasks(*(entry.future for entry in self._entries))

    async def _run_task(self, task: Task[Result], weight: int) -> tuple[Result, int]:
        loop = asyncio.get_running_loop()
        start_time_s = loop.time()
        self._item_count += weight
        if self._workers and self._item_count > _MAX_LOCAL_ITEM_COUNT:
            result = await self._workers.run_task(task)
        else:
            result = await task.run(self._client)
        self._window.record_call(weight, start_time_s=start_time_s, end_time_s=loop.time())
        return result
