"""A node counts its majority against the gateways of the present policy."""

import pytest
from msgspec.structs import replace

from tests.gateway.test_tenant_directory import change_policy
from tests.simulation.cluster import SimulatedCluster
from tests.support.network import InMemoryNetwork
from venire.files import read_json
from venire.node import node
from venire.node.config import Identity
from venire.node.signals import LEAVE_SIGNAL
from venire.protocol.entries import Join, decode_record_head
from venire.protocol.epochs import Epoch
from venire.protocol.header import SignedHeader
from venire.protocol.messages import Depart, MembershipUpdate
from venire.protocol.policy_proof import (
    MAX_PROOF_AGE_MS,
    encode_policy_proof,
    verify_absence,
    verify_policy_proof,
)


def leave_network(cluster, machine):
    process = machine.process
    process.call_soon(process.signal_handlers[LEAVE_SIGNAL])
    assert cluster.loop.run_until(lambda: not process.is_alive, timeout_s=20)


def wait_for_roster_size(cluster, roster_size):
    assert cluster.loop.run_until(
        lambda: cluster.read_header().roster_size == roster_size, timeout_s=20
    )


def return_and_leave(cluster, *, stopped_names, is_retired=False):
    """Return the stored gateways of a node that was stopped while `stopped_names` went down."""
    machine, *_ = [cluster.add_node() for _ in range(10)]
    cluster.loop.run_for(0)
    wait_for_roster_size(cluster, 10)
    leave_network(cluster, machine)
    if is_retired:
        specs = cluster.keys.genesis.policy.gateways
        change_policy(cluster, gateways=tuple(s for s in specs if s.name not in stopped_names))
    for name in stopped_names:
        cluster.machines[name].process.crash()
    cluster.loop.run_for(3)
    cluster.start_machine(machine)
    wait_for_roster_size(cluster, 10)
    cluster.loop.run_for(2)
    leave_network(cluster, machine)
    wait_for_roster_size(cluster, 9)
    return read_json(cluster.directory / "node-0.json", Identity).gateways


@pytest.mark.parametrize("stopped_count", [2, 4])
def test_unreachable_light_gateways_do_not_count(stopped_count):
    with SimulatedCluster(gateway_count=3, light_gateway_count=3) as cluster:
        names = [f"gateway-{2 + index}" for index in range(stopped_count)]
        assert len(return_and_leave(cluster, stopped_names=names)) == 6


@pytest.mark.parametrize("remaining_count", [1, 2])
def test_retired_gateways_do_not_count(remaining_count):
    with SimulatedCluster(gateway_count=4) as cluster:
        names = [f"gateway-{index}" for index in range(4)]
        stored = return_and_leave(cluster, stopped_names=names[remaining_count:], is_retired=True)
        assert list(stored) == names[:remaining_count]


def test_node_returns_while_half_of_the_ledger_gateways_are_down():
    with SimulatedCluster(gateway_count=2) as cluster:
        return_and_leave(cluster, stopped_names=["gateway-1"])


def stop_half_of_the_gateways(cluster):
    """Return the first of ten members."""
    machine, *_ = [cluster.add_node() for _ in range(10)]
    cluster.loop.run_for(0)
    wait_for_roster_size(cluster, 10)
    cluster.machines["gateway-1"].process.crash()
    return machine


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only a majority can confirm a new use count"
)
def test_node_that_left_while_half_of_the_ledger_gateways_are_down_returns():
    with SimulatedCluster(gateway_count=2) as cluster:
        machine = stop_half_of_the_gateways(cluster)
        leave_network(cluster, machine)
        cluster.start_machine(machine)
        wait_for_roster_size(cluster, 10)


def test_true_absence_ends_no_node_that_is_not_leaving():
    def reject_node(source, destination, update):
        ledger = cluster.archives[source].follower.ledger
        return [replace(update, status="left", roster=ledger.membership.epoch.keys_by_index)]

    with SimulatedCluster(gateway_count=2) as cluster:
        stop_half_of_the_gateways(cluster)
        cluster.loop.intercept_messages(MembershipUpdate, reject_node)
        machine = cluster.add_node()
        cluster.loop.run_for(10)
        assert machine.process.is_alive
        assert cluster.loop.errors == []


@pytest.mark.parametrize("fault", [None, "member", "omitted", "shifted", "early", "header"])
def test_only_a_signed_roster_after_the_request_proves_an_absence(fault):
    network = InMemoryNetwork(node_count=2)
    header, epoch = network.ledger.header, network.ledger.membership.epoch
    signature, keys = network.ledger.tables.signatures[header.round], epoch.keys_by_index
    public_key = keys[0] if fault in ("member", "omitted", "shifted", "header") else bytes(96)
    if fault in ("omitted", "header"):
        keys = (b"", *keys[1:])
    if fault == "shifted":
        keys = (keys[0] + keys[1][:1], keys[1][1:], *keys[2:])
    if fault == "header":
        header = replace(header, roster_root=Epoch(0, keys, epoch.policy).roster_root)
    is_absent = verify_absence(
        encode_policy_proof(network.genesis, SignedHeader(header, signature), epoch.policy),
        keys,
        public_key=public_key,
        network_id=network.keys.network_id,
        since_ms=header.time_ms - epoch.policy.epoch_duration_ms + (fault == "early"),
        time_ms=header.time_ms,
    )
    assert is_absent == (fault is None)


