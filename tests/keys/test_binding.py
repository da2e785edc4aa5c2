"""An ID never has two outcomes, whatever happens to a replica's key set."""

from itertools import count

import pytest
from msgspec.structs import replace

from tests.keys.networks import start_network
from tests.simulation.checks import check_agreement
from tests.simulation.keys import KeyDisk
from venire.feed.errors import ConflictError
from venire.protocol.entries import Accept, decode_record, encode_record
from venire.replica.keys.store import KeyStore

pytestmark = pytest.mark.usefixtures("short_intervals")


def repeat_bindings(network, record_count=None):
    """Append earlier `Accept` entries again, as a late retry would. None may bind a key."""
    log = network.cluster.log
    records = [item.data for item in log.records if isinstance(decode_record(item.data)[0], Accept)]
    for data in list(dict.fromkeys(records))[-(record_count or 0) :]:
        log.append_record(data)


def get_follower(network, name="gateway-0"):
    return network.cluster.archives[network.machines[name].process].follower


@pytest.mark.parametrize("loses_power", [False, True], ids=["crash", "power_loss"])
@pytest.mark.parametrize("name", ["signer-0", "gateway-0"])
def test_crash_at_each_write_of_the_key_set_binds_no_key_twice(name, loses_power):
    """Each crash replaces one write or sync of the replica, within one request's round trip."""

    def begin_write():
        remaining_counts[0] -= 1
        if remaining_counts[0] == 0:
            machine.process.crash()
        return machine.process.is_alive

    with start_network(min_skipped_round_count=10**6) as network:
        machine = network.machines[name]
        for write_count in range(1, 21):
            remaining_counts = [write_count]
            machine.store.begin_operation = machine.key_disk.begin_operation = begin_write
            for index in count():
                network.certify_requests([f"{write_count}-{index}-{item}" for item in range(3)])
                repeat_bindings(network, 2)
                if not machine.process.is_alive:
                    break
            network.restart_machine(name, loses_power=loses_power)
            last_round = network.cluster.read_signed_round("gateway-1")
            network.wait_until(lambda: network.cluster.read_signed_round(name) > last_round)  # noqa: B023
        repeat_bindings(network)
        network.assert_guarantees()


def test_power_loss_of_every_replica_binds_no_key_twice(network):
    for index in range(4):
        network.certify_requests([f"{index}-{item}" for item in range(5)])
        network.append_rounds(30)
        for machine in network.cluster.list_machines("gateway", "signer"):
            network.restart_machine(machine.name, loses_power=True)
        repeat_bindings(network)
        assert network.clients.wait_for_service(timeout_s=30)
    network.assert_guarantees()


@pytest.mark.parametrize("name", ["signer-0", "gateway-0"])
@pytest.mark.parametrize("damage", ["corrupt", "missing", "old"])
def test_damaged_key_set_is_rebuilt_before_it_is_used(network, name, damage):
    machine = network.machines[name]
    network.loop.run_for(0.6)
    old_rows = dict(machine.key_disk.rows)
    network.certify_requests([f"early-{index}" for index in range(8)])
    network.append_rounds(260)
    network.wait_until(lambda: network.read_history_start("signer-0").round > 0)
    process = machine.process
    if damage == "corrupt":
        machine.key_disk.is_corrupt = True
    else:
        process.crash()
        machine.key_disk = KeyDisk(old_rows if damage == "old" else {})
        network.restart_machine(name)
    repeat_bindings(network)
    network.wait_until(lambda: not process.is_alive)
    network.assert_guarantees()
    assert network.read_history_start(name).is_replicated  # It has kept its store.


def test_signers_that_all_lose_their_key_sets_wait_for_an_archives(network):
    network.certify_requests([f"early-{index}" for index in range(8)])
    network.append_rounds(260)
    signers = network.cluster.list_machines("signer")
    network.wait_until(lambda: all(network.read_history_start(item.name).round for item in signers))
    for machine in network.cluster.list_machines("gateway", "signer"):
        machine.process.crash()
        machine.key_disk = KeyDisk()
        network.restart_machine(machine.name, loses_power=True)
    repeat_bindings(network)
    network.assert_guarantees()


def test_agreement_check_detects_a_key_set_that_forgets(network, monkeypatch):
    network.certify_requests([f"early-{index}" for index in range(8)])
    network.certify_requests(["later"])
    network.loop.run_for(0.5)
    monkeypatch.setattr(KeyStore, "find_stored_masks", lambda _, batches: [0] * len(batches))
    repeat_bindings(network)
    network.loop.run_for(1)
    assert any(check_agreement(network.cluster, network.clients.history))


def read_fill_percents(network):
    """`policy upgrade` waits until there is none."""
    process = network.machines["gateway-0"].process
    describe_network = network.cluster.archives[process]._operations._describe_network
    return process.context.run(describe_network).key_set_fill_percents


def test_upgrade_waits_for_the_keys_of_earlier_versions(monkeypatch):
    with start_network(rules_version=3) as network:
        cluster = network.cluster
        network.certify_requests([f"early-{index}" for index in range(8)])
        repeat_bindings(network)
        network.append_rounds(100)
        (slow_worker := network.machines["signer-2"]).key_disk = KeyDisk()
        network.restart_machine("signer-2")
        monkeypatch.setattr(KeyDisk, "copy_after_crash", lambda disk, _: disk)
        slow_worker.key_disk.delay_s = 3.0
        network.loop.run_for(2)
        assert read_fill_percents(network) == {"signer-2": 0}
        slow_worker.key_disk.delay_s = 0.0
        network.wait_until(lambda: not read_fill_percents(network))
        policy = replace(cluster.keys.genesis.policy, sequence=1, rules_version=4)
        cluster.log.append_record(encode_record(cluster.keys.sign_policy(policy)))
        network.wait_until(lambda: cluster.read_header().rules_version == 4)
        repeat_bindings(network)
        assert network.call_gateway("gateway-2", "early-0", "other").error is ConflictError
        network.append_rounds(330)
        network.wait_until(lambda: network.read_history_start("signer-0").round > 0)
        assert not list(cluster.read_tables("signer-0").outcomes.scan())
        network.replace_disk("signer-1")
        repeat_bindings(network)
        network.assert_guarantees()
