"""The on-disk key-value store."""

import asyncio
import random
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Final, cast

from rocksdict import (
    BlockBasedIndexType,
    BlockBasedOptions,
    Cache,
    Checkpoint,
    DBCompressionType,
    Options,
    Rdict,
    ReadOptions,
    WriteBatch,
)

from venire.errors import VenireError
from venire.ledger.schema import STORE_VERSION

_VERSION_KEY: Final = b"\x00version"
_MEBIBYTE: Final = 1024 * 1024


class StoreError(VenireError):
    """The store cannot be opened or written. The replica stops rather than acknowledge."""


def _build_options() -> Options:
    table_options = BlockBasedOptions()
    # Every new request looks up a key that is absent.
    table_options.set_bloom_filter(10, False)
    # With indexes and filters inside the cache, memory does not grow with the store. They are
    # partitioned so that a small cache suffices; the page cache holds the same uncompressed blocks.
    table_options.set_block_cache(Cache(24 * _MEBIBYTE))
    table_options.set_index_type(BlockBasedIndexType.two_level_index_search())
    table_options.set_partition_filters(True)
    table_options.set_cache_index_and_filter_blocks(True)
    table_options.set_pin_l0_filter_and_index_blocks_in_cache(True)
    options = Options(raw_mode=True)
    options.set_block_based_table_factory(table_options)
    # Hashes, signatures and ciphertexts do not compress.
    options.set_compression_type(DBCompressionType.none())
    # Replicas write the same data, so with equal sizes they would all compact at the same moment.
    options.set_write_buffer_size(random.randint(24 * _MEBIBYTE, 40 * _MEBIBYTE))
    options.set_memtable_whole_key_filtering(True)
    options.set_memtable_prefix_bloom_ratio(0.01)
    options.set_max_write_buffer_number(4)
    options.set_max_background_jobs(2)
    # Incremental write-back keeps a flush from delaying the fsync calls of other processes.
    options.set_bytes_per_sync(_MEBIBYTE)
    options.set_wal_bytes_per_sync(_MEBIBYTE)
    options.set_max_open_files(512)
    options.set_keep_log_file_num(2)
    options.set_max_log_file_size(4 * _MEBIBYTE)
    return options


class RocksStore:
    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._sync_executor = ThreadPoolExecutor(1)
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        # Serving history to a peer must not evict the filters that new requests need.
        self._scan_options = ReadOptions()
        self._scan_options.fill_cache(False)  # type: ignore[call-arg]
        options = _build_options()
        with self._translate_errors():
            # Unless the column family is named, rocksdict reopens it with an 8 MiB cache and
            # without a Bloom filter, whatever `options` says.
            self._database = Rdict(str(directory), options, {"default": options})
        stored_version = self.get(_VERSION_KEY)
        if stored_version is None:
            self.write({_VERSION_KEY: STORE_VERSION.to_bytes(4)})
        elif (version := int.from_bytes(stored_version)) != STORE_VERSION:
            raise StoreError(f"the store in {directory} has {version=}, expected {STORE_VERSION}")

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except Exception as error:  # rocksdict raises no narrower type.
            raise StoreError(f"the store in {self._directory} failed: {error}") from error

    def get(self, key: bytes) -> bytes | None:
        return cast("bytes | None", self._database.get(key))

    def get_many(self, keys: list[bytes]) -> list[bytes | None]:
        return cast("list[bytes | None]", self._database.get(cast("list[Any]", keys)))

    def scan(self, start: bytes, stop: bytes) -> Iterator[tuple[bytes, bytes]]:
        iterator = self._database.iter(self._scan_options)
        iterator.seek(start)
        while iterator.valid() and (key := iterator.key()) < stop:
            yield key, iterator.value()
            iterator.next()
        with self._translate_errors():
            iterator.status()

    def write(self, changes: Mapping[bytes, bytes | None]) -> None:
        batch = WriteBatch(raw_mode=True)
        for key, value in changes.items():
            if value is None:
                batch.delete(key)
            else:
                batch.put(key, value)
        with self._translate_errors():
            self._database.write(batch)

    def delete_range(self, start: bytes, stop: bytes) -> None:
        with self._translate_errors():
            self._database.delete_range(start, stop)

    def sync(self) -> None:
        """Make every earlier write durable."""
        with self._translate_errors():
            self._database.flush_wal(True)

    async def sync_in_thread(self) -> None:
        """Like `sync`, which releases the GIL, so the event loop runs meanwhile."""
        await asyncio.get_running_loop().run_in_executor(self._sync_executor, self.sync)

    def create_snapshot(self, output_directory: Path) -> None:
        """Write a consistent copy, of hard links if it is on the same file system."""
        with self._translate_errors():
            Checkpoint(self._database).create_checkpoint(str(output_directory))

    def close(self) -> None:
        self._sync_executor.shutdown()
        with self._translate_errors():
            self._database.close()
