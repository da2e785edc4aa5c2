"""The set of bound request keys, as the ledger's rules see it. See journal/key-set.md."""

import struct
from collections import deque
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import lru_cache
from itertools import groupby
from typing import Final, NamedTuple, Protocol

from venire.protocol.encoding import HASH_SIZE_BYTES

# Two keys with the same prefix are the same key.
KEY_PREFIX_SIZE_BYTES: Final = 16


class KeyBatch(NamedTuple):
    """The keys of one valid entry."""

    position: int
    keys: bytes  # HASH_SIZE_BYTES for each request.
    candidates: int  # The bit mask of the requests that may be bound.


class BoundRun(NamedTuple):
    """Consecutive keys of a batch that one earlier entry has bound."""

    first_index: int
    key_count: int
    position: int


class Insertion(NamedTuple):
    # The candidates whose key was absent. Of a repeated key, only the first candidate is bound.
    bound_mask: int
    # Every key that an earlier entry has bound, whether or not it is a candidate, in index order.
    earlier_runs: Sequence[BoundRun]


class KeySet(Protocol):
    def insert_keys(self, batch: KeyBatch) -> Insertion:
        """Bind the absent candidates. Calls follow the order of the log, and do not block."""

    def rewind(self, position: int) -> None:
        """Undo the insertions after `position`, at which a completed round ends."""


@lru_cache(maxsize=1024)
def _get_column_format(size_bytes: int) -> struct.Struct:
    padding_size_bytes = HASH_SIZE_BYTES - KEY_PREFIX_SIZE_BYTES
    key_format = f"{KEY_PREFIX_SIZE_BYTES}s{padding_size_bytes}x"
    return struct.Struct(key_format * (size_bytes // HASH_SIZE_BYTES))


def split_prefixes(keys: bytes) -> tuple[bytes, ...]:
    return _get_column_format(len(keys)).unpack(keys)


class KeyOverlay:
    """The latest insertions, in memory. A batch of new keys costs no Python step per key."""

    def __init__(self) -> None:
        self.positions: dict[bytes, int] = {}  # By prefix.
        # The position and the bound prefixes of each insertion, in the order of the log.
        self.insertions: deque[tuple[int, Sequence[bytes]]] = deque()

    def insert_keys(self, batch: KeyBatch, stored_positions: Mapping[int, int]) -> Insertion:
        """`stored_positions` holds, by index, each earlier binding that has been evicted."""
        prefixes, positions = split_prefixes(batch.keys), self.positions
        new_rows, runs = dict.fromkeys(prefixes, batch.position), []
        bound_mask = (1 << len(prefixes)) - 1
        if (
            stored_positions
            or len(new_rows) < len(prefixes)
            or ~batch.candidates & bound_mask
            or not positions.keys().isdisjoint(prefixes)
        ):
            new_rows, bound_mask, start = {}, 0, 0
            found = map(stored_positions.get, range(len(prefixes)), map(positions.get, prefixes))
            for position, group in groupby(found):
                stop = start + len(list(group))
                if position is not None:
                    runs.append(BoundRun(start, stop - start, position))
                else:
                    for index in range(start, stop):
                        if batch.candidates >> index & 1 and prefixes[index] not in new_rows:
                            new_rows[prefixes[index]] = batch.position
                            bound_mask |= 1 << index
                start = stop
        if new_rows:
            positions.update(new_rows)
            self.insertions.append((batch.position, list(new_rows)))
        return Insertion(bound_mask, runs)

    def rewind(self, position: int) -> None:
        while self.insertions and self.insertions[-1][0] > position:
            deque(map(self.positions.pop, self.insertions.pop()[1]), maxlen=0)

    def evict_insertions(self, through_position: int) -> None:
        while self.insertions and self.insertions[0][0] <= through_position:
            deque(map(self.positions.pop, self.insertions.popleft()[1]), maxlen=0)


class MemoryKeySet:
    """A whole key set in memory, for a ledger that is no replica's."""

    def __init__(self, read_batches: Callable[[range], Iterable[KeyBatch]]) -> None:
        """`read_batches` yields the batches of the flushed rounds within a range of positions.

        So the set also covers earlier rules versions, a reopened store and installed rounds.
        """
        self._read_batches = read_batches
        self._overlay = KeyOverlay()
        self._position = 0

    def insert_keys(self, batch: KeyBatch) -> Insertion:
        assert batch.position > self._position, (batch.position, self._position)
        for stored in self._read_batches(range(self._position + 1, batch.position)):
            self._overlay.insert_keys(stored, {})
        self._position = batch.position
        return self._overlay.insert_keys(batch, {})

    def rewind(self, position: int) -> None:
        self._overlay.rewind(position)
        self._position = min(self._position, position)
