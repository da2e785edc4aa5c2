"""A control signal reaches a running node, and does not kill one that is exiting."""

import subprocess
import sys

# `run_node` changes the signal dispositions of its process.
SCRIPT = """
import asyncio, os, signal
from venire.node.main import run_node
from venire.node.signals import CONTROL_SIGNALS

class FakeNode:
    async def run(self, add_signal_handler=None):
        loop = asyncio.get_running_loop()
        events = {number: asyncio.Event() for number in CONTROL_SIGNALS}
        for number, event in events.items():
            (add_signal_handler or loop.add_signal_handler)(number, event.set)
        for number, event in events.items():
            loop.call_later(0.01, os.kill, os.getpid(), number)
            await event.wait()

signal.pthread_sigmask(signal.SIG_BLOCK, CONTROL_SIGNALS)
run_node(FakeNode(), name="node")
for number in CONTROL_SIGNALS:
    assert signal.getsignal(number) == signal.SIG_IGN
    os.kill(os.getpid(), number)
"""


def test_control_signals_do_not_kill_an_exiting_node():
    subprocess.run([sys.executable, "-c", SCRIPT], check=True, timeout=120)
