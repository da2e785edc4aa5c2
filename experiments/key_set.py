"""Compares stores for the set of bound keys. See journal/key-set.md.

python -m experiments.key_set DIR --store rocksdb --keys 100000000

A store is filled as a catch-up would fill it: one verified range at a time, in key order. A worker
process then inserts batches of new and repeated keys, and every bitmap that it returns is checked.
`--store lmdb` needs `pip install lmdb`.
"""

import json
import multiprocessing
import os
import time
from contextlib import closing
from hashlib import sha256
from itertools import compress, islice
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

import click
import numpy as np
import psutil
import rocksdict

KEY_SIZE_BYTES, POSITION_SIZE_BYTES = 16, 6
RECORD_SIZE_BYTES = KEY_SIZE_BYTES + POSITION_SIZE_BYTES
# A range holds the 16 shards whose keys share their first byte.
RANGE_COUNT, BLOCK_RECORD_COUNT, BATCH_SIZE = 256, 64, 256
REPEATED_KEY_COUNT = 4  # Per batch.
MEBIBYTE = 1 << 20
STORES = ["rocksdb", "rocksdb:cached-filters", "rocksdb:compact", "lmdb"]


class RocksSet:
    """An LSM tree without a WAL, because the set is derived from stored entries."""

    def __init__(self, directory, *, variant, is_cold):
        self._directory = directory
        table = rocksdict.BlockBasedOptions()
        table.set_block_cache(rocksdict.Cache(32 * MEBIBYTE))
        table.set_bloom_filter(10, False)
        compression = rocksdict.DBCompressionType.lz4()
        if variant == "compact":
            table.set_block_size(16 * 1024)
            table.set_block_restart_interval(64)
            compression = rocksdict.DBCompressionType.zstd()
        if variant == "cached-filters":  # As in the ledger's store. Otherwise they are resident.
            table.set_index_type(rocksdict.BlockBasedIndexType.two_level_index_search())
            table.set_partition_filters(True)
            table.set_cache_index_and_filter_blocks(True)
            table.set_pin_l0_filter_and_index_blocks_in_cache(True)
        self._options = options = rocksdict.Options(raw_mode=True)
        options.set_block_based_table_factory(table)
        options.set_compression_type(compression)
        options.set_write_buffer_size(32 * MEBIBYTE)
        options.set_memtable_whole_key_filtering(True)
        options.set_memtable_prefix_bloom_ratio(0.05)
        options.set_max_background_jobs(2)
        options.set_use_direct_reads(is_cold)
        # Unless the column family is named, rocksdict reopens it without these options.
        self._database = rocksdict.Rdict(str(directory), options, {"default": options})
        self._write_options = rocksdict.WriteOptions()
        self._write_options.disable_wal = True

    def import_range(self, keys, values):
        writer, path = rocksdict.SstFileWriter(self._options), str(self._directory / "range")
        writer.open(path)
        for key, value in zip(keys, values, strict=True):
            writer[key] = value
        writer.finish()
        options = rocksdict.IngestExternalFileOptions()
        options.set_move_files(True)
        self._database.ingest_external_file([path], options)

    def insert_absent_keys(self, keys, value):
        flags = [stored is None for stored in self._database.get(keys)]
        batch = rocksdict.WriteBatch(raw_mode=True)
        for key in compress(keys, flags):
            batch.put(key, value)
        self._database.write(batch, self._write_options)
        return flags

    def iterate_items(self):
        return self._database.items()

    def close(self):
        self._database.close()


class LmdbSet:
    """A copy-on-write B+ tree. Without a sync per commit, a power loss can corrupt it."""

    def __init__(self, directory, *, variant, is_cold):
        import lmdb

        self._database = lmdb.open(
            str(directory), map_size=1 << 36, sync=False, readahead=False, meminit=False
        )

    def import_range(self, keys, values):
        with self._database.begin(write=True) as transaction:
            transaction.cursor().putmulti(zip(keys, values, strict=True), append=True)

    def insert_absent_keys(self, keys, value):
        with self._database.begin(write=True) as transaction:
            return [transaction.put(key, value, overwrite=False) for key in keys]

    def iterate_items(self):
        with self._database.begin() as transaction:
            yield from transaction.cursor()

    def close(self):
        self._database.sync(True)
        self._database.close()


def open_set(directory, store, *, is_cold=False):
    name, _, variant = store.partition(":")
    set_type = {"rocksdb": RocksSet, "lmdb": LmdbSet}[name]
    return closing(set_type(directory, variant=variant, is_cold=is_cold))


def generate_range(range_index, key_count):
    """Return one row of key and position per record, in key order, as a peer would send them."""
    generator, count = np.random.default_rng(range_index), key_count // RANGE_COUNT
    words = np.empty((count, 3), ">u8")
    words[:, 0] = np.sort(generator.integers(1 << 56, size=count, dtype=np.uint64))
    words[:, 0] |= np.uint64(range_index << 56)
    words[:, 1] = generator.integers(1 << 64, size=count, dtype=np.uint64)
    # With batches of 18, the etcd log advances by about 15 positions per key.
    words[:, 2] = generator.integers(15 * key_count, size=count, dtype=np.uint64) << np.uint64(16)
    return np.ascontiguousarray(words.view(np.uint8)[:, :RECORD_SIZE_BYTES])


def compute_shard_hash(records):
    """Restore the log's order, by position and then by key, and chain its blocks."""
    positions = np.zeros((len(records), 8), np.uint8)
    positions[:, -POSITION_SIZE_BYTES:] = records[:, KEY_SIZE_BYTES:]
    data = records[np.argsort(positions.view(">u8").ravel(), kind="stable")].tobytes()
    digest, block_size_bytes = bytes(32), BLOCK_RECORD_COUNT * RECORD_SIZE_BYTES
    for start in range(0, len(data), block_size_bytes):
        digest = sha256(digest + data[start : start + block_size_bytes]).digest()
    return digest


