"""Fills the disks of a minority of each role, and then of all processes of each role in turn."""

import time
from collections.abc import Sequence
from typing import Final

from venire.cluster.chaos.scenarios.outages import observe_outage
from venire.cluster.chaos.trial import Trial

# A store still fills the last allocated page of its write-ahead log.
_STORE_FAILURE_DELAY_S: Final = 1.0
# etcd preallocates its write-ahead log, and fails only when it next needs another block.
_LOG_FAILURE_TIMEOUT_S: Final = 60.0


def run_scenario(trial: Trial) -> None:
    minority = [trial.gateways[0], *trial.signers[:2], trial.order_log_members()[0]]
    with trial.injector.fill_disks(*minority):
        trial.observe_window("service", "a minority of each role has a full disk", 6)
    trial.wait_for_recovery()
    for role, names, timeout_s in (
        ("gateway", trial.gateways, _STORE_FAILURE_DELAY_S),
        ("signer", trial.signers, _STORE_FAILURE_DELAY_S),
        ("log member", trial.log_members, _LOG_FAILURE_TIMEOUT_S),
    ):
        with trial.injector.fill_disks(*names):
            _wait_for_majority_exit(trial, names, timeout_s)
            observe_outage(trial, f"every {role} has a full disk")
        trial.wait_for_recovery()


def _wait_for_majority_exit(trial: Trial, names: Sequence[str], timeout_s: float) -> None:
    deadline_s = time.monotonic() + timeout_s
    while time.monotonic() < deadline_s:
        if 2 * list(map(trial.cluster.processes.get_pid, names)).count(None) > len(names):
            return
        time.sleep(0.05)
