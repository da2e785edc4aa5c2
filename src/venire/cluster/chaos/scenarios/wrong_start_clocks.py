"""Restarts every signer in turn with a clock that is 100 days ahead. Log time may not follow."""

from typing import Final

from venire.cluster.chaos.trial import Trial

_OFFSET_S: Final = 100 * 86_400


def run_scenario(trial: Trial) -> None:
    injector = trial.injector
    for name in trial.signers:
        with injector.shift_clocks(name, offset_s=_OFFSET_S):
            with injector.kill_processes(name):
                pass
            trial.observe_window("service", f"{name} starts 100 days ahead", 5)
        trial.wait_for_recovery()
