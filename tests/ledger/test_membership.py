from msgspec.structs import replace

from tests.support.signed_log import create_log
from venire.protocol import authorization
from venire.protocol.epochs import EpochHistory


def test_join_and_leave_take_effect_at_the_next_epoch(log):
    before, newcomer = log.cut_round(), log.keys.create_node()
    assert log.append_entry(newcomer.join) and log.append_entry(log.keys.sign_leave(log.nodes[0]))
    assert log.cut_round().roster_root == before.roster_root
    epoch = log.advance_epoch()
    assert sorted(epoch.roster) == sorted(node.public_key for node in [*log.nodes[1:], newcomer])
    assert (log.ledger.header.epoch, log.ledger.header.roster_root) == (
        before.epoch + 1,
        epoch.roster_root,
    )


def test_no_epoch_starts_without_a_change(log):
    assert log.ledger.membership.epoch is log.advance_epoch()


def test_join_cannot_be_replayed_or_shared(log):
    node = log.nodes[0]
    second_join = authorization.sign_join(
        7, node.join.invite, network_id=log.keys.network_id, invite_secret=node.invite_secret
    )
    log.assert_rejected(node.join)
    log.assert_rejected(second_join)
    assert log.append_entry(log.keys.sign_leave(node))
    log.assert_rejected(node.join)
    log.assert_rejected(second_join)


def test_invite_expires_in_log_time(log):
    log.assert_rejected(log.keys.create_node(expiry_ms=log.ledger.time_ms - 1).join)
    assert log.append_entry(log.keys.create_node(expiry_ms=log.ledger.time_ms).join)


def test_join_needs_all_three_signatures(log):
    join, other = log.keys.create_node().join, log.keys.create_node().join
    log.assert_rejected(replace(join, possession_proof=other.possession_proof))
    log.assert_rejected(replace(other, invite=join.invite, signature=join.signature))
    log.assert_rejected(replace(join, invite=replace(join.invite, expiry_ms=2**52 + 1)))
    log.assert_rejected(create_log(0, seed=1).keys.create_node().join)
    assert log.append_entry(join)


def test_key_at_infinity_cannot_join(log):
    node = log.keys.create_node()
    log.assert_rejected(
        authorization.sign_join(
            0, node.join.invite, network_id=log.keys.network_id, invite_secret=node.invite_secret
        )
    )


def test_leave_needs_the_signature_of_a_member(log):
    leave = log.keys.sign_leave(log.nodes[0])
    log.assert_rejected(replace(leave, public_key=log.nodes[1].public_key))
    log.assert_rejected(log.keys.sign_leave(log.keys.create_node()))


def test_revocation_cancels_an_invite_and_removes_its_holder(log):
    holder, invited = log.nodes[0], log.keys.create_node()
    for node in (holder, invited):
        revocation = log.keys.sign_revocation(node)
        log.assert_rejected(replace(revocation, signature=bytes(64)))
        assert log.append_entry(revocation)
        log.assert_rejected(revocation)
        log.assert_rejected(node.join)
    assert holder.public_key not in log.advance_epoch().roster


def test_only_a_lower_planned_size_lowers_the_dishonest_count(log):
    newcomers = log.add_nodes(6)
    assert log.ledger.header.dishonest_count == 4
    for node in newcomers:
        assert log.append_entry(log.keys.sign_leave(node))
    for planned_size, expected_count in [(10, 4), (11, 4), (10, 2)]:
        assert log.change_policy(planned_size=planned_size)
        log.advance_epoch()
        assert log.ledger.header.dishonest_count == expected_count


def test_new_epoch_is_built_once_and_equals_its_records(log):
    log.add_nodes(1)
    epoch = log.ledger.membership.epoch
    assert log.ledger.epochs.get_epoch(epoch.number) is epoch
    rebuilt = EpochHistory(log.ledger.tables.epochs.get).get_pinned_epoch(log.ledger.header)
    assert (rebuilt.keys_by_index, rebuilt.policy) == (epoch.keys_by_index, epoch.policy)
