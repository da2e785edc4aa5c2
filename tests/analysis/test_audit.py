"""Plants three kinds of fault: altered files, corrupt signers and defects of the ledger."""

from concurrent.futures import ThreadPoolExecutor
from typing import get_args
from unittest.mock import patch

import msgspec
import pytest
from msgspec.structs import replace

from tests.analysis.export import write_export
from tests.support import signed_log
from tests.support.batches import PAYLOAD, ManualBatch
from tests.support.commands import invoke_command
from tests.support.histories import generate_log
from tests.support.network import InMemoryNetwork
from venire.analysis.audit import replay
from venire.analysis.audit.errors import AuditError
from venire.ledger import ledger as ledger_module
from venire.ledger import outcomes, validation
from venire.ledger.invites import InviteRegistry
from venire.ledger.membership import Membership
from venire.ledger.requests import RequestRegistry
from venire.ledger.store import Table
from venire.protocol import bls, entries
from venire.protocol.merkle import MerkleTree

TEXT = "Either party may terminate this Agreement on thirty days' notice."


@pytest.fixture(params=[1, 2], ids="rules_{}".format)
def network(request):
    network = InMemoryNetwork(max_commits_per_second=20, rules_version=request.param)
    network.infer(TEXT, "first")
    return network


def audit_log(log, rounds=None, records=None, *, first_redacted_round=2**53):
    tables, numbers = log.ledger.tables, range(1, log.cut_round().round + 1)
    load_record = dict(enumerate(records)).get if records else tables.epochs.get
    rounds = [
        entries.redact_round(item) if item.header.round >= first_redacted_round else item
        for item in (map(tables.read_public_round, numbers) if rounds is None else rounds)
    ]
    # Starting a process would take most of each test's time. The command's test does start one.
    with patch.object(replay, "ProcessPoolExecutor", lambda *_: ThreadPoolExecutor(1)):
        return replay.audit_log(log.keys.genesis, rounds, load_record, process_count=1)


def append_commits(network, commit_count):
    for _ in range(commit_count):
        network.log.append_entry(network.log.build_commit(network.keys.random.randbytes(32)))


def test_history_across_an_upgrade_passes_complete_redacted_and_mixed():
    log = generate_log(0, cycle_count=5, upgrade_cycle=1, rules_version=1)
    ledger = log.ledger
    report = audit_log(log)
    assert report == (
        ledger.header,
        ledger.counters,
        len(ledger.requests.pending),
        ledger.header.round,
        0,
    )
    assert ledger.counters.certified_count and ledger.counters.refused_count
    report = audit_log(log, first_redacted_round=1)
    assert report.counters.eviction_count == ledger.counters.eviction_count > 0
    assert report.unauthenticated_round_count > 0 == report.counters.certified_count
    report = audit_log(log, first_redacted_round=ledger.header.round - 20)
    assert ledger.header.round - 22 <= report.last_complete_round < ledger.header.round
    assert report.unauthenticated_round_count == 0


@pytest.mark.parametrize(
    "options", [{"rules_version": 4}, {"rules_version": 3, "upgrade_cycle": 1}]
)
def test_history_of_version_4_passes_complete_and_redacted(options):
    log = generate_log(1, cycle_count=4, upgraded_version=4, **options)
    for nonce in (b"a" * 32, b"b" * 32):
        log.append_record(entries.encode_record(entries.Sync(nonce)), is_deferred=True)
    report, ledger = audit_log(log), log.ledger
    assert (report.last_header, report.counters) == (ledger.header, ledger.counters)
    valid_types = {type(item.entry) for _, item in ledger.tables.entries.scan() if item.is_valid}
    assert valid_types >= set(get_args(entries.Version4Entry))
    report = audit_log(log, first_redacted_round=1)
    assert report.counters.eviction_count == ledger.counters.eviction_count


@pytest.mark.parametrize("first_redacted_round", [1, 2**53], ids=["redacted", "complete"])
def test_corrupt_signers_verdict_on_a_wrong_sum_is_caught(first_redacted_round):
    log = signed_log.create_log(rules_version=4)
    batch = ManualBatch(log)
    assert batch.accept() and batch.commit()
    entry = batch.build_settle()
    evidence = replace(entry.evidence, aggregates=entry.evidence.worker_signatures)
    log.apply_entry(replace(entry, evidence=evidence), batch.payload)
    with pytest.raises(AuditError, match=r"signatures .* is_valid=True"):
        audit_log(log, first_redacted_round=first_redacted_round)


def test_settled_leaf_with_a_bit_that_no_binding_justifies_is_caught():
    log = signed_log.create_log(rules_version=4)
    assert ManualBatch(log, "a").accept()
    batch = ManualBatch(log, "ab")
    with patch.object(outcomes, "encode_mask", lambda mask: b"\x03"):
        assert batch.commit() and batch.settle()
        with pytest.raises(AuditError, match="neither a settlement"):
            audit_log(log)


