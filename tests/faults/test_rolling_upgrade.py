"""Upgrades a network of the previous release one process at a time, under recorded load."""

import asyncio
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

import pytest

from tests.system.helpers import CLAUSE, certify_clause, run_command
from venire.client.config import load_client_config
from venire.cluster.chaos.check import check_history
from venire.cluster.chaos.history import Clock
from venire.cluster.chaos.injector import Injector
from venire.cluster.chaos.load import START_DELAY_S, LoadConfig, record_load
from venire.cluster.chaos.public_log import export_logs
from venire.cluster.chaos.report import render_report
from venire.cluster.chaos.trial import Trial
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


def certify_with_both_clients(cluster, release, api_key):
    """At a gateway with a ledger and at a light one, for a tenant with a rate limit."""
    for url in (cluster.gateway_urls[0], cluster.gateway_urls[-1]):
        certify_clause(cluster.config_path, url=url, api_key=api_key)
        options = ["--config", cluster.config_path, "--url", url, "--api-key", api_key]
        output = subprocess.check_output([release, "infer", CLAUSE, *options])
        assert decode_reply(output).status == "certified"


def upgrade_processes(trial, release):
    cluster = trial.cluster
    options = f"--config {cluster.config_path} --operator {cluster.layout.operator_directory}"
    api_key = run_command(f"admin key create limited --requests-per-minute 600 {options}")
    cluster.processes.stop_processes([SERVER_NAME])
    for names in split_chunks(trial.sample_nodes(1.0), 5):
        cluster.stop(*names)
        cluster.start(*names)
        trial.wait_for_recovery()
    for name in (*trial.log_members, *trial.signers, *trial.gateways):
        cluster.stop(name)
        cluster.start(name)
        trial.wait_until_ready()
        asyncio.run(append_invalid_records(cluster))
        trial.wait_for_recovery()
        if name in trial.gateways:
            certify_with_both_clients(cluster, release, api_key)
    assert certify_clause(cluster.config_path).certificate.version == 3
    # This fails unless every signer and gateway runs the new code.
    run_command(f"admin policy upgrade --rules-version 4 {options}")
    assert certify_clause(cluster.config_path).certificate.version == 4
    cluster.remove(*trial.sample_nodes(0.1))
    cluster.wait_until_serving([node.name for node in cluster.add_nodes(5)])


@pytest.mark.timeout(1200)
def test_every_request_is_certified_during_a_rolling_upgrade(tmp_path, request):
    release, cluster = install_release(tmp_path / "release"), LocalCluster(tmp_path / "cluster")
    options = "--nodes 40 --gateways 6 --log etcd --dishonest 0.2 --strategy delay --detach --dir"
    subprocess.run([release, "cluster", "up", *options.split(), cluster.directory], check=True)
    request.addfinalizer(cluster.down)
    load = LoadConfig(
        client=load_client_config(cluster.config_path),
        other_api_keys=(),
        directory=tmp_path / "history",
        clock=Clock(time.time() + START_DELAY_S),
        rate_per_minute=1200,
    )
    trial = Trial(cluster, Injector(cluster, None), load, seed=0, duration_s=0)
    with ThreadPoolExecutor(1) as executor:
        recording = executor.submit(record_load, load, Event())
        try:
            time.sleep(2 * START_DELAY_S)
            upgrade_processes(trial, release)
            auditor_key = cluster.tenants.create_api_key("auditor", is_auditor=True)
            trial.observe_service("rules version 4", 5)
        finally:
            load.end_event.set()
        recording.result()
    export_logs(load.client, load.directory, auditor_key=auditor_key)
    report = check_history(load.directory)
    print(render_report(report))
    assert trial.timeline.failures == []
    assert report.count_violations() == report.counts["timed requests not certified"] == 0
