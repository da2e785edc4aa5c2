"""Times the insertion of new keys into a replica's key set, with its real worker process.

python -m benchmarks.key_set DIR [--keys 100000000] [--inserts 2000000]

Each batch of 256 keys repeats four earlier ones, and every result is checked. The cold phase evicts
the files from the page cache five times a second, which emulates less memory than the set needs.
"""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing import Pool
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory
from threading import Event

import click
import psutil

from benchmarks.commands.__main__ import measure_size_bytes
from benchmarks.commands.bound_keys import evict_table_files, import_random_keys
from benchmarks.commands.timing import format_percentiles
from venire.ledger.keys import KeyBatch, KeyOverlay
from venire.replica.keys.database import KeyDatabase
from venire.replica.keys.store import KeyStore
from venire.replica.keys.worker import KeyWorker

NETWORK_ID = bytes(32)
BATCH_SIZE, REPEATED_KEY_COUNT, BATCHES_PER_COMMIT = 256, 4, 8
# With batches of 18, the etcd log advances by about this many positions per key.
POSITIONS_PER_KEY = 15


async def time_inserts(worker, label, insert_count):
    random, overlay, durations_s = Random(label), KeyOverlay(), []
    position = (await worker.submit(KeyStore.get_progress)).position
    page = await worker.submit(KeyStore.read_records, position, b"", b"\xff", 100_000)
    old_keys = [page.records[start : start + 16] for start in range(0, len(page.records), 22)]
    process, new_count = psutil.Process(worker.process.pid), BATCH_SIZE - REPEATED_KEY_COUNT
    start_cpu_s, loop_cpu_s, busy_s = sum(process.cpu_times()[:2]), 0.0, 0.0
    for index in range(1, insert_count // BATCH_SIZE + 1):
        position += POSITIONS_PER_KEY * BATCH_SIZE
        keys = [random.randbytes(16) for _ in range(new_count)]
        batch = KeyBatch(position, (*keys, *random.sample(old_keys, REPEATED_KEY_COUNT)))
        start_s, own_cpu_s = time.monotonic(), time.thread_time()
        (stored_mask,) = await worker.submit(KeyStore.find_stored_masks, [batch])
        assert overlay.insert_keys(batch, stored_mask) == (1 << new_count) - 1
        durations_s.append(time.monotonic() - start_s)
        if index % BATCHES_PER_COMMIT == 0:
            await worker.submit(KeyStore.commit_batches, list(overlay.batches), position, False)
            overlay.evict_batches(position)
        loop_cpu_s += time.thread_time() - own_cpu_s
        busy_s += time.monotonic() - start_s
    cpu_s = sum(process.cpu_times()[:2]) - start_cpu_s
    click.echo(
        f"{label}: {insert_count / busy_s:.0f} inserts a second; CPU µs per key: loop "
        f"{1e6 * loop_cpu_s / insert_count:.2f}, worker {1e6 * cpu_s / insert_count:.1f}; "
        f"lookup {format_percentiles(durations_s)}; RSS {process.memory_info().rss >> 20} MiB"
    )


async def run_phases(directory, insert_count):
    worker, stop_event, start_s = KeyWorker(directory, NETWORK_ID), Event(), time.monotonic()
    await worker.start()
    await worker.submit(KeyStore.open, 2**48)
    click.echo(f"start: {time.monotonic() - start_s:.2f} s")
    await time_inserts(worker, "warm", insert_count)
    with ThreadPoolExecutor(1) as executor:
        executor.submit(evict_table_files, directory, stop_event)
        try:
            await time_inserts(worker, "cold", insert_count // 4)
        finally:
            stop_event.set()
    worker.abort()
    await asyncio.to_thread(worker.process.wait)


@click.command(help=__doc__)
@click.argument("parent_directory", type=Path)
@click.option("--keys", "key_count", type=click.IntRange(10_000), default=10_000_000)
@click.option("--inserts", "insert_count", type=click.IntRange(4096), default=2_000_000)
def main(parent_directory, key_count, insert_count):
    with TemporaryDirectory(dir=parent_directory) as name, Pool() as pool:
        directory = Path(name)
        store = KeyStore(database := KeyDatabase(directory), NETWORK_ID)
        store.open(0)
        import_random_keys(store, directory, pool, key_count, POSITIONS_PER_KEY * key_count)
        database.close()
        click.echo(f"{key_count} keys: {measure_size_bytes(directory) / key_count:.1f} B each")
        asyncio.run(run_phases(directory, insert_count))


if __name__ == "__main__":
    main()
