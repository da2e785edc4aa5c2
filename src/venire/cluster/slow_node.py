"""An honest node on a slow machine, for benchmarks."""

import asyncio
import time
from typing import Final

from venire.node.execution import TaskResult
from venire.node.node import Node
from venire.node.session import Session
from venire.protocol.messages import Task

SLOWDOWN_FACTOR: Final = 5


class SlowNode(Node):
    """Waits instead of computing for longer, so that it takes no CPU time from other nodes."""

    _cpu_time_s = _busy_until_s = 0.0

    def handle_task(self, session: Session, task: Task) -> None:
        if not self._runner.is_busy:
            self._cpu_time_s = time.process_time()
        super().handle_task(session, task)

    def send_result(self, session: Session, task: Task, result: TaskResult) -> None:
        reply, now_s = self.sign_result(task, result), time.monotonic()
        cpu_time_s = time.process_time() - self._cpu_time_s
        self._cpu_time_s += cpu_time_s
        start_s = max(self._busy_until_s, now_s - cpu_time_s)
        self._busy_until_s = start_s + SLOWDOWN_FACTOR * cpu_time_s
        delay_s = self._busy_until_s - now_s
        asyncio.get_running_loop().call_later(delay_s, session.send_message, reply)
