"""The stored part of the key set: the keys of signed rounds, and the hashes of their shards."""

import logging
from collections.abc import Collection, Sequence
from concurrent.futures import Future
from pathlib import Path
from typing import Final, NamedTuple

import msgspec
from msgspec import Struct

from venire.ledger.key_shards import (
    SHARD_COUNT,
    KeyDigest,
    ShardChain,
    ShardChains,
    encode_position,
    get_shard_start,
)
from venire.ledger.keys import KeyBatch
from venire.ledger.store_errors import CorruptStoreError
from venire.replica.keys.database import KeyDatabase, KeyDatabaseCopy

logger = logging.getLogger(__name__)

# It follows every prefix. The row is written after the keys that it describes.
_STATE_KEY: Final = get_shard_start(SHARD_COUNT) + b"state"


class _State(Struct, array_like=True):
    network_id: bytes
    position: int = 0
    chains: list[ShardChain] = []
    digests: dict[int, KeyDigest] = {}  # By the position of a checkpoint.


class KeyProgress(NamedTuple):
    position: int  # The store holds every key that was bound through this log position.
    durable_position: int  # The same after a crash.
    keys_hashes: dict[int, bytes]  # By the position of a checkpoint.


class RecordPage(NamedTuple):
    records: bytes  # In key order.
    next_start: bytes | None  # None after the last page.


def read_saved_position(copy: KeyDatabaseCopy) -> int:
    data = copy.get_value(_STATE_KEY)
    return msgspec.msgpack.decode(data, type=_State).position if data else 0


class KeyStore:
    """After a crash, rows can follow the stored position. They are right, and are written again."""

    def __init__(self, database: KeyDatabase, network_id: bytes) -> None:
        self._database = database
        self._network_id = network_id

    def open(self, max_position: int) -> KeyProgress:
        """Start empty if the store is corrupt, another network's, or beyond `max_position`."""
        try:
            self._database.open()
            (data,) = self._database.get_values([_STATE_KEY])
            state = msgspec.msgpack.decode(data, type=_State) if data else None
        except CorruptStoreError as error:
            logger.error("rebuilding the key set", extra={"error": error})
            state = None
        if state is None or state.network_id != self._network_id or state.position > max_position:
            return self.clear()
        return self._load_state(state)

    def clear(self) -> KeyProgress:
        self._database.clear()
        return self._load_state(_State(self._network_id))

    def _load_state(self, state: _State) -> KeyProgress:
        self._position = self._durable_position = state.position
        self._chains = ShardChains(state.chains) if state.chains else ShardChains()
        self._digests = state.digests
        self._keys_hashes = {key: digest.compute_hash() for key, digest in state.digests.items()}
        self._flush: tuple[Future[None], int] | None = None
        return self.get_progress()

    def get_progress(self) -> KeyProgress:
        if self._flush and self._flush[0].done():
            self._finish_flush()
        return KeyProgress(self._position, self._durable_position, dict(self._keys_hashes))

    def find_stored_masks(self, batches: Sequence[KeyBatch]) -> list[int]:
        """Return for each batch the bit mask of the keys that an earlier position has bound."""
        masks = []
        for batch in batches:
            values, mask = self._database.get_values(batch.prefixes), 0
            if any(values):
                stop = encode_position(batch.position)
                mask = sum(1 << index for index, item in enumerate(values) if item and item < stop)
            masks.append(mask)
        return masks

    def commit_batches(
        self, batches: Sequence[KeyBatch], position: int, is_checkpoint: bool
    ) -> KeyProgress:
        """`batches` holds all that was bound since the last call, through the signed `position`."""
        assert self._position <= position and all(
            self._position < item.position for item in batches
        )
        self._database.put_rows(
            (batch.prefixes, encode_position(batch.position)) for batch in batches
        )
        self._chains.add_batches(batches)
        self._position = position
        if is_checkpoint:
            self._add_digest()
        return self.get_progress()

    def save_state(self, checkpoint_positions: Collection[int]) -> KeyProgress:
        """Start to make the store durable. Keep only the digests of `checkpoint_positions`."""
        self._finish_flush()
        for position in self._digests.keys() - set(checkpoint_positions):
            del self._digests[position], self._keys_hashes[position]
        state = _State(self._network_id, self._position, self._chains.list_chains(), self._digests)
        self._database.put_rows([([_STATE_KEY], msgspec.msgpack.encode(state))])
        self._flush = self._database.start_flush(), self._position
        return self.get_progress()

    def get_digest(self, position: int) -> KeyDigest | None:
        return self._digests.get(position)

    def read_records(self, position: int, start: bytes, stop: bytes, max_count: int) -> RecordPage:
        """Read `max_count` rows at most, and return those that were bound through `position`."""
        rows = self._database.read_rows(start, max_count=max_count)
        last_value, stop = encode_position(position), min(stop, get_shard_start(SHARD_COUNT))
        records = [key + value for key, value in rows if value <= last_value and key < stop]
        has_more = len(rows) == max_count and rows[-1][0] < stop
        return RecordPage(b"".join(records), rows[-1][0] + b"\0" if has_more else None)

    def import_shards(
        self, paths: Sequence[Path], chains: Sequence[ShardChain], position: int
    ) -> KeyProgress:
        """Fill an empty store with the verified key set of the checkpoint at `position`."""
        assert self._position == 0
        if paths:
            self._database.ingest_files(paths)
        self._position, self._chains = position, ShardChains(chains)
        self._add_digest()
        self.save_state([position])
        self._finish_flush()
        return self.get_progress()

    def _add_digest(self) -> None:
        self._digests[self._position] = digest = self._chains.compute_digest()
        self._keys_hashes[self._position] = digest.compute_hash()

    def _finish_flush(self) -> None:
        if self._flush:
            self._flush[0].result()
            self._durable_position, self._flush = self._flush[1], None
