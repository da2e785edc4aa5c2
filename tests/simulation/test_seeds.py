import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.simulation.scenario import (
    Scenario,
    generate_scenario,
    generate_version_4_scenario,
    run_scenario,
)
from venire.cluster.dishonest import STRATEGY_NAMES
from venire.protocol.limits import RULES_VERSION


# In seed 1902, a stage's timeout backs off six times.
@pytest.mark.parametrize("seed", [*range(6), 1902])
def test_generated_scenario_violates_nothing(seed):
    result = run_scenario(generate_scenario(seed))
    assert result.violations == {}
    assert result.counts["certified"] > 0


@pytest.mark.parametrize("seed", range(4))
def test_generated_scenario_under_version_4_violates_nothing(seed):
    result = run_scenario(generate_version_4_scenario(seed))
    assert result.violations == {}
    assert result.counts["Certify"] > 0


@pytest.mark.parametrize("strategy", ["forge", "forge-worker"])
def test_forgers_are_evicted_with_proofs_under_version_4(strategy):
    result = run_scenario(
        Scenario(seed=0, strategy=strategy, rules_version=4, light_gateway_count=1)
    )
    assert result.violations == {}
    assert result.counts["EvictProven"] > 0


def test_upgrade_under_load_fails_no_request_and_no_entry():
    options = {"requests_per_second": 60.0, "duration_s": 2.0, "light_gateway_count": 1}
    faults = {"faults_per_second": 1e-9, "mean_latency_s": 0.01}
    result = run_scenario(
        Scenario(seed=0, rules_version=3, upgrade_delay_s=0.5, **options, **faults)
    )
    assert result.violations == {}
    assert result.counts["Settle"] > 0 < result.counts["Certify"]
    assert not any(result.counts[f"{name} (invalid)"] for name in ("Accept", "Settle", "Malformed"))


def test_forging_worker_stops_no_gateway_with_two_commits_per_second():
    assert run_scenario(generate_scenario(143)).violations == {}


@pytest.mark.parametrize("rules_version", [2, RULES_VERSION])
@pytest.mark.parametrize("strategy", STRATEGY_NAMES)
def test_strategy_with_every_fault_violates_nothing(strategy, rules_version):
    seed = STRATEGY_NAMES.index(strategy)
    scenario = Scenario(seed=seed, strategy=strategy, rules_version=rules_version)
    assert run_scenario(scenario).violations == {}


def test_real_curve_and_model_violate_nothing():
    result = run_scenario(Scenario(seed=1, strategy="equivocate", is_real=True))
    assert result.violations == {}


def test_seed_reproduces_every_frame_across_processes_and_hash_seeds():
    outputs = {
        subprocess.run(
            [sys.executable, "-m", "tests.simulation", "--seed", "0", "--count", "2"],
            cwd=Path(__file__).parents[2],
            env=os.environ | {"PYTHONHASHSEED": hash_seed},
            capture_output=True,
            text=True,
            check=True,
        ).stdout
        for hash_seed in ("1", "2")
    }
    assert len(outputs) == 1
    assert run_scenario(generate_scenario(1)).trace_hash[:16] in outputs.pop()


@pytest.mark.parametrize("rules_version", [2, RULES_VERSION])
@pytest.mark.parametrize("strategy", ["forge", "withhold"])
def test_gateway_that_excludes_every_honest_node_violates_nothing(strategy, rules_version):
    options = {"strategy": strategy, "rules_version": rules_version}
    scenario = Scenario(seed=0, node_count=25, has_hostile_gateway=True, **options)
    assert run_scenario(scenario).violations == {}
