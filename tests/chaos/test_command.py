"""`venire chaos` on real clusters."""

import json
import subprocess
import sys

from click.testing import CliRunner

from venire.cli.main import main
from venire.cluster.launcher import LocalCluster
from venire.gateway.api.tenants import create_api_key

# Each step restarts a gateway, so the suite runs two of the seven.
MAIN_PROGRAM = """
from venire.cli.main import main
from venire.cluster.chaos import crashing_gateway
crashing_gateway.STEPS = ("execute", "settle")
main()
"""


def run_chaos(*arguments):
    command = [sys.executable, "-c", MAIN_PROGRAM, "chaos", *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def test_recorded_history_of_a_running_network_passes(shared_cluster, tmp_path):
    key_path, directory = tmp_path / "other.key", tmp_path / "history"
    api_key = create_api_key(shared_cluster.layout.tenants_path, "chaos")
    key_path.write_text(f"{api_key}\r\n", encoding="utf-8-sig")
    run_chaos(
        *("record", "--config", shared_cluster.config_path, "--other-tenant", key_path),
        *("--rate", 1200, "--duration", 3, "--output", directory),
    )
    report = json.loads(run_chaos("check", directory, "--json"))
    assert not any(report["violations"].values())
    assert report["counts"]["certified"] > 10
    assert report["counts"]["exported logs"] == 3


def test_another_gateway_finishes_the_request_of_a_killed_one(tmp_path):
    arguments = ("gateway-steps", "--nodes", 10, "--rate", 120, "--output", tmp_path, "--json")
    report = json.loads(run_chaos("run", *arguments))
    assert not any(report["violations"].values())
    assert [line.endswith("1 of 1 certified") for line in report["measurements"]] == [True] * 2
    processes = LocalCluster(tmp_path / "gateway-steps/cluster").list_processes()
    assert not any(process.pid for process in processes)


def test_used_output_directory_is_refused(tmp_path):
    (tmp_path / "earlier-run").touch()
    result = CliRunner().invoke(main, ["chaos", "run", "--output", str(tmp_path)])
    assert (result.exit_code, "is not empty" in result.output) == (2, True)
