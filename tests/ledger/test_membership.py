from random import Random

import pytest
from msgspec.structs import replace

from tests.support.signed_log import create_log
from venire.ledger import membership
from venire.protocol import authorization
from venire.protocol.entries import Ban, ReportAbsence
from venire.protocol.epochs import EpochHistory


def report_absence(log, nodes, gateway_names=("gateway-0", "gateway-1")):
    for name in gateway_names:
        assert log.append_entry(ReportAbsence(name, tuple(node.public_key for node in nodes)))


def measure_suspension_ms(log, node):
    """Suspend `node`, wait for its return, and return the duration."""
    report_absence(log, [node])
    return_time_ms = log.ledger.membership.members[node.public_key].return_time_ms
    duration_ms = return_time_ms - log.ledger.time_ms
    log.set_time(return_time_ms - 1)
    assert node.public_key not in log.ledger.membership.epoch.roster
    assert node.public_key in log.advance_epoch().roster
    return duration_ms


def test_join_and_leave_take_effect_at_the_next_epoch(log):
    before, newcomer = log.cut_round(), log.keys.create_node()
    assert log.append_entry(newcomer.join) and log.append_entry(log.keys.sign_leave(log.nodes[0]))
    assert log.cut_round().roster_root == before.roster_root
    epoch = log.advance_epoch()
    assert list(epoch.roster) == sorted(node.public_key for node in [*log.nodes[1:], newcomer])
    assert (log.ledger.header.epoch, log.ledger.header.roster_root) == (
        before.epoch + 1,
        epoch.roster_root,
    )


def test_no_epoch_starts_without_a_change(log):
    assert log.ledger.membership.epoch is log.advance_epoch()


def test_invite_is_single_use(log):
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


def test_one_gateway_of_three_suspends_nobody(log):
    report_absence(log, log.nodes[:1], ["gateway-0", "gateway-0"])
    assert len(log.advance_epoch().roster) == 10
    log.advance_time(membership.REPORT_LIFETIME_MS)
    report_absence(log, log.nodes[:1], ["gateway-1"])
    assert len(log.advance_epoch().roster) == 10


def test_only_gateway_suspends_alone():
    log = create_log(gateway_count=1)
    report_absence(log, log.nodes[:1], ["gateway-0"])
    assert len(log.advance_epoch().roster) == 9


@pytest.mark.parametrize("entry_type", [Ban, ReportAbsence])
def test_unlisted_gateway_cannot_sanction(log, entry_type):
    log.assert_rejected(entry_type("signer-0", (log.nodes[0].public_key,)))


def test_suspension_doubles_up_to_a_limit_and_resets(log):
    durations_ms = [measure_suspension_ms(log, log.nodes[0]) for _ in range(10)]
    first_ms, max_ms = durations_ms[0], membership.MAX_SUSPENSION_MS
    assert durations_ms == [min(first_ms * 2**index, max_ms) for index in range(10)]
    log.advance_time(max_ms)
    assert measure_suspension_ms(log, log.nodes[0]) == first_ms


def test_first_suspensions_are_spread_between_30_and_40_seconds(log):
    durations_ms = [measure_suspension_ms(log, node) for node in log.nodes]
    assert 30_000 <= min(durations_ms) < max(durations_ms) - 5_000 < 35_000


def test_ban_outlasts_absence_reports_and_then_ends(log):
    node = log.nodes[0]
    assert log.append_entry(Ban("gateway-0", (node.public_key, bytes(96))))
    report_absence(log, [node])
    log.advance_time(membership.BAN_MS - 1)
    assert node.public_key not in log.ledger.membership.epoch.roster
    assert len(log.advance_epoch().roster) == 10


def test_suspensions_are_lifted_at_half_the_reference_size(log):
    assert log.append_entry(Ban("gateway-0", tuple(node.public_key for node in log.nodes[:5])))
    report_absence(log, log.nodes[5:9])
    assert set(log.advance_epoch().roster) == {node.public_key for node in log.nodes[5:]}
    assert log.ledger.membership.can_draw()
    assert log.ledger.header.dishonest_count == 2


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
    assert vars(EpochHistory(log.ledger.tables.epochs.get).get_epoch(epoch.number)) == vars(epoch)


def test_incremental_roster_equals_a_selection_from_all_members(log):
    random, nodes, members = Random(0), list(log.nodes), log.ledger.membership.members
    for _ in range(60):
        report_absence(log, random.sample(nodes, random.randrange(3)))
        assert log.append_entry(log.keys.sign_leave(nodes.pop(random.randrange(10))))
        nodes.append(log.keys.create_node())
        assert log.append_entry(nodes[-1].join)
        log.advance_time(random.choice([2_000, 2_000, 20_000]))
        keys = sorted(members, key=lambda key: (members[key].return_time_ms, key))
        active_count = sum(members[key].return_time_ms <= log.ledger.time_ms for key in keys)
        assert list(log.ledger.membership.epoch.roster) == sorted(keys[: max(active_count, 5)])
