"""Processes that run a job's tasks with clients of their own, so that it uses several cores.

A process pool runs one task at a time in each process, but these tasks mostly wait for the network.
"""

import asyncio
import logging
import os
import pickle
import socket
import sys
from collections.abc import Callable
from functools import partial
from itertools import count
from typing import TYPE_CHECKING, Any, Final, TypeVar

from venire.client.fork_server import ForkServer
from venire.errors import VenireError
from venire.runtime import BackgroundTasks, cancel_tasks, run_until_first, tune_garbage_collector

if TYPE_CHECKING:
    from venire.client.asynchronous import AsyncClient
    from venire.client.tasks import Task

Result = TypeVar("Result")

# With a full window, a job then takes about 350 MB. It must stay below 500 MB.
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
        self._server: ForkServer | None = None
        self._workers: list[_Worker] = []
        self._max_worker_count = min(count_usable_cores(), max_worker_count)
        self._tasks_per_worker = tasks_per_worker

    async def run_task(self, task: "Task[Result]") -> tuple[Result, int]:
        if self._server is None:
            log_level = _logger.getEffectiveLevel()
            self._server = ForkServer(partial(_run_worker, self._create_client, log_level))
        worker = min(self._workers, key=lambda item: len(item.futures), default=None)
        can_grow = len(self._workers) < self._max_worker_count
        if worker is None or (can_grow and len(worker.futures) >= self._tasks_per_worker):
            self._workers.append(worker := _Worker(self._server))
        result: tuple[Result, int] = await worker.run_task(task)
        return result

    async def close(self) -> None:
        """A later task starts new workers."""
        server, workers = self._server, self._workers
        self._server, self._workers = None, []
        try:
            if server:
                await server.close()
        finally:
            await cancel_tasks(*(worker.task for worker in workers))


class _Worker:
    def __init__(self, server: ForkServer) -> None:
        self._server = server
        self._task_ids = count()
        self._outbox: asyncio.Queue[object] = asyncio.Queue()
        self.futures: dict[int, asyncio.Future[Any]] = {}
        self.task = asyncio.create_task(self._exchange_messages())

    async def run_task(self, task: "Task[Any]") -> Any:
        task_id = next(self._task_ids)
        self.futures[task_id] = future = asyncio.get_running_loop().create_future()
        self._outbox.put_nowait((task_id, task))
        try:
            await asyncio.wait(
                [future, self.task, self._server.task], return_when=asyncio.FIRST_COMPLETED
            )
        finally:
            del self.futures[task_id]
        if self.task.done():
            self.task.result()  # It raises the error of a message that cannot be pickled.
        if not future.done():
            status = await asyncio.shield(self._server.task)
            raise WorkerError(f"a worker process ended with status {status}")
        is_error, value = future.result()
        if is_error:
            raise value
        return value

    async def _exchange_messages(self) -> None:
        reader, writer = await _open_streams(self._server.fork_worker())

        async def send_tasks() -> None:
            while True:
                _write_message(writer, await self._outbox.get())

        async def receive_results() -> None:
            while message := await _read_message(reader):
                if future := self.futures.get(message[0]):
                    future.set_result(message[1:])

        try:
            await run_until_first(send_tasks(), receive_results())
        finally:
            writer.transport.abort()


async def _open_streams(
    connection: socket.socket,
) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
    return await asyncio.open_unix_connection(sock=connection, limit=_BUFFER_SIZE_BYTES)


def _run_worker(
    create_client: Callable[[], "AsyncClient"], log_level: int, connection: socket.socket
) -> None:
    logging.basicConfig(format="%(message)s")
    logging.getLogger("venire").setLevel(log_level)
    asyncio.run(_serve_tasks(create_client, connection))


async def _serve_tasks(
    create_client: Callable[[], "AsyncClient"], connection: socket.socket
) -> None:
    reader, writer = await _open_streams(connection)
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


def _write_message(writer: asyncio.StreamWriter, message: object) -> None:
    data = pickle.dumps(message, pickle.HIGHEST_PROTOCOL)
    writer.write(len(data).to_bytes(_LENGTH_SIZE_BYTES) + data)


async def _read_message(reader: asyncio.StreamReader) -> Any:
    """Return None once the other process has ended."""
    try:
        size_bytes = int.from_bytes(await reader.readexactly(_LENGTH_SIZE_BYTES))
        return pickle.loads(await reader.readexactly(size_bytes))
    except (asyncio.IncompleteReadError, ConnectionError):
        return None
