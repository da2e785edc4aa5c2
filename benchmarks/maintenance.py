"""Measures a store's purges, backups and checksum scan, and how long they stall a replica's loop.

python -m benchmarks.maintenance files DIR [--days 365] [--version-2]
python -m benchmarks.maintenance bytes DIR [--answers 10000000]

`files` creates as many files as 30,000 requests a minute leave in that many days. Each has one row,
so only their number is realistic. `bytes` creates payloads of the size of batches of 20 answers.
A task reads and writes every millisecond, as a replica's loop does, and records its longest delay.
"""

import asyncio
import shutil
import time
from contextlib import asynccontextmanager, closing
from itertools import count, islice
from pathlib import Path
from random import Random
from unittest.mock import patch

import click
from rocksdict import Cache, IngestExternalFileOptions, SstFileWriter

from tests.support.disks import move_all_payloads, read_written_size_bytes
from venire.ledger import payload_table, rocks
from venire.ledger.store import OUTCOME_PREFIX, PAYLOAD_PREFIX
from venire.replica.backup import write_backup
from venire.runtime import cancel_tasks, split_chunks

ENTRY_PREFIX = b"e"
# At 313, 128 and 105 bytes per answer. Version 2 has files of 16 MiB. Since then, a payload file
# has 4,096 payloads, and a table file at least 64 MiB.
VERSION_2_FILES_PER_DAY = {PAYLOAD_PREFIX: 806, ENTRY_PREFIX: 330, OUTCOME_PREFIX: 270}
FILES_PER_DAY = {PAYLOAD_PREFIX: 1055, ENTRY_PREFIX: 83, OUTCOME_PREFIX: 68}
FILES_PER_STEP = 4000  # An ingestion opens all of its files.
ANSWERS_PER_PAYLOAD, PAYLOAD_SIZE_BYTES = 10, 3130
WRITE_INTERVAL_S = 0.001


def add_table_files(store, directory, keys):
    options, table_options = IngestExternalFileOptions(), rocks._build_options("payloads", Cache(0))
    options.set_move_files(True)
    paths = [str(directory / key.hex()) for key in keys]
    for key, path in zip(keys, paths, strict=True):
        writer = SstFileWriter(table_options)
        writer.open(path)
        writer[key] = b"row"
        writer.finish()
    store._get_family(keys[0]).ingest_external_file(paths, options)


def add_payload_files(store, keys):
    change = payload_table.FileChange(payload_table.END_KEY, None, dict.fromkeys(keys, b"row"))
    with patch.object(payload_table, "_FULL_PAYLOAD_COUNT", 1):
        move = store._payloads.change_files([change])
    store.write(move.index_changes)
    store._payloads.finish_move(move)


def list_keys(prefix, numbers):
    return [prefix + number.to_bytes(8) for number in numbers]


@asynccontextmanager
async def report_stalls(store, label):
    async def use_store():
        for number in count(time.time_ns()):
            start_s = time.monotonic()
            await asyncio.sleep(WRITE_INTERVAL_S)
            keys = [prefix + number.to_bytes(8) for prefix in FILES_PER_DAY]
            store.write(dict.fromkeys(keys, b"new row"))
            assert all(map(store.get, keys))
            delays_s.append(time.monotonic() - start_s - WRITE_INTERVAL_S)

    delays_s = []
    task = asyncio.create_task(use_store())
    await asyncio.sleep(0.1)
    start_s, start_size_bytes = time.monotonic(), read_written_size_bytes()
    yield
    duration_s, size_bytes = (
        time.monotonic() - start_s,
        read_written_size_bytes() - start_size_bytes,
    )
    await asyncio.sleep(0.1)
    await cancel_tasks(task)
    click.echo(
        f"{label}: {duration_s:.2f} s, {size_bytes / 1e6:.1f} MB written, "
        f"longest stall {max(delays_s) * 1000:.0f} ms"
    )


