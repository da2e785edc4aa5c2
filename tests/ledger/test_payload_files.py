"""Payloads read the same before, during and after their move from rows into payload files."""

import asyncio
import shutil
from contextlib import closing, suppress
from itertools import count
from random import Random
from unittest.mock import patch

import pytest

from tests.support.disks import flip_byte, move_all_payloads, read_all_files
from venire.ledger import payload_table, purger
from venire.ledger.rocks import RocksStore, link_store
from venire.ledger.store_errors import CorruptStoreError, IncompletePurgeError

KEY_COUNT = 60


@pytest.fixture(autouse=True)
def use_small_files(monkeypatch):
    monkeypatch.setattr(payload_table, "_FULL_PAYLOAD_COUNT", 8)
    monkeypatch.setattr(payload_table, "_FILES_PER_MOVE", 2)
    monkeypatch.setattr(payload_table, "_PAYLOADS_PER_WINDOW", 3)
    monkeypatch.setattr(purger, "_ROWS_PER_WRITE", 3)


def encode_key(number):
    return b"y" + number.to_bytes(8)


def build_rows(numbers):
    return {encode_key(number): Random(number).randbytes(64) for number in numbers}


def read_rows(store):
    return dict(store.scan(b"y", b"z"))


class RandomWriter:
    def __init__(self, seed):
        self.random, self.rows, self.all_payloads = Random(seed), {}, []

    def change_store(self, store):
        random, first = self.random, self.random.randrange(KEY_COUNT)
        keys = list(map(encode_key, range(first, first + random.choice((1, 1, 2, 12)))))
        kind = random.choice(("put", "put", "put", "ingest", "delete", "delete", "delete range"))
        if kind.startswith("delete"):
            self.rows = {key: row for key, row in self.rows.items() if key not in keys}
            if kind == "delete":
                store.write(dict.fromkeys(keys))
            else:
                store.delete_range(keys[0], keys[-1] + b"\x00")
            return
        rows = {key: random.randbytes(random.randint(16, 200)) for key in keys}
        self.rows |= rows
        self.all_payloads += rows.values()
        if kind == "put":
            store.write(rows)
        else:
            store.ingest_rows(store.stage_rows(rows))

    def assert_rows(self, store):
        assert read_rows(store) == self.rows
        start, stop = sorted(encode_key(self.random.randrange(KEY_COUNT)) for _ in range(2))
        expected = [row for row in sorted(self.rows.items()) if start <= row[0] < stop]
        assert list(store.scan(start, stop)) == expected
        assert store.get(start) == self.rows.get(start)

    def assert_erased(self, directory):
        data = read_all_files(directory)
        assert {payload for payload in self.all_payloads if payload in data} == {
            *self.rows.values()
        }


@pytest.mark.parametrize("seed", range(2))
async def test_writes_during_moves_and_crashes_at_any_step_lose_and_keep_nothing(tmp_path, seed):
    """Each step of the thread is followed by writes, or by a crash."""
    writer, directories = RandomWriter(seed), (tmp_path / str(index) for index in count())
    directory = next(directories)

    async def run_step(function):
        result = await run_in_thread(function)
        writer.assert_rows(store)
        for _ in range(writer.random.choice((0, 0, 1, 2))):
            writer.change_store(store)
        if writer.random.random() < 0.15:
            raise asyncio.CancelledError
        return result

    for _ in range(12):
        with closing(RocksStore(directory)) as store:
            writer.assert_rows(store)
            run_in_thread, store._purger._run_in_thread = store._purger._run_in_thread, run_step
            for _ in range(2):
                for _ in range(4):
                    writer.change_store(store)
                with suppress(asyncio.CancelledError):
                    await store.move_payloads()
                writer.assert_rows(store)
        if writer.random.random() < 0.3:
            with closing(
                RocksStore(copy := shutil.copytree(directory, next(directories)))
            ) as store:
                await store.purge_in_thread()
                writer.assert_rows(store)
            writer.assert_erased(copy)
    assert list(directory.glob("payloads/*"))


async def test_ingested_payloads_become_files_without_a_move(tmp_path):
    """Only those that precede a stored payload become rows."""
    with closing(RocksStore(tmp_path)) as store:
        store.write(build_rows([0, 2]))
        await store.move_payloads()
        for numbers in (range(3, 15), range(15, 18), [1]):
            store.ingest_rows(store.stage_rows(build_rows(numbers)))
        assert dict(store._scan_rows(b"y", b"z")) == build_rows([1])
        assert len(list(tmp_path.glob("payloads/*"))) == 4
    with closing(RocksStore(tmp_path)) as store:
        assert read_rows(store) == build_rows(range(18))
        store.write({encode_key(4): None} | build_rows([18]))
        await store.purge_in_thread()
        assert read_rows(store) == build_rows({*range(19)} - {4})
    assert build_rows([4])[encode_key(4)] not in read_all_files(tmp_path)


async def test_scan_that_spans_a_purge_reports_no_corruption(tmp_path):
    rows = build_rows(range(24))
    with closing(RocksStore(tmp_path)) as store:
        store.write(rows)
        await move_all_payloads(store)
        scan = store.scan(b"y", b"z")
        first_row = next(scan)
        deleted_keys = [encode_key(number) for number in (5, *range(8, 14))]
        store.write(dict.fromkeys(deleted_keys))
        await store.purge_in_thread()
        assert [first_row, *scan] == [row for row in rows.items() if row[0] not in deleted_keys]


