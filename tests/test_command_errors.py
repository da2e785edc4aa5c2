"""Typical mistakes end with a message that names the cause, and without a traceback."""

import json
from pathlib import Path

import click
import pytest

from tests.support.commands import invoke_command
from tests.system.helpers import finish_command, start_command
from venire.cli.main import main
from venire.cluster.launcher import LocalCluster


@pytest.fixture(scope="module")
def stopped_cluster(tmp_path_factory):
    cluster = LocalCluster(tmp_path_factory.mktemp("stopped"))
    cluster.create(2, gateway_count=1, signer_count=1)
    yield cluster
    cluster.down()


@pytest.fixture
def create_input_files(stopped_cluster, monkeypatch):
    monkeypatch.chdir(stopped_cluster.directory)
    Path("binary").write_bytes(b'{"\xff": 1}')
    config = json.loads(stopped_cluster.config_path.read_bytes())
    config["gateway_urls"] = [url.removeprefix("http://") for url in config["gateway_urls"]]
    Path("no-scheme.json").write_text(json.dumps(config))


def iterate_command_paths(command, path=()):
    yield path
    if isinstance(command, click.Group):
        for name in command.list_commands(None):
            yield from iterate_command_paths(command.get_command(None, name), (*path, name))


def test_every_command_has_help():
    for path in iterate_command_paths(main):
        assert invoke_command(*path, "--help").stdout.startswith("Usage:"), path


@pytest.mark.usefixtures("create_input_files")
@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        ("status --config cluster.json --ca binary", "cannot load CA certificate binary"),
        ("cluster up --dir new --nodes 2 --log-members 5", "without --log etcd"),
        ("verify binary --genesis genesis.json --min-confidence 0.5", "without --write-report"),
        ("bench --rate nan", "not a finite number"),
        ("node --dir node --cpu-limit nan", "not a finite number"),
        ("admin dkg confirm --ceremony ceremony --keys binary", "binary is invalid"),
        ("gateway --config gateway-0.toml --set node_listen_address=7006", "host:port"),
        (
            "signer --config signer-0.toml --set peers=[{role='signer',name='a',address='a'}]",
            "host:port",
        ),
        ("cluster join --dir new --nodes 1 --config cluster.json --invites binary", "venire1-"),
        ("cluster join --dir new --nodes 1 --config no-scheme.json --operator operator", "https:"),
    ],
)
def test_mistake_is_reported_before_anything_starts(arguments, cause):
    result = invoke_command(*arguments.split())
    assert result.exit_code != 0
    assert cause in result.stderr
    assert not Path("new").exists()


@pytest.mark.usefixtures("create_input_files")
def test_relay_reports_a_missing_key_without_a_traceback():
    process = start_command("gateway --config gateway-0.toml --set tls.key_path=missing")
    output = finish_command(process, expected_exit_code=1)
    assert "Error in the relay process: cannot load certificate" in output
    assert "Traceback" not in output
