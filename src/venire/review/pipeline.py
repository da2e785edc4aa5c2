"""Runs one task per file on all cores, with a bounded number of files in memory."""

from collections.abc import Callable, Sequence
from contextlib import nullcontext
from typing import Any, Final, TypeVar

from venire.client import AsyncClient
from venire.client.workers import WorkerPool, count_usable_cores
from venire.runtime import run_together

Task = TypeVar("Task")

# While one file of a process is read and redacted, the others wait for the network.
_TASKS_PER_PROCESS: Final = 3
# Enough short contracts to fill the network's batches.
_MIN_TASK_COUNT: Final = 16


async def run_tasks(
    tasks: Sequence[Task],
    client: AsyncClient | None,
    handle_result: Callable[[Task, Any], bool | None],
) -> None:
    """Call `await task.run(client)` for each task, until `handle_result` returns True.

    Unless there is only one, the tasks run in other processes, each with a copy of `client`.
    """
    core_count, pending = count_usable_cores(), iter(tasks)
    is_local, is_stopped = min(len(tasks), core_count) == 1, False
    create_client: Any = nullcontext if client is None or is_local else client.create_copy
    pool = WorkerPool(create_client, max_worker_count=core_count, tasks_per_worker=1)

    async def run_pending_tasks() -> None:
        nonlocal is_stopped
        task: Any
        for task in pending:
            result = await (task.run(client) if is_local else pool.run_task(task))
            if is_stopped := handle_result(task, result) or is_stopped:
                return

    try:
        task_count = max(_TASKS_PER_PROCESS * core_count, _MIN_TASK_COUNT)
        await run_together(*(run_pending_tasks() for _ in range(task_count)))
    finally:
        await pool.close()
