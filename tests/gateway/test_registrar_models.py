"""A node joins with any listed model, and finishes leaving without one."""

import pytest

from tests.gateway.test_tenant_directory import change_policy
from tests.node.test_models import EXTRA_MODEL
from tests.support.fakes import FAKE_MANIFEST
from venire.node.signals import LEAVE_SIGNAL
from venire.node.status import read_status
from venire.protocol.messages import Ready


def request_leave(cluster, machine):
    process = machine.process
    process.call_soon(process.signal_handlers[LEAVE_SIGNAL])
    assert cluster.loop.run_until(lambda: not process.is_alive, timeout_s=20)
    assert read_status(cluster.directory / process.name).status == "left"


@pytest.mark.parametrize("is_invite_reused", [False, True])
def test_node_without_a_model_finishes_leaving(cluster, is_invite_reused):
    cluster.loop.intercept_messages(Ready, lambda *_: [Ready(())])
    node_keys = None
    if is_invite_reused:
        request_leave(cluster, previous := cluster.machines["node-0"])
        keys = previous.node_keys
        node_keys = cluster.keys.create_holder(keys.join.invite, keys.invite_secret, 7)
    machine = cluster.add_node(node_keys=node_keys)
    cluster.loop.run_for(5)
    assert read_status(cluster.directory / machine.process.name).status == "joining"
    if is_invite_reused:  # The new links have no `Rejoin`.
        machine.process.crash()
        cluster.start_machine(machine)
        cluster.loop.run_for(0.001)
    request_leave(cluster, machine)
    cluster.loop.run_for(5)
    assert cluster.read_header().roster_size == 10 - is_invite_reused


def test_node_joins_without_the_default_model(cluster):
    change_policy(cluster, models=(EXTRA_MODEL.manifest, FAKE_MANIFEST))
    cluster.loop.run_for(2)
    cluster.add_node()
    assert cluster.loop.run_until(lambda: cluster.read_header().roster_size == 11, timeout_s=20)
