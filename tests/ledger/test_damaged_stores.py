"""A store opens with a prefix of its writes in every table, or is reported as corrupt."""

import shutil
from contextlib import closing, suppress

import pytest

from tests.support.disks import flip_byte
from tests.support.waiting import wait_until
from venire.ledger.rocks import RocksStore
from venire.ledger.store_errors import CorruptStoreError, StoreError

PREFIXES = (b"e", b"o", b"y")
MANIFEST_HEADER_SIZE_BYTES = 7


def build_rows(index):
    return {prefix + bytes([index]): b"value" for prefix in PREFIXES}


def read_indices(directory):
    with closing(RocksStore(directory)) as store:
        return [[key[1] for key, _ in store.scan(prefix, prefix + b"\xff")] for prefix in PREFIXES]


def assert_prefix_or_corrupt(directory):
    with suppress(CorruptStoreError):
        tables = read_indices(directory)
        # Ingested rows are durable before the preceding write is. The ledger deletes them then.
        assert tables[0] in ([0, 1, 2, 3, 4][: len(tables[0])], [0, 1, 3])
        assert tables == tables[:1] * len(PREFIXES)


def copy_running_store(store, directory, output_directory):
    """Return what a crash would leave."""
    store.sync()
    return shutil.copytree(directory, output_directory)


@pytest.fixture
def directory(tmp_path):
    return tmp_path / "store"


@pytest.fixture
def store(directory):
    with closing(RocksStore(directory)) as store:
        store.write(build_rows(0))
        yield store


@pytest.fixture
def crashed_directory(store, directory, tmp_path):
    """Has flushed rows, ingested rows and rows in the WAL."""
    store._flush_memtables()
    store.write(build_rows(1))
    store._flush_memtables()
    store.write(build_rows(2))
    store.ingest_rows(store.stage_rows(build_rows(3)))
    store.write(build_rows(4))
    return copy_running_store(store, directory, tmp_path / "crashed")


def test_crashed_store_opens_with_every_row(crashed_directory):
    for _ in range(2):
        assert read_indices(crashed_directory) == [[0, 1, 2, 3, 4]] * 3


def copy_without_wal(store, directory, output_directory):
    for path in copy_running_store(store, directory, output_directory).glob("*.log"):
        path.unlink()
    return output_directory


def test_lost_wal_during_manual_flushes_is_detected(store, directory, tmp_path):
    for index, family in enumerate(store._families.values(), 1):
        family.flush()
        store.write(build_rows(index))
        with pytest.raises(CorruptStoreError, match="writes are missing"):
            RocksStore(copy_without_wal(store, directory, tmp_path / str(index)))


@pytest.mark.parametrize("prefix", PREFIXES)
def test_lost_wal_after_an_automatic_flush_leaves_no_gap(store, directory, tmp_path, prefix):
    store.write(build_rows(1) | {prefix + b"\x01": bytes(21 * 2**20)})
    store.write(build_rows(2))
    wait_until(lambda: len(list(directory.glob("*.log"))) == 1)
    assert read_indices(copy_without_wal(store, directory, tmp_path / "copy")) == [[0, 1]] * 3


def test_overlay_of_an_older_copy_is_detected(store, directory, tmp_path):
    older_copy = copy_running_store(store, directory, tmp_path / "older")
    store.write(build_rows(1))
    store._flush_memtables()
    store.write(build_rows(2))
    copy = copy_running_store(store, directory, tmp_path / "copy")
    shutil.copytree(older_copy, copy, dirs_exist_ok=True)
    with pytest.raises(CorruptStoreError, match="writes are missing"):
        RocksStore(copy)


def test_manifest_that_ends_at_any_record_leaves_no_gap(crashed_directory, tmp_path):
    [path] = crashed_directory.glob("MANIFEST-*")
    content, offset = path.read_bytes(), 0
    while offset < len(content):
        copy = shutil.copytree(crashed_directory, tmp_path / str(offset))
        (copy / path.name).write_bytes(content[:offset])
        assert_prefix_or_corrupt(copy)
        record_size_bytes = int.from_bytes(content[offset + 4 : offset + 6], "little")
        offset += MANIFEST_HEADER_SIZE_BYTES + record_size_bytes


@pytest.mark.parametrize("damage", ["deleted", "emptied", "halved", "flipped"])
def test_damage_to_any_file_leaves_no_gap(crashed_directory, tmp_path, damage):
    for path in filter(lambda path: path.is_file(), sorted(crashed_directory.iterdir())):
        copy = shutil.copytree(crashed_directory, tmp_path / f"copy-{path.name}")
        content, damaged_path = path.read_bytes(), copy / path.name
        if damage == "deleted":
            damaged_path.unlink()
        elif damage != "flipped":
            damaged_path.write_bytes(content[: len(content) // 2 if damage == "halved" else 0])
        elif content:
            flip_byte(damaged_path)
        assert_prefix_or_corrupt(copy)


def test_second_open_changes_no_file(store, directory):
    staged_rows = store.stage_rows(build_rows(1))
    paths = set(directory.rglob("*"))
    with pytest.raises(StoreError, match="another process") as error:
        RocksStore(directory)
    assert not isinstance(error.value, CorruptStoreError)
    assert set(directory.rglob("*")) == paths
    store.ingest_rows(staged_rows)
    assert store.get(b"y\x01") == b"value"


def test_ingesting_deleted_files_fails(store):
    staged_rows = store.stage_rows(build_rows(1))
    shutil.rmtree(staged_rows)
    with pytest.raises(FileNotFoundError):
        store.ingest_rows(staged_rows)


def test_failed_staging_leaves_no_file(store, directory):
    with pytest.raises(TypeError):
        store.stage_rows({b"e": b"value", b"y": object()})
    assert list((directory / "staging").iterdir()) == []
