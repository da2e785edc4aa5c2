"""Starts a node."""

import asyncio
import signal
from collections.abc import Callable

from venire.node.node import Node
from venire.node.signals import CONTROL_SIGNALS
from venire.service import run_service


def run_node(node: Node, *, name: str) -> None:
    """Serve until stopped. The caller blocks CONTROL_SIGNALS before it publishes its PID."""

    async def serve() -> None:
        # `Node.run` installs the handlers before it first yields to the loop.
        loop = asyncio.get_running_loop()
        loop.call_soon(signal.pthread_sigmask, signal.SIG_UNBLOCK, CONTROL_SIGNALS)
        try:
            await node.run(_add_signal_handler)
        finally:
            # Commands signal the process until it has exited, and systemd restarts a killed one.
            for signal_number in CONTROL_SIGNALS:
                signal.signal(signal_number, signal.SIG_IGN)

    run_service(serve(), name=name)


def _add_signal_handler(signal_number: int, callback: Callable[[], None]) -> None:
    """The loop's own method would restore the fatal default action when the loop closes."""
    loop = asyncio.get_running_loop()
    signal.signal(signal_number, lambda *_: loop.call_soon_threadsafe(callback))
