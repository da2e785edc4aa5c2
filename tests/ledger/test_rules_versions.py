"""The switch from version 1 of the rules to version 2, and what a version 2 header covers."""

from itertools import pairwise
from random import Random

import pytest
from msgspec.structs import replace

from tests.support.batches import PAYLOAD, ManualBatch
from tests.support.fakes import use_fake_curve
from tests.support.histories import generate_log
from tests.support.signed_log import create_log
from tests.support.store import MemoryStore
from venire.ledger import history
from venire.ledger.ledger import READING_LIFETIME_MS, Ledger
from venire.protocol import entries, limits
from venire.protocol.epochs import EpochHistory
from venire.protocol.errors import UnsupportedRulesError


def upgrade_rules(log):
    assert log.change_policy(rules_version=2)
    assert log.cut_round().rules_version == 1
    log.advance_epoch()
    assert log.ledger.header.rules_version == 2


def test_members_and_unused_invites_of_version_1_get_indices():
    log = create_log(12, rules_version=1)
    keys, (departed, banned, *others), unused = log.keys, log.nodes, log.keys.create_node()
    assert log.append_entry(keys.sign_leave(departed))
    assert log.append_entry(entries.Ban("gateway-0", (banned.public_key,)))
    log.advance_epoch()
    assert log.change_policy(rules_version=2)
    [same_round_node] = log.add_nodes(1)
    member_keys = sorted(node.public_key for node in (banned, same_round_node, *others))
    assert log.append_entry(unused.join)
    log.advance_epoch()
    epoch = EpochHistory(log.ledger.tables.epochs.get).get_pinned_epoch(log.ledger.header)
    assert epoch.keys_by_index == (*member_keys, b"", unused.public_key)
    assert log.append_entry(keys.sign_leave(banned)) and log.append_entry(
        keys.sign_rejoin(banned, 1)
    )
    log.assert_rejected(departed.join)
    assert log.append_entry(keys.sign_rejoin(departed, 1))


@pytest.mark.parametrize(("replaced_count", "expected_size"), [(5, 55), (50, 75)])
def test_members_that_left_under_version_1_count_after_the_switch(replaced_count, expected_size):
    with use_fake_curve():
        log = create_log(50, planned_size=50, rules_version=1)
        for node in log.nodes[:replaced_count]:
            assert log.append_entry(log.keys.sign_leave(node))
        log.add_nodes(replaced_count)
        upgrade_rules(log)
    assert log.ledger.header.dishonest_count == expected_size // 5


@pytest.mark.parametrize("versions", [(3,), (2, 3)])
def test_invite_that_is_revoked_in_the_round_of_the_switch_stays_revoked(versions):
    log = create_log(rules_version=1)
    node = log.nodes[0]
    assert log.append_entry(log.keys.sign_leave(node))
    log.advance_epoch()
    assert log.change_policy(rules_version=versions[0])
    assert log.append_entry(log.keys.sign_revocation(node))
    log.advance_epoch()
    for version in versions[1:]:
        assert log.append_entry(log.keys.sign_rejoin(node, 1))
        assert log.change_policy(rules_version=version)
    assert node.public_key not in log.advance_epoch().roster
    log.assert_rejected(log.keys.sign_rejoin(node, 1))


def test_bindings_and_draws_survive_the_switch():
    log = create_log(rules_version=1)
    finished, drawn = ManualBatch(log, ["a"]), ManualBatch(log, ["b"])
    assert finished.accept() and finished.commit() and finished.settle()
    assert drawn.accept() and drawn.commit()
    states = finished.get_states()
    upgrade_rules(log)
    assert drawn.settle() and ManualBatch(log, ["a"], text=b"other").accept()
    assert finished.get_states() == states
    assert (log.ledger.counters.certified_count, log.ledger.requests.pending) == (2, {})


def test_each_version_rejects_the_entries_of_the_other():
    log = create_log(rules_version=1)
    new_entries = [
        entries.Commit(bytes(32), "gateway-0"),
        entries.PutRecord(gateway="gateway-0", key=bytes(32), version=1, value=b""),
        log.keys.sign_issue([log.keys.create_node()]),
        log.keys.create_node(replaced=log.nodes[0]).join,
    ]
    for entry in new_entries:
        log.assert_rejected(entry)
    with pytest.raises(ValueError, match="requires rules_version 2"):
        log.change_policy(caches=("http://cache.invalid",))
    upgrade_rules(log)
    for entry_type in (entries.Ban, entries.ReportAbsence):
        log.assert_rejected(entry_type("gateway-0", (log.nodes[1].public_key,)))
    log.assert_rejected(entries.Commit(bytes(32)))
    assert not log.change_policy(rules_version=1)
    assert all(map(log.append_entry, new_entries))


def test_replica_that_lacks_the_version_says_so_at_its_first_epoch():
    log = create_log()
    assert log.change_policy(rules_version=limits.RULES_VERSION + 1)
    header = log.cut_round()
    with pytest.raises(UnsupportedRulesError, match=r"rules_version=5.*upgrade venire"):
        log.advance_epoch()
    assert Ledger(log.keys.genesis, log.store).header == header


