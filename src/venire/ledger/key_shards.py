"""The hash of the key set. Each shard has its own, so that it can be fetched and checked alone.

A record is a key's prefix and the position of the entry that bound it. A shard's records are hashed
by position and then by prefix, so new keys only extend its chain.
"""

from collections.abc import Iterable, Sequence
from hashlib import sha256
from typing import Annotated, Final, NamedTuple

from msgspec import Meta, Struct

from venire.ledger.keys import KEY_PREFIX_SIZE_BYTES, KeyBatch, KeyOverlay, read_key_batches
from venire.ledger.schema import Tables
from venire.protocol.encoding import ZERO_HASH, Hash, Uint, encode_tag, hash_fields

POSITION_SIZE_BYTES: Final = 6
RECORD_SIZE_BYTES: Final = KEY_PREFIX_SIZE_BYTES + POSITION_SIZE_BYTES
# A key's first 12 bits select its shard.
SHARD_COUNT: Final = 4096
_BLOCK_SIZE_BYTES: Final = 16 * RECORD_SIZE_BYTES
_SHARD_TAG: Final = encode_tag("key-shard")

_PER_SHARD: Final = Meta(min_length=SHARD_COUNT, max_length=SHARD_COUNT)


class KeyDigest(Struct, frozen=True, array_like=True):
    """Describes the key set at one position."""

    record_counts: Annotated[tuple[Uint, ...], _PER_SHARD]
    shard_hashes: Annotated[tuple[Hash, ...], _PER_SHARD]

    def compute_hash(self) -> bytes:
        return hash_fields("keys", self.record_counts, self.shard_hashes)


class ShardChain(NamedTuple):
    record_count: int = 0
    head: bytes = ZERO_HASH  # Covers the full blocks.
    tail: bytes = b""  # The records after them.

    def add_records(self, records: bytes) -> "ShardChain":
        head, data = self.head, self.tail + records
        stop = len(data) - len(data) % _BLOCK_SIZE_BYTES
        for start in range(0, stop, _BLOCK_SIZE_BYTES):
            head = sha256(head + data[start : start + _BLOCK_SIZE_BYTES]).digest()
        return ShardChain(self.record_count + len(records) // RECORD_SIZE_BYTES, head, data[stop:])

    def compute_hash(self) -> bytes:
        return sha256(_SHARD_TAG + self.head + self.tail).digest()


def encode_position(position: int) -> bytes:
    return position.to_bytes(POSITION_SIZE_BYTES)


def get_shard_start(shard_index: int) -> bytes:
    """Return the lowest prefix of a shard. That of SHARD_COUNT follows every prefix."""
    if shard_index == SHARD_COUNT:
        return b"\xff" * (KEY_PREFIX_SIZE_BYTES + 1)
    return (shard_index << 4).to_bytes(2).ljust(KEY_PREFIX_SIZE_BYTES, b"\0")


class ShardChains:
    def __init__(self, chains: Sequence[ShardChain] = (ShardChain(),) * SHARD_COUNT) -> None:
        self._chains = list(chains)
        # By shard: the records that its chain does not include yet.
        self._buffers = [b""] * SHARD_COUNT

    def add_batches(self, batches: Iterable[KeyBatch]) -> None:
        """Each of `batches` holds only the keys that it binds."""
        buffers = self._buffers
        for batch in batches:
            suffix = encode_position(batch.position)
            for prefix in sorted(batch.prefixes):
                index = prefix[0] << 4 | prefix[1] >> 4
                buffers[index] = records = buffers[index] + prefix + suffix
                if len(records) == _BLOCK_SIZE_BYTES:
                    self._flush_buffer(index)

    def list_chains(self) -> list[ShardChain]:
        for index, records in enumerate(self._buffers):
            if records:
                self._flush_buffer(index)
        return self._chains

    def compute_digest(self) -> KeyDigest:
        chains = self.list_chains()
        return KeyDigest(
            tuple(chain.record_count for chain in chains),
            tuple(chain.compute_hash() for chain in chains),
        )

    def _flush_buffer(self, index: int) -> None:
        self._chains[index] = self._chains[index].add_records(self._buffers[index])
        self._buffers[index] = b""


class MemoryKeyHasher:
    """Hashes the keys of stored entries, for a ledger that has no replica's key set."""

    def __init__(self) -> None:
        self._overlay, self._chains, self._position = KeyOverlay(), ShardChains(), 0

    def compute_keys_hash(self, tables: Tables, position: int) -> bytes:
        """`position` must not decrease."""
        for batch in read_key_batches(tables, range(self._position + 1, position + 1)):
            self._overlay.insert_keys(batch)
            self._chains.add_batches(self._overlay.batches)
            self._overlay.batches.clear()
        self._position = position
        return self._chains.compute_digest().compute_hash()
