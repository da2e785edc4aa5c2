"""Kills, then pauses, every node. The model must be reported as not ready."""

import time
from typing import Final

from venire.cluster.chaos.trial import Trial

_DETECTION_TIMEOUT_S: Final = 12.0


def run_scenario(trial: Trial) -> None:
    faults = {"killed": trial.injector.kill_processes, "paused": trial.injector.pause_processes}
    for label, inject_fault in faults.items():
        start_s = trial.observe_service("all nodes run", 2)
        trial.add_expectation("model ready", "all nodes run", start_s, trial.gateways)
        with inject_fault(*trial.sample_nodes(1.0)):
            time.sleep(_DETECTION_TIMEOUT_S)
            start_s = trial.clock.measure_offset()
            time.sleep(3)
            trial.add_expectation("model unready", f"every node {label}", start_s, trial.gateways)
        time.sleep(5)
        trial.wait_for_recovery()
