"""A replacement for `python -m venire` whose gateway is killed after one step of its first request.

Usage: python -m venire.cluster.chaos.crashing_gateway STEP gateway --config FILE
"""

import asyncio
import os
import signal
import sys
from pathlib import Path
from typing import Final
from unittest.mock import patch

from venire.config import load_config
from venire.feed.calls import Answer, Result
from venire.feed.interface import RoundUpdate
from venire.feed.messages import FeedRound
from venire.gateway.config import GatewayConfig
from venire.gateway.source.calls import RemoteCalls
from venire.gateway.source.rounds import RemoteStore
from venire.gateway_launcher import run_gateway
from venire.protocol.entries import Accept, Bind, Certify, Commit, Entry, Settle

STEPS: Final = ("accept", "execute", "commit", "draw", "check", "settle", "answer")
_STEPS_BEFORE_APPEND: Final[dict[type, str]] = {
    Commit: "execute",
    Settle: "check",
    Certify: "check",
}
_STEPS_AFTER_APPEND: Final[dict[type, str]] = {
    Accept: "accept",
    Bind: "accept",
    Commit: "commit",
    Settle: "settle",
    Certify: "settle",
}
# For the HTTP handler to write its response.
_RESPONSE_DELAY_S: Final = 0.05


def format_crash_message(step: str) -> str:
    return f"killed after the step {step!r}"


class ObservedCalls(RemoteCalls):
    answer_event = asyncio.Event()

    def _finish_call(self, result: Result) -> None:
        super()._finish_call(result)
        if isinstance(result, Answer):
            self.answer_event.set()


class CrashingStore(RemoteStore):
    """The gateway's death ends its archive too."""

    crash_step = ""
    _own_entries: tuple[Entry, ...] = ()

    async def append_entry(self, entry: Entry, payload: bytes = b"") -> bool:
        is_own = isinstance(entry, Accept | Commit | Settle if self._own_entries else Accept)
        if not is_own:
            return await super().append_entry(entry, payload)
        self._own_entries += (entry,)
        if isinstance(entry, Commit):
            # Execution overlaps the acknowledgment, which the client must have before the crash.
            await ObservedCalls.answer_event.wait()
            await asyncio.sleep(_RESPONSE_DELAY_S)
        self._finish_step(_STEPS_BEFORE_APPEND.get(type(entry)))
        is_durable = await super().append_entry(entry, payload)
        self._finish_step(_STEPS_AFTER_APPEND[type(entry)])
        return is_durable

    def _apply_round(self, message: FeedRound) -> RoundUpdate:
        for logged in message.entries:
            if logged.entry not in self._own_entries:
                continue
            if isinstance(logged.entry, Commit):
                self._finish_step("draw")
            if isinstance(logged.entry, Settle):
                self._loop.call_later(_RESPONSE_DELAY_S, self._finish_step, "answer")
        return super()._apply_round(message)

    def _finish_step(self, step: str | None) -> None:
        if step == self.crash_step:
            print(format_crash_message(step), file=sys.stderr, flush=True)
            os.kill(os.getpid(), signal.SIGKILL)


def main() -> None:
    CrashingStore.crash_step = sys.argv[1]
    with patch.multiple(
        "venire.gateway.gateway", RemoteStore=CrashingStore, RemoteCalls=ObservedCalls
    ):
        run_gateway(load_config(GatewayConfig, Path(sys.argv[-1])))


if __name__ == "__main__":
    main()
