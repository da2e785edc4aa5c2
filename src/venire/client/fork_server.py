"""A process that forks a pool's workers, so that they share the memory of its imported modules.

It has one thread, unlike the pool's process. It ends with the pool or with any worker, and then it
ends every worker.
"""

import asyncio
import gc
import os
import pickle
import signal
import socket
import sys
import traceback
from collections.abc import Callable
from contextlib import suppress
from typing import NoReturn, TypeAlias

# A worker's main function, which gets the connection to the pool.
WorkerMain: TypeAlias = Callable[[socket.socket], None]


class ForkServer:
    def __init__(self, run_worker: WorkerMain) -> None:
        """`run_worker` must be picklable. The result of `task` is the exit status."""
        self._socket, server_socket = socket.socketpair()
        self.task = asyncio.create_task(self._run_process(pickle.dumps(run_worker), server_socket))

    def fork_worker(self) -> socket.socket:
        """Return the connection to the new worker, which is closed if the server has ended."""
        own_socket, worker_socket = socket.socketpair()
        with worker_socket, suppress(ConnectionError):
            socket.send_fds(self._socket, [b"\0"], [worker_socket.fileno()])
        return own_socket

    async def close(self) -> None:
        self._disconnect()
        with self._socket:
            await asyncio.wait([self.task])

    def _disconnect(self) -> None:
        # Unlike closing it, this also works if a fork of this process has the descriptor.
        with suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)

    async def _run_process(self, data: bytes, server_socket: socket.socket) -> int:
        with server_socket:
            # The new session keeps Ctrl-C away. -P keeps the working directory out of `sys.path`.
            process = await asyncio.create_subprocess_exec(
                *(sys.executable, "-P", "-c", f"import {__name__} as module; module.run_workers()"),
                str(server_socket.fileno()),
                stdin=asyncio.subprocess.PIPE,
                stdout=asyncio.subprocess.DEVNULL,
                pass_fds=[server_socket.fileno()],
                env=os.environ | {"PYTHONPATH": os.pathsep.join(filter(None, sys.path))},
                start_new_session=True,
            )
        assert process.stdin is not None
        try:
            process.stdin.write(data)
            process.stdin.close()
            return await process.wait()
        finally:
            self._disconnect()
            await process.wait()


def run_workers() -> None:
    pool_socket, pids = socket.socket(fileno=int(sys.argv[1])), set[int]()
    if not (data := sys.stdin.buffer.read()):
        return
    run_worker: WorkerMain = pickle.loads(data)

    def handle_child_signal(*arguments: object) -> None:
        # A nested call would otherwise kill the process that this one has reaped.
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD])
        pid, status = os.waitpid(-1, os.WNOHANG)
        if pid:
            _end_processes(pids - {pid}, os.waitstatus_to_exitcode(status))
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGCHLD])

    signal.signal(signal.SIGCHLD, handle_child_signal)
    gc.freeze()
    with suppress(ConnectionError):
        while descriptors := socket.recv_fds(pool_socket, 1, 1)[1]:
            with socket.socket(fileno=descriptors[0]) as worker_socket:
                if (pid := os.fork()) == 0:
                    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
                    pool_socket.close()
                    _run_child(run_worker, worker_socket)
            pids.add(pid)
    _end_processes(pids, 0)


def _run_child(run_worker: WorkerMain, worker_socket: socket.socket) -> NoReturn:
    try:
        run_worker(worker_socket)
        os._exit(0)
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(1)


def _end_processes(pids: set[int], exit_code: int) -> NoReturn:
    """A negative `exit_code` is a signal, with which this process then ends too."""
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    for pid in pids:
        os.waitpid(pid, 0)
    if exit_code < 0:
        os.kill(os.getpid(), -exit_code)
    os._exit(abs(exit_code))