def test_redacted_log_holds_no_request_key_and_is_still_authenticated():
    log = signed_log.create_log(rules_version=2)
    batch = ManualBatch(log, ["msa-7/12", "msa-7/13"])
    assert batch.accept() and batch.commit() and batch.settle()
    complete = list(map(log.ledger.tables.read_public_round, range(1, log.ledger.header.round + 1)))
    *rounds, last = map(entries.redact_round, complete)
    for value in (*batch.request_keys, *batch.inputs["input_commitments"]):
        assert value in msgspec.msgpack.encode(complete)
        assert value not in msgspec.msgpack.encode([*rounds, last])
    [logged] = last.entries
    altered = replace(logged, entry=replace(logged.entry, requests_hash=bytes(32)))
    with pytest.raises(AuditError, match="the entries do not match"):
        audit_log(log, [*rounds, replace(last, entries=(altered,))])


def test_round_that_drops_its_commits_passes(network):
    log = network.log
    for node in network.nodes[:11]:
        log.append_entry(network.keys.sign_leave(node))
    while network.ledger.counters.round_tokens:
        log.cut_round()
    append_commits(network, 3)
    assert len(network.ledger.tables.open_commits.rows) == 3
    log.advance_epoch()
    assert not network.ledger.tables.open_commits.rows
    assert audit_log(network.log).last_header.roster_size == 9


@pytest.mark.parametrize(
    ("alter_round", "cause"),
    [
        (lambda item: [], "expected round 3"),
        (lambda item: [item, item], "expected round 4"),
        (lambda item: [replace(item, signature=bls.sign_message(1, b""))], "3: the beacon sig"),
        (lambda item: [replace(item, header=replace(item.header, epoch=9))], "3: the beacon sig"),
        (lambda item: [replace(item, entries=item.entries[1:])], "3: the entries do not match"),
        (lambda item: [replace(item, entries=item.entries * 2)], "3: log position .* follows"),
    ],
)
def test_altered_round_is_caught(network, alter_round, cause):
    rounds = network.list_rounds()
    rounds[2:3] = alter_round(rounds[2])
    with pytest.raises(AuditError, match=cause):
        audit_log(network.log, rounds)


def test_altered_or_missing_epoch_record_is_caught(network):
    first, second = network.list_epoch_records()
    with pytest.raises(AuditError, match="not the signed roster"):
        audit_log(
            network.log,
            records=[
                first,
                replace(
                    second, added_keys=second.added_keys[1:], added_indices=second.added_indices[1:]
                ),
            ],
        )
    with pytest.raises(AuditError, match="no roster for epoch=1"):
        audit_log(network.log, records=[first])


def test_log_without_rounds_does_not_pass(network):
    with pytest.raises(AuditError, match="no rounds"):
        audit_log(network.log, [])


@pytest.mark.parametrize(
    ("fields", "cause"),
    [
        ({"previous_hash": bytes(32)}, "previous_hash is not the hash"),
        ({"time_ms": 1}, "decreases"),
        ({"outcomes_root": b"\1" * 32}, "the replay gives another outcomes_root"),
    ],
)
def test_wrong_header_with_a_genuine_signature_is_caught(network, fields, cause):
    *rounds, last = network.list_rounds()
    header = replace(last.header, **fields)
    signature = bls.sign_message(network.keys.beacon_secret, header.compute_hash())
    with pytest.raises(AuditError, match=cause):
        audit_log(network.log, [*rounds, replace(last, header=header, signature=signature)])


@pytest.mark.parametrize(
    ("evidence_fields", "verdict", "cause"),
    [
        ({"bitmaps": (b"\1",) * 6}, True, "signatures .* is_valid=True"),
        ({"aggregates": (bls.sign_message(1, b""),) * 6}, True, "signatures .* is_valid=True"),
        ({}, False, "signatures .* contradict is_valid=False"),
    ],
)
def test_wrong_verdict_of_corrupt_signers_is_caught(network, evidence_fields, verdict, cause):
    batch = ManualBatch(network.log)
    assert batch.commit()
    settle = batch.build_settle()
    with patch.object(signed_log, "is_valid_entry", lambda *_: verdict):
        altered = replace(settle, evidence=replace(settle.evidence, **evidence_fields))
        network.log.append_entry(altered, PAYLOAD)
    with pytest.raises(AuditError, match=cause):
        audit_log(network.log)
    if verdict:
        with pytest.raises(AuditError, match=cause):
            audit_log(network.log, first_redacted_round=1)


def certify_another_text(network):
    network.submit(TEXT, "bound", is_scheduled=False)
    network.submit("Another text.", "bound")
    network.run_until_idle()


