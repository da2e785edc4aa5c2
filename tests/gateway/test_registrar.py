"""The registrar's incremental state equals what the roster and the links imply."""

from venire.protocol.authorization import sign_join
from venire.protocol.entries import encode_record


def wait_for_roster_size(cluster, roster_size):
    def check_registrars():
        for gateway in cluster.gateways.values():
            registrar = gateway.registrar
            links = map(registrar.links.get, gateway.follower.ledger.membership.epoch.roster)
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
