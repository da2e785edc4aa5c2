"""The sockets between a gateway and those of its child processes that run an event loop."""

import socket

from venire.protocol.messages import Message
from venire.replica.processes import (
    CHILD_TICK_INTERVAL_S,
    CHILD_TIMEOUT_TICK_COUNT,
    MAX_CHILD_BUFFER_SIZE_BYTES,
    ChildExitedError,
)
from venire.runtime import run_until_first, sleep_aligned
from venire.transport.messaging import Incoming, MessageConnection


class Ping(Message, frozen=True):
    """The child answers with any message."""


class ProcessConnection(MessageConnection[Incoming]):
    """Either end of the socket."""

    def __init__(self) -> None:
        super().__init__(
            max_frame_size_bytes=MAX_CHILD_BUFFER_SIZE_BYTES,
            max_buffer_size_bytes=MAX_CHILD_BUFFER_SIZE_BYTES,
        )


class ChildConnection(ProcessConnection[Incoming]):
    """The gateway's end, which detects a child that is paused or has exited."""

    def __init__(self, process_name: str) -> None:
        super().__init__()
        self._process_name = process_name
        self._silent_tick_count = 0

    async def run(self, child_socket: socket.socket) -> None:
        await self._loop.create_unix_connection(lambda: self, sock=child_socket)
        try:
            await run_until_first(self.wait_closed(), self._send_pings())
        finally:
            self.abort()
        raise ChildExitedError(f"a {self._process_name} process exited")

    def is_responsive(self) -> bool:
        return self._silent_tick_count <= CHILD_TIMEOUT_TICK_COUNT

    def handle_frame(self, payload: bytes | memoryview) -> None:
        self._silent_tick_count = 0
        super().handle_frame(payload)

    async def _send_pings(self) -> None:
        while True:
            if not self._silent_tick_count:
                self.send_message(Ping())
            self._silent_tick_count += 1
            await sleep_aligned(CHILD_TICK_INTERVAL_S)
