from pathlib import Path

import msgspec
import pytest

from tests.support.fakes import use_fake_curve
from tests.support.histories import generate_log
from tests.support.signed_log import create_log, is_valid_entry
from tests.support.store import MemoryStore
from venire.ledger import rocks
from venire.ledger.ledger import ForeignStoreError, Ledger
from venire.ledger.rocks import STORE_VERSION, RocksStore
from venire.ledger.store_errors import StoreError
from venire.protocol.entries import LoggedEntry, decode_record
from venire.protocol.policy import Genesis

FIXTURE_PATH = Path(__file__).with_name("store-v1.json")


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
        rows = dict(
            row for code in range(1, 255) for row in store.scan(bytes([code]), bytes([code + 1]))
        )
        store.close()
    assert rows == fixture.rows


def test_store_of_a_later_version_is_refused(tmp_path, monkeypatch):
    RocksStore(tmp_path).close()
    monkeypatch.setattr(rocks, "STORE_VERSION", STORE_VERSION - 1)
    with pytest.raises(StoreError, match=f"version={STORE_VERSION}"):
        RocksStore(tmp_path)


def test_store_of_another_network_is_refused():
    with pytest.raises(ForeignStoreError):
        Ledger(create_log(0, seed=1).keys.genesis, create_log(0).store)


def test_reopened_store_keeps_its_cache_and_bloom_filter(tmp_path):
    capacities = []
    for key in (b"o1", b"o2"):
        store = RocksStore(tmp_path)
        store.write({key: b""})
        store._families["outcomes"].flush()
        capacities.append(store._database.property_int_value("rocksdb.block-cache-capacity"))
        store.close()
        assert sum(b"bloomfilter" in path.read_bytes() for path in tmp_path.glob("*.sst")) == len(
            capacities
        )
    assert capacities == [24 * 2**20] * 2
