"""Leaves too few nodes for any quorum, for longer than the deadline."""

import time
from typing import Final

from venire.cluster.bench.faults import FaultConfig
from venire.cluster.chaos.trial import Trial
from venire.protocol.limits import DEFAULT_DEADLINE_MS

# The rest are fewer than the dishonest fifth, which is never a quorum.
_ABSENT_SHARE: Final = 0.92
_RETURN_TIMEOUT_S: Final = 10.0


def run_scenario(trial: Trial) -> None:
    trial.cluster.switch_path.touch()
    faults = {"paused": trial.injector.pause_processes, "killed": trial.injector.kill_processes}
    for label, inject_fault in faults.items():
        with inject_fault(*trial.sample_nodes(_ABSENT_SHARE)):
            trial.observe_window("refusal", f"{_ABSENT_SHARE:.0%} of nodes {label}", 6)
            time.sleep(DEFAULT_DEADLINE_MS / 1000 + 1)
        # The fault mix is off, so the recovery gets its share of churn and pauses here.
        trial.cluster.remove(trial.sample_nodes(1)[0])
        trial.cluster.add_nodes(1)
        with trial.injector.pause_processes(*trial.sample_nodes(FaultConfig.paused_share)):
            time.sleep(_RETURN_TIMEOUT_S)
            trial.observe_service(f"{_RETURN_TIMEOUT_S:.0f} s after their return", 4)
    trial.wait_for_recovery()