async def measure_purges(store, payload_count, deletion_counts):
    for deletion_count in deletion_counts:
        keys = list_keys(PAYLOAD_PREFIX, Random().sample(range(payload_count), deletion_count))
        async with report_stalls(store, f"purge of {deletion_count} deletions"):
            store.write(dict.fromkeys(keys))
            await store.purge_in_thread()
        assert not any(map(store.get, keys))


async def measure_scan(store):
    async with report_stalls(store, "20 steps of the checksum scan"):
        for _ in islice(store.verify_checksums(), 20):
            await asyncio.sleep(0.01)


async def measure_backups(store, directory, payload_count):
    """The command runs in another process, so only the replica's purge can stall its loop."""

    @asynccontextmanager
    async def hold_snapshot():
        await store.purge_in_thread()
        nonlocal held_duration_s
        start_s = time.monotonic()
        yield
        held_duration_s = time.monotonic() - start_s

    held_duration_s, names = 0.0, ("first", "second", "rotating")
    for name in names:
        start_s = time.monotonic()
        report = await write_backup(
            directory / "store", directory / name, hold_snapshot, checks_all=name != "rotating"
        )
        click.echo(
            f"{name} backup: {time.monotonic() - start_s:.2f} s, {held_duration_s:.2f} s of them "
            f"without purges, {report.copied_size_bytes / 1e6:.1f} of "
            f"{report.size_bytes / 1e6:.1f} MB copied"
        )
        await add_payloads(store, range(payload_count, payload_count + 3000))
    for name in names:
        shutil.rmtree(directory / name)


async def add_payloads(store, numbers):
    for chunk in split_chunks(numbers, 4096):
        keys, random = list_keys(PAYLOAD_PREFIX, chunk), Random(chunk.start)
        store.write({key: random.randbytes(PAYLOAD_SIZE_BYTES) for key in keys})
        await store.move_payloads()
    await move_all_payloads(store)


@click.group(help=__doc__)
def main():
    pass


@main.command("files")
@click.argument("directory", type=Path)
@click.option("--days", "day_count", default=365)
@click.option("--version-2", "is_version_2", is_flag=True, help="Keep the payloads in RocksDB.")
def measure_files(directory, day_count, is_version_2):
    files_per_day = VERSION_2_FILES_PER_DAY if is_version_2 else FILES_PER_DAY
    payload_count = files_per_day[PAYLOAD_PREFIX] * day_count
    if not directory.exists():
        with closing(rocks.RocksStore(directory / "store")) as store:
            store._flush_memtables()
            for prefix, file_count in files_per_day.items():
                for numbers in split_chunks(range(file_count * day_count), FILES_PER_STEP):
                    if prefix == PAYLOAD_PREFIX and not is_version_2:
                        add_payload_files(store, list_keys(prefix, numbers))
                    else:
                        add_table_files(store, directory, list_keys(prefix, numbers))

    async def measure():
        await measure_purges(store, payload_count, (1, 1, 1, 10 if is_version_2 else 500))
        await measure_scan(store)
        if not is_version_2:
            await measure_backups(store, directory, payload_count)

    start_s = time.monotonic()
    with closing(rocks.RocksStore(directory / "store")) as store:
        click.echo(f"open: {time.monotonic() - start_s:.2f} s")
        asyncio.run(measure())


@main.command("bytes")
@click.argument("directory", type=Path)
@click.option("--answers", "answer_count", default=10_000_000)
def measure_bytes(directory, answer_count):
    async def measure():
        await add_payloads(store, range(payload_count))
        await measure_purges(store, payload_count, (1, 500, 500, 500))
        await measure_scan(store)
        await measure_backups(store, directory, payload_count)

    payload_count = answer_count // ANSWERS_PER_PAYLOAD
    with closing(rocks.RocksStore(directory / "store")) as store:
        asyncio.run(measure())


if __name__ == "__main__":
    main()
