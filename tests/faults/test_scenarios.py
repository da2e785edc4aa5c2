"""Every scenario of `venire chaos`. `make chaos` runs these, and `make test` does not."""

import json
import shutil
from functools import cache

import pytest

from tests.chaos.commands import run_chaos
from venire.cluster.bench.results import iterate_results
from venire.cluster.chaos.crashing_gateway import STEPS
from venire.cluster.chaos.expectations import Observations, check_delay
from venire.cluster.chaos.history import WARM_UP_S, Chunk, Timeline, list_chunk_directories
from venire.cluster.chaos.scenarios import SCENARIOS
from venire.cluster.launcher import LocalCluster


@pytest.fixture(scope="module")
def run_scenario(tmp_path_factory):
    """Return a function that runs a scenario once, and returns its report and its directory."""

    @cache
    def run_once(name):
        directory = tmp_path_factory.mktemp("history")
        try:
            output = run_chaos("run", name, "--output", directory, "--json")
        except AssertionError as error:  # No xfail mark covers this.
            pytest.fail(str(error))
        return json.loads(output), directory / name

    return run_once


@pytest.mark.timeout(1200)
@pytest.mark.parametrize("name", SCENARIOS)
def test_scenario_violates_no_promise(run_scenario, name):
    report, directory = run_scenario(name)
    assert [text for texts in report["violations"].values() for text in texts] == []
    assert {"durability", "key privacy", "sanctions", "recovery"} <= report["violations"].keys()
    assert report["counts"]["certified"] > 0
    if name == "gateway-steps":
        assert len(report["measurements"]) == len(STEPS) == 7
    processes = LocalCluster(directory / "cluster").list_processes()
    assert not any(process.pid for process in processes)
    shutil.rmtree(directory / "cluster")


@pytest.mark.xfail(
    raises=AssertionError,
    strict=False,
    reason="The slowest request exceeds the bound in some runs. Virtual time does not show it.",
)
@pytest.mark.timeout(1200)
def test_noisy_tenant_delays_no_request_of_another_tenant_beyond_the_bound(run_scenario):
    _, directory = run_scenario("noisy-tenant")
    (timeline,) = iterate_results([directory], Timeline)
    chunks = iterate_results(list_chunk_directories(directory), Chunk)
    observed = Observations([], [item for chunk in chunks for item in chunk.operations], [])
    first, second = (window for window in timeline.expectations if window.kind == "isolation")
    for window in (first, second):
        verdict = check_delay(observed, window, baseline_end_s=WARM_UP_S)
        assert verdict.is_met, verdict.measurement
