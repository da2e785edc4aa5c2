"""Writes the key set of a generated history, with further bound IDs that have no rounds."""

import os
import shutil
from contextlib import suppress
from functools import partial
from itertools import pairwise

import numpy as np

from venire.ledger.key_shards import (
    POSITION_SIZE_BYTES,
    RECORD_SIZE_BYTES,
    SHARD_COUNT,
    ShardChain,
)
from venire.ledger.keys import KEY_PREFIX_SIZE_BYTES, read_key_batches
from venire.replica.keys.database import KeyDatabase, write_table_file
from venire.replica.keys.store import KeyStore

SHARDS_PER_FILE = 16


def write_random_shards(directory, key_count, max_position, file_index):
    """Return the path and the chains of the shards whose first byte is `file_index`."""
    generator, count = np.random.default_rng(file_index), key_count * SHARDS_PER_FILE // SHARD_COUNT
    words = np.empty((count, 3), ">u8")
    words[:, 0] = np.sort(generator.integers(1 << 56, size=count, dtype=np.uint64))
    words[:, 0] |= np.uint64(file_index << 56)
    words[:, 1] = generator.integers(1 << 64, size=count, dtype=np.uint64)
    positions = generator.integers(1, max_position + 1, size=count, dtype=np.uint64)
    words[:, 2] = positions << np.uint64(64 - 8 * POSITION_SIZE_BYTES)
    rows = words.view(np.uint8)[:, :RECORD_SIZE_BYTES]
    chains = []
    for start, stop in pairwise(np.searchsorted(rows[:, 1] >> 4, range(SHARDS_PER_FILE + 1))):
        order = start + np.argsort(positions[start:stop], kind="stable")
        chains.append(ShardChain().add_records(rows[order].tobytes()))
    keys, values = (
        np.ascontiguousarray(part).view(f"V{part.shape[1]}").ravel().tolist()
        for part in np.hsplit(rows, [KEY_PREFIX_SIZE_BYTES])
    )
    return write_table_file(directory, keys, values), chains


def import_random_keys(store, directory, pool, key_count, position):
    write_file = partial(write_random_shards, directory, key_count, position)
    paths, chains = zip(*pool.map(write_file, range(256)), strict=True)
    store.import_shards(paths, [chain for part in chains for chain in part], position)


def evict_table_files(directory, stop_event):
    """Keep the key sets below `directory` out of the page cache."""
    while not stop_event.wait(0.2):
        for path in directory.rglob("tables/*.sst"):
            with suppress(FileNotFoundError), path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


class KeySetWriter:
    """Takes the place of a replica's key set. The ledger's own requests must all be new."""

    def __init__(self, directory, ledger, pool, *, extra_key_count):
        directory.mkdir(parents=True)
        self._directory, self._ledger = directory, ledger
        self._database = KeyDatabase(directory)
        self._store = KeyStore(self._database, ledger.network_id)
        self._store.open(0)
        if extra_key_count:
            position = ledger.header.log_position
            import_random_keys(self._store, directory, pool, extra_key_count, position)
        ledger.get_keys_hash = lambda position: self._commit_keys(position).keys_hashes[position]

    def finish(self, output_directories):
        """Cover every signed round, and copy the set. The copies share their table files."""
        self._commit_keys(self._ledger.header.log_position)
        self._store.save_state(self._ledger.checkpoints.list_positions())
        self._database.close()
        for output_directory in output_directories:
            shutil.copytree(self._directory, output_directory, copy_function=_link_or_copy)

    def _commit_keys(self, last_position):
        checkpoint_positions = self._ledger.checkpoints.list_positions()
        progress = self._store.get_progress()
        for position in sorted({*checkpoint_positions, last_position}):
            if progress.position < position <= last_position:
                numbers = range(progress.position + 1, position + 1)
                batches = list(read_key_batches(self._ledger.tables, numbers))
                is_checkpoint = position in checkpoint_positions
                progress = self._store.commit_batches(batches, position, is_checkpoint)
        return progress


def _link_or_copy(source, destination):
    (os.link if source.endswith(".sst") else shutil.copy2)(source, destination)