def certify_after_refusal(network):
    network.submit(TEXT, "bound", is_scheduled=False, deadline_ms=100)
    network.log.advance_time(101)
    network.submit(TEXT, "bound")
    network.run_until_idle()


def rejoin_after_leaving(network):
    node = network.nodes[0]
    network.remove_nodes([node])
    network.log.append_entry(node.join)


def join_with_revoked_invite(network):
    node = network.keys.create_node()
    network.log.append_entry(network.keys.sign_revocation(node))
    network.log.append_entry(node.join)


def commit_on_small_roster(network):
    network.remove_nodes(network.nodes[:15])
    append_commits(network, 1)


def rebind_pending_keys(self, entry, bind=RequestRegistry.bind_requests, **options):
    self.pending.accepts_by_key.clear()
    return bind(self, entry, **options)


def refuse_early(self, time_ms, refuse=RequestRegistry.refuse_expired_requests):
    refuse(self, time_ms + 60_000)


def select_all_but_one(self, size, list_keys=InviteRegistry.list_member_keys):
    return (b"", *list_keys(self, size)[1:])


def replace_members(network):
    network.remove_nodes(network.nodes[:7])
    network.add_nodes(7)
    network.remove_nodes(network.nodes[:1])


def forge_policy(self):
    return replace(self.epoch.policy, max_commits_per_second=5000)


FORGET_OUTCOMES = (Table, "get_many", lambda _, keys: [None] * len(keys))
ALLOW_ALL_COMMITS = (validation, "_can_commit", lambda *_: True)
ALLOW_ALL_JOINS = (Membership, "can_join", lambda *_: True)
# By the cause that the audit must name: the defect, and what triggers it.
LEDGER_DEFECTS = {
    "had one in round": (
        FORGET_OUTCOMES,
        certify_after_refusal,
    ),
    "neither a settlement of its bound text": (
        (RequestRegistry, "bind_requests", rebind_pending_keys),
        certify_another_text,
    ),
    "nor a refusal after its deadline": (
        (RequestRegistry, "refuse_expired_requests", refuse_early),
        lambda network: network.submit(TEXT),
    ),
    "21 commits in one second": (ALLOW_ALL_COMMITS, lambda network: append_commits(network, 21)),
    "below half the reference size": (ALLOW_ALL_COMMITS, commit_on_small_roster),
    "commitments_root is not": (
        (ledger_module, "build_commitment_tree", MerkleTree),
        lambda network: append_commits(network, 1),
    ),
    "ahead of the signers' clocks": ((ledger_module, "compute_threshold", lambda _: 2), None),
    "joins twice": (ALLOW_ALL_JOINS, rejoin_after_leaving),
    "is used or revoked": (ALLOW_ALL_JOINS, join_with_revoked_invite),
    "lists the non-member": (
        (InviteRegistry, "clear_member", lambda *_: None),
        lambda network: network.remove_nodes(network.nodes[:1]) or network.add_nodes(1),
    ),
    "omits the unreported member": (
        (InviteRegistry, "list_member_keys", select_all_but_one),
        lambda network: network.remove_nodes(network.nodes[1:2]),
    ),
    "dishonest_count=5, expected at least 6": (
        (InviteRegistry, "clear_member", lambda self, key, _: self.remove_invite(key)),
        replace_members,
    ),
    "no entry authorizes the policy": ((Membership, "get_latest_policy", forge_policy), None),
    "dishonest_count=4 is below a fifth": (
        (ledger_module, "compute_dishonest_count", lambda size: size // 5),
        None,
    ),
}


@pytest.mark.parametrize("cause", LEDGER_DEFECTS)
def test_ledger_defect_is_caught_although_the_replay_shares_it(monkeypatch, cause):
    defect, trigger_defect = LEDGER_DEFECTS[cause]
    monkeypatch.setattr(*defect)
    network = InMemoryNetwork(planned_size=21, max_commits_per_second=20, rules_version=2)
    if trigger_defect:
        trigger_defect(network)
    with pytest.raises(AuditError, match=cause):
        audit_log(network.log)


def test_command_passes_an_export_and_rejects_an_altered_one(network, tmp_path):
    write_export(network.ledger, tmp_path)
    arguments = ["audit", str(tmp_path), "--genesis", str(tmp_path / "genesis.json")]
    result = invoke_command(*arguments)
    assert result.exit_code == 0
    assert "1 certified, 0 refused, 0 pending" in result.output
    (page_path,) = (tmp_path / "rounds").iterdir()
    page_path.write_text(page_path.read_text().replace('"is_valid":true', '"is_valid":false', 1))
    result = invoke_command(*arguments)
    assert result.exit_code == 1
    assert "the audit failed at round 1: the entries do not match" in result.output
