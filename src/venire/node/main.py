"""Starts a node."""

import asyncio
import signal

from venire.node.node import Node
from venire.node.signals import CONTROL_SIGNALS
from venire.service import run_service


def run_node(node: Node, *, name: str) -> None:
    """Serve until stopped. The caller blocks CONTROL_SIGNALS before it publishes its PID."""

    async def serve() -> None:
        # `Node.run` installs the handlers before it first yields to the loop.
        loop = asyncio.get_running_loop()
        loop.call_soon(signal.pthread_sigmask, signal.SIG_UNBLOCK, CONTROL_SIGNALS)
        await node.run()

    run_service(serve(), name=name)
