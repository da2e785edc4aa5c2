"""The validity of the entries of version 4, and what earlier rules make of them."""

import msgspec
import pytest
from msgspec.structs import asdict, replace

from tests.support.batches import ManualBatch
from tests.support.signed_log import create_log
from venire.ledger.ledger import Ledger
from venire.protocol import bls, entries, limits
from venire.protocol.authorization import sign_tenants
from venire.protocol.entries import Malformed, decode_record, encode_record, hash_payload
from venire.protocol.payloads import ItemizedPayload, hash_items
from venire.protocol.requests import compute_settled_leaf


@pytest.fixture
def log():
    return create_log(rules_version=4)


def draw_batch(log, request_ids="ab"):
    batch = ManualBatch(log, request_ids)
    assert batch.accept() and batch.commit()
    return batch


def build_void(request_keys, gateway="gateway-0"):
    return entries.Void(gateway=gateway, nonce=bytes(32), request_keys=tuple(request_keys))


def build_proven_eviction(log):
    batch = draw_batch(log)
    assert batch.settle()
    execution = batch.build_execution(2, output_root=bytes(32))
    public_key, position = log.nodes[3].public_key, log.ledger.position
    return batch.build_eviction(public_key, execution, settle_position=position)


def sign_tenant_void(log, tenant_key):
    secrets = {"network_id": log.keys.network_id, "operator_secret": log.keys.operator_secret}
    return sign_tenants(b"tenants", None, voided_keys=(tenant_key,), **secrets)


def test_batch_has_one_outcome_leaf_over_the_leaves_that_it_certified(log):
    assert ManualBatch(log, "ac").accept() and ManualBatch(log, "d", text=b"other").accept()
    batch = ManualBatch(log, "abcda")
    assert batch.commit()
    entry = batch.build_settle()
    assert log.append_entry(entry, batch.payload)
    expected = compute_settled_leaf(evidence_hash=entry.evidence.compute_hash(), certified=b"\x05")
    assert log.ledger.header.outcomes_root == expected


def test_largest_batch_certifies_the_requests_of_several_binds(log):
    request_ids = [str(index) for index in range(limits.MAX_CERTIFIED_BATCH_SIZE)]
    for start in range(0, len(request_ids), limits.MAX_BATCH_SIZE):
        assert ManualBatch(log, request_ids[start : start + limits.MAX_BATCH_SIZE]).accept()
    batch = ManualBatch(log, request_ids)
    assert batch.commit() and batch.settle()
    log.ledger = Ledger(log.keys.genesis, log.store)
    assert [state.leaf_index for state in batch.get_states()] == list(range(len(request_ids)))
    target = entries.ErasureTarget(batch.get_states()[-1].accept_position, bytes(31) + b"\x80")
    position = log.ledger.position
    assert log.append_entry(entries.Erase(gateway="gateway-0", nonce=bytes(32), targets=(target,)))
    log.cut_round()
    assert log.ledger.erasures.get_dropped_mask(position) == 1 << 1023


def test_certify_needs_the_position_of_its_draw_and_the_exact_sums(log):
    batch = draw_batch(log)
    entry = batch.build_settle()
    for offset in (-1, 1):
        log.assert_rejected(
            replace(entry, draw_position=entry.draw_position + offset), batch.payload
        )
    for aggregate in (entry.evidence.worker_signatures[0], bls.sum_signatures(()), bytes(48)):
        evidence = replace(entry.evidence, aggregates=(aggregate,))
        log.assert_rejected(replace(entry, evidence=evidence), batch.payload)
    evidence = replace(entry.evidence, workers=(*entry.evidence.workers[:5], 9))
    log.assert_rejected(replace(entry, evidence=evidence), batch.payload)
    assert log.append_entry(entry, batch.payload)


def test_certify_has_no_aggregates_that_could_be_exchanged(log):
    earlier = draw_batch(create_log(rules_version=3)).build_settle().evidence
    batch = draw_batch(log)
    fields = {"type": "certify", **asdict(batch.build_settle()), "evidence": earlier}
    record = b"\x01" + msgspec.msgpack.encode((fields, batch.payload))
    assert isinstance(decode_record(record)[0], Malformed)
    fields["evidence"] = batch.build_settle().evidence
    assert log.append_record(b"\x01" + msgspec.msgpack.encode((fields, batch.payload)))


