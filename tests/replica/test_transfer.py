from contextlib import closing

import msgspec
import pytest
from msgspec.structs import replace

from tests.support.batches import PAYLOAD, ManualBatch
from tests.support.fakes import use_fake_curve
from tests.support.histories import generate_log
from tests.support.signed_log import create_log
from tests.support.store import MemoryStore
from venire.ledger.history import (
    SIGNATURE_LAG_ROUND_COUNT,
    StoredEntry,
    compute_changes_hash,
    read_stored_rounds,
)
from venire.ledger.ledger import Ledger
from venire.ledger.ranges import RoundRange
from venire.ledger.rocks import RocksStore
from venire.replica.messages import MAX_TRANSFER_ROUND_COUNT, Transfer
from venire.replica.transfer import (
    build_transfer,
    decode_rounds,
    verify_first_rounds,
    verify_later_rounds,
)


@pytest.fixture(autouse=True)
def fake_curve():
    with use_fake_curve():
        yield


@pytest.fixture
def log():
    """Its last round holds an `Accept` and a `Commit`."""
    log = create_log()
    batch = ManualBatch(log)
    assert batch.accept() and batch.commit()
    return log


def read_rounds(log):
    return list(read_stored_rounds(log.ledger.tables, range(1, log.ledger.header.round + 1)))


def is_accepted(log, rounds):
    previous = log.ledger.tables.rounds[rounds[0].header.round - 1].header
    frames = [msgspec.msgpack.encode(Transfer([stored])) for stored in rounds]
    return verify_later_rounds(frames, log.keys.genesis.beacon_key, dict) and verify_first_rounds(
        frames, log.ledger.tables, previous
    )


def test_transfer_is_accepted_and_bounded(log):
    for _ in range(MAX_TRANSFER_ROUND_COUNT):
        header = log.cut_round()
    transfer = build_transfer(log.ledger.tables, range(1, header.round + 1))
    assert len(transfer.rounds) == MAX_TRANSFER_ROUND_COUNT
    assert is_accepted(log, decode_rounds([msgspec.msgpack.encode(transfer)]))


def test_altered_entries_verdicts_and_payloads_are_detected(log):
    stored = read_rounds(log)[-1]
    accept, commit = stored.entries
    rejection = msgspec.msgpack.encode(replace(commit.decode_entry(), is_valid=False))
    assert is_accepted(log, [stored])
    assert not is_accepted(log, [stored] * 2)
    for entries in [
        (commit,),
        (commit, accept),
        (accept, replace(commit, data=rejection)),
        (accept, replace(commit, position=commit.position + 1)),
        (replace(accept, payload=b"other"), commit),
        (accept, replace(commit, payload=PAYLOAD)),
    ]:
        assert not is_accepted(log, [replace(stored, entries=entries)])


def test_malformed_entry_under_a_matching_forged_header_is_detected(log):
    first, *others = read_rounds(log)
    fields = {"commitments": (), "outcome_leaves": (), "state_changes": b""}
    changes_hash = compute_changes_hash(encoded_entries=(b"\xc1",), lagged_signature=b"", **fields)
    header = replace(first.header, changes_hash=changes_hash)
    forged = replace(first, header=header, entries=(StoredEntry(1, b"\xc1", b""),), **fields)
    assert not is_accepted(log, [forged, *others])


def test_every_omitted_or_altered_state_row_is_detected():
    log = generate_log(0, cycle_count=2, rules_version=1)
    assert log.ledger.counters.certified_count
    for stored in read_rounds(log):
        rows = msgspec.msgpack.decode(stored.state_changes)
        assert is_accepted(log, [replace(stored, state_changes=msgspec.msgpack.encode(rows))])
        for key in rows:
            others = {other_key: row for other_key, row in rows.items() if other_key != key}
            for forged in map(msgspec.msgpack.encode, (others, rows | {key: b"other"})):
                assert not is_accepted(log, [replace(stored, state_changes=forged)])
        for name in ("commitments", "outcome_leaves"):
            assert not is_accepted(log, [replace(stored, **{name: (bytes(32),)})])


def test_wrong_signature_of_any_round_is_detected(log):
    for _ in range(SIGNATURE_LAG_ROUND_COUNT):
        log.cut_round()
    rounds = read_rounds(log)
    assert len(rounds) > SIGNATURE_LAG_ROUND_COUNT + 1
    for index, stored in enumerate(rounds):
        forged = replace(stored, signature=rounds[index - 1].signature)
        assert is_accepted(log, rounds[index:])
        assert not is_accepted(log, [*rounds[:index], forged, *rounds[index + 1 :]])


def test_omitted_payload_is_a_gap_until_the_authentic_one_arrives(log):
    *rounds, last = read_rounds(log)
    accept, commit = last.entries
    ledger = Ledger(log.keys.genesis, MemoryStore())
    ledger.install_rounds([*rounds, replace(last, entries=(replace(accept, payload=b""), commit))])
    for payload, expected_gap in (
        (b"", last.header.round),
        (b"x", last.header.round),
        (accept.payload, None),
    ):
        ledger.erasures.fill_gap(accept.position, payload)
        assert ledger.tables.payload_gaps.get(accept.position) == expected_gap
    assert ledger.tables.payloads[accept.position] == accept.payload


@pytest.mark.parametrize("seed", range(5))
def test_any_mix_of_installing_and_replaying_gives_the_same_store(seed):
    log, store, finished_keys = generate_log(seed, cycle_count=15), MemoryStore(), []
    ledger, rounds, random = Ledger(log.keys.genesis, store), read_rounds(log), log.keys.random
    while remaining := rounds[ledger.header.round :]:
        # A partly replayed round is open when the installation begins.
        entries, completed = remaining[0].entries, None
        for entry in entries[: random.randint(0, len(entries))]:
            completed = ledger.apply_entry(entry.decode_entry(), entry.payload)
        if completed:
            ledger.tables.write_signature(
                completed.header.round, remaining[0].signature, with_round=True
            )
        else:
            completed = ledger.install_rounds(remaining[: random.randint(1, 5)])
        finished_keys += completed.finished_keys
    assert store.items == log.store.items
    assert ledger.requests.pending == log.ledger.requests.pending
    assert sorted(finished_keys) == [key for key, _ in log.ledger.tables.outcomes.scan()]


def read_rows(store):
    return dict(
        row for code in range(1, 255) for row in store.scan(bytes([code]), bytes([code + 1]))
    )


@pytest.mark.parametrize("seed", range(2))
def test_staged_ranges_give_the_same_store_and_a_crash_undoes_them(tmp_path, seed):
    log = generate_log(seed, cycle_count=8, upgrade_cycle=3, rules_version=2)
    rounds, genesis = read_rounds(log), log.keys.genesis
    with closing(RocksStore(tmp_path)) as store:
        ledger = Ledger(genesis, store)
        while chunk := rounds[ledger.header.round :][: log.keys.random.randint(1, 30)]:
            frames, previous_rows = (
                [msgspec.msgpack.encode(Transfer(chunk))],
                read_rows(store),
            )
            store.ingest_rows(verify_later_rounds(frames, genesis.beacon_key, store.stage_rows)[1])
            assert read_rows(store) != previous_rows
            ledger = Ledger(genesis, store)
            assert read_rows(store) == previous_rows
            staged = verify_later_rounds(frames, genesis.beacon_key, store.stage_rows)
            store.ingest_rows(staged.staged_rows)
            ledger.install_range(msgspec.msgpack.decode(staged.encoded_range, type=RoundRange))
        assert read_rows(store) == log.store.items
