"""Of 3 ledger and 9 light gateways, every source fails. Then a minority of each kind does."""

import time
from typing import Final

from venire.cluster.chaos.scenarios.outages import observe_outage
from venire.cluster.chaos.trial import Trial
from venire.cluster.settings import count_light_gateways
from venire.protocol.limits import DEFAULT_DEADLINE_MS

# A request that waits for the end of the fault is refused.
_FAULT_DURATION_S: Final = DEFAULT_DEADLINE_MS / 1000 + 1


def run_scenario(trial: Trial) -> None:
    injector, light_count = trial.injector, count_light_gateways(len(trial.gateways))
    sources, light_names = trial.gateways[:-light_count], trial.gateways[-light_count:]
    faults = {"killed": injector.kill_processes, "paused": injector.pause_processes}
    with injector.kill_processes(*sources):
        observe_outage(trial, "every ledger gateway killed", light_names)
    trial.wait_for_recovery()
    for source, (label, inject_fault) in zip(sources, faults.items(), strict=False):
        start_s = trial.clock.measure_offset() - 1
        with inject_fault(source, *trial.random.sample(light_names, light_count // 2)):
            time.sleep(_FAULT_DURATION_S)
        trial.add_expectation("service", f"a minority of each kind {label}", start_s)
        trial.wait_for_recovery()
