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

from venire.archive.follower import Follower
from venire.config import load_config
from venire.gateway.config import GatewayConfig
from venire.gateway.main import run_gateway
from venire.ledger.ledger import CompletedRound
from venire.protocol.entries import Accept, Commit, Entry, Settle

STEPS: Final = ("accept", "execute", "commit", "draw", "check", "settle", "answer")
_STEPS_BEFORE_APPEND: Final[dict[type, str]] = {Commit: "execute", Settle: "check"}
_STEPS_AFTER_APPEND: Final[dict[type, str]] = {Accept: "accept", Commit: "commit", Settle: "settle"}
# For the HTTP handler to write its response.
_RESPONSE_DELAY_S: Final = 0.05


def format_crash_message(step: str) -> str:
    return f"killed after the step {step!r}"


class CrashingFollower(Follower):
    crash_step = ""
    _own_entries: tuple[Entry, ...] = ()

    async def append_entry(self, entry: Entry, payload: bytes = b"") -> bool:
        is_own = isinstance(entry, Accept | Commit | Settle if self._own_entries else Accept)
        if not is_own:
            return await super().append_entry(entry, payload)
        self._own_entries += (entry,)
        if isinstance(entry, Commit):
            # Execution overlaps the acknowledgment, which the client must have before the crash.
            await self.wait_for_barrier()
            await asyncio.sleep(_RESPONSE_DELAY_S)
        self._finish_step(_STEPS_BEFORE_APPEND.get(type(entry)))
        is_durable = await super().append_entry(entry, payload)
        self._finish_step(_STEPS_AFTER_APPEND[type(entry)])
        return is_durable

    def _handle_new_round(self, completed: CompletedRound) -> None:
        for logged in completed.entries:
            if isinstance(logged.entry, Commit) and logged.entry in self._own_entries:
                self._finish_step("draw")
            if isinstance(logged.entry, Settle) and logged.entry in self._own_entries:
                self._loop.call_later(_RESPONSE_DELAY_S, self._finish_step, "answer")
        super()._handle_new_round(completed)

    def _finish_step(self, step: str | None) -> None:
        if step == self.crash_step:
            print(format_crash_message(step), file=sys.stderr, flush=True)
            os.kill(os.getpid(), signal.SIGKILL)


def main() -> None:
    CrashingFollower.crash_step = sys.argv[1]
    with patch("venire.archive.archive.Follower", CrashingFollower):
        run_gateway(load_config(GatewayConfig, Path(sys.argv[-1])))


if __name__ == "__main__":
    main()
