"""Child processes for CPU-bound work. blst holds the GIL, so threads would stall the event loop."""

import asyncio
import logging
import os
import pickle
import signal
import socket
import sys
import traceback
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from multiprocessing.connection import Connection
from pathlib import Path
from types import SimpleNamespace
from typing import Any, Final, NamedTuple, TypeAlias, TypeVar

from venire.errors import VenireError
from venire.protocol.epochs import Epoch
from venire.runtime import sleep_aligned
from venire.transport.framing import FrameConnection

logger = logging.getLogger(__name__)

Result = TypeVar("Result")
_Discard: TypeAlias = Callable[[Any], None] | None

# Both ends of a child's socket are trusted, so this only turns a defect into an error.
MAX_CHILD_BUFFER_SIZE_BYTES: Final = 256 * 1024 * 1024
# A child that has not answered for this many ticks is paused or stuck. A job takes at most about
# 50 ms. The parent reads its sockets between ticks, so its own stall counts as one tick at most.
CHILD_TIMEOUT_TICK_COUNT: Final = 6
CHILD_TICK_INTERVAL_S: Final = 0.1
# A job with `discard_result` writes files, and takes up to a second.
_FILE_JOB_TIMEOUT_TICK_COUNT: Final = 30
# The most jobs that an idle child gets at once. With 1, it would finish only one job per iteration
# of a busy parent's loop.
_MAX_DISPATCH_COUNT: Final = 16
# A paused child misses the oldest broadcasts beyond this many.
_MAX_BROADCAST_COUNT: Final = 4096
# A child keeps the last epochs that it was sent, so that a job need not carry a roster.
_CACHED_EPOCH_COUNT: Final = 4

# In a child: those epochs, by their `id` in the parent, oldest first.
_epochs: dict[int, Epoch] = {}


class _Job(NamedTuple):
    parts: list[bytes]  # Of the pickled function and arguments.
    epoch: Epoch | None  # The last argument, if that is an epoch. `parts` omits it.
    future: asyncio.Future[Any]
    discard_result: _Discard


class ChildExitedError(VenireError):
    """A child process ended, so its parent stops and leaves the restart to its supervisor."""


def fork_child(serve: Callable[[socket.socket], None], *, name: str) -> socket.socket:
    """Run `serve` in a child, which must return when its socket closes. Return the other end.

    Call this before any thread or event loop exists.
    """
    parent_socket, child_socket = socket.socketpair()
    for end in (parent_socket, child_socket):
        end.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4 * 1024 * 1024)
    if os.fork():
        child_socket.close()
        return parent_socket
    try:
        parent_socket.close()
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        with suppress(OSError):  # Only Linux has this file.
            Path("/proc/self/comm").write_text(name)
        serve(child_socket)
    except* (VenireError, OSError) as errors:
        print(f"Error in the {name} process: {errors.exceptions[0]}", file=sys.stderr)
    except* Exception:
        traceback.print_exc()
    finally:
        os._exit(0)


def _run_job(function: Callable[..., Result], arguments: tuple[Any, ...]) -> Result | None:
    """Only a fault of this machine ends the process. Other replicas would not share that result."""
    try:
        return function(*arguments)
    except (MemoryError, OSError):
        raise
    except Exception:
        logger.exception("a job failed")
        return None


def _store_epoch(epoch_id: int, *epoch_arguments: Any) -> None:
    _epochs[epoch_id] = Epoch(*epoch_arguments)
    if len(_epochs) > _CACHED_EPOCH_COUNT:
        del _epochs[next(iter(_epochs))]


def _call_with_epoch(epoch_id: int, function: Callable[..., Result], *arguments: Any) -> Result:
    return function(*arguments, _epochs[epoch_id])


def _pickle_call(function: Callable[..., Any], arguments: tuple[Any, ...]) -> list[bytes]:
    """A pickler passes large byte strings to `write` without copying them."""
    parts: list[bytes] = []
    pickle.dump((function, arguments), SimpleNamespace(write=parts.append))
    return parts


def _serve_jobs(parent_socket: socket.socket) -> None:
    connection: Connection[Any, Any] = Connection(parent_socket.detach())
    with suppress(EOFError, ConnectionError):
        while True:
            function, arguments = connection.recv()
            if function is _store_epoch:
                _store_epoch(*arguments)
            else:
                connection.send(_run_job(function, arguments))


