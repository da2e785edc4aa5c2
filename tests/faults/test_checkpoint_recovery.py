"""Replicas of rules version 4 lose their disks, start from checkpoints, and prune their rounds."""

import asyncio
import shutil
import signal
import socket
from contextlib import closing

import pytest

from tests.api.harness import Caller
from tests.faults.recording import check_trial, record_trial
from tests.faults.rounds import append_rounds_until_deleted, count_messages
from tests.support.waiting import wait_until
from tests.system.helpers import certify_clause, export_verifier, fetch_reply, run_command
from venire.client.public_log import read_manifest
from venire.cluster.chaos.public_log import collect_bound_keys, list_log_directories
from venire.ledger.key_shards import encode_position
from venire.ledger.keys import KEY_PREFIX_SIZE_BYTES
from venire.ledger.ledger import Ledger
from venire.ledger.rocks import RocksStore
from venire.protocol.policy import decode_genesis
from venire.replica.config import KEYS_DIRECTORY_NAME, STORE_DIRECTORY_NAME
from venire.replica.keys.database import KeyDatabase

CHECKPOINT_MESSAGE = "started from a checkpoint"


def wait_for_message(cluster, name, message, earlier_count=0):
    wait_until(lambda: count_messages(cluster, name, message) > earlier_count, timeout_s=90)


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


def delete_disk(cluster, name):
    cluster.stop(name, signal_number=signal.SIGKILL)
    shutil.rmtree(cluster.layout.get_data_directory(name))


def recover_signer_among_liars(trial, name, liar_names):
    """It first reaches only the liars, and is killed while it fetches the key set from them."""
    cluster = trial.cluster
    config_path = cluster.layout.get_config_path(name)
    config_text = config_path.read_text()
    delete_disk(cluster, name)
    with socket.socket() as refusing_socket:
        refusing_socket.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{refusing_socket.getsockname()[1]}"
        overrides = ", ".join(
            f'{{role = "{peer.partition("-")[0]}", name = "{peer}", address = "{address}"}}'
            for peer in trial.replicas
            if peer not in (name, *liar_names)
        )
        config_path.write_text(config_text.replace("peers = []", f"peers = [{overrides}]"))
        cluster.start(name)
        wait_for_message(cluster, name, "rejected shards of the key set", len(liar_names) - 1)
        cluster.stop(name, signal_number=signal.SIGKILL)
    assert count_messages(cluster, name, CHECKPOINT_MESSAGE) == 0
    config_path.write_text(config_text)
    cluster.start(name)
    wait_for_message(cluster, name, CHECKPOINT_MESSAGE)
    assert count_messages(cluster, name, CHECKPOINT_MESSAGE) == 1
    trial.wait_for_recovery()


def recover_archive(trial, name, *, crashes):
    cluster = trial.cluster
    delete_disk(cluster, name)
    cluster.start(name)
    if crashes:
        wait_for_message(cluster, name, '"backfilling"')
        cluster.stop(name, signal_number=signal.SIGKILL)
        cluster.start(name)
    wait_for_message(cluster, name, "the backfill is complete")
    assert count_messages(cluster, name, CHECKPOINT_MESSAGE) == 1
    trial.wait_for_recovery()


def assert_three_copies(trial):
    """Each archive's own store holds the text and output of each bound, unerased request."""
    cluster, answer_counts = trial.cluster, set()
    request_keys = collect_bound_keys(list_log_directories(trial.load.directory)[0])
    genesis = decode_genesis(trial.load.client.genesis_path.read_bytes())
    cluster.stop(*trial.gateways)
    for name in trial.gateways:
        directory = cluster.layout.get_data_directory(name) / STORE_DIRECTORY_NAME
        with closing(RocksStore(directory)) as store:
            ledger, answer_count = Ledger(genesis, store), 0
            assert ledger.history_start.round == 0 and not ledger.tables.payload_gaps.list_keys()
            for state in map(ledger.requests.get_state, request_keys):
                is_erased = ledger.get_erased_mask(state.accept_position) >> state.accept_index & 1
                if getattr(state, "settle_position", None) and not is_erased:
                    assert ledger.tables.payloads.get(state.accept_position)
                    assert ledger.tables.payloads.get(state.settle_position)
                    assert not ledger.get_erased_mask(state.settle_position) >> state.leaf_index & 1
                    answer_count += 1
            answer_counts.add(answer_count)
    assert len(trial.gateways) == 3 and len(answer_counts) == 1 and min(answer_counts) > 100
    cluster.start(*trial.gateways)
    trial.wait_until_ready()


