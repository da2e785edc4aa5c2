"""The process that holds a `KeyStore`. Unlike a verifier, it runs each call once and in order."""

import asyncio
import os
import pickle
import socket
import subprocess
import sys
from collections import deque
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any, Concatenate, Final, ParamSpec, TypeVar

from venire.ledger.store_errors import StoreError
from venire.replica.keys.database import write_table_file
from venire.replica.keys.store import KeyStore
from venire.replica.processes import MAX_CHILD_BUFFER_SIZE_BYTES, ChildExitedError
from venire.transport.framing import FrameConnection, encode_frame

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")

_MODULE_NAME: Final = "venire.replica.keys.worker_main"


class KeyWorker(FrameConnection):
    """It is started on demand, so that a network of earlier rules pays nothing for it."""

    def __init__(self, directory: Path, network_id: bytes) -> None:
        super().__init__(
            max_frame_size_bytes=MAX_CHILD_BUFFER_SIZE_BYTES,
            max_buffer_size_bytes=MAX_CHILD_BUFFER_SIZE_BYTES,
        )
        self._arguments = (os.fspath(directory), network_id.hex())
        self._futures: deque[asyncio.Future[Any]] = deque()
        self._error: StoreError | None = None
        # Prepares sorted keys and their values for `KeyStore.import_shards`, in any process.
        self.stage_rows: Callable[..., Any] = partial(write_table_file, directory)

    async def start(self) -> None:
        parent_socket, child_socket = socket.socketpair()
        with child_socket:
            command = [sys.executable, "-P", "-m", _MODULE_NAME, *self._arguments]
            self.process = subprocess.Popen(command, stdin=child_socket.fileno())
        await self._loop.create_unix_connection(lambda: self, sock=parent_socket)

    async def wait_for_failure(self) -> None:
        """Raise the first error of any call. That call and all later ones never complete."""
        try:
            await self.wait_closed()
        finally:
            self.abort()
        raise self._error or ChildExitedError("the key set's process exited")

    def submit(
        self,
        method: Callable[Concatenate[KeyStore, Parameters], Result],
        *arguments: Parameters.args,
        **options: Parameters.kwargs,
    ) -> asyncio.Future[Result]:
        self._futures.append(future := self._loop.create_future())
        if self.is_open:
            self.transport.write(encode_frame(pickle.dumps((method, arguments, options))))
        return future

    def handle_frame(self, payload: bytes | memoryview) -> None:
        result, future = pickle.loads(payload), self._futures.popleft()
        if isinstance(result, StoreError):
            self._error = result
            self.abort()
        elif not future.done():
            future.set_result(result)
