"""Separate from the users of `shared_cluster`, which would run beside this scenario."""

import json

from tests.chaos.commands import run_chaos
from venire.cluster.launcher import LocalCluster


def test_another_gateway_finishes_the_request_of_a_killed_one(tmp_path):
    arguments = ("gateway-steps", "--nodes", 10, "--rate", 120, "--output", tmp_path, "--json")
    report = json.loads(run_chaos("run", *arguments))
    assert not any(report["violations"].values())
    assert [line.endswith("1 of 1 certified") for line in report["measurements"]] == [True] * 2
    processes = LocalCluster(tmp_path / "gateway-steps/cluster").list_processes()
    assert not any(process.pid for process in processes)
