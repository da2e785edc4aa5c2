"""The client's commands against a running cluster."""

import json

import pytest

from tests.support.commands import invoke_command


def test_inferred_answer_verifies_against_another_gateways_export(shared_cluster, tmp_path):
    urls, genesis_options = shared_cluster.gateway_urls, ["--genesis", shared_cluster.genesis_path]
    environment = {"VENIRE_API_KEY": shared_cluster.api_key}
    answer = invoke_command(
        "infer", "-", "--url", urls[0], *genesis_options, input="Clause é.", env=environment
    ).stdout
    assert json.loads(answer)["text"] == "Clause é."
    result = invoke_command("export", "--url", urls[1], "--output", tmp_path)
    assert (result.exit_code, result.stderr) == (0, "")
    result = invoke_command("verify", "-", "--log", tmp_path, *genesis_options, input=answer)
    assert (result.exit_code, result.stdout.splitlines()[-1]) == (0, "Verified 1 of 1 replies.")


def test_status_lists_every_gateway(shared_cluster):
    result = invoke_command("status", "--config", shared_cluster.config_path)
    assert (result.exit_code, result.stdout.count("  ready, ")) == (0, 3)
    result = invoke_command("status", "--config", shared_cluster.config_path, "--json")
    assert list(json.loads(result.stdout)) == shared_cluster.gateway_urls


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        (["--api-key", "secret"], "must have the form venire_"),
        (["--api-key", f"venire_{'0' * 32}_00"], "HTTP 401"),
        (["--url", "localhost"], "must have the form https://"),
        (["--request-id", ""], "must not be empty"),
    ],
)
def test_invalid_option_is_reported_with_its_cause(shared_cluster, options, cause):
    result = invoke_command("infer", "Clause.", "--config", shared_cluster.config_path, *options)
    assert result.exit_code == 1
    assert cause in result.stderr


@pytest.mark.parametrize(
    ("data", "cause"), [(b"caf\xe9", "not UTF-8"), (bytes(200_000), "more than 65536")], ids=len
)
def test_invalid_standard_input_is_reported_with_its_cause(shared_cluster, data, cause):
    result = invoke_command("infer", "-", "--config", shared_cluster.config_path, input=data)
    assert result.exit_code == 1
    assert cause in result.stderr
