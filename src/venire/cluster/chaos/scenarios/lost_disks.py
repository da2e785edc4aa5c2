"""Restarts a minority of every role from an old disk, and from an empty one."""

import signal
import time
from typing import Final

from venire.cluster.chaos.injector import DiskState
from venire.cluster.chaos.scenarios.outages import observe_outage
from venire.cluster.chaos.trial import Trial

# Longer than two intervals between trims, so the log no longer holds what an old disk lacks.
_TRIM_DELAY_S: Final = 50.0
_DISK_STATES: Final[tuple[DiskState, ...]] = ("old", "empty")


def run_scenario(trial: Trial) -> None:
    injector, nodes = trial.injector, trial.sample_nodes(0.1)
    injector.copy_disks(*trial.operators, *nodes)
    time.sleep(_TRIM_DELAY_S)
    for index, disk in enumerate(_DISK_STATES):
        names = [trial.gateways[index], *trial.signers[2 * index : 2 * index + 2], *nodes]
        with injector.kill_processes(*names, trial.order_log_members()[0], disk=disk):
            time.sleep(1)
        trial.wait_for_recovery()

        # If the damaged member voted, it would elect the lagging one and lose acknowledged writes.
        current, damaged, lagging = trial.order_log_members()
        with injector.kill_processes(lagging):
            trial.observe_service(f"{lagging} lags", 3)
            trial.cluster.stop(current, damaged, signal_number=signal.SIGKILL)
        with injector.kill_processes(current):
            with injector.kill_processes(damaged, disk=disk):
                pass
            observe_outage(trial, f"only a lagging log member and one with an {disk} disk run")
        trial.wait_for_recovery()
