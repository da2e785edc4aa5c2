"""A backup copies only what has changed since the latest one, while the store keeps changing."""

import os
from contextlib import ExitStack, asynccontextmanager, closing, nullcontext
from random import Random
from unittest.mock import patch

import pytest
from msgspec.msgpack import encode

from tests.support.disks import flip_byte, move_all_payloads, read_all_files
from venire.ledger import payload_table
from venire.ledger.keys import KeyBatch
from venire.ledger.rocks import RocksStore
from venire.ledger.schema import HistoryStart, Tables
from venire.replica import backup_files
from venire.replica.backup import BackupError, copy_verified_store, restore_key_set, write_backup
from venire.replica.keys.database import KeyDatabase
from venire.replica.keys.store import KeyStore

PAYLOAD_SIZE_BYTES = 32 * 1024
FILE_PAYLOAD_COUNT = 8


def build_rows(numbers, prefixes=b"eoy"):
    return {
        bytes([code, number]): Random(number).randbytes(PAYLOAD_SIZE_BYTES if code == 121 else 8)
        for code in prefixes
        for number in numbers
    }


class RunningStore:
    def __init__(self, directory):
        self.directory, self.store, self.rows = directory, RocksStore(directory / "store"), {}
        self.snapshot_count = 0

    def write_rows(self, changes):
        self.store.write(changes)
        self.rows = {key: row for key, row in (self.rows | changes).items() if row}

    @asynccontextmanager
    async def hold_snapshot(self):
        self.snapshot_count += 1
        await self.store.purge_in_thread()
        yield

    async def back_up(self, name, **options):
        output_directory = self.directory / "backups" / name
        return await write_backup(
            self.directory / "store", output_directory, self.hold_snapshot, **options
        )

    def restore_rows(self, name):
        copy_verified_store(self.directory / "backups" / name, self.directory / f"restored-{name}")
        with closing(RocksStore(self.directory / f"restored-{name}")) as store:
            return {key: row for code in b"eoy" for key, row in scan_table(store, code)}


def damage_silently(path):
    """Keep the file's size and modification time."""
    status = path.stat()
    flip_byte(path)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def scan_table(store, code):
    return store.scan(bytes([code]), bytes([code + 1]))


@pytest.fixture
async def running(tmp_path, monkeypatch):
    monkeypatch.setattr(payload_table, "_FULL_PAYLOAD_COUNT", FILE_PAYLOAD_COUNT)
    running = RunningStore(tmp_path)
    with closing(running.store):
        running.write_rows(build_rows(range(8 * FILE_PAYLOAD_COUNT)))
        await move_all_payloads(running.store)
        yield running


async def test_second_backup_copies_the_changed_files_and_lacks_erased_payloads(running, tmp_path):
    first_report, first_rows = await running.back_up("first"), running.rows
    running.write_rows({b"y\x05": None} | build_rows([200]))
    report = await running.back_up("second")
    assert first_report.copied_size_bytes >= 8 * FILE_PAYLOAD_COUNT * PAYLOAD_SIZE_BYTES
    assert report.copied_size_bytes < 2 * FILE_PAYLOAD_COUNT * PAYLOAD_SIZE_BYTES
    assert first_rows[b"y\x05"] not in read_all_files(tmp_path / "backups/second")
    assert running.restore_rows("first") == first_rows
    assert running.restore_rows("second") == running.rows


async def test_full_backup_shares_no_file(running, tmp_path):
    await running.back_up("first")
    await running.back_up("second", is_full=True)
    paths = filter(os.path.isfile, tmp_path.glob("backups/**/*"))
    assert {path.stat().st_nlink for path in paths} == {1}


async def test_damage_to_an_earlier_backup_does_not_reach_the_next(running, tmp_path):
    await running.back_up("first")
    paths = sorted(tmp_path.glob("backups/first/store/payloads/*"))[::3]
    for path in paths:
        damage_silently(path)
    report = await running.back_up("second")
    assert report.damaged_paths == paths
    assert report.copied_size_bytes < 4 * FILE_PAYLOAD_COUNT * PAYLOAD_SIZE_BYTES
    assert running.restore_rows("second") == running.rows


@pytest.fixture
def two_checked_files(monkeypatch):
    monkeypatch.setattr(backup_files, "_CHECKED_BYTES_PER_COPIED_BYTE", 0)
    size_bytes = 2 * FILE_PAYLOAD_COUNT * PAYLOAD_SIZE_BYTES
    monkeypatch.setattr(backup_files, "_MIN_CHECKED_SIZE_BYTES", size_bytes)


async def test_backups_read_the_linked_files_in_rotation(running, tmp_path, two_checked_files):
    assert not (await running.back_up("first")).unchecked_files
    checked_names = []
    for index in range(4):
        with patch.object(
            backup_files, "_compute_checksum", wraps=backup_files._compute_checksum
        ) as compute_checksum:
            report = await running.back_up(f"later-{index}", checks_all=False)
        paths = [call.args[0] for call in compute_checksum.call_args_list]
        checked_names += [path.name for path in paths if path.parent.name == "payloads"]
        assert sum(item.name.startswith("payloads/") for item in report.unchecked_files) == 6
    assert sorted(checked_names) == sorted(path.name for path in tmp_path.glob("store/payloads/*"))
    assert running.restore_rows("later-3") == running.rows


