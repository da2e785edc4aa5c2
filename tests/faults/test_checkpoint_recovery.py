"""Under recorded load, replicas of rules version 4 lose their disks and start from checkpoints."""

import asyncio
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest

from tests.support.waiting import wait_until
from tests.system.helpers import run_command
from venire.client.config import load_client_config
from venire.cluster.chaos.check import check_history
from venire.cluster.chaos.history import Clock
from venire.cluster.chaos.injector import Injector
from venire.cluster.chaos.load import START_DELAY_S, LoadConfig, record_load
from venire.cluster.chaos.public_log import export_logs
from venire.cluster.chaos.report import render_report
from venire.cluster.chaos.trial import Trial
from venire.config import load_config
from venire.gateway.config import GatewayConfig
from venire.ledger.key_shards import encode_position
from venire.ledger.keys import KEY_PREFIX_SIZE_BYTES
from venire.log.client import LogClient
from venire.protocol.entries import Sync, encode_record
from venire.replica.config import KEYS_DIRECTORY_NAME
from venire.replica.keys.database import KeyDatabase


def count_messages(cluster, name, message):
    return cluster.layout.get_log_path(name).read_text().count(message)


async def append_rounds_until_dropped(trial):
    """Signers drop the first rounds at the third checkpoint, after 12,288 rounds."""
    cluster = trial.cluster
    config = load_config(GatewayConfig, cluster.layout.get_config_path("gateway-0"))
    log = LogClient(config.log, config.tls)
    try:
        while not all(
            count_messages(cluster, name, "deleted the rounds") for name in trial.signers
        ):
            # Each record of the embedded log requests a round. This is 400 a second at most.
            appends = (log.append(encode_record(Sync(bytes(32)))) for _ in range(8))
            await asyncio.gather(*appends, asyncio.sleep(0.02))
    finally:
        await log.close()


def falsify_positions(cluster, name):
    """The replica still finds each key bound, but sends shards that no header covers."""
    cluster.stop(name)
    database = KeyDatabase(cluster.layout.get_data_directory(name) / KEYS_DIRECTORY_NAME)
    database.open()
    keys = [key for key, _ in database.read_rows(b"", max_count=10**6)]
    assert len(keys) > 100
    database.put_rows(
        [([key for key in keys if len(key) == KEY_PREFIX_SIZE_BYTES], encode_position(1))]
    )
    database.close()
    cluster.start(name)


def replace_disk(trial, name, expected_message):
    cluster = trial.cluster
    cluster.stop(name, signal_number=signal.SIGKILL)
    shutil.rmtree(cluster.layout.get_data_directory(name))
    cluster.start(name)
    wait_until(lambda: count_messages(cluster, name, expected_message), timeout_s=90)
    assert count_messages(cluster, name, "started from a checkpoint") == 1
    trial.wait_for_recovery()


@pytest.mark.timeout(600)
def test_lost_disks_and_lying_peers_cost_no_answer(start_cluster, tmp_path):
    overrides = ["min_skipped_round_count=4096"]
    cluster = start_cluster(gateway_overrides=overrides, signer_overrides=overrides)
    load = LoadConfig(
        client=load_client_config(cluster.config_path),
        other_api_keys=(),
        directory=tmp_path / "history",
        clock=Clock(time.time() + START_DELAY_S),
        rate_per_minute=1200,
    )
    trial = Trial(cluster, Injector(cluster, None), load, seed=0, duration_s=0)
    trial.operators = trial.replicas  # The embedded log has no readiness probe.
    options = f"--config {cluster.config_path} --operator {cluster.layout.operator_directory}"
    with ThreadPoolExecutor(1) as executor:
        recording = executor.submit(record_load, load, Event())
        try:
            time.sleep(2 * START_DELAY_S)
            run_command(f"admin policy upgrade --rules-version 4 {options}")
            asyncio.run(append_rounds_until_dropped(trial))
            for name in trial.signers[1:3]:
                falsify_positions(cluster, name)
                trial.wait_until_ready()
            replace_disk(trial, "signer-0", "started from a checkpoint")
            for name in trial.gateways[:2]:
                replace_disk(trial, name, "the backfill is complete")
            auditor_key = cluster.tenants.create_api_key("auditor", is_auditor=True)
        finally:
            load.end_event.set()
        recording.result()
    export_logs(load.client, load.directory, auditor_key=auditor_key)
    report = check_history(load.directory)
    print(render_report(report))
    assert trial.timeline.failures == []
    assert report.count_violations() == 0
