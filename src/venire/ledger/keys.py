"""The set of bound request keys. Its one operation is insert-if-absent, in the order of the log.

See journal/key-set.md.
"""

import struct
from collections import deque
from collections.abc import Iterable, Iterator, Sequence
from functools import lru_cache
from typing import Final, NamedTuple

from venire.ledger.schema import Tables
from venire.protocol.encoding import HASH_SIZE_BYTES
from venire.protocol.entries import Accept, LoggedEntry

# Two keys with the same prefix are the same key.
KEY_PREFIX_SIZE_BYTES: Final = 16


class KeyBatch(NamedTuple):
    position: int  # Of an entry.
    prefixes: Sequence[bytes]


@lru_cache(maxsize=512)
def _get_prefix_format(key_count: int) -> struct.Struct:
    padding_size_bytes = HASH_SIZE_BYTES - KEY_PREFIX_SIZE_BYTES
    return struct.Struct(f"{KEY_PREFIX_SIZE_BYTES}s{padding_size_bytes}x" * key_count)


def build_key_batch(position: int, entry: Accept) -> KeyBatch:
    keys = entry.request_keys
    return KeyBatch(position, _get_prefix_format(len(keys)).unpack(b"".join(keys)))


def select_key_batches(entries: Iterable[LoggedEntry]) -> Iterator[KeyBatch]:
    for logged in entries:
        if logged.is_valid and isinstance(logged.entry, Accept):
            yield build_key_batch(logged.position, logged.entry)


def read_key_batches(tables: Tables, positions: range) -> Iterator[KeyBatch]:
    return select_key_batches(logged for _, logged in tables.entries.scan(positions))


class KeyOverlay:
    """The latest insertions, in memory. A batch of new keys costs no Python step per key."""

    def __init__(self) -> None:
        self._prefixes: set[bytes] = set()
        # What each insertion has bound, in the order of the log.
        self.batches: deque[KeyBatch] = deque()

    def __len__(self) -> int:
        return len(self._prefixes)

    def insert_keys(self, batch: KeyBatch, stored_mask: int = 0) -> int:
        """Return the bit mask of the keys that `batch` binds. Of repeated keys, the first counts.

        `stored_mask` must include each key of `batch` that an evicted insertion has bound.
        """
        known, prefixes = self._prefixes, batch.prefixes
        bound_mask = (1 << len(prefixes)) - 1
        if stored_mask or len(set(prefixes)) < len(prefixes) or not known.isdisjoint(prefixes):
            indices: dict[bytes, int] = {}
            for index, prefix in enumerate(prefixes):
                if prefix not in known and not stored_mask >> index & 1:
                    indices.setdefault(prefix, index)
            prefixes, bound_mask = tuple(indices), sum(1 << index for index in indices.values())
        if prefixes:
            known.update(prefixes)
            self.batches.append(KeyBatch(batch.position, prefixes))
        return bound_mask

    def rewind(self, position: int) -> None:
        """Undo the insertions after `position`."""
        while self.batches and self.batches[-1].position > position:
            self._prefixes.difference_update(self.batches.pop().prefixes)

    def evict_batches(self, through_position: int) -> None:
        while self.batches and self.batches[0].position <= through_position:
            self._prefixes.difference_update(self.batches.popleft().prefixes)