def test_header_of_version_2_covers_no_stored_row():
    headers = []
    for has_extra_row in (False, True):
        log = create_log(rules_version=2)
        if has_extra_row:
            log.ledger.tables.evictions[7] = 7
        headers.append(log.cut_round())
    assert headers[0] == headers[1]


def test_clocks_that_were_wrong_at_different_times_do_not_move_log_time():
    log = create_log(0, rules_version=2)
    time_ms = log.ledger.time_ms
    for wrong_index in range(3):
        assert log.append_tick(wrong_index, time_ms + 100 * 86_400_000)
        for _ in range(0, 2 * READING_LIFETIME_MS, 200):
            time_ms += 200
            for index in range(wrong_index + 1, 5):
                assert log.append_tick(index, time_ms)
        assert log.ledger.time_ms <= time_ms
    log.cut_round()
    log.set_time(time_ms + 1)
    assert log.ledger.time_ms == time_ms + 1


def test_gateway_cannot_use_the_draw_budget_of_the_others():
    log = create_log(rules_version=2, max_commits_per_second=7)
    for _ in range(2):
        for name, expected_count in (("gateway-0", 2), ("gateway-1", 2), ("gateway-9", 0)):
            commits = [log.build_commit(log.keys.random.randbytes(32), name) for _ in range(8)]
            assert sum(map(log.append_entry, commits)) == expected_count
        log.advance_time(1_000)


def test_gateway_cannot_fill_the_memory_of_the_replicas(monkeypatch):
    monkeypatch.setattr(limits, "MAX_PENDING_PER_GATEWAY", 2)
    monkeypatch.setattr(limits, "MAX_RECORD_BYTES_PER_GATEWAY", limits.MIN_SHARED_RECORD_SIZE_BYTES)
    log = create_log(rules_version=2)
    first, second = ManualBatch(log, ["a", "b"]), ManualBatch(log, ["c"])
    record = entries.PutRecord(gateway="gateway-0", key=bytes(32), version=1, value=b"")
    assert first.accept() and first.commit() and log.append_entry(record)
    log.ledger = Ledger(log.keys.genesis, log.store)
    assert not second.accept() and ManualBatch(log, ["d"]).accept(gateway="gateway-1")
    assert first.settle() and second.accept()
    log.assert_rejected(replace(record, key=b"\1" * 32))
    assert log.append_entry(replace(record, key=b"\1" * 32, gateway="gateway-1"))
    assert log.append_entry(replace(record, version=2))


def test_shared_record_is_set_only_at_its_next_version_by_a_listed_gateway():
    log = create_log(rules_version=2)
    first = entries.PutRecord(gateway="gateway-0", key=bytes(32), version=1, value=b"first")
    log.assert_rejected(replace(first, version=2))
    log.assert_rejected(replace(first, gateway="gateway-9"))
    assert log.append_entry(first)
    log.assert_rejected(replace(first, value=b"stale"))
    assert log.append_entry(replace(first, version=2, value=PAYLOAD))
    assert Ledger(log.keys.genesis, log.store).tables.records.rows[bytes(32)].value == PAYLOAD


@pytest.mark.parametrize("rules_version", [2, 3])
def test_only_its_owner_replaces_an_owned_record_from_version_3(rules_version):
    log, key = create_log(rules_version=rules_version), entries.derive_owner_prefix("gateway-0") * 2
    verdicts = [
        log.append_entry(
            entries.PutRecord(gateway=f"gateway-{index}", key=key, version=version, value=b"")
        )
        for index, version in ((1, 1), (0, 2), (0, 3), (1, 4))
    ]
    assert verdicts == [True, True, True, rules_version == 2]


@pytest.mark.parametrize("seed", range(6))
def test_installed_and_restarted_ledgers_equal_one_that_applied_every_entry(seed):
    with use_fake_curve():
        log, random = (
            generate_log(seed, cycle_count=6, upgrade_cycle=1, rules_version=1),
            Random(seed),
        )
    source, store = log.ledger, MemoryStore()
    rounds = list(history.read_stored_rounds(source.tables, range(1, source.header.round + 1)))
    ledger = Ledger(log.keys.genesis, store)
    for start, stop in pairwise([0, *sorted(random.sample(range(1, len(rounds)), 20)), None]):
        if random.random() < 0.5:
            ledger = Ledger(log.keys.genesis, store)
        if random.random() < 0.6:
            ledger.install_rounds(rounds[start:stop])
            continue
        for stored in rounds[start:stop]:
            for entry in stored.entries:
                ledger.apply_entry(entry.decode_entry(), entry.payload)
            assert ledger.header == stored.header
            ledger.tables.write_signature(stored.header.round, stored.signature, with_round=True)
    assert store.items == log.store.items
    assert ledger.requests.pending == source.requests.pending
    for stored in rounds:
        assert ledger.get_outcome_tree(stored.header.round).root == stored.header.outcomes_root
