"""Kills 49% of the nodes and a minority of each operator role at once. The survivors reply."""

import time
from typing import Final

from venire.cluster.chaos.trial import Trial

DESCRIPTION: Final = "49% of nodes, 1 gateway, 2 signers and the log leader killed"


def select_targets(trial: Trial, *, node_share: float = 0.49) -> list[str]:
    return [
        trial.order_log_members()[0],
        trial.random.choice(trial.gateways),
        *trial.random.sample(trial.signers, 2),
        *trial.sample_nodes(node_share),
    ]


def run_scenario(trial: Trial) -> None:
    names, start_s = select_targets(trial), trial.clock.measure_offset()
    with trial.injector.kill_processes(*names):
        time.sleep(15)
        trial.add_expectation("resumption", DESCRIPTION, start_s)
        trial.add_expectation("service", DESCRIPTION, start_s - 1)
    trial.wait_for_recovery()
