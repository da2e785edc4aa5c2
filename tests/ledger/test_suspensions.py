"""Version 1 of the rules, which replicas run until a network is upgraded."""

from random import Random

import pytest

from tests.support.signed_log import create_log
from venire.ledger import suspensions
from venire.protocol.entries import Ban, ReportAbsence


@pytest.fixture
def log():
    return create_log(rules_version=1)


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


def test_one_gateway_of_three_suspends_nobody(log):
    report_absence(log, log.nodes[:1], ["gateway-0", "gateway-0"])
    assert len(log.advance_epoch().roster) == 10
    log.advance_time(suspensions.REPORT_LIFETIME_MS)
    report_absence(log, log.nodes[:1], ["gateway-1"])
    assert len(log.advance_epoch().roster) == 10


def test_only_gateway_suspends_alone():
    log = create_log(gateway_count=1, rules_version=1)
    report_absence(log, log.nodes[:1], ["gateway-0"])
    assert len(log.advance_epoch().roster) == 9


@pytest.mark.parametrize("entry_type", [Ban, ReportAbsence])
def test_unlisted_gateway_cannot_sanction(log, entry_type):
    log.assert_rejected(entry_type("signer-0", (log.nodes[0].public_key,)))


def test_suspension_doubles_up_to_a_limit_and_resets(log):
    durations_ms = [measure_suspension_ms(log, log.nodes[0]) for _ in range(10)]
    first_ms, max_ms = durations_ms[0], suspensions.MAX_SUSPENSION_MS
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
    log.advance_time(suspensions.BAN_MS - 1)
    assert node.public_key not in log.ledger.membership.epoch.roster
    assert len(log.advance_epoch().roster) == 10


def test_suspensions_are_lifted_at_half_the_reference_size(log):
    assert log.append_entry(Ban("gateway-0", tuple(node.public_key for node in log.nodes[:5])))
    report_absence(log, log.nodes[5:9])
    assert set(log.advance_epoch().roster) == {node.public_key for node in log.nodes[5:]}
    assert log.ledger.membership.can_draw()
    assert log.ledger.header.dishonest_count == 2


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