def test_gateway_list_is_stored_after_a_failed_write(cluster, monkeypatch):
    def fail_write(path, identity):
        raise OSError("No space left on device")

    def count_stored_gateways():
        return len(read_json(cluster.directory / "node-0.json", Identity).gateways)

    with monkeypatch.context() as context:
        context.setattr(node, "save_identity", fail_write)
        change_policy(cluster, gateways=cluster.keys.genesis.policy.gateways[:2])
        cluster.loop.run_for(3)
    assert count_stored_gateways() == 3
    process = cluster.machines["node-0"].process
    process.call_soon(process.signal_handlers[node.STATUS_SIGNAL])
    cluster.loop.run_for(0.1)
    assert count_stored_gateways() == 2


@pytest.mark.parametrize(
    "fault", [None, "policy", "header", "genesis", "old", "future", "sequence", "truncated"]
)
def test_only_a_recent_signed_policy_is_proven(fault):
    network = InMemoryNetwork(node_count=2)
    genesis, header, policy = network.genesis, network.ledger.header, network.genesis.policy
    signature = network.ledger.tables.signatures[header.round]
    if fault in ("policy", "header"):
        policy = replace(policy, gateways=policy.gateways[:1], sequence=1)
    if fault == "header":
        header = replace(header, policy_hash=policy.compute_hash())
    if fault == "genesis":
        genesis = replace(genesis, operator_key=bytes(32))
    data = encode_policy_proof(genesis, SignedHeader(header, signature), policy)
    proven = verify_policy_proof(
        data[:-1] if fault == "truncated" else data,
        network_id=network.keys.network_id,
        min_sequence=int(fault == "sequence"),
        time_ms=header.time_ms + {"old": 1, "future": -1}.get(fault, 0) * (MAX_PROOF_AGE_MS + 1),
    )
    assert proven == (None if fault else policy)


def start_member(cluster):
    machine, *_ = [cluster.add_node() for _ in range(10)]
    cluster.loop.run_for(0)
    wait_for_roster_size(cluster, 10)
    return machine


def test_stale_gateway_does_not_lower_the_stored_use_count():
    def report_stale_status(source, destination, update):
        return [MembershipUpdate("active") if source.name == "gateway-1" else update]

    with SimulatedCluster(gateway_count=3) as cluster:
        machine = start_member(cluster)
        leave_network(cluster, machine)
        cluster.machines["gateway-2"].process.crash()
        cluster.loop.intercept_messages(MembershipUpdate, report_stale_status)
        cluster.loop.run_for(3)
        cluster.start_machine(machine)
        wait_for_roster_size(cluster, 10)
        cluster.loop.run_for(2)
        leave_network(cluster, machine)
        wait_for_roster_size(cluster, 9)


def test_repeated_leave_signs_no_later_use_count(monkeypatch):
    def init_leaving_node(instance, *arguments):
        init_node(instance, *arguments)
        instance.leave_network()

    init_node = node.Node.__init__
    with SimulatedCluster(gateway_count=3) as cluster:
        machine = start_member(cluster)
        leave_network(cluster, machine)
        cluster.loop.run_for(3)
        departures = cluster.loop.record_messages(Depart, machine.name)
        monkeypatch.setattr(node.Node, "__init__", init_leaving_node)
        cluster.start_machine(machine)
        assert cluster.loop.run_until(lambda: not machine.process.is_alive, timeout_s=20)
        assert {departure.leave.use_count for departure in departures} == {0}


@pytest.mark.parametrize("is_restarted", [False, True])
def test_leave_during_a_return_outlasts_the_delayed_join(monkeypatch, is_restarted):
    def delay_join(data):
        if decode_record_head(data).entry_type is Join and not is_released:
            delayed_records.append(data)
        else:
            append_record(data)

    def init_leaving_node(instance, *arguments):
        init_node(instance, *arguments)
        instance.leave_network()

    init_node, delayed_records, is_released = node.Node.__init__, [], False
    with SimulatedCluster(gateway_count=3) as cluster:
        machine, append_record = start_member(cluster), cluster.log.append_record
        leave_network(cluster, machine)
        cluster.loop.run_for(3)
        monkeypatch.setattr(cluster.log, "append_record", delay_join)
        cluster.start_machine(machine)
        assert cluster.loop.run_until(lambda: delayed_records, timeout_s=20)
        if is_restarted:
            machine.process.crash()
            cluster.loop.run_for(0.1)
            monkeypatch.setattr(node.Node, "__init__", init_leaving_node)
            cluster.start_machine(machine)
        else:
            machine.process.call_soon(machine.process.signal_handlers[LEAVE_SIGNAL])
        cluster.loop.run_for(1)
        is_released = True
        append_record(delayed_records[0])
        cluster.loop.run_for(10)
        assert not machine.process.is_alive
        assert cluster.read_header().roster_size == 9
