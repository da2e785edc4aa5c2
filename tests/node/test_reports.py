"""One gateway, hostile or behind the log, has no lasting effect on a node."""

import pytest
from msgspec.structs import replace

from tests.simulation.cluster import SimulatedCluster
from venire.files import read_json
from venire.node.config import Identity
from venire.node.node import MembershipEndedError
from venire.node.signals import LEAVE_SIGNAL
from venire.protocol import messages
from venire.protocol.entries import encode_record
from venire.protocol.messages import Depart, Directory, MembershipUpdate, Rejoin


def restart_with_false_messages(cluster, message, gateway_names):
    """Restart node-0, which gets `message` from `gateway_names` for each message of that type."""
    cluster.loop.intercept_messages(
        type(message), lambda source, _, old: [message if source.name in gateway_names else old]
    )
    machine = cluster.machines["node-0"]
    machine.process.crash()
    cluster.start_machine(machine)
    cluster.loop.run_for(3)
    return machine.process


@pytest.mark.parametrize("status", messages.FINAL_STATUSES)
@pytest.mark.parametrize("gateway_names", [["gateway-0"], ["gateway-0", "gateway-2"]])
def test_only_a_majority_ends_a_node(cluster, status, gateway_names):
    process = restart_with_false_messages(cluster, MembershipUpdate(status), gateway_names)
    assert process.is_alive == (len(gateway_names) == 1)


def test_only_reachable_gateway_is_no_majority(cluster):
    for name in ("gateway-1", "gateway-2"):
        cluster.machines[name].process.crash()
    assert restart_with_false_messages(cluster, MembershipUpdate("evicted"), ["gateway-0"]).is_alive


def test_node_signs_no_use_count_that_one_gateway_made_up(cluster):
    rejoins, departures = (
        cluster.loop.record_messages(item, "node-0") for item in (Rejoin, Depart)
    )
    update = MembershipUpdate("joining", use_count=1)
    process = restart_with_false_messages(cluster, update, ["gateway-0"])
    process.call_soon(process.signal_handlers[LEAVE_SIGNAL])
    assert cluster.loop.run_until(lambda: not process.is_alive, timeout_s=10)
    assert rejoins == []
    assert {departure.leave.use_count for departure in departures} == {0}


@pytest.mark.parametrize("gateway_names", [["gateway-0"], ["gateway-0", "gateway-2"]])
def test_only_a_majority_changes_the_stored_gateways(cluster, gateway_names):
    path = cluster.directory / "node-0.json"
    stored = read_json(path, Identity).gateways
    reported = {name: stored[name] for name in gateway_names}
    restart_with_false_messages(cluster, Directory((), reported), gateway_names)
    assert read_json(path, Identity).gateways == (stored if len(reported) == 1 else reported)


@pytest.mark.parametrize("gateway_names", [["gateway-0"], ["gateway-0", "gateway-2"]])
def test_only_a_majority_replaces_the_ca(cluster, gateway_names):
    challenge = messages.Challenge(1, bytes(32), 0.0, ca_pem="other")
    restart_with_false_messages(cluster, challenge, gateway_names)
    identity = read_json(cluster.directory / "node-0.json", Identity)
    assert identity.ca_pem == ("" if len(gateway_names) == 1 else "other")


def test_gateways_that_are_behind_the_log_reject_nobody(cluster):
    for machine in cluster.list_machines("signer"):
        machine.process.crash()
    cluster.loop.run_for(3)
    node = cluster.keys.create_node()
    # To a gateway that has not seen a rotation, the next operator key's signature is invalid.
    invite = replace(node.join.invite, signature=bytes(64))
    forged = node._replace(join=replace(node.join, invite=invite))
    expired = cluster.keys.create_node(expiry_ms=1)
    machines = [cluster.add_node(node_keys=expired), cluster.add_node(node_keys=forged)]
    cluster.loop.run_for(5)
    assert [machine.process.is_alive for machine in machines] == [True, True]
    for machine in cluster.list_machines("signer"):
        cluster.start_machine(machine)
    cluster.loop.run_for(15)
    assert "expired" in str(machines[0].process.exit_error)
    assert "invalid signature" in str(machines[1].process.exit_error)


def test_gateways_without_a_ledger_do_not_count():
    with SimulatedCluster(gateway_count=1, light_gateway_count=2) as cluster:
        machines = [cluster.add_node() for _ in range(6)]
        cluster.loop.run_for(5)
        revocation = cluster.keys.sign_revocation(machines[0].node_keys)
        cluster.log.append_record(encode_record(revocation))
        cluster.loop.run_for(3)
        assert isinstance(machines[0].process.exit_error, MembershipEndedError)
