"""Shifts wall clocks. No request may be refused, and log time may not run ahead."""

import asyncio
import time
from collections.abc import Sequence
from typing import Final

from venire.cluster.chaos.health import fetch_wall_time_s
from venire.cluster.chaos.trial import Trial

_OFFSETS_S: Final = (86_400, -1_800)
_JUMP_TOLERANCE_S: Final = 10.0


def run_scenario(trial: Trial) -> None:
    injector = trial.injector
    for offset_s in _OFFSETS_S:
        with injector.shift_clocks(*trial.replicas, offset_s=offset_s):
            _observe_shift(trial, trial.replicas, offset_s, "every gateway's and signer's clock")
        trial.observe_window("service", "the clocks jump back", 4)

        minority = [trial.gateways[0], *trial.signers[:2]]
        with injector.shift_clocks(*minority, offset_s=offset_s):
            with injector.kill_processes(*minority):
                pass
            # A signer whose clock is behind adopts log time. One that is ahead must not be ready.
            trial.wait_until_ready(exempt_names=trial.signers[:2] if offset_s > 0 else ())
            start_s = trial.clock.measure_offset()
            _observe_shift(
                trial, minority, offset_s, "1 gateway and 2 signers restart with a clock"
            )
            trial.add_expectation(
                "unready" if offset_s > 0 else "ready", f"{offset_s=}", start_s, trial.signers[:2]
            )
        with injector.kill_processes(*minority):
            pass
        trial.wait_for_recovery()


def _observe_shift(trial: Trial, names: Sequence[str], offset_s: int, label: str) -> None:
    trial.observe_window("service", f"{label} {offset_s:+} s", 6)
    for name in names:
        actual_s = asyncio.run(fetch_wall_time_s(trial.cluster, name)) - time.time()
        if abs(actual_s - offset_s) > _JUMP_TOLERANCE_S:
            trial.timeline.failures.append(f"{name} has {actual_s=:.0f}, expected {offset_s=}")
