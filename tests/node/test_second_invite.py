"""A key stays bound to the invite with which it joined."""

from functools import partial

import pytest
from msgspec.structs import replace

from tests.node.test_gateway_outages import leave_network, wait_for_roster_size
from venire.protocol.invitation import Invitation, encode_invitation


def restart_node(cluster, machine, node_keys):
    invitation = Invitation(
        network_id=cluster.keys.network_id,
        ca_pem="",
        gateways={spec.name: spec.node_address for spec in cluster.keys.genesis.policy.gateways},
        invite=node_keys.join.invite,
        invite_secret=node_keys.invite_secret,
    )
    program, (config, *arguments) = machine.run_program.func, machine.run_program.args
    config = replace(config, invite=encode_invitation(invitation))
    machine.run_program = partial(program, config, *arguments)
    machine.process.crash()
    cluster.loop.run_for(0.1)
    cluster.start_machine(machine)
    cluster.loop.run_for(2)


@pytest.mark.parametrize("has_left", [False, True])
def test_node_that_was_started_with_a_second_invite_can_leave_and_return(cluster, has_left):
    machine = cluster.machines["node-0"]
    cluster.loop.run_for(1)
    if has_left:
        leave_network(cluster, machine)
    restart_node(cluster, machine, cluster.keys.create_node())
    wait_for_roster_size(cluster, 10)
    leave_network(cluster, machine)
    wait_for_roster_size(cluster, 9)
    cluster.start_machine(machine)
    wait_for_roster_size(cluster, 10)


def test_rejected_node_joins_with_a_second_invite(cluster):
    machine = cluster.add_node(node_keys=cluster.keys.create_node(expiry_ms=1))
    cluster.loop.run_for(2)
    assert "expired" in str(machine.process.exit_error)
    restart_node(cluster, machine, cluster.keys.create_node())
    wait_for_roster_size(cluster, 11)


def test_node_that_stored_a_second_invite_returns_with_its_first(cluster):
    """Releases up to 0.3.0 replaced the invite of a member."""
    member = cluster.machines["node-0"]
    member.process.crash()
    machine = cluster.add_node(
        node_keys=cluster.keys.create_node(secret_key=member.node_keys.secret_key)
    )
    cluster.loop.run_for(2)
    leave_network(cluster, machine)
    wait_for_roster_size(cluster, 9)
    cluster.start_machine(machine)
    cluster.loop.run_for(2)
    assert "a new invite needs a new identity" in str(machine.process.exit_error)
    restart_node(cluster, machine, member.node_keys)
    wait_for_roster_size(cluster, 10)


def test_member_that_stored_a_second_invite_takes_its_first_while_it_serves(cluster):
    member = cluster.machines["node-0"]
    member.process.crash()
    machine = cluster.add_node(
        node_keys=cluster.keys.create_node(secret_key=member.node_keys.secret_key)
    )
    cluster.loop.run_for(2)
    restart_node(cluster, machine, member.node_keys)
    leave_network(cluster, machine)
    wait_for_roster_size(cluster, 9)
    cluster.start_machine(machine)
    wait_for_roster_size(cluster, 10)
