"""With distant nodes, a minority of each operator role and a fifth of the nodes fail at once."""

import time

from venire.cluster.chaos.trial import Trial


def run_scenario(trial: Trial) -> None:
    faults = {"killed": trial.injector.kill_processes, "paused": trial.injector.pause_processes}
    for label, inject_fault in faults.items():
        names = [
            trial.order_log_members()[0],
            *trial.random.sample(trial.gateways, 2),
            *trial.random.sample(trial.signers, 2),
        ]
        start_s = trial.clock.measure_offset() - 1
        with inject_fault(*names), trial.injector.kill_processes(*trial.sample_nodes(0.2)):
            time.sleep(15)
        trial.wait_for_recovery()
        trial.add_expectation("service", f"a minority of each role {label}", start_s)