class _Child(FrameConnection):
    def __init__(self, handle_idle: Callable[[], None]) -> None:
        super().__init__(
            max_frame_size_bytes=MAX_CHILD_BUFFER_SIZE_BYTES,
            max_buffer_size_bytes=MAX_CHILD_BUFFER_SIZE_BYTES,
        )
        self._handle_idle = handle_idle
        self.started_jobs: deque[_Job] = deque()  # The child answers in this order.
        self.own_jobs: deque[_Job] = deque(maxlen=_MAX_BROADCAST_COUNT)
        self.job_tick_count = 0
        # Mirrors the child's `_epochs`, and keeps their IDs from being reused.
        self._epochs: deque[Epoch] = deque(maxlen=_CACHED_EPOCH_COUNT)

    def start_job(self, job: _Job) -> None:
        self.started_jobs.append(job)
        self.job_tick_count = 0
        if (epoch := job.epoch) and epoch not in self._epochs:
            self._epochs.append(epoch)
            arguments = (id(epoch), epoch.number, epoch.keys_by_index, epoch.policy)
            self._send_parts(_pickle_call(_store_epoch, arguments))
        self._send_parts(job.parts)

    def _send_parts(self, parts: list[bytes]) -> None:
        if self.is_open:
            self.transport.writelines([sum(map(len, parts)).to_bytes(4), *parts])

    def get_timeout_tick_count(self) -> int:
        writes_files = self.started_jobs and self.started_jobs[0].discard_result
        return _FILE_JOB_TIMEOUT_TICK_COUNT if writes_files else CHILD_TIMEOUT_TICK_COUNT

    def is_responsive(self) -> bool:
        return not self.started_jobs or self.job_tick_count <= self.get_timeout_tick_count()

    def handle_frame(self, payload: bytes | memoryview) -> None:
        if self.started_jobs:
            _, _, future, discard_result = self.started_jobs.popleft()
            self.job_tick_count = 0
            if not future.done():
                future.set_result(pickle.loads(payload))
            elif discard_result:
                discard_result(pickle.loads(payload))
        self._handle_idle()


class ProcessPool:
    """Runs pure functions. `concurrent.futures` would add two threads that contend for the GIL."""

    def __init__(self, process_count: int) -> None:
        self._sockets = [fork_child(_serve_jobs, name="verifier") for _ in range(process_count)]
        self._children: list[_Child] = []
        self._jobs: deque[_Job] = deque()

    async def run(self) -> None:
        loop = asyncio.get_running_loop()
        for child_socket in self._sockets:
            _, child = await loop.create_unix_connection(
                lambda: _Child(self._dispatch_jobs), sock=child_socket
            )
            self._children.append(child)
        self._dispatch_jobs()
        while all(child.is_open for child in self._children):
            await sleep_aligned(CHILD_TICK_INTERVAL_S)
            for child in self._children:
                self._check_child(child)
            self._dispatch_jobs()
        raise ChildExitedError("a signature verification process exited")

    def is_responsive(self) -> bool:
        return all(child.is_responsive() for child in self._children)

    def is_stalled(self) -> bool:
        """Return whether every process hangs, so that no job completes."""
        return sum(not child.is_responsive() for child in self._children) == len(self._sockets)

    def submit(
        self, function: Callable[..., Result], *arguments: Any, discard_result: _Discard = None
    ) -> asyncio.Future[Result | None]:
        """The result is None if `function` raises an exception, which the child logs.

        A slow job runs more than once. `discard_result` gets each result but the future's.
        If the last argument is an `Epoch`, each child receives that only once.
        """
        return self._enqueue_job(self._jobs, function, arguments, discard_result)

    def broadcast(self, function: Callable[..., None], *arguments: Any) -> None:
        """Run an optional `function` in every process, whenever that has nothing else to do."""
        for child in self._children:
            self._enqueue_job(child.own_jobs, function, arguments)

    def _check_child(self, child: _Child) -> None:
        """Ping an idle child, and queue the jobs of a hung one again for the other children."""
        child.job_tick_count += 1
        if not child.started_jobs and child.job_tick_count > CHILD_TIMEOUT_TICK_COUNT:
            self._enqueue_job(child.own_jobs, int, ())
        elif child.job_tick_count == child.get_timeout_tick_count() + 1:
            self._jobs.extendleft(reversed(child.started_jobs))

    def _enqueue_job(
        self,
        jobs: deque[_Job],
        function: Callable[..., Result],
        arguments: tuple[Any, ...],
        discard_result: _Discard = None,
    ) -> asyncio.Future[Result]:
        future: asyncio.Future[Result] = asyncio.get_running_loop().create_future()
        epoch = arguments[-1] if arguments and isinstance(arguments[-1], Epoch) else None
        if epoch:
            function, arguments = _call_with_epoch, (id(epoch), function, *arguments[:-1])
        jobs.append(_Job(_pickle_call(function, arguments), epoch, future, discard_result))
        self._dispatch_jobs()
        return future

    def _dispatch_jobs(self) -> None:
        for child in self._children:
            while not child.started_jobs and (jobs := self._jobs or child.own_jobs):
                equal_share = len(self._jobs) // len(self._children)
                for _ in range(min(max(equal_share, 1), _MAX_DISPATCH_COUNT)):
                    if not (job := jobs.popleft()).future.done():
                        child.start_job(job)
