"""Upgrades a network of the previous release one process at a time, under recorded load."""

import asyncio
import subprocess
import sys
from pathlib import Path

import pytest

from tests.api.harness import Caller
from tests.faults.recording import check_trial, record_trial
from tests.support.waiting import wait_until, wait_until_async
from tests.system.helpers import CLAUSE, certify_clause, fetch_status, run_command
from venire.cluster.fork_client import SERVER_NAME
from venire.cluster.launcher import LocalCluster
from venire.config import load_config
from venire.gateway.config import GatewayConfig
from venire.log.client import LogClient
from venire.protocol.certificate import decode_reply
from venire.protocol.entries import ChangeTenants, encode_record
from venire.runtime import split_chunks

RELEASE_COMMIT = "718f967"


def install_release(directory):
    directory.mkdir()
    archive = subprocess.check_output(
        ["git", "archive", RELEASE_COMMIT], cwd=Path(__file__).parents[2]
    )
    subprocess.run(["tar", "-x"], input=archive, cwd=directory, check=True)
    subprocess.run(["make", "install", f"PYTHON={sys.executable}"], cwd=directory, check=True)
    return directory / ".venv/bin/venire"


async def append_invalid_records(cluster):
    """A replica that hashes one differently from the other release halts, which fails the trial."""
    config = load_config(GatewayConfig, cluster.layout.get_config_path("gateway-0"))
    entry = ChangeTenants(previous_hash=bytes(32), value=b"", signature=bytes(64))
    log = LogClient(config.log, config.tls)
    try:
        await log.append(encode_record(entry))
        await log.append(encode_record(entry).replace(b"change_tenants", b"change_unknown"))
    finally:
        await log.close()


async def count_upgraded_log_members(cluster):
    """`policy upgrade` needs a gateway that reports no error of any."""
    config = load_config(GatewayConfig, cluster.layout.get_config_path("gateway-0"))
    log, expected_errors = (
        LogClient(config.log, config.tls),
        {None, "supports only rules version 3"},
    )
    try:
        await log.get_end_position()
        await wait_until_async(lambda: set(log.find_member_errors().values()) <= expected_errors)
        return list(log.find_member_errors().values()).count(None)
    finally:
        await log.close()


def certify_with_both_clients(cluster, release, api_key):
    """At a gateway with a ledger and at a light one, for a tenant with a rate limit."""
    for url in (cluster.gateway_urls[0], cluster.gateway_urls[-1]):
        certify_clause(cluster.config_path, url=url, api_key=api_key)
        options = ["--config", cluster.config_path, "--url", url, "--api-key", api_key]
        output = subprocess.check_output([release, "infer", CLAUSE, *options])
        assert decode_reply(output).status == "certified"


def delete_requests(trial, api_key, upgraded_name):
    """Return the number of tombstones. Only a gateway of the release can still bind one."""
    cluster, tombstone_count = trial.cluster, 0
    upgraded_index = trial.gateways.index(upgraded_name)
    for index in (0, 2):  # The first and the last gateway with a ledger.
        caller, request_id = (
            Caller(cluster.gateway_urls[index], api_key),
            f"{upgraded_name}-{index}",
        )
        response = caller.erase_request(request_id)
        if index <= upgraded_index:
            assert response.status == 503 and b"venire admin policy upgrade" in response.body
        else:
            assert response.status == 204
            assert Caller(cluster.gateway_urls[0], api_key).submit_text(request_id).status == 410
            tombstone_count += 1
    return tombstone_count


def submit_and_delete(cluster, api_key, request_id):
    """A gateway that restarts next could not count the request if its payload were gone."""
    assert Caller(cluster.gateway_urls[-1], api_key).submit_text(request_id).status == 200
    caller = Caller(cluster.gateway_urls[0], api_key)
    wait_until(lambda: caller.erase_request(request_id).status == 204)
    assert caller.read_reply(request_id).status == 410


def assert_old_nodes_are_idle_members(cluster, names):
    for name in names:
        wait_until(lambda name=name: cluster.processes.get_pid(name) is None)
        assert "upgrade venire, and start the node again" in cluster.layout.format_log_tail(name)
    status = fetch_status(cluster.config_path)
    assert (status.member_count, status.eviction_count) == (40, 0)


def upgrade_processes(trial, release):
    """Return the number of tombstones. Five nodes upgrade only after the rules."""
    cluster, tombstone_count = trial.cluster, 0
    options = f"--config {cluster.config_path} --operator {cluster.layout.operator_directory}"
    api_key = run_command(f"admin key create limited --requests-per-minute 600 {options}")
    cluster.processes.stop_processes([SERVER_NAME])
    node_names = trial.sample_nodes(1.0)
    old_names = node_names[:5]
    for names in split_chunks(node_names[5:], 5):
        cluster.stop(*names)
        cluster.start(*names)
        trial.wait_for_recovery()
    for name in (*trial.log_members, *trial.signers, *trial.gateways):
        cluster.stop(name)
        cluster.start(name)
        trial.wait_until_ready()
        asyncio.run(append_invalid_records(cluster))
        trial.wait_for_recovery()
        if name in trial.log_members:
            upgraded_count = asyncio.run(count_upgraded_log_members(cluster))
            assert upgraded_count == trial.log_members.index(name) + 1
        if name in trial.gateways:
            certify_with_both_clients(cluster, release, api_key)
            tombstone_count += delete_requests(trial, api_key, name)
        if name == trial.gateways[0]:
            submit_and_delete(cluster, api_key, "mixed")
    assert_old_nodes_are_idle_members(cluster, old_names)
    assert certify_clause(cluster.config_path).certificate.version == 3
    run_command(f"admin erase limited {options}", expected_error="venire admin policy upgrade")
    # This fails unless every signer and gateway runs the new code.
    run_command(f"admin policy upgrade {options}")
    assert certify_clause(cluster.config_path).certificate.version == 4
    run_command(f"admin erase limited {options}")
    assert_old_nodes_are_idle_members(cluster, old_names)
    cluster.start(*old_names)
    cluster.wait_until_serving(old_names)
    cluster.remove(*trial.sample_nodes(0.1))
    cluster.wait_until_serving([node.name for node in cluster.add_nodes(5)])
    return tombstone_count


def assert_every_request_is_billed(cluster, auditor_key, tombstone_count):
    status = wait_until(
        lambda: not (item := fetch_status(cluster.config_path)).pending_count and item
    )
    for url in cluster.gateway_urls:
        rows = Caller(url, auditor_key).send_request("GET", "/v1/usage").decode_json()["usage"]
        billed_count = sum(row["request_count"] for row in rows)
        assert billed_count == status.certified_count + status.refused_count - tombstone_count


@pytest.mark.timeout(1200)
def test_every_request_is_certified_during_a_rolling_upgrade(tmp_path, request):
    release, cluster = install_release(tmp_path / "release"), LocalCluster(tmp_path / "cluster")
    options = "--nodes 40 --gateways 6 --log etcd --dishonest 0.2 --strategy delay --detach --dir"
    subprocess.run([release, "cluster", "up", *options.split(), cluster.directory], check=True)
    request.addfinalizer(cluster.down)
    with record_trial(cluster, tmp_path / "history") as trial:
        tombstone_count = upgrade_processes(trial, release)
        auditor_key = cluster.tenants.create_api_key("auditor", is_auditor=True)
        trial.observe_service("rules version 4", 5)
    assert check_trial(trial, auditor_key).counts["timed requests not certified"] == 0
    assert_every_request_is_billed(cluster, auditor_key, tombstone_count)