async def test_deleted_payloads_free_their_space(tmp_path):
    with closing(RocksStore(tmp_path)) as store:
        store.write(build_rows(range(32)))
        await move_all_payloads(store)
        store.delete_range(encode_key(0), encode_key(16))
        store.write(dict.fromkeys(map(encode_key, range(16, 32, 2))))
        await store.purge_in_thread()
        assert store._get_family(b"y").property_int_value("rocksdb.live-sst-files-size") == 0
    assert [path.stat().st_size for path in tmp_path.glob("payloads/*")] == [4 * 64] * 2


async def test_purge_leaves_a_copy_of_hard_links_intact(tmp_path):
    with closing(RocksStore(tmp_path / "store")) as store:
        store.write(rows := build_rows(range(8)))
        await move_all_payloads(store)
    link_store(tmp_path / "store", tmp_path / "copy")
    with closing(RocksStore(tmp_path / "store")) as store:
        store.write({encode_key(3): None})
        await store.purge_in_thread()
    with closing(RocksStore(tmp_path / "copy")) as store:
        assert read_rows(store) == rows
    assert rows[encode_key(3)] not in read_all_files(tmp_path / "store")


@pytest.mark.parametrize("damage", ["deleted", "truncated", "flipped"])
async def test_damaged_payload_file_is_detected_by_the_start_or_the_scan(tmp_path, damage):
    with closing(RocksStore(tmp_path)) as store:
        store.write(build_rows(range(24)))
        await move_all_payloads(store)
    path = sorted(tmp_path.glob("payloads/*"))[1]
    {"deleted": path.unlink, "truncated": lambda: path.write_bytes(b"")}.get(
        damage, lambda: flip_byte(path)
    )()
    with pytest.raises(CorruptStoreError, match=path.name), closing(RocksStore(tmp_path)) as store:
        assert damage == "flipped"
        list(store.verify_checksums())
    with pytest.raises(CorruptStoreError):
        RocksStore(tmp_path)


async def test_move_that_cannot_write_loses_nothing_and_leaves_no_file(tmp_path, monkeypatch):
    def fail_to_sync(directory):
        monkeypatch.undo()
        raise OSError("No space left on device")

    with closing(RocksStore(tmp_path)) as store:
        store.write(rows := build_rows(range(8)))
        monkeypatch.setattr(payload_table, "sync_directory", fail_to_sync)
        with pytest.raises(IncompletePurgeError, match="No space"):
            await store.purge_in_thread()
        assert (read_rows(store), list(tmp_path.glob("payloads/*"))) == (rows, [])
        await store.purge_in_thread()
        assert read_rows(store) == rows


async def test_scan_reads_no_index_of_a_deleted_range(tmp_path):
    with closing(RocksStore(tmp_path)) as store:
        store.write(build_rows(range(40)))
        await move_all_payloads(store)
        store.delete_range(encode_key(0), encode_key(36))
        with patch.object(
            table := store._payloads, "_get_index", wraps=table._get_index
        ) as get_index:
            assert read_rows(store) == build_rows(range(36, 40))
        assert len({call.args for call in get_index.call_args_list}) == 2  # Of five files.


async def test_short_scan_passes_no_distant_tombstone(tmp_path):
    with closing(RocksStore(tmp_path)) as store:
        store.write(rows := build_rows(range(40)))
        await move_all_payloads(store)
        with patch.object(table := store._payloads, "_scan_rows", wraps=table._scan_rows) as scan:
            assert next(store.scan(b"y", b"z")) == min(rows.items())
        scan.assert_called_once_with(b"y", encode_key(3))


async def test_purge_fails_if_rocksdb_logs_a_failed_unlink(tmp_path):
    """RocksDB 9.8 has logged this line for a file with the immutable attribute."""
    with closing(RocksStore(tmp_path)) as store:
        await store.purge_in_thread()
        log_copy = (tmp_path / "LOG").rename(tmp_path / "LOG.old.1").read_text()
        line = (
            "[ERROR] [db/db_impl/db_impl_files.cc:400] [JOB 3] Failed to delete /000001.sst type=2"
        )
        (tmp_path / "LOG").write_text(f"{log_copy}{line}\n")
        with pytest.raises(IncompletePurgeError, match=r"Failed to delete /000001\.sst"):
            await store.purge_in_thread()
        await store.purge_in_thread()


async def test_purge_removes_a_table_file_whose_unlink_failed(tmp_path):
    """Writing the replaced table files back leaves the state that an EIO from unlink does."""
    with closing(RocksStore(tmp_path)) as store:
        store.write(rows := build_rows(range(3)))
        store._flush_memtables()
        contents = {path: path.read_bytes() for path in tmp_path.glob("*.sst")}
        store.write({encode_key(1): None})
        await store.purge_in_thread()
        for path, content in contents.items():
            if not path.exists():
                path.write_bytes(content)
        await store.purge_in_thread()
        assert rows[encode_key(1)] not in read_all_files(tmp_path)
