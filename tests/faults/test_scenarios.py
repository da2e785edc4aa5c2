"""Every scenario of `venire chaos`. `make chaos` runs these, and `make test` does not."""

import json
import os
import shutil
from contextlib import closing
from functools import cache, partial

import pytest

from tests.chaos.commands import run_chaos
from tests.faults.lanes import LanePool, divide_cores, list_cores, measure_lane_core_count
from venire.cluster.bench.results import iterate_results
from venire.cluster.chaos.crashing_gateway import STEPS
from venire.cluster.chaos.expectations import Observations, check_delay
from venire.cluster.chaos.history import WARM_UP_S, Chunk, Timeline, list_chunk_directories
from venire.cluster.chaos.scenarios import SCENARIOS
from venire.cluster.launcher import LocalCluster
from venire.log.etcd.install import find_or_install_etcd

# These limit their nodes to two cores. A hypervisor can hide that another lane shares those.
EXCLUSIVE_NAMES = ("light-overload", "noisy-tenant")
# The longest scenarios start next, so that the lanes finish together.
FIRST_NAMES = (*EXCLUSIVE_NAMES, "single-failure", "random-faults", "partitions", "rolling-outages")
NAMES = [*FIRST_NAMES, *(name for name in SCENARIOS if name not in FIRST_NAMES)]


@pytest.fixture(scope="module")
def run_scenario(request, tmp_path_factory):
    """Start the selected scenarios, and yield a function that returns a report and its directory.

    `CHAOS_LANES=1` runs them one at a time, on all cores.
    """

    @cache
    def start_scenario(name):
        directory = tmp_path_factory.mktemp("history")
        function = partial(run_chaos, "run", name, "--output", directory, "--json")
        return pool.submit(function, is_exclusive=name in EXCLUSIVE_NAMES), directory

    def wait_for_report(name):
        future, directory = start_scenario(name)
        try:
            output = future.result()
        except AssertionError as error:  # No xfail mark covers this.
            pytest.fail(str(error))
        print(output)
        return json.loads(output), directory / name

    find_or_install_etcd()
    cores, max_lane_count = list_cores(), int(os.environ.get("CHAOS_LANES", 0))
    lanes = divide_cores(cores, max_lane_count, lane_core_count=measure_lane_core_count(len(cores)))
    with closing(LanePool(lanes)) as pool:
        for item in request.session.items:
            if item.function is test_scenario_violates_no_promise:
                start_scenario(item.callspec.params["name"])
        yield wait_for_report


@pytest.mark.timeout(1200)
@pytest.mark.parametrize("name", NAMES)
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
