"""A mass failure at the moment when the dishonest fifth of the nodes stops replying."""

import time

from venire.cluster.chaos.scenarios.mass_failure import DESCRIPTION, select_targets
from venire.cluster.chaos.trial import Trial


def run_scenario(trial: Trial) -> None:
    names = select_targets(trial)
    trial.cluster.switch_path.touch()
    with trial.injector.kill_processes(*names):
        time.sleep(20)
        trial.observe_window("service", f"from 20 s after {DESCRIPTION}", 35)
    trial.wait_for_recovery()
