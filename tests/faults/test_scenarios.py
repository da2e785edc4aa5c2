"""Every scenario of `venire chaos`. `make chaos` runs these, and `make test` does not."""

import json

import pytest

from tests.chaos.commands import run_chaos
from venire.cluster.chaos.crashing_gateway import STEPS
from venire.cluster.chaos.scenarios import SCENARIOS
from venire.cluster.launcher import LocalCluster


def is_expected_failure(scenario_name, checker_name, text):
    """See "Results" in docs/fault-tests.md. Every safety checker must still pass."""
    return scenario_name == "light-overload" and (
        checker_name == "overload recovery"
        or (checker_name == "service" and "beside clauses" in text)
        or (
            checker_name == "recovery"
            and text.startswith(("clauses were admitted", "from 5 s after the overload"))
        )
    )


@pytest.mark.timeout(1200)
@pytest.mark.parametrize("name", SCENARIOS)
def test_scenario_violates_no_promise(tmp_path, name):
    statuses = (0, 1) if name == "light-overload" else (0,)
    output = run_chaos("run", name, "--output", tmp_path, "--json", expected_statuses=statuses)
    report = json.loads(output)
    violations = [(key, text) for key, texts in report["violations"].items() for text in texts]
    assert [item for item in violations if not is_expected_failure(name, *item)] == []
    assert {"durability", "key privacy", "sanctions", "recovery"} <= report["violations"].keys()
    assert report["counts"]["certified"] > 0
    if name == "gateway-steps":
        assert len(report["measurements"]) == len(STEPS) == 7
    processes = LocalCluster(tmp_path / name / "cluster").list_processes()
    assert not any(process.pid for process in processes)
    if violations:
        pytest.xfail(f"12 gateways miss the overload limits: {violations}")
