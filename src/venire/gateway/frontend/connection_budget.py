"""Bounds the client connections whose memory no call has reserved."""

from collections import Counter, OrderedDict, defaultdict
from collections.abc import Iterator
from typing import Generic, TypeAlias, TypeVar

Connection = TypeVar("Connection")
# A tenant ID, and the bit length of a connection's size.
_Group: TypeAlias = tuple[bytes, int]


class ConnectionBudget(Generic[Connection]):
    """Beyond a limit, the group that uses the most of it loses its oldest connection.

    A flood therefore displaces neither other tenants' connections nor those of another size.
    """

    def __init__(self, *, max_count: int, max_size_bytes: int) -> None:
        self._max_count = max_count
        self._max_size_bytes = max_size_bytes
        self._size_bytes = 0
        self._entries: dict[Connection, tuple[_Group, int]] = {}
        self._groups: defaultdict[_Group, OrderedDict[Connection, None]] = defaultdict(OrderedDict)
        self._group_sizes_bytes: Counter[_Group] = Counter()

    def __iter__(self) -> Iterator[Connection]:
        return iter(self._entries)

    def add_connection(
        self, connection: Connection, tenant_id: bytes, size_bytes: int
    ) -> list[Connection]:
        """Add a connection that is not in the budget, and return those that must be closed."""
        group = tenant_id, size_bytes.bit_length()
        self._entries[connection] = group, size_bytes
        self._groups[group][connection] = None
        self._group_sizes_bytes[group] += size_bytes
        self._size_bytes += size_bytes
        evicted = []
        while len(self._entries) > self._max_count or self._size_bytes > self._max_size_bytes:
            if self._size_bytes > self._max_size_bytes:
                group = max(self._groups, key=self._group_sizes_bytes.__getitem__)
            else:
                group = max(self._groups, key=lambda other: len(self._groups[other]))
            evicted.append(next(iter(self._groups[group])))
            self.remove_connection(evicted[-1])
        return evicted

    def remove_connection(self, connection: Connection) -> None:
        if entry := self._entries.pop(connection, None):
            group, size_bytes = entry
            del self._groups[group][connection]
            self._group_sizes_bytes[group] -= size_bytes
            self._size_bytes -= size_bytes
