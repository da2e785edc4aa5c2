"""Every scenario of `venire chaos`. `make chaos` runs these, and `make test` does not."""

import json

import pytest

from tests.chaos.commands import run_chaos
from venire.cluster.chaos.crashing_gateway import STEPS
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
