"""Some dishonest nodes lie about their backlog, while a minority of each role is killed."""

import time

from venire.cluster.chaos.scenarios.mass_failure import select_targets
from venire.cluster.chaos.trial import Trial
from venire.cluster.dishonest.node import WAVE_PERIOD_S


def run_scenario(trial: Trial) -> None:
    names, start_s = select_targets(trial, node_share=0.2), trial.clock.measure_offset()
    time.sleep(WAVE_PERIOD_S)
    with trial.injector.kill_processes(*names):
        time.sleep(WAVE_PERIOD_S)
        trial.add_expectation("service", "a wave before and after the crash", start_s)
    trial.wait_for_recovery()