@pytest.mark.parametrize("is_overridden", [False, True])
def test_settle_with_sums_is_malformed_as_in_earlier_releases(log, is_overridden):
    summed = draw_batch(log).build_settle().evidence
    batch = draw_batch(create_log(rules_version=3))
    pairs = [("type", "settle"), *asdict(batch.build_settle()).items()]

    def encode_pairs():
        fields = b"".join(msgspec.msgpack.encode(item) for pair in pairs for item in pair)
        return (
            b"\x01\x92"
            + bytes([0x80 + len(pairs)])
            + fields
            + msgspec.msgpack.encode(batch.payload)
        )

    assert isinstance(decode_record(encode_pairs())[0], entries.Settle)
    pairs.insert(1 if is_overridden else len(pairs), ("evidence", summed))
    assert isinstance(decode_record(encode_pairs())[0], Malformed)


def test_settle_with_more_items_than_earlier_releases_decode_is_malformed():
    payload = ItemizedPayload(b"", [b"item"] * (limits.MAX_BATCH_SIZE + 1)).encode()
    entry = draw_batch(create_log(rules_version=3)).build_settle()
    entry = replace(entry, payload_hash=hash_payload(payload), items_hash=hash_items(payload))
    assert isinstance(decode_record(encode_record(entry, payload))[0], Malformed)


@pytest.mark.parametrize("rules_version", [1, 2, 3])
def test_earlier_rules_store_each_new_entry_as_its_malformed_record(log, rules_version):
    batch, earlier = draw_batch(log, "xy"), create_log(rules_version=rules_version)
    policy = replace(log.keys.genesis.policy, sequence=1, pruned_round=1, pruned_position=1)
    for record in (
        encode_record(batch.build_accept(), batch.payload),
        encode_record(batch.build_settle(), batch.payload),
        encode_record(build_void(batch.request_keys)),
        encode_record(build_proven_eviction(log)),
        encode_record(sign_tenant_void(earlier, bytes(32))),
        encode_record(earlier.keys.sign_policy(policy)),
    ):
        assert not isinstance(decode_record(record)[0], Malformed)
        assert not earlier.append_record(record)
        stored = earlier.ledger.tables.entries[earlier.ledger.position].entry
        assert stored == Malformed(hash_payload(record))


def test_public_log_hash_covers_every_hidden_field(log):
    batch = draw_batch(log)
    bind, certify, void = batch.build_accept(), batch.build_settle(), build_void([bytes(32)])
    variants = [
        bind,
        replace(bind, admitted_positions=(0, 0)),
        replace(bind, tenant_tags=b"t" * 16),
        replace(bind, billing=b"b"),
        entries.Accept(**{name: getattr(bind, name) for name in entries.Accept.__struct_fields__}),
        certify,
        replace(certify, draw_position=0),
        void,
        replace(void, nonce=b"n" * 32),
    ]
    public = {entries.redact_entry(entries.PublicEntry(1, item, True)).entry for item in variants}
    assert len(public) == len(variants)
    assert all(isinstance(item, entries.RedactedEntry) for item in public)


def test_eviction_needs_no_stored_settlement_but_every_part_of_its_proof(log):
    entry = build_proven_eviction(log)
    del log.ledger.tables.entries[entry.settle_position]
    outcome, other = entry.outcome, draw_batch(log, "c")
    forged_evidence = replace(entry.evidence, roots=(*entry.evidence.roots[:3], *other.roots[3:]))
    forged_leaf = compute_settled_leaf(
        evidence_hash=forged_evidence.compute_hash(), certified=entry.certified
    )
    forged_outcome = replace(outcome, header=replace(outcome.header, outcomes_root=forged_leaf))
    honest = other.build_eviction(
        entry.public_key, entry.evidence.get_execution(2), settle_position=0
    )
    for fields in (
        {"certified": b"\x01"},
        {"evidence": forged_evidence},
        {"evidence": forged_evidence, "outcome": forged_outcome},
        {"outcome": replace(outcome, index=1)},
        {"execution": honest.execution, "signature": honest.signature},
        {"public_key": log.nodes[4].public_key},
    ):
        log.assert_rejected(replace(entry, **fields))
    assert log.append_entry(entry)
    assert entry.public_key not in log.advance_epoch().roster


