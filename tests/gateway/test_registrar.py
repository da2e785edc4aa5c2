"""The registrar's incremental state equals what the roster and the links imply."""

import pytest

from venire.node import node
from venire.node.signals import LEAVE_SIGNAL
from venire.protocol.authorization import sign_join, sign_rejoin
from venire.protocol.entries import Join, encode_record


def wait_for_roster_size(cluster, roster_size):
    def check_registrars():
        for gateway in cluster.gateways.values():
            registrar = gateway.registrar
            links = map(registrar.links.get, gateway.store.get_epoch().roster)
            expected_count = sum(bool(link and link.model_ids) for link in links)
            assert registrar.count_serving_nodes(cluster.keys.model_id) == expected_count
        return cluster.read_header().roster_size == roster_size

    assert cluster.loop.run_until(check_registrars, timeout_s=120)


def test_registrar_follows_a_join_and_revocations(cluster):
    machines = (cluster.add_node(), cluster.machines["node-0"])
    wait_for_roster_size(cluster, 11)
    for machine in machines:
        cluster.log.append_record(encode_record(cluster.keys.sign_revocation(machine.node_keys)))
    wait_for_roster_size(cluster, 9)
    cluster.loop.run_for(1)
    wait_for_roster_size(cluster, 9)
    assert all("revoked" in str(machine.process.exit_error) for machine in machines)


def test_reuse_of_an_invite_does_not_disconnect_its_member(cluster, monkeypatch):
    def list_member_links():
        registrars = [gateway.registrar for gateway in cluster.gateways.values()]
        return [registrar.links[member.public_key] for registrar in registrars]

    member, other = cluster.machines["node-0"].node_keys, cluster.keys.create_node()
    join = sign_join(
        other.secret_key,
        member.join.invite,
        network_id=cluster.keys.network_id,
        invite_secret=member.invite_secret,
    )
    monkeypatch.setattr(cluster.keys, "create_node", lambda replaced: other._replace(join=join))
    cluster.loop.run_for(1)
    links, machine = list_member_links(), cluster.add_node()
    cluster.loop.run_for(1)
    assert "another node has used the invite" in str(machine.process.exit_error)
    assert [link.is_open for link in links] == [True] * 3


@pytest.mark.parametrize("is_signature_valid", [True, False])
def test_rejoin_is_appended_only_with_a_valid_signature(cluster, monkeypatch, is_signature_valid):
    machine = cluster.machines["node-0"]
    machine.process.call_soon(machine.process.signal_handlers[LEAVE_SIGNAL])
    wait_for_roster_size(cluster, 9)
    cluster.loop.run_for(1)
    if not is_signature_valid:
        monkeypatch.setattr(
            node, "sign_rejoin", lambda _, join, **fields: sign_rejoin(7, join, **fields)
        )
    ledger = next(iter(cluster.archives.values())).follower.ledger
    first_position = ledger.position
    cluster.start_machine(machine)
    cluster.loop.run_for(8)
    rows = ledger.tables.entries.scan(range(first_position, ledger.position))
    assert any(isinstance(logged.entry, Join) for _, logged in rows) == is_signature_valid
    assert cluster.read_header().roster_size == 9 + is_signature_valid
