from pathlib import Path

import msgspec
import pytest

from tests.support.fakes import use_fake_curve
from tests.support.histories import generate_log
from tests.support.signed_log import create_log, is_valid_entry
from tests.support.store import MemoryStore
from venire.ledger import rocks
from venire.ledger.ledger import ForeignStoreError, Ledger
from venire.ledger.rocks import RocksStore, StoreError
from venire.ledger.schema import STORE_VERSION
from venire.protocol.entries import LoggedEntry, decode_record
from venire.protocol.policy import Genesis

FIXTURE_PATH = Path(__file__).with_name(f"store-v{STORE_VERSION}.json")


class StoreFixture(msgspec.Struct):
    genesis: Genesis
    records: list[bytes]
    rows: dict[bytes, bytes]


def generate_fixture(seed, *, cycle_count):
    log = generate_log(seed, cycle_count=cycle_count)
    return StoreFixture(log.keys.genesis, log.records, log.store.items)


def replay_records(fixture, store, end_position):
    """Resume from `store` and stop after `end_position`, which loses an incomplete round."""
    ledger = Ledger(fixture.genesis, store)
    signatures = Ledger(fixture.genesis, MemoryStore(fixture.rows)).tables.signatures
    for position in range(ledger.position + 1, end_position + 1):
        entry, payload = decode_record(fixture.records[position - 1])
        if ledger.apply_entry(LoggedEntry(position, entry, is_valid_entry(ledger, entry)), payload):
            number = ledger.header.round
            ledger.tables.write_signature(number, signatures[number], with_round=True)


@pytest.mark.parametrize("seed", range(5))
def test_restart_after_every_entry_gives_the_same_store(seed):
    with use_fake_curve():
        fixture, store = generate_fixture(seed, cycle_count=6), MemoryStore()
        for position in range(1, len(fixture.records) + 1):
            replay_records(fixture, store, position)
    assert store.items == fixture.rows


def test_committed_log_gives_the_committed_rows_across_restarts_of_rocksdb(tmp_path):
    fixture = msgspec.json.decode(FIXTURE_PATH.read_bytes(), type=StoreFixture)
    for position in [*range(1, len(fixture.records), 5), len(fixture.records)]:
        store = RocksStore(tmp_path)
        replay_records(fixture, store, position)
        rows = dict(store.scan(b"\x01", b"\xff"))
        store.close()
    assert rows == fixture.rows


def test_snapshot_is_independent_of_later_writes(tmp_path):
    store = RocksStore(tmp_path / "store")
    store.write({b"a1": b"old", b"a2": b"old", b"b": b"old"})
    store.create_snapshot(tmp_path / "snapshot")
    store.delete_range(b"a", b"b")
    snapshot = RocksStore(tmp_path / "snapshot")
    assert [key for key, _ in store.scan(b"a", b"c")] == [b"b"]
    assert [key for key, _ in snapshot.scan(b"a", b"b")] == [b"a1", b"a2"]


def test_store_of_another_version_is_refused(tmp_path, monkeypatch):
    RocksStore(tmp_path).close()
    monkeypatch.setattr(rocks, "STORE_VERSION", STORE_VERSION + 1)
    with pytest.raises(StoreError, match=f"version={STORE_VERSION}"):
        RocksStore(tmp_path)


def test_store_of_another_network_is_refused():
    with pytest.raises(ForeignStoreError):
        Ledger(create_log(0, seed=1).keys.genesis, create_log(0).store)


if __name__ == "__main__":
    encoded = msgspec.json.encode(generate_fixture(0, cycle_count=1))
    FIXTURE_PATH.write_bytes(msgspec.json.format(encoded, indent=1) + b"\n")


def test_reopened_store_keeps_its_cache_and_bloom_filter(tmp_path):
    capacities = []
    for key in (b"first", b"second"):
        store = RocksStore(tmp_path)
        store.write({key: b""})
        store._database.flush()
        capacities.append(store._database.property_int_value("rocksdb.block-cache-capacity"))
        store.close()
        assert b"bloomfilter" in max(tmp_path.glob("*.sst")).read_bytes()
    assert capacities == [24 * 2**20] * 2
