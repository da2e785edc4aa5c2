"""Runs the simulator's random faults on networks that already have checkpoints.

python -m tests.keys.sweep FIRST_SEED COUNT
"""

import sys
from dataclasses import replace
from functools import partial
from unittest.mock import patch

import pytest

from tests.keys.networks import MIN_SKIPPED_ROUND_COUNT, shorten_intervals
from tests.simulation import scenario
from venire.protocol.entries import Sync, encode_record
from venire.replica.replica import Replica


def run_seed(seed):
    """Return the violations, and how often a replica started from a checkpoint."""

    def apply_load(scenario, cluster, clients):
        for _ in range(10):
            for _ in range(30):
                cluster.log.append_record(encode_record(Sync(bytes(32))))
            cluster.loop.run_for(0.1)
        return original_load(scenario, cluster, clients)

    generated, original_load = scenario.generate_scenario(seed), scenario._apply_load
    fault_names = (*generated.fault_names, *["crash_replica"] * 3, "trim_log")
    fields = {"min_skipped_round_count": MIN_SKIPPED_ROUND_COUNT}
    with (
        pytest.MonkeyPatch.context() as monkeypatch,
        patch.object(
            Replica, "install_checkpoint", autospec=True, side_effect=Replica.install_checkpoint
        ) as mock,
    ):
        shorten_intervals(monkeypatch)
        monkeypatch.setattr(scenario, "_apply_load", apply_load)
        monkeypatch.setattr(
            scenario, "SimulatedCluster", partial(scenario.SimulatedCluster, replica_fields=fields)
        )
        changes = {
            "node_count": min(generated.node_count, 10),
            "duration_s": min(generated.duration_s, 10),
        }
        result = scenario.run_scenario(
            replace(generated, rules_version=4, fault_names=fault_names, **changes)
        )
    return result.violations, mock.call_count


if __name__ == "__main__":
    first_seed, seed_count = map(int, sys.argv[1:])
    for seed in range(first_seed, first_seed + seed_count):
        print(seed, *run_seed(seed), flush=True)