def split_rows(rows):
    return np.ascontiguousarray(rows).view(f"V{rows.shape[1]}").ravel().tolist()


def fill_set(directory, store, key_count):
    hash_cpu_s = import_cpu_s = 0.0
    with open_set(directory, store) as key_set:
        for range_index in range(RANGE_COUNT):
            records = generate_range(range_index, key_count)
            start_s = time.process_time()
            starts = np.searchsorted(records[:, 1], range(16, 256, 16))
            list(map(compute_shard_hash, np.split(records, starts)))
            hashed_s = time.process_time()
            key_set.import_range(*map(split_rows, np.hsplit(records, [KEY_SIZE_BYTES])))
            hash_cpu_s += hashed_s - start_s
            import_cpu_s += time.process_time() - hashed_s
        start_s = time.process_time()
        data = b"".join(map(b"".join, islice(key_set.iterate_items(), 2_000_000)))
        export_cpu_s = time.process_time() - start_s
    return {
        "hash_cpu_us": 1e6 * hash_cpu_s / key_count,
        "import_cpu_us": 1e6 * import_cpu_s / key_count,
        "export_cpu_us": 1e6 * export_cpu_s * RECORD_SIZE_BYTES / len(data),
        "imported_bytes_per_key": sum(path.stat().st_size for path in directory.iterdir())
        / key_count,
    }


def serve_inserts(connection, directory, store, is_cold):
    with open_set(directory, store, is_cold=is_cold) as key_set:
        connection.send_bytes(b"")
        while data := connection.recv_bytes():
            starts = range(POSITION_SIZE_BYTES, len(data), KEY_SIZE_BYTES)
            keys = [data[start : start + KEY_SIZE_BYTES] for start in starts]
            flags = key_set.insert_absent_keys(keys, data[:POSITION_SIZE_BYTES])
            connection.send_bytes(bytes(flags))


def evict_files(directory):
    for path in directory.iterdir():
        with path.open("rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def time_inserts(directory, store, key_count, *, insert_count, is_cold):
    """A cold RocksDB reads with O_DIRECT. A cold LMDB starts with none of its pages cached."""
    random, durations_s = Random(is_cold), []
    old_keys = [
        key
        for index in range(0, RANGE_COUNT, 8)
        for key in split_rows(generate_range(index, key_count)[::64, :KEY_SIZE_BYTES])
    ]
    if is_cold:
        evict_files(directory)
    connection, child_connection = multiprocessing.Pipe()
    arguments = (child_connection, directory, store, is_cold)
    worker = multiprocessing.get_context("spawn").Process(target=serve_inserts, args=arguments)
    worker.start()
    connection.recv_bytes()
    process, new_count = psutil.Process(worker.pid), BATCH_SIZE - REPEATED_KEY_COUNT
    start_cpu_s, start_io = sum(process.cpu_times()[:2]), process.io_counters()
    for batch_index in range(insert_count // BATCH_SIZE):
        position = (15 * key_count + batch_index).to_bytes(POSITION_SIZE_BYTES)
        repeated_keys = b"".join(random.sample(old_keys, REPEATED_KEY_COUNT))
        data = position + random.randbytes(KEY_SIZE_BYTES * new_count) + repeated_keys
        start_s = time.monotonic()
        connection.send_bytes(data)
        assert connection.recv_bytes() == b"\1" * new_count + bytes(REPEATED_KEY_COUNT)
        durations_s.append(time.monotonic() - start_s)
    cpu_s, io, memory = sum(process.cpu_times()[:2]), process.io_counters(), process.memory_info()
    connection.send_bytes(b"")
    worker.join()
    p50_ms, p99_ms = 1000 * np.quantile(durations_s, (0.5, 0.99))
    return {
        "inserts_per_second": insert_count / sum(durations_s),
        "cpu_us": 1e6 * (cpu_s - start_cpu_s) / insert_count,
        "batch_p50_ms": p50_ms,
        "batch_p99_ms": p99_ms,
        "read_bytes_per_insert": (io.read_bytes - start_io.read_bytes) / insert_count,
        "written_bytes_per_insert": (io.write_bytes - start_io.write_bytes) / insert_count,
        "rss_mib": memory.rss / MEBIBYTE,
        "disk_mib": sum(path.stat().st_size for path in directory.iterdir()) / MEBIBYTE,
    }


@click.command(help=__doc__)
@click.argument("parent_directory", type=Path)
@click.option("--store", type=click.Choice(STORES), default="rocksdb")
@click.option("--keys", "key_count", default=10_000_000)
@click.option("--inserts", "insert_count", default=6_000_000)
@click.option("--cold-inserts", "cold_insert_count", default=100_000)
def main(parent_directory, store, key_count, insert_count, cold_insert_count):
    def print_figures(phase, figures):
        rounded = {name: round(float(value), 2) for name, value in figures.items()}
        click.echo(json.dumps({"store": store, "keys": key_count, "phase": phase, **rounded}))

    with TemporaryDirectory(dir=parent_directory) as name:
        arguments = (Path(name), store, key_count)
        print_figures("fill", fill_set(*arguments))
        print_figures("warm", time_inserts(*arguments, insert_count=insert_count, is_cold=False))
        print_figures(
            "cold", time_inserts(*arguments, insert_count=cold_insert_count, is_cold=True)
        )


if __name__ == "__main__":
    main()
