"""Kills two disjoint minorities of the nodes in turn. A majority runs at all times."""

import time
from typing import Final

from venire.cluster.chaos.trial import Trial

_GROUP_SHARE: Final = 0.475
# A long outage first, because a penalty that grows with absence would outlast it.
_OUTAGES_S: Final = (60, 10, 10, 10)
_RETURN_TIMEOUT_S: Final = 5.0


def run_scenario(trial: Trial) -> None:
    names = trial.sample_nodes(2 * _GROUP_SHARE)
    for index, outage_s in enumerate(_OUTAGES_S):
        start_s, description = trial.clock.measure_offset(), f"group {index % 2} killed"
        with trial.injector.kill_processes(*names[index % 2 :: 2]):
            time.sleep(outage_s)
            trial.add_expectation("resumption", description, start_s)
        time.sleep(_RETURN_TIMEOUT_S)
        trial.add_expectation("service", description, start_s)
