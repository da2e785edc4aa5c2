"""`venire chaos` on real clusters."""

import json

from click.testing import CliRunner

from tests.chaos.commands import run_chaos
from venire.cli.main import main


def test_recorded_history_of_a_running_network_passes(shared_cluster, tmp_path):
    key_path, directory = tmp_path / "other.key", tmp_path / "history"
    api_key = shared_cluster.tenants.create_api_key("chaos")
    key_path.write_text(f"{api_key}\r\n", encoding="utf-8-sig")
    run_chaos(
        *("record", "--config", shared_cluster.config_path, "--other-tenant", key_path),
        *("--rate", 1200, "--duration", 3, "--output", directory),
    )
    report = json.loads(run_chaos("check", directory, "--json"))
    assert not any(report["violations"].values())
    assert report["counts"]["certified"] > 10
    assert report["counts"]["exported logs"] == 3


def test_used_output_directory_is_refused(tmp_path):
    (tmp_path / "earlier-run").touch()
    result = CliRunner().invoke(main, ["chaos", "run", "--output", str(tmp_path)])
    assert (result.exit_code, "is not empty" in result.output) == (2, True)