def test_void_erases_only_the_requests_that_were_admitted_before_it(log):
    early = ManualBatch(log, "ab")
    log.assert_rejected(build_void(early.request_keys, gateway="signer-0"))
    assert log.append_entry(
        build_void([*early.request_keys[1:], *ManualBatch(log, "c").request_keys])
    )
    late, masks = ManualBatch(log, "c"), []
    for batch in (early, late):
        assert batch.accept()
        position = log.ledger.position
        log.cut_round()
        masks.append(log.ledger.get_erased_mask(position))
    assert masks == [0b10, 0]


def test_only_the_operator_voids_a_tenant(log):
    entry = sign_tenant_void(log, bytes(32))
    log.assert_rejected(replace(entry, voided_keys=(b"k" * 32,)))
    log.assert_rejected(replace(entry, voided_keys=()))
    assert log.append_entry(entry)


@pytest.mark.parametrize("cause", ["age", "count"])
def test_bind_that_precedes_a_dropped_void_is_invalid(log, monkeypatch, cause):
    monkeypatch.setattr(limits, "MAX_VOIDED_KEY_COUNT", 2)
    early = ManualBatch(log, "a")
    assert log.append_entry(build_void(early.request_keys))
    late = ManualBatch(log, "b")
    if cause == "age":
        log.advance_time(limits.VOID_LIFETIME_MS + 1)
    else:
        assert log.append_entry(build_void([bytes(32), b"k" * 32]))
    log.cut_round()
    log.ledger = Ledger(log.keys.genesis, log.store)
    assert len(list(log.ledger.tables.voids.scan())) == (cause == "count")
    log.assert_rejected(early.build_accept(), early.payload)
    assert late.accept()


def test_earlier_entries_are_invalid_in_a_new_network(log):
    batch = ManualBatch(log)
    entry = batch.build_accept()
    fields = {name: getattr(entry, name) for name in entries.Accept.__struct_fields__}
    log.assert_rejected(entries.Accept(**fields), batch.payload)
    proven = build_proven_eviction(log)
    log.assert_rejected(
        entries.Evict(**{name: getattr(proven, name) for name in entries.Evict.__struct_fields__})
    )


@pytest.mark.parametrize("delay_ms", [20_000, limits.UPGRADE_GRACE_MS + 1])
def test_batch_in_flight_finishes_only_shortly_after_the_upgrade(delay_ms):
    log = create_log(rules_version=3)
    batch = ManualBatch(log, is_itemized=True)
    assert log.change_policy(rules_version=4)
    log.advance_epoch()
    log.advance_time(delay_ms)
    is_timely = delay_ms < limits.UPGRADE_GRACE_MS
    assert (batch.accept(), batch.commit(), batch.settle()) == (is_timely, True, is_timely)
    assert log.ledger.counters.certified_count == is_timely


def test_earlier_accept_cannot_pass_a_void():
    log = create_log(rules_version=3)
    batch = ManualBatch(log, is_itemized=True)
    assert log.change_policy(rules_version=4)
    log.advance_epoch()
    assert log.append_entry(build_void(batch.request_keys))
    log.assert_rejected(batch.build_accept(), batch.payload)


@pytest.mark.parametrize(("rules_version", "expected_count"), [(3, 3), (4, 1)])
def test_entries_of_one_write_share_a_round_from_version_4(rules_version, expected_count):
    log = create_log(rules_version=rules_version)
    first = log.cut_round()
    for index in range(3):
        record = encode_record(log.build_commit(bytes([index]) * 32))
        assert log.append_record(record, is_deferred=True)
    assert not log.append_record(b"invalid")
    assert log.ledger.header.round == first.round + expected_count
    stored = log.ledger.tables.entries[first.log_position + 1]
    assert stored.is_deferred == (rules_version == 4)


def test_pruning_names_a_position_and_keeps_that_of_earlier_rules():
    log = create_log(rules_version=3)
    first = log.cut_round()
    assert log.change_policy(pruned_round=first.round, rules_version=4)
    log.advance_epoch()
    second = log.cut_round()
    assert ManualBatch(log).accept()
    third = log.cut_round()
    for header in (first, second):
        del log.ledger.tables.rounds[header.round]
    assert log.ledger.get_pruned_position() == first.log_position
    assert not log.change_policy(pruned_round=second.round)
    assert not log.change_policy(pruned_position=second.log_position)
    assert not log.change_policy(pruned_round=third.round, pruned_position=third.log_position)
    assert log.change_policy(pruned_round=second.round, pruned_position=second.log_position)
    assert not log.change_policy(pruned_round=third.round, pruned_position=first.log_position)
    log.advance_epoch()
    assert log.ledger.get_pruned_position() == second.log_position
