"""Stops a majority of a role. Nothing may be acknowledged, and the probes must report that."""

import time
from collections.abc import Sequence
from typing import Final

from venire.cluster.chaos.trial import Trial

# The time within which readiness must reflect a fault.
DETECTION_TIMEOUT_S: Final = 4.0


def run_scenario(trial: Trial) -> None:
    injector = trial.injector
    for label, inject_fault, names in (
        ("3 signers killed", injector.kill_processes, trial.signers[:3]),
        ("3 signers paused", injector.pause_processes, trial.signers[2:]),
        ("2 log members killed", injector.kill_processes, trial.log_members[:2]),
        ("2 log members paused", injector.pause_processes, trial.log_members[1:]),
    ):
        start_s = trial.observe_service("no operator fault", 2)
        trial.add_expectation("ready", "no operator fault", start_s, trial.replicas)
        with inject_fault(*names):
            observe_outage(trial, label, [name for name in trial.replicas if name not in names])
        trial.wait_for_recovery()
    with injector.kill_processes(*trial.operators, *trial.sample_nodes(1.0)):
        time.sleep(1)
    trial.wait_until_ready()
    time.sleep(10)
    trial.observe_window("service", "10 s after a restart of every process", 3)


def observe_outage(trial: Trial, label: str, live_names: Sequence[str] = ()) -> None:
    start_s = trial.observe_window("outage", label, DETECTION_TIMEOUT_S + 2)
    names = live_names or trial.gateways
    trial.add_expectation("unready", label, start_s + DETECTION_TIMEOUT_S, names)
    if live_names:
        trial.add_expectation("live", label, start_s, live_names)
