"""Processes that run a job's tasks with clients of their own, so that it uses several cores.

A process pool runs one task at a time in each process, but these tasks mostly wait for the network.
"""

import asyncio
import logging
import os
import pickle
import sys
from collections.abc import Callable
from contextlib import suppress
from itertools import count
from typing import TYPE_CHECKING, Any, Final, TypeVar

from venire.errors import VenireError
from venire.runtime import BackgroundTasks, cancel_tasks, run_until_first, tune_garbage_collector

if TYPE_CHECKING:
    from venire.client.asynchronous import AsyncClient
    from venire.client.tasks import Task

Result = TypeVar("Result")

# With a full window, a job then takes about 430 MB. It must stay below 500 MB.
_MAX_WORKER_COUNT: Final = 7
# Another worker starts once each has this many tasks.
_TASKS_PER_WORKER: Final = 3
_LENGTH_SIZE_BYTES: Final = 8
_BUFFER_SIZE_BYTES: Final = 1024 * 1024

_logger = logging.getLogger("venire.client")


class WorkerError(VenireError):
    """A worker process has ended before its task."""


def count_usable_cores() -> int:
    return len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1


class WorkerPool:
    def __init__(
        self,
        create_client: Callable[[], "AsyncClient"],
        *,
        max_worker_count: int = _MAX_WORKER_COUNT,
        tasks_per_worker: int = _TASKS_PER_WORKER,
    ) -> None:
        """`create_client` must be picklable."""
        self._create_client = create_client
        self._workers: list[_Worker] = []
        self._max_worker_count = min(count_usable_cores(), max_worker_count)
        self._tasks_per_worker = tasks_per_worker

    async def run_task(self, task: "Task[Result]") -> tuple[Result, int]:
        self._workers = [worker for worker in self._workers if not worker.task.done()]
        worker = min(self._workers, key=lambda item: len(item.futures), default=None)
        can_grow = len(self._workers) < self._max_worker_count
        if worker is None or (can_grow and len(worker.futures) >= self._tasks_per_worker):
            self._workers.append(worker := _Worker(self._create_client))
        result: tuple[Result, int] = await worker.run_task(task)
        return result

    async def close(self) -> None:
        await cancel_tasks(*(worker.task for worker in self._workers))


class _Worker:
    def __init__(self, create_client: Callable[[], "AsyncClient"]) -> None:
        self._task_ids = count()
        self._outbox: asyncio.Queue[object] = asyncio.Queue()
        self._outbox.put_nowait((create_client, _logger.getEffectiveLevel()))
        self.futures: dict[int, asyncio.Future[Any]] = {}
        self.task = asyncio.create_task(self._run_process())

    async def run_task(self, task: "Task[Any]") -> Any:
        task_id = next(self._task_ids)
        self.futures[task_id] = future = asyncio.get_running_loop().create_future()
        self._outbox.put_nowait((task_id, task))
        try:
            await asyncio.wait([future, self.task], return_when=asyncio.FIRST_COMPLETED)
        finally:
            del self.futures[task_id]
        if not future.done():
            raise WorkerError(f"a worker process ended with status {self.task.result()}")
        is_error, value = future.result()
        if is_error:
            raise value
        return value

    async def _run_process(self) -> int:
        # The new session keeps Ctrl-C away. A worker ends when its input does, also after SIGKILL.
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-P", "-c", f"import {__name__} as module; module.run_worker()"),
            stdin=asyncio.subprocess.PIPE,
            stdout=asyncio.subprocess.PIPE,
            env=os.environ | {"PYTHONPATH": os.pathsep.join(filter(None, sys.path))},
            limit=_BUFFER_SIZE_BYTES,
            start_new_session=True,
        )

        async def send_tasks() -> None:
            assert process.stdin is not None
            while True:
                _write_message(process.stdin, await self._outbox.get())

        async def receive_results() -> None:
            assert process.stdout is not None
            while message := await _read_message(process.stdout):
                if future := self.futures.get(message[0]):
                    future.set_result(message[1:])

        try:
            await run_until_first(send_tasks(), receive_results())
            return await process.wait()
        finally:
            with suppress(ProcessLookupError):
                process.kill()
            await process.communicate()


def run_worker() -> None:
    with suppress(BrokenPipeError):
        asyncio.run(_serve_tasks())


async def _serve_tasks() -> None:
    loop, reader = asyncio.get_running_loop(), asyncio.StreamReader(_BUFFER_SIZE_BYTES)
    await loop.connect_read_pipe(lambda: asyncio.StreamReaderProtocol(reader), sys.stdin)
    writer, _ = await loop.connect_write_pipe(asyncio.Protocol, sys.stdout)
    if (settings := await _read_message(reader)) is None:
        return
    create_client, log_level = settings
    logging.basicConfig(format="%(message)s")
    logging.getLogger("venire").setLevel(log_level)
    tasks = BackgroundTasks()

    async def run_task(task_id: int, task: "Task[object]") -> None:
        try:
            message = task_id, False, await task.run(client)
        except (VenireError, OSError) as error:
            _write_message(writer, (task_id, True, error))
        else:
            _write_message(writer, message)

    async def start_tasks() -> None:
        while message := await _read_message(reader):
            tasks.start(run_task(*message))

    async with create_client() as client:
        tune_garbage_collector()
        await run_until_first(start_tasks(), tasks.run())


def _write_message(writer: asyncio.StreamWriter | asyncio.WriteTransport, message: object) -> None:
    data = pickle.dumps(message, pickle.HIGHEST_PROTOCOL)
    writer.write(len(data).to_bytes(_LENGTH_SIZE_BYTES) + data)


async def _read_message(reader: asyncio.StreamReader) -> Any:
    """Return None once the other process has ended."""
    try:
        size_bytes = int.from_bytes(await reader.readexactly(_LENGTH_SIZE_BYTES))
        return pickle.loads(await reader.readexactly(size_bytes))
    except asyncio.IncompleteReadError:
        return None
