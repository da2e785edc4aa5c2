from functools import partial
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from tests.gateway.test_tenant_directory import start_network
from tests.simulation.checks import ShareMonitor
from tests.simulation.storage import LOG_NAME, DiskStore
from venire.ledger.history import SIGNATURE_LAG_ROUND_COUNT
from venire.protocol.entries import Sync, encode_record
from venire.replica.messages import Share, Status


@pytest.mark.parametrize("damage", ["truncated", "rewritten"])
def test_signer_halts_if_the_log_contradicts_its_store(cluster, damage):
    monitor, log, signers = ShareMonitor(cluster), cluster.log, cluster.list_machines("signer")
    record_count = len(log.records)
    cluster.loop.run_for(2)
    for machine in cluster.list_machines("gateway", "signer"):
        machine.process.crash()
    cluster.loop.run_for(0.1)
    rewritten = [replace(record, data=b"other") for record in log.records[record_count:]]
    log.records[record_count:] = rewritten if damage == "rewritten" else []
    shares = [cluster.loop.record_messages(Share, machine.name) for machine in signers]
    for machine in signers:
        cluster.start_machine(machine)
    cluster.loop.run_for(5)
    assert ["LogContradictionError" in error for error in cluster.loop.errors] == [True] * 5
    assert not any(shares) and not monitor.violations
    cluster.loop.errors.clear()


@pytest.mark.parametrize("peer_names", [[LOG_NAME], ["signer-1", "signer-2", "signer-3"]])
def test_signer_with_an_empty_disk_signs_only_after_it_is_current(cluster, peer_names):
    machine = cluster.machines["signer-0"]
    machine.process.crash()
    machine.store = DiskStore()
    links = [(name, machine.name) for name in peer_names]
    cluster.loop.block_links(links)
    shares = cluster.loop.record_messages(Share, machine.name)
    cluster.start_machine(machine)
    cluster.loop.run_for(3)
    assert shares == []
    cluster.loop.unblock_links(links)
    assert cluster.loop.run_until(lambda: shares, timeout_s=5)


def test_signer_stops_at_a_record_of_an_older_log_member_under_version_4():
    with start_network() as (cluster, _):
        cluster.log.append_record(encode_record(Sync(bytes(32))))
        cluster.log.records[-1] = record = replace(cluster.log.records[-1], is_deferred=None)
        cluster.loop.run_for(1)
        assert ["at every log member" in error for error in cluster.loop.errors] == [True] * 5
        assert cluster.read_header().log_position < record.position
        cluster.loop.errors.clear()


def test_three_signers_alone_sign_a_backlog_longer_than_the_signature_lag(cluster):
    round_count = 2 * SIGNATURE_LAG_ROUND_COUNT
    target_round = cluster.read_signed_round("signer-0") + round_count
    for machine in cluster.list_machines("gateway", "signer"):
        machine.process.crash()
    for _ in range(round_count):
        cluster.log.append_record(encode_record(Sync(bytes(32))))
    for machine in cluster.list_machines("signer")[:3]:
        machine.run_program = partial(machine.run_program, trust_data=True)
        cluster.start_machine(machine)
    assert cluster.loop.run_until(
        lambda: cluster.read_signed_round("signer-0") >= target_round, timeout_s=5
    )


def test_power_loss_at_each_operation_never_yields_two_headers(cluster, clients):
    monitor, signers = ShareMonitor(cluster), cluster.list_machines("signer")
    for operation_count in range(20):
        for machine in signers:
            machine.process.remaining_operation_count = operation_count
        clients.start_operation(cluster.machines["gateway-0"], str(operation_count), "text")
        cluster.loop.run_for(0.3)
        for machine in signers:
            assert not machine.process.is_alive
            machine.store = machine.store.copy(lost_write_count=len(machine.store.undo_batches))
            cluster.start_machine(machine)
        assert clients.wait_for_service(timeout_s=10)
    assert not monitor.violations


def test_wall_clock_jump_of_every_running_signer_does_not_move_log_time(cluster):
    start_ms = cluster.read_header().time_ms
    for machine in cluster.list_machines("signer"):
        machine.process.wall_clock_error_s = 86_400
    cluster.loop.run_for(3)
    assert cluster.read_header().time_ms - start_ms == pytest.approx(3_000, abs=1_000)


def test_log_time_advances_after_all_signers_restart_with_slow_clocks(cluster):
    start_ms = cluster.read_header().time_ms
    for machine in cluster.list_machines("signer"):
        machine.process.crash()
        machine.wall_clock_error_s = -86_400
        cluster.start_machine(machine)
    cluster.loop.run_for(3)
    assert cluster.read_header().time_ms - start_ms == pytest.approx(3_000, abs=1_000)


def restart_signer(cluster, machine, *, wall_clock_error_s):
    machine.process.crash()
    machine.wall_clock_error_s = wall_clock_error_s
    cluster.start_machine(machine)


def test_wrong_clocks_at_successive_starts_do_not_move_log_time(cluster):
    start_ms, signers = cluster.read_header().time_ms, cluster.list_machines("signer")
    for machine in signers[:3]:
        restart_signer(cluster, machine, wall_clock_error_s=100 * 86_400)
        cluster.loop.run_for(5)
        machine.process.wall_clock_error_s = 0
    for machine in signers[3:]:
        machine.process.crash()
    cluster.loop.run_for(3)
    assert cluster.read_header().time_ms - start_ms == pytest.approx(18_000, abs=1_000)


def test_logged_readings_confirm_a_clock_when_peers_report_none(cluster):
    start_ms, signers = cluster.read_header().time_ms, cluster.list_machines("signer")
    cluster.loop.intercept_messages(Status, lambda *link: [replace(link[-1], clock_ms=0)])
    for machine in signers[3:]:
        machine.process.crash()
    signers[0].run_program = partial(signers[0].run_program, trust_data=True)
    restart_signer(cluster, signers[0], wall_clock_error_s=0)
    cluster.loop.run_for(3)
    assert cluster.read_header().time_ms - start_ms == pytest.approx(3_000, abs=1_000)


def test_signers_that_lose_their_stores_sign_no_second_header_of_a_forked_log(cluster):
    replicas = cluster.list_machines("gateway", "signer")
    for machine in replicas:
        machine.process.crash()
    cluster.loop.run_for(0.1)
    cluster.log.records.clear()
    shares = cluster.loop.record_messages(Share, "signer-0")
    for machine in replicas:
        machine.store = DiskStore()
        cluster.start_machine(machine)
    cluster.loop.run_for(3)
    assert shares == []
    assert cluster.loop.errors
    assert all("LogContradictionError" in error for error in cluster.loop.errors)
    cluster.loop.errors.clear()


def test_signer_with_a_backlog_syncs_off_its_loop_and_shares_only_synced_rounds(cluster, clients):
    def start_slow_sync(store):
        return store._sync_batches(list(store.undo_batches), duration_s=0.05)

    monitor = ShareMonitor(cluster)
    with patch.object(DiskStore, "start_sync", autospec=True, side_effect=start_slow_sync) as sync:
        for index in range(200):
            cluster.log.append_record(encode_record(Sync(index.to_bytes(32))))
        assert clients.wait_for_service(timeout_s=10)
    assert 0 < sync.call_count < 200 and not monitor.violations
