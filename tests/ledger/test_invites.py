"""Indexed invites: who is online never changes the share that a quorum tolerates."""

from random import Random

import pytest
from msgspec.structs import replace

from tests.support.batches import ManualBatch
from tests.support.fakes import use_fake_curve
from tests.support.signed_log import create_log
from venire.protocol import ed25519
from venire.protocol.epochs import EpochHistory


@pytest.fixture
def log():
    return create_log(rules_version=2)


def create_second_key(log, node):
    return log.keys.create_holder(node.join.invite, node.invite_secret, log.keys.generate_scalar())


def test_newcomers_raise_the_dishonest_count_although_as_many_members_left():
    with use_fake_curve():
        log = create_log(50, planned_size=50, rules_version=2)
        assert log.ledger.header.dishonest_count == 10
        for node in log.nodes[:5]:
            assert log.append_entry(log.keys.sign_leave(node))
        log.add_nodes(5)
        assert (log.ledger.header.roster_size, log.ledger.header.dishonest_count) == (50, 11)
        batch = ManualBatch(log)
        assert batch.commit() and not batch.settle(ranks=range(11))
        assert batch.settle(ranks=range(12))


def test_an_hour_of_200_changes_a_minute_neither_weakens_nor_stops_the_network():
    with use_fake_curve():
        log, random = create_log(100, planned_size=100, rules_version=2), Random(0)
        keys, present = log.keys, [(node, 0) for node in log.nodes]
        for _ in range(600):
            absent = [present.pop(random.randrange(len(present))) for _ in range(10)]
            for node, use_count in absent:
                assert log.append_entry(keys.sign_leave(node, use_count))
            log.advance_time(3_000)
            assert (log.ledger.header.roster_size, log.ledger.header.dishonest_count) == (90, 20)
            assert log.append_entry(log.build_commit(random.randbytes(32)))
            newcomer = keys.create_node(replaced=absent.pop()[0])
            assert log.append_entry(newcomer.join)
            present.append((newcomer, 0))
            for node, use_count in absent:
                assert log.append_entry(keys.sign_rejoin(node, use_count + 1))
                present.append((node, use_count + 1))
            log.advance_time(3_000)
        epoch = EpochHistory(log.ledger.tables.epochs.get).get_pinned_epoch(log.ledger.header)
        assert sorted(epoch.keys_by_index) == sorted(node.public_key for node, _ in present)
        assert len(log.ledger.membership.invites) == 100


def test_holder_returns_to_its_index_and_no_join_or_leave_can_be_replayed(log):
    keys, node = log.keys, log.nodes[3]
    used_entries = [node.join]
    for use_count in range(3):
        for entry, expected_key in (
            (keys.sign_leave(node, use_count), b""),
            (keys.sign_rejoin(node, use_count + 1), node.public_key),
        ):
            for used in used_entries:
                log.assert_rejected(used)
                log.assert_rejected(replace(used, use_count=entry.use_count))
            assert log.append_entry(entry)
            assert log.advance_epoch().keys_by_index[3] == expected_key
            used_entries.append(entry)


def test_holder_returns_after_the_expiry_time(log):
    node = log.keys.create_node(expiry_ms=log.ledger.time_ms)
    assert log.append_entry(node.join) and log.append_entry(log.keys.sign_leave(node))
    log.advance_epoch()
    assert log.append_entry(log.keys.sign_rejoin(node, 1))


def test_invite_has_one_member_at_a_time_and_a_key_has_one_invite(log):
    node = log.nodes[0]
    second = create_second_key(log, node)
    log.assert_rejected(second.join)
    assert log.append_entry(log.keys.sign_leave(node))
    log.assert_rejected(log.keys.create_node(secret_key=node.secret_key).join)
    assert log.append_entry(log.keys.sign_rejoin(second, 1))
    log.assert_rejected(log.keys.sign_rejoin(node, 1))