def check_pruning(trial, old_reply, options, directory):
    cluster, config_path = trial.cluster, trial.cluster.config_path
    callers = [Caller(url, cluster.api_key) for url in cluster.gateway_urls]

    def read_request_counts():
        report = wait_until(
            lambda: callers[0].send_request("GET", "/v1/usage").decode_json().get("usage")
        )
        return [row["request_count"] for row in report]

    request_counts = read_request_counts()
    run_command(f"admin policy prune --older-than 0s {options}")
    asyncio.run(append_rounds_until_deleted(cluster, trial.gateways))
    # One archive is restored from a backup, and another backfills.
    backup_options = (
        f"{directory / 'backup'} --config {cluster.layout.get_config_path('gateway-1')}"
    )
    run_command(f"admin backup gateway {backup_options}")
    for name in ("gateway-0", "gateway-1"):
        delete_disk(cluster, name)
    run_command(f"admin restore gateway {backup_options}")
    cluster.start("gateway-0", "gateway-1")
    wait_for_message(cluster, "gateway-0", "the backfill is complete", 1)
    assert count_messages(cluster, "gateway-1", "fetching the key set") == 1
    trial.wait_until_ready()
    cluster.stop("gateway-2")
    for caller in callers[:2]:
        wait_until(lambda caller=caller: caller.read_reply("never").status == 404)
        assert caller.read_reply(old_reply.request_id).status == 410
        assert caller.submit_text(old_reply.request_id).status == 410
    assert read_request_counts() == request_counts
    new_reply = certify_clause(config_path)
    assert fetch_reply(config_path, new_reply.request_id) == new_reply
    verifier = export_verifier(config_path, directory / "log")
    for reply in (old_reply, new_reply):
        verifier.verify_reply(reply)
    assert read_manifest(directory / "log").checkpoint_round >= 12_288
    audit_options = f"--genesis {trial.load.client.genesis_path} --state {directory / 'state'}"
    assert "The audit passed" in run_command(
        f"audit {directory / 'log'} {audit_options} --processes 2"
    )
    # These read the round of the tenants' latest change, and search the rounds by their times.
    assert "auditor" in run_command(f"admin key list {options}")
    run_command(f"admin policy prune --older-than 1d {options}")


@pytest.mark.timeout(600)
def test_lost_disks_lying_peers_and_pruning_cost_no_answer(start_cluster, tmp_path):
    overrides = ["min_skipped_round_count=4096"]
    cluster = start_cluster(
        rules_version=3, gateway_overrides=overrides, signer_overrides=overrides
    )
    options = f"--config {cluster.config_path} --operator {cluster.layout.operator_directory}"
    old_reply = certify_clause(cluster.config_path)
    with record_trial(cluster, tmp_path / "history") as trial:
        trial.operators = trial.replicas  # The embedded log has no readiness probe.
        run_command(f"admin policy upgrade {options}")
        auditor_key = cluster.tenants.create_api_key("auditor", is_auditor=True)
        asyncio.run(append_rounds_until_deleted(cluster, trial.signers))
        for name in (liar_names := trial.signers[1:3]):
            falsify_positions(cluster, name)
            trial.wait_until_ready()
        recover_signer_among_liars(trial, "signer-0", liar_names)
        for name in trial.gateways[:2]:
            recover_archive(trial, name, crashes=name == trial.gateways[0])
    check_trial(trial, auditor_key)
    assert_three_copies(trial)
    check_pruning(trial, old_reply, options, tmp_path)
