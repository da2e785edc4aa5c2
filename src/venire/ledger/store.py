"""Typed tables over a key-value store, with writes buffered until a round is complete."""

from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any, Final, Generic, Protocol, TypeAlias, TypeVar

import msgspec

Row = TypeVar("Row")

PAYLOAD_PREFIX: Final = b"y"
OUTCOME_PREFIX: Final = b"o"
_MAX_DEFERRED_ROW_COUNT: Final = 16_384

# Prepares new rows for a store's `ingest_rows`, in any process.
RowStager: TypeAlias = Callable[[Mapping[bytes, bytes | None]], Any]


class KeyValueStore(Protocol):
    def get(self, key: bytes) -> bytes | None: ...

    def get_many(self, keys: list[bytes]) -> list[bytes | None]: ...

    def scan(self, start: bytes, stop: bytes) -> Iterator[tuple[bytes, bytes]]:
        """Yield the items with `start <= key < stop` in key order."""

    def write(self, changes: Mapping[bytes, bytes | None]) -> None:
        """Apply `changes` atomically and in order with earlier writes. None deletes a key."""


class NullStore:
    """Holds nothing, for tables that only fill their buffer."""

    def get(self, key: bytes) -> bytes | None:
        return None

    def get_many(self, keys: list[bytes]) -> list[bytes | None]:
        return [None] * len(keys)

    def scan(self, start: bytes, stop: bytes) -> Iterator[tuple[bytes, bytes]]:
        return iter(())

    def write(self, changes: Mapping[bytes, bytes | None]) -> None:
        pass


class WriteBuffer:
    def __init__(self, store: KeyValueStore) -> None:
        self.store = store
        self.changes: dict[bytes, bytes | None] = {}

    def flush(self) -> None:
        self.store.write(self.changes)
        self.changes.clear()


class DeferredStore:
    """Merges the writes of many rounds, for a store that nobody reads after a crash."""

    def __init__(self, store: KeyValueStore) -> None:
        self._buffer = WriteBuffer(store)
        self._store, self._changes = store, self._buffer.changes

    def get(self, key: bytes) -> bytes | None:
        return self._changes[key] if key in self._changes else self._store.get(key)

    def get_many(self, keys: list[bytes]) -> list[bytes | None]:
        return list(map(self._changes.get, keys, self._store.get_many(keys)))

    def scan(self, start: bytes, stop: bytes) -> Iterator[tuple[bytes, bytes]]:
        self._buffer.flush()
        return self._store.scan(start, stop)

    def flush(self) -> None:
        self._buffer.flush()

    def write(self, changes: Mapping[bytes, bytes | None]) -> None:
        self._changes.update(changes)
        if len(self._changes) >= _MAX_DEFERRED_ROW_COUNT:
            self._buffer.flush()


class Table(Generic[Row]):
    """Rows of one type under a one-byte key prefix. Integer keys sort numerically."""

    def __init__(self, buffer: WriteBuffer, prefix: bytes, row_type: type[Row]) -> None:
        self._store = buffer.store
        self._changes = buffer.changes
        self._prefix = prefix
        self._encode = msgspec.msgpack.Encoder().encode
        self._decode = msgspec.msgpack.Decoder(row_type).decode

    def encode_key(self, key: bytes | int) -> bytes:
        return self._prefix + (key if isinstance(key, bytes) else key.to_bytes(8))

    def encode_keys(self, keys: Iterable[bytes]) -> list[bytes]:
        return [self._prefix + key for key in keys]

    def get(self, key: bytes | int) -> Row | None:
        full_key = self.encode_key(key)
        data = self._changes[full_key] if full_key in self._changes else self._store.get(full_key)
        return None if data is None else self._decode(data)

    def get_many(self, keys: Iterable[bytes]) -> list[Row | None]:
        full_keys = self.encode_keys(keys)
        values = map(self._changes.get, full_keys, self._store.get_many(full_keys))
        return [None if data is None else self._decode(data) for data in values]

    def __getitem__(self, key: bytes | int) -> Row:
        row = self.get(key)
        if row is None:
            raise KeyError(self.encode_key(key))
        return row

    def __setitem__(self, key: bytes | int, row: Row) -> None:
        self._changes[self.encode_key(key)] = self._encode(row)

    def __delitem__(self, key: bytes | int) -> None:
        self._changes[self.encode_key(key)] = None

    def discard(self, key: bytes | int) -> None:
        """Like `del`, but write no tombstone for an absent row."""
        if self._store.get(full_key := self.encode_key(key)) is None:
            self._changes.pop(full_key, None)
        else:
            self._changes[full_key] = None

    def put_many(self, keys: Iterable[bytes], row: Row) -> None:
        self._changes.update(dict.fromkeys(map(self._prefix.__add__, keys), self._encode(row)))

    def list_buffered_keys(self) -> list[bytes]:
        return [key[1:] for key in self._changes if key[0] == self._prefix[0]]

    def list_keys(self, numbers: range | None = None) -> list[bytes]:
        """Like `scan`, but return only the keys, and include the buffered changes."""
        keys = {key for key, _ in self.scan_encoded(numbers)}
        keys.update(
            key
            for key in self.list_buffered_keys()
            if numbers is None or int.from_bytes(key) in numbers
        )
        return sorted(key for key in keys if self._changes.get(self._prefix + key, b"") is not None)

    def get_buffered_encoding(self, key: bytes | int) -> bytes:
        data = self._changes[self.encode_key(key)]
        assert data is not None
        return data

    def put_encoded(self, key: bytes | int, data: bytes) -> None:
        self._changes[self.encode_key(key)] = data

    def scan(self, numbers: range | None = None) -> Iterator[tuple[bytes, Row]]:
        """Yield flushed rows in key order: those with a key in `numbers`, or all of them."""
        return ((key, self._decode(data)) for key, data in self.scan_encoded(numbers))

    def scan_from(self, number: int) -> Iterator[tuple[bytes, Row]]:
        rows = self._store.scan(self.encode_key(number), bytes([self._prefix[0] + 1]))
        return ((key[1:], self._decode(data)) for key, data in rows)

    def scan_encoded(self, numbers: range | None) -> Iterator[tuple[bytes, bytes]]:
        start, stop = self._prefix, bytes([self._prefix[0] + 1])
        if numbers is not None:
            start, stop = self.encode_key(numbers.start), self.encode_key(numbers.stop)
        return ((key[1:], data) for key, data in self._store.scan(start, stop))


class ResidentTable(Generic[Row]):
    """A table of bounded size that is also held in memory. `rows` is read-only for callers.

    The order of `rows` differs after a restart, so no header may depend on it.
    """

    def __init__(self, table: Table[Row]) -> None:
        self.table = table
        self.rows = dict(table.scan())

    def __setitem__(self, key: bytes, row: Row) -> None:
        self.table[key] = self.rows[key] = row

    def pop(self, key: bytes) -> Row:
        del self.table[key]
        return self.rows.pop(key)
