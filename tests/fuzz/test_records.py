from random import Random
from typing import get_args

import msgspec
import pytest
from msgspec.structs import replace

from tests.fuzz.mutation import SEEDS, mutate_record
from tests.support.histories import generate_log
from tests.support.signed_log import is_valid_entry
from tests.support.store import MemoryStore
from venire.ledger.ledger import Ledger
from venire.protocol import entries
from venire.protocol.entries import LoggedEntry, Malformed, decode_record, encode_record
from venire.protocol.payloads import ItemizedPayload

# Any holder of an operator certificate may write these with any content.
UNSIGNED_TYPES = (
    entries.Accept,
    entries.Commit,
    entries.Sync,
    entries.Ban,
    entries.ReportAbsence,
    entries.PutRecord,
    entries.Erase,
    entries.Reseal,
    entries.Void,
)


def clear_ignored_fields(entry, ledger):
    """The ledger has its own record of an invite with an index."""
    if isinstance(entry, entries.Join) and entry.invite.invite_key in ledger.membership.invites:
        return replace(entry, invite=entries.Invite(entry.invite.invite_key, 0, b""))
    if isinstance(entry, entries.EvictProven):
        return replace(entry, settle_position=0)
    return entry


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize(
    ("options", "unseen_types"),
    [
        ({"upgrade_cycle": 0, "rules_version": 1}, get_args(entries.Version4Entry)),
        ({"rules_version": 4}, (entries.Accept, entries.Settle, entries.Evict)),
    ],
    ids=["rules_1_to_3", "rules_4"],
)
def test_mutated_record_is_applied_without_error_and_fails_its_signature(
    seed, options, unseen_types
):
    """Each mutant is validated in the state in which its original is valid."""
    log, random, seen_types = generate_log(seed, cycle_count=2, **options), Random(seed), set()
    ledger = Ledger(log.keys.genesis, MemoryStore())
    for position, record in enumerate(list(log.records), start=1):
        original, payload = decode_record(record)
        for _ in range(0 if isinstance(original, Malformed) else 50):
            mutant = mutate_record(record, random)
            entry, mutant_payload = decode_record(mutant)
            seen_types.add(type(entry))
            assert decode_record(encode_record(entry, mutant_payload)) == (entry, mutant_payload)
            if clear_ignored_fields(entry, ledger) != clear_ignored_fields(
                original, ledger
            ) and not isinstance(entry, UNSIGNED_TYPES):
                assert not is_valid_entry(ledger, entry)
            log.append_record(mutant)
        ledger.apply_entry(
            LoggedEntry(position, original, is_valid_entry(ledger, original)), payload
        )
    assert seen_types | {entries.Reseal, *unseen_types} == set(get_args(entries.Entry))
    log.advance_epoch()
    assert Ledger(log.keys.genesis, log.store).header == log.ledger.header
    assert len(list(log.ledger.tables.entries.scan())) == log.ledger.header.log_position


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("rules_version", [3, 4])
def test_record_head_agrees_with_the_decoded_entry(seed, rules_version):
    random, decoded_count = Random(seed), 0
    for record in generate_log(seed, cycle_count=2, rules_version=rules_version).records:
        if isinstance(decode_record(record)[0], Malformed):
            continue
        for data in (record, *(mutate_record(record, random) for _ in range(20))):
            (entry, _), head = decode_record(data), entries.decode_record_head(data)
            if not isinstance(entry, Malformed):
                decoded_count += 1
                assert head.entry_type is type(entry)
                assert head.gateway == getattr(entry, "gateway", None)
                assert head.draw_position == getattr(entry, "draw_position", None)
    assert decoded_count > 100


@pytest.mark.parametrize(
    ("pairs", "expected_entry"),
    [
        ([("gateway", "a"), ("gateway", "b")], entries.Commit(bytes(32), "b")),
        ([("gateway", None), ("gateway", "b")], entries.Commit(bytes(32), "b")),
        ([("gateway", "b"), ("type", "commit")], entries.Commit(bytes(32), "b")),
        ([("gateway", "b"), ("type", "sync")], None),
    ],
)
def test_record_head_treats_repeated_keys_as_the_entry_does(pairs, expected_entry):
    pairs = [("type", "commit"), ("commitment", bytes(32)), *pairs]
    fields = b"".join(msgspec.msgpack.encode(item) for pair in pairs for item in pair)
    data = b"\x01\x92" + bytes([0x80 + len(pairs)]) + fields + msgspec.msgpack.encode(b"")
    assert decode_record(data)[0] == (expected_entry or Malformed(entries.hash_payload(data)))
    if expected_entry:
        assert entries.decode_record_head(data) == entries.RecordHead("commit", "b")


def test_record_that_is_known_to_be_valid_still_needs_its_payload():
    payload = ItemizedPayload(b"", [b"item"]).encode()
    entry = entries.Reseal(
        gateway="a", position=1, payload_hash=entries.hash_payload(payload), items_hash=bytes(32)
    )
    record, damaged = encode_record(entry, payload), encode_record(entry, payload + b"\0")
    assert decode_record(record, is_known_valid=True) == (entry, payload)
    assert isinstance(decode_record(record)[0], Malformed)
    assert isinstance(decode_record(damaged, is_known_valid=True)[0], Malformed)