@pytest.mark.parametrize(("indices", "options"), [((7,), {}), ((0, 7), {"checks_all": False})])
async def test_every_linked_file_is_read_by_default_or_after_damage(
    running, tmp_path, two_checked_files, indices, options
):
    await running.back_up("first")
    paths = [sorted(tmp_path.glob("backups/first/store/payloads/*"))[index] for index in indices]
    for path in paths:
        damage_silently(path)
    report = await running.back_up("second", **options)
    assert (report.damaged_paths, report.unchecked_files) == (paths, [])
    assert running.restore_rows("second") == running.rows


async def test_backup_is_repeated_if_a_purge_overtakes_it(running, monkeypatch):
    async def purge_and_copy(copy):
        if running.snapshot_count == 1 and b"y\x05" in running.rows:
            running.write_rows({b"y\x05": None})
            await running.store.purge_in_thread()
        return await copy_changed_files(copy)

    copy_changed_files = backup_files.StoreCopy.copy_changed_files
    monkeypatch.setattr(backup_files.StoreCopy, "copy_changed_files", purge_and_copy)
    await running.back_up("first")
    assert running.snapshot_count == 2
    assert running.restore_rows("first") == running.rows


@pytest.mark.parametrize("kind", ["payload", "flushed", "ingested"])
async def test_damaged_new_file_fails_the_second_backup(running, tmp_path, kind):
    await running.back_up("first")
    old_paths = set(tmp_path.glob("store/**/*"))
    rows = {(b"y" if kind == "payload" else b"\xf0") + b"\xf0": Random(0).randbytes(2**18)}
    if kind == "ingested":
        running.store.ingest_rows(running.store.stage_rows(rows))
    else:
        running.write_rows(rows)
    await running.store.purge_in_thread()
    new_paths = set(tmp_path.glob("store/**/*")) - old_paths
    flip_byte(max(new_paths, key=os.path.getsize))
    running.hold_snapshot = nullcontext
    with pytest.raises(BackupError, match=r"the replica's store is corrupt.*checksum mismatch"):
        await running.back_up("second")
    assert list(tmp_path.glob("backups/*")) == [tmp_path / "backups/first"]


async def test_backup_resumes_after_the_replica_has_stopped(running):
    @asynccontextmanager
    async def refuse_connection():
        raise ConnectionRefusedError
        yield

    hold_snapshot, running.hold_snapshot = running.hold_snapshot, refuse_connection
    with pytest.raises(ConnectionRefusedError):
        await running.back_up("first")
    running.hold_snapshot = hold_snapshot
    assert (await running.back_up("first")).copied_size_bytes < PAYLOAD_SIZE_BYTES
    assert running.restore_rows("first") == running.rows


async def test_report_names_the_checkpoint_of_a_store_without_earlier_rounds(running):
    assert (await running.back_up("first")).checkpoint_round == 0
    tables = Tables(running.store)
    tables.history_start[0] = HistoryStart(round=7)
    tables.buffer.flush()
    assert (await running.back_up("second")).checkpoint_round == 7


async def test_backup_of_a_pruned_store_has_a_key_set_that_reaches_its_rounds(running, tmp_path):
    def bind_key(position):
        key_store.commit_batches([KeyBatch(position, [position.to_bytes(16)])], position, False)
        key_store.save_state([])
        database.start_flush().result()

    (tmp_path / "keys").mkdir()
    with closing(database := KeyDatabase(tmp_path / "keys")):
        (key_store := KeyStore(database, b"network")).open(0)
        bind_key(5)
        running.store.write(
            {Tables(running.store).history_start.encode_key(0): encode(HistoryStart(7, 9))}
        )
        with pytest.raises(BackupError, match="key set ends at key_position=5"):
            await running.back_up("first")
        bind_key(9)
        await running.back_up("first")
        bind_key(12)
        await running.back_up("second")
    restore_key_set(tmp_path / "backups/second", tmp_path / "restored")
    with closing(database := KeyDatabase(tmp_path / "restored")):
        key_store = KeyStore(database, b"network")
        assert key_store.open(20).position == 12
        batch = KeyBatch(20, [position.to_bytes(16) for position in (5, 6, 9, 12)])
        assert key_store.find_stored_masks([batch]) == [0b1101]
    flip_byte(min(tmp_path.glob("backups/second/keys/*.sst")))
    with pytest.raises(BackupError, match="differ from their checksums"):
        restore_key_set(tmp_path / "backups/second", tmp_path / "restored")


async def test_backup_restores_after_a_power_loss(running, tmp_path, monkeypatch):
    """The power loss truncates each file to its size at its last fsync."""

    def record_fsync(descriptor):
        status = os.fstat(descriptor)
        synced_sizes_bytes[status.st_ino] = status.st_size
        # An open file's inode number is not reused.
        stack.callback(os.close, os.open(f"/dev/fd/{descriptor}", os.O_RDONLY))

    synced_sizes_bytes = {}
    with ExitStack() as stack, monkeypatch.context() as patches:
        patches.setattr(os, "fsync", record_fsync)
        await running.back_up("first")
    for path in filter(os.path.isfile, tmp_path.glob("backups/first/**/*")):
        os.truncate(path, synced_sizes_bytes.get(path.stat().st_ino, 0))
    assert running.restore_rows("first") == running.rows
