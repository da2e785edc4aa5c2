"""A restarted signer cannot tell whether its disk is current."""

import shutil

import pytest
from msgspec.structs import replace

from tests.simulation.checks import ShareMonitor
from tests.simulation.storage import DiskStore
from venire.replica.messages import Share, Status


def crash_machines(cluster, machines):
    for machine in machines:
        machine.process.crash()
    cluster.loop.run_for(0.1)


def test_signer_restored_from_a_snapshot_signs_no_second_version_of_a_round(cluster, tmp_path):
    signers, log = cluster.list_machines("signer"), cluster.log
    restored, witnesses, lagging = signers[0], signers[1:3], signers[3:]
    monitor, guard_directory = ShareMonitor(cluster), cluster.directory / "signer-0-data"
    crash_machines(cluster, [*lagging, *cluster.list_machines("gateway")])
    store, record_count = restored.store.copy(), len(log.records)
    shutil.copytree(guard_directory, tmp_path / "snapshot")
    cluster.loop.run_for(3)
    crash_machines(cluster, [restored, *witnesses])

    restored.store = store
    shutil.copytree(tmp_path / "snapshot", guard_directory, dirs_exist_ok=True)
    del log.records[record_count:]
    shares = [cluster.loop.record_messages(Share, machine.name) for machine in signers]
    for machine in (restored, *lagging):
        cluster.start_machine(machine)
    cluster.loop.run_for(5)
    assert not monitor.violations and not any(shares)


def delete_data(cluster, machine):
    machine.store = DiskStore()
    shutil.rmtree(cluster.directory / f"{machine.name}-data")


@pytest.mark.parametrize("restart_count", [0, 1])
def test_empty_and_restored_signers_do_not_confirm_each_other(cluster, tmp_path, restart_count):
    restored, empty, witness, *lagging = signers = cluster.list_machines("signer")
    monitor, guard_directory = ShareMonitor(cluster), cluster.directory / "signer-0-data"
    crash_machines(cluster, [*lagging, *cluster.list_machines("gateway")])
    store, records = restored.store.copy(), cluster.log.records
    record_count = len(records)
    shutil.copytree(guard_directory, tmp_path / "snapshot")
    cluster.loop.run_for(3)
    crash_machines(cluster, [restored, empty, witness])

    restored.store = store
    shutil.copytree(tmp_path / "snapshot", guard_directory, dirs_exist_ok=True)
    delete_data(cluster, empty)
    del records[record_count:]
    shares = [cluster.loop.record_messages(Share, machine.name) for machine in signers]
    for _ in range(restart_count):  # Afterward its store has rounds, and still lacks its own.
        for machine in (empty, *lagging):
            cluster.start_machine(machine)
        cluster.loop.run_for(2)
        assert cluster.read_tables(empty.name).signed_round.get(0)
        crash_machines(cluster, [empty, *lagging])
    for machine in (restored, empty, *lagging):
        cluster.start_machine(machine)
    cluster.loop.run_for(5)
    assert not monitor.violations and not any(shares)


@pytest.mark.parametrize(("empty_count", "started_count"), [(1, 5), (2, 5), (3, 5), (5, 4)])
def test_signers_restart_beside_empty_ones(cluster, empty_count, started_count):
    signers = cluster.list_machines("signer")
    crash_machines(cluster, [*signers, *cluster.list_machines("gateway")])
    shares = [cluster.loop.record_messages(Share, item.name) for item in signers[:started_count]]
    for machine in signers[:empty_count]:
        delete_data(cluster, machine)
    for machine in signers[:started_count]:
        cluster.start_machine(machine)
        cluster.loop.run_for(1)
    assert cluster.loop.run_until(lambda: all(shares), timeout_s=10)


def test_empty_signer_is_admitted_by_three_that_sign_and_then_confirms_others(cluster):
    empty, restarted, stopped = cluster.list_machines("signer")[:3]
    crash_machines(cluster, [stopped])
    for machines in ([empty], [empty, restarted]):
        crash_machines(cluster, machines)
        if machines == [empty]:
            delete_data(cluster, empty)
        shares = [cluster.loop.record_messages(Share, machine.name) for machine in machines]
        for machine in machines:
            cluster.start_machine(machine)
        cluster.loop.run_for(5)
        assert all(shares)


def test_signer_on_another_fork_confirms_nothing(cluster):
    def report_other_header(source, destination, status):
        if source.name in ("signer-1", "signer-2"):
            status = replace(status, last_round=(status.last_round[0], bytes(32)))
        return [status]

    cluster.loop.intercept_messages(Status, report_other_header)
    crash_machines(cluster, [cluster.machines["signer-0"]])
    shares = cluster.loop.record_messages(Share, "signer-0")
    cluster.start_machine(cluster.machines["signer-0"])
    cluster.loop.run_for(5)
    assert shares == []


def test_four_signers_restart_without_the_fifth(cluster, clients):
    signers = cluster.list_machines("signer")
    crash_machines(cluster, signers)
    for machine in signers[:4]:
        cluster.start_machine(machine)
    assert clients.wait_for_service(timeout_s=5)
