"""The key set on RocksDB, in its real process. Damage never makes a bound key look absent."""

import asyncio
import shutil
from contextlib import asynccontextmanager
from random import Random

import pytest

from venire.ledger.key_shards import RECORD_SIZE_BYTES, SHARD_COUNT, get_shard_start
from venire.ledger.keys import KeyBatch
from venire.ledger.store_errors import CorruptStoreError
from venire.replica.checkpoints.verification import stage_shards
from venire.replica.keys.database import KeyDatabase
from venire.replica.keys.store import KeyStore
from venire.replica.keys.worker import KeyWorker
from venire.replica.processes import ChildExitedError
from venire.runtime import cancel_tasks

NETWORK_ID = bytes(32)
END = get_shard_start(SHARD_COUNT)


def build_batches(positions):
    return [
        KeyBatch(position, [random.randbytes(16) for _ in range(200)])
        for position, random in zip(positions, map(Random, positions), strict=True)
    ]


def open_store(directory, max_position=100, network_id=NETWORK_ID):
    directory.mkdir(exist_ok=True)
    store = KeyStore(KeyDatabase(directory), network_id)
    return store, store.open(max_position)


def list_bound_flags(store, batches):
    masks = store.find_stored_masks([KeyBatch(1000, batch.prefixes) for batch in batches])
    return [{0: False, (1 << 200) - 1: True}[mask] for mask in masks]


def read_all_records(store, position, page_size=700):
    pages, start = [], b""
    while start is not None:
        records, start = store.read_records(position, start, END, page_size)
        pages.append(records)
    return b"".join(pages)


@pytest.fixture(scope="module")
def saved_directory(tmp_path_factory):
    """Holds positions 1 to 20 in two table files, with a checkpoint at 10."""
    store, _ = open_store(directory := tmp_path_factory.mktemp("keys"))
    for positions in (range(1, 11), range(11, 21)):
        store.commit_batches(build_batches(positions), positions[-1], positions[-1] == 10)
        store.save_state([10])
        store._finish_flush()
    return directory


@pytest.fixture
def directory(saved_directory, tmp_path):
    return shutil.copytree(saved_directory, tmp_path / "keys")


@asynccontextmanager
async def start_worker(directory):
    worker = KeyWorker(directory, NETWORK_ID)
    await worker.start()
    failure = asyncio.create_task(worker.wait_for_failure())
    try:
        yield worker, failure
    finally:
        await cancel_tasks(failure)
        worker.abort()
        await asyncio.to_thread(worker.process.wait)


def test_only_an_earlier_position_binds_a_key(directory):
    store, progress = open_store(directory)
    assert progress.position == 20 and list(progress.keys_hashes) == [10]
    (prefix, *_) = build_batches([7])[0].prefixes
    batches = [KeyBatch(position, [bytes(16), prefix]) for position in (6, 7, 8, 256)]
    assert store.find_stored_masks(batches) == [0, 0, 0b10, 0b10]


@pytest.mark.parametrize(
    "arguments", [(19, NETWORK_ID), (20, b"\1" * 32)], ids=["ahead", "foreign"]
)
def test_set_that_does_not_match_the_ledger_starts_empty(directory, arguments):
    store, progress = open_store(directory, *arguments)
    assert progress.position == 0
    assert not any(list_bound_flags(store, build_batches(range(1, 21))))


@pytest.mark.parametrize("damage", ["delete", "truncate", "overwrite_start", "overwrite_end"])
@pytest.mark.parametrize("pattern", ["*.sst", "MANIFEST-*", "CURRENT", "OPTIONS-*"])
def test_damage_is_an_error_or_an_earlier_position(saved_directory, tmp_path, pattern, damage):
    for index, original in enumerate(sorted((saved_directory / "tables").glob(pattern))):
        directory = shutil.copytree(saved_directory, tmp_path / str(index))
        data = (path := directory / "tables" / original.name).read_bytes()
        # Those of a table file lie in its first block of keys, and in its filter.
        offset = min(len(data) // 2, 100 if damage == "overwrite_start" else len(data))
        if damage == "overwrite_end" and pattern == "*.sst":
            offset = len(data) - 3_000
        if damage == "delete":
            path.unlink()
        elif damage == "truncate":
            path.write_bytes(data[: len(data) * 3 // 4])
        else:
            path.write_bytes(data[:offset] + bytes(8) + data[offset + 8 :])
        store, progress = open_store(directory)
        batches = build_batches(range(1, progress.position + 1))
        try:
            assert all(list_bound_flags(store, batches))
            assert len(read_all_records(store, 20)) == 200 * len(batches) * RECORD_SIZE_BYTES
        except CorruptStoreError:
            assert (
                open_store(shutil.copytree(directory, tmp_path / f"{index}-copy"))[1].position == 0
            )


def test_scan_reports_a_damaged_block_in_the_middle_of_a_file(directory):
    path = min((directory / "tables").glob("*.sst"))
    data = path.read_bytes()
    path.write_bytes(data[:25_000] + bytes(8) + data[25_008:])
    store, progress = open_store(directory)
    assert progress.position == 20
    with pytest.raises(CorruptStoreError):
        read_all_records(store, 20, page_size=100_000)


def test_imported_set_has_the_senders_hash_and_continues_it(directory, tmp_path):
    (sender, progress), (receiver, _) = open_store(directory), open_store(tmp_path / "empty")
    digest, records = sender.get_digest(10), read_all_records(sender, 10)
    stage_rows = asyncio.run(_get_stager(tmp_path / "empty"))
    arguments = (digest.record_counts, digest.shard_hashes, stage_rows)
    swapped = records[22:44] + records[:22] + records[44:]
    for altered in (records[22:], records[:21] + b"\x7f" + records[22:], swapped):
        assert stage_shards(altered, *arguments) is None
    staged = stage_shards(records, *arguments)
    assert receiver.import_shards([staged.staged_rows], staged.chains, 10) == (
        10,
        10,
        progress.keys_hashes,
    )
    assert list_bound_flags(receiver, build_batches([10, 11])) == [True, False]
    hashes = [
        store.commit_batches(build_batches(range(start, 31)), 30, True).keys_hashes[30]
        for store, start in ((sender, 21), (receiver, 11))
    ]
    assert hashes[0] == hashes[1] != progress.keys_hashes[10]


async def _get_stager(directory):
    return KeyWorker(directory, NETWORK_ID).stage_rows


async def test_killed_worker_fails_and_resumes_from_its_last_save(directory):
    async with start_worker(directory) as (worker, failure):
        await worker.submit(KeyStore.open, 100)
        expected = await worker.submit(KeyStore.commit_batches, build_batches([21]), 21, True)
        worker.process.kill()
        lookup = worker.submit(KeyStore.find_stored_masks, build_batches([1]))
        with pytest.raises(ChildExitedError):
            await failure
        assert not lookup.done()
    async with start_worker(directory) as (worker, failure):
        assert (await worker.submit(KeyStore.open, 100)).position == 20
        assert (
            await worker.submit(KeyStore.commit_batches, build_batches([21]), 21, True) == expected
        )


async def test_lookup_in_a_damaged_block_has_no_result(directory):
    path = min((directory / "tables").glob("*.sst"))
    path.write_bytes(bytes(8) + path.read_bytes()[8:])
    async with start_worker(directory) as (worker, failure):
        await worker.submit(KeyStore.open, 100)
        lookup = worker.submit(KeyStore.find_stored_masks, build_batches(range(1, 21)))
        with pytest.raises(CorruptStoreError):
            await failure
        assert not lookup.done()
