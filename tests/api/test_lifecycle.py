"""The API and the client while gateways, nodes and signers stop, on a cluster of their own."""

import asyncio
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import msgspec
import pytest
from msgspec.structs import replace

from tests.api.harness import CLAUSE, assert_problem, create_callers, generate_id
from tests.conftest import create_running_cluster
from tests.support.commands import invoke_command
from tests.support.entries import build_pruning_fields
from tests.support.waiting import wait_until
from venire.client import Client
from venire.client.errors import PrunedError
from venire.client.export import export_public_log
from venire.deploy.operator import OperatorDirectory
from venire.protocol.api import Policies
from venire.protocol.authorization import sign_policy, sign_revocation
from venire.protocol.header import Header


@pytest.fixture(scope="module")
def own_cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("lifecycle")
    cluster = create_running_cluster(directory, 5, gateway_count=2, signer_count=3)
    yield cluster
    cluster.down()


@pytest.fixture
def cluster(own_cluster):
    own_cluster.start("gateway-0", "gateway-1")
    own_cluster.wait_until_serving([])
    return own_cluster


@contextmanager
def pause_processes(processes):
    for process in processes:
        os.kill(process.pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for process in processes:
            os.kill(process.pid, signal.SIGCONT)


def assert_client_completes_requests(cluster):
    with Client.from_config(cluster.config_path) as client:
        replies = [client.infer(CLAUSE, deadline_ms=30_000) for _ in range(2)]
    with Client.from_config(cluster.config_path) as client:
        replies += client.infer_many(["Clause."] * 300)
    assert [reply.status for reply in replies] == ["certified"] * 302


def test_operator_entries_apply_once_and_prune_answers(cluster):
    caller, other_caller = create_callers(cluster)
    operator = OperatorDirectory(cluster.layout.operator_directory)
    keys = {
        "network_id": operator.read_genesis().compute_network_id(),
        "operator_secret": operator.read_keys().operator_secret,
    }

    def submit_entry(entry):
        return caller.send_request("POST", "/v1/operator/entries", msgspec.json.encode(entry))

    assert caller.submit_text("pruned").status == 200
    policies = msgspec.json.decode(caller.send_request("GET", "/v1/log/policy").body, type=Policies)
    pruned_round = caller.get_status()["prunable_round"]
    lines = caller.send_request("GET", f"/v1/log/rounds?first={pruned_round}").body.splitlines()
    header = msgspec.convert(msgspec.json.decode(lines[0])["header"], Header)
    policy = replace(policies.latest, sequence=1, **build_pruning_fields(header))
    assert_problem(submit_entry(sign_policy(policy, **keys | {"operator_secret": bytes(32)})), 403)
    skipping_change = sign_policy(replace(policy, sequence=2), **keys)
    assert_problem(submit_entry(skipping_change), 409, "expected 1")
    for entry in [sign_policy(policy, **keys), sign_revocation(bytes(32), **keys)] * 2:
        assert submit_entry(entry).status == 200
    rounds = caller.send_request("GET", f"/v1/log/rounds?first={pruned_round}").body
    assert (rounds.count(b'"change_policy"'), rounds.count(b'"revoke"')) == (1, 1)
    wait_until(
        lambda: all(c.read_reply("pruned").status == 410 for c in (caller, other_caller)),
        timeout_s=60,
    )
    assert_problem(caller.submit_text("pruned"), 410)
    assert_problem(caller.submit_text("pruned", "Another text."), 410)
    with Client.from_config(cluster.config_path) as client, pytest.raises(PrunedError):
        client.get_reply("pruned")


def test_client_fails_over_from_a_paused_gateway(cluster):
    with pause_processes(cluster.list_processes("gateway")[:1]):
        assert_client_completes_requests(cluster)


def test_client_and_export_fail_over_from_a_killed_gateway(cluster, tmp_path):
    cluster.stop("gateway-0", signal_number=signal.SIGKILL)
    assert_client_completes_requests(cluster)
    assert asyncio.run(export_public_log(cluster.gateway_urls, tmp_path)).is_current
    result = invoke_command("status", "--config", str(cluster.config_path))
    assert result.exit_code == 1
    assert f"unreachable  {cluster.gateway_urls[0]}" in result.stdout


def test_stalled_beacon_is_reported_as_unknown_and_stale(cluster, tmp_path):
    caller = create_callers(cluster)[0]
    answer = caller.submit_text("before-stall").body
    with pause_processes(cluster.list_processes("signer")[:2]), ThreadPoolExecutor() as executor:
        unknown_read = executor.submit(caller.read_reply, generate_id())
        arguments = ["export", "--url", cluster.gateway_urls[0], "--output", str(tmp_path)]
        assert "may be stale" in invoke_command(*arguments).stderr
        assert_problem(unknown_read.result(), 503)
        assert_problem(caller.send_request("GET", "/readyz"), 503, "signers")
        assert_problem(caller.submit_text(generate_id()), 503)
        assert caller.send_request("GET", "/healthz").status == 200
        assert caller.read_reply("before-stall").body == answer


def test_terminated_gateway_finishes_admitted_requests(cluster):
    caller, other_caller = create_callers(cluster)
    with ThreadPoolExecutor() as executor:
        with pause_processes(cluster.list_processes("node")):
            admitted = executor.submit(caller.submit_text, "admitted")
            wait_until(lambda: other_caller.read_reply("admitted").status == 202, timeout_s=60)
            os.kill(cluster.list_processes("gateway")[0].pid, signal.SIGTERM)
            wait_until(lambda: caller.send_request("GET", "/readyz").status == 503, timeout_s=60)
            assert_problem(caller.submit_text(generate_id()), 503, "shutting down")
        assert admitted.result().decode_json()["status"] == "certified"
    wait_until(lambda: cluster.list_processes("gateway")[0].pid is None, timeout_s=60)


def test_model_is_not_ready_without_nodes(cluster):
    callers, names = create_callers(cluster), [node.name for node in cluster.list_processes("node")]
    cluster.stop(*names, signal_number=signal.SIGKILL)
    try:
        wait_until(lambda: all(caller.get_status()["model_errors"] for caller in callers))
        for path in ("/v2/health/ready", "/v2/models/venire/ready"):
            response = callers[0].send_request("GET", path)
            assert_problem(response, 503, "too few nodes")
            assert response.decode_json()["ready"] is False
        result = invoke_command("status", "--config", str(cluster.config_path))
        assert (result.exit_code, "too few nodes" in result.stdout) == (1, True)
    finally:
        cluster.start(*names)
        cluster.wait_until_serving(names)
    wait_until(lambda: callers[0].send_request("GET", "/v2/health/ready").status == 200)


def test_request_without_nodes_ends_in_a_verified_refusal(cluster):
    with pause_processes(cluster.list_processes("node")):
        arguments = ["infer", CLAUSE, "--config", str(cluster.config_path), "--deadline-ms", "200"]
        result = invoke_command(*arguments)
    assert result.exit_code == 1
    assert msgspec.json.decode(result.stdout)["certificate"]["type"] == "refusal"
