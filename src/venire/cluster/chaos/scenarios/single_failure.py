"""Kills, then pauses, one operator process at a time: each kind, child processes included."""

import signal
import time
from typing import Final

import psutil

from venire.cluster.chaos.trial import Trial

_FAULT_DURATION_S: Final = 3.0
# Requests that are in flight when the fault starts count too.
_LEAD_S: Final = 1.0


def run_scenario(trial: Trial) -> None:
    for signal_number in (signal.SIGKILL, signal.SIGSTOP):
        for rank, label in enumerate(("the log leader", "a log follower")):
            _signal_process(trial, trial.order_log_members()[rank], 0, signal_number, label)
        for name in map(trial.random.choice, (trial.gateways, trial.signers)):
            _signal_process(trial, name, 0, signal_number, name)
            child_names = _name_descendants(trial.injector.list_process_tree(name))
            # Of each kind the last one is tried, and the first verifier, which serves the beacon.
            last_indices = {child: index for index, child in enumerate(child_names)}
            beacon_indices = {
                child_names.index(child) for child in last_indices if "verifier" in child
            }
            for index in sorted({*beacon_indices, *last_indices.values()}):
                label = f"child {index} ({child_names[index]}) of {name}"
                _signal_process(trial, name, index + 1, signal_number, label)


def _name_descendants(tree: list[psutil.Process]) -> list[str]:
    """Return names such as "relay" and "archive/verifier"."""
    prefixes = {child.pid: f"{child.name()}/" for child in tree[1:]}
    return [prefixes.get(child.ppid(), "") + child.name() for child in tree[1:]]


def _signal_process(
    trial: Trial, name: str, tree_index: int, signal_number: signal.Signals, label: str
) -> None:
    process = trial.injector.list_process_tree(name)[tree_index]
    start_s = trial.clock.measure_offset() - _LEAD_S
    with trial.injector.signal_one_process(name, process, signal_number):
        time.sleep(_FAULT_DURATION_S)
    trial.wait_until_ready()
    time.sleep(_LEAD_S)
    trial.add_expectation("delay", f"{signal_number.name} of {label}", start_s)
    time.sleep(_LEAD_S)
