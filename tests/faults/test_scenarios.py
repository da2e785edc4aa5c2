"""Every scenario of `venire chaos`. `make chaos` runs these, and `make test` does not."""

import json

import pytest

from tests.chaos.commands import run_chaos
from venire.cluster.bench.results import iterate_results
from venire.cluster.chaos.crashing_gateway import STEPS
from venire.cluster.chaos.expectations import Observations, check_delay
from venire.cluster.chaos.history import WARM_UP_S, Chunk, Timeline, list_chunk_directories
from venire.cluster.chaos.scenarios import SCENARIOS
from venire.cluster.launcher import LocalCluster


@pytest.mark.timeout(1200)
@pytest.mark.parametrize("name", SCENARIOS)
def test_scenario_violates_no_promise(tmp_path, name):
    report = json.loads(run_chaos("run", name, "--output", tmp_path, "--json"))
    assert [text for texts in report["violations"].values() for text in texts] == []
    assert {"durability", "key privacy", "sanctions", "recovery"} <= report["violations"].keys()
    assert report["counts"]["certified"] > 0
    if name == "gateway-steps":
        assert len(report["measurements"]) == len(STEPS) == 7
    processes = LocalCluster(tmp_path / name / "cluster").list_processes()
    assert not any(process.pid for process in processes)


@pytest.mark.xfail(
    raises=AssertionError,
    strict=False,
    reason="The slowest request exceeds the bound in some runs. Virtual time does not show it.",
)
@pytest.mark.timeout(1200)
def test_noisy_tenant_delays_no_request_of_another_tenant_beyond_the_bound(tmp_path):
    run_chaos("run", "noisy-tenant", "--output", tmp_path)
    directory = tmp_path / "noisy-tenant"
    (timeline,) = iterate_results([directory], Timeline)
    chunks = iterate_results(list_chunk_directories(directory), Chunk)
    observed = Observations([], [item for chunk in chunks for item in chunk.operations], [])
    first, second = (window for window in timeline.expectations if window.kind == "isolation")
    for window in (first, second):
        verdict = check_delay(observed, window, baseline_end_s=WARM_UP_S)
        assert verdict.is_met, verdict.measurement