def test_evicting_a_former_key_ends_the_invite_and_its_present_member(log):
    batch, node = ManualBatch(log), log.nodes[4]
    assert batch.commit() and batch.settle()
    execution = batch.build_execution(0, output_root=bytes(32))
    proof = batch.build_eviction(node.public_key, execution, settle_position=log.ledger.position)
    second = create_second_key(log, node)
    for entry in (log.keys.sign_leave(node), log.keys.sign_rejoin(second, 1), proof):
        assert log.append_entry(entry)
    assert log.advance_epoch().keys_by_index[4] == b""
    for holder in (node, second, create_second_key(log, node)):
        for use_count in range(3):
            log.assert_rejected(log.keys.sign_rejoin(holder, use_count))


def test_issued_invites_count_before_anyone_joins_and_cannot_stop_the_draws(log):
    nodes = [log.keys.create_node() for _ in range(11)]
    log.assert_rejected(log.keys.sign_issue(nodes))
    issue = log.keys.sign_issue(nodes[:10])
    log.assert_rejected(replace(issue, invite_keys=issue.invite_keys[1:]))
    log.assert_rejected(log.keys.sign_issue(nodes[:1] * 2))
    assert log.append_entry(issue)
    log.assert_rejected(issue)
    assert log.advance_epoch().reference_size == 20
    assert log.ledger.header.dishonest_count == 4 and log.ledger.membership.can_draw()
    assert log.append_entry(nodes[9].join)
    assert log.advance_epoch().indices[nodes[9].public_key] == 19


@pytest.mark.parametrize("is_issue_logged", [True, False])
def test_reissue_passes_the_index_to_the_new_holder(log, is_issue_logged):
    old = log.nodes[6]
    new = log.keys.create_node(replaced=old)
    log.assert_rejected(replace(new.join, invite=replace(new.join.invite, replaced_key=None)))
    assert not is_issue_logged or log.append_entry(log.keys.sign_issue([new]))
    assert log.append_entry(new.join)
    epoch = log.advance_epoch()
    assert (epoch.keys_by_index[6], epoch.reference_size) == (new.public_key, 10)
    for use_count in range(2):
        log.assert_rejected(log.keys.sign_rejoin(old, use_count))


def test_expired_unused_invite_still_counts(log):
    unused = log.keys.create_node(expiry_ms=log.ledger.time_ms)
    assert log.append_entry(log.keys.sign_issue([unused]))
    log.advance_epoch()
    log.assert_rejected(replace(unused.join, invite=replace(unused.join.invite, expiry_ms=2**52)))
    log.add_nodes(1)
    assert log.ledger.membership.epoch.reference_size == 12


def test_lower_planned_size_restarts_a_network_that_lost_most_members(log):
    for node in log.nodes[:7]:
        assert log.append_entry(log.keys.sign_leave(node))
    log.advance_epoch()
    assert not log.ledger.membership.can_draw()
    assert log.change_policy(planned_size=5)
    log.advance_epoch()
    epoch = EpochHistory(log.ledger.tables.epochs.get).get_pinned_epoch(log.ledger.header)
    assert epoch.keys_by_index == (b"", b"", *(node.public_key for node in log.nodes[7:]))
    assert log.ledger.membership.can_draw()
    log.assert_rejected(log.keys.sign_rejoin(log.nodes[4], 1))
    assert log.append_entry(log.keys.sign_rejoin(log.nodes[5], 1))


def test_rotated_operator_key_signs_nothing_more_but_its_indexed_invites_stay_valid(log):
    keys = log.keys
    indexed, unindexed, new_secret = keys.create_node(), keys.create_node(), bytes(32)
    assert log.append_entry(keys.sign_issue([indexed]))
    assert log.change_policy(operator_key=ed25519.derive_public_key(new_secret))
    for entry in (unindexed.join, keys.sign_issue([unindexed]), keys.sign_revocation(indexed)):
        log.assert_rejected(entry)
    assert not log.change_policy(planned_size=9)
    assert log.append_entry(indexed.join)
    keys.operator_secret = new_secret
    assert not log.change_policy(operator_key=None)
    assert log.change_policy(planned_size=9) and log.append_entry(keys.create_node().join)
