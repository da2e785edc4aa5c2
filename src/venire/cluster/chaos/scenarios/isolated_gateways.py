"""Two of five gateways lose their route to the nodes, while a minority of the nodes crashes."""

import time

from venire.cluster.chaos.namespaces import NODES
from venire.cluster.chaos.trial import Trial


def run_scenario(trial: Trial) -> None:
    unaffected, isolated = trial.gateways[:3], trial.gateways[3:]
    start_s, description = trial.clock.measure_offset(), "2 gateways isolated, 45% of nodes killed"
    with (
        trial.injector.partition_network([NODES], isolated),
        trial.injector.kill_processes(*trial.sample_nodes(0.45)),
    ):
        time.sleep(60)
        trial.add_expectation("service", description, start_s)
        trial.add_expectation("ready", description, start_s, unaffected)
    trial.wait_for_recovery()
