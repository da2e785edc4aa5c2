"""A batch's activations in one buffer, which kernels read without a copy or an object for each."""

import struct
from array import array
from collections.abc import Iterator, Sequence
from itertools import accumulate
from typing import overload


class PackedBytes(Sequence[bytes]):
    """Byte strings of `item_size` > 0 bytes each, consecutive in `buffer`.

    Nobody may alter it, except that an engine overwrites inputs that have `is_disposable`.
    """

    __slots__ = ("buffer", "is_disposable", "item_size")

    def __init__(
        self, buffer: bytes | bytearray, item_size: int, *, is_disposable: bool = False
    ) -> None:
        if len(buffer) % item_size:
            raise ValueError(f"a buffer of {len(buffer)} bytes is no multiple of {item_size=}")
        self.buffer = buffer
        self.item_size = item_size
        self.is_disposable = is_disposable

    def __len__(self) -> int:
        return len(self.buffer) // self.item_size

    @overload
    def __getitem__(self, index: int) -> bytes: ...

    @overload
    def __getitem__(self, index: slice) -> Sequence[bytes]: ...

    def __getitem__(self, index: int | slice) -> bytes | Sequence[bytes]:
        offsets = range(0, len(self.buffer), self.item_size)[index]
        if isinstance(offsets, int):
            return bytes(self.buffer[offsets : offsets + self.item_size])
        if offsets.step != self.item_size:
            return list(self)[index]
        return PackedBytes(self.buffer[offsets.start : offsets.stop], self.item_size)

    def __iter__(self) -> Iterator[bytes]:
        return iter(struct.unpack(f"{self.item_size}s" * len(self), self.buffer))

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Sequence) and list(self) == list(other)


def join_items(items: Sequence[bytes]) -> bytes | bytearray:
    return items.buffer if type(items) is PackedBytes else b"".join(items)


def take_buffer(items: Sequence[bytes]) -> bytearray:
    """Return `join_items(items)` as a buffer that the caller may overwrite."""
    if type(items) is PackedBytes and items.is_disposable and type(items.buffer) is bytearray:
        return items.buffer
    return bytearray(join_items(items))


def list_offsets(items: Sequence[bytes]) -> Sequence[int]:
    """Return a buffer of int64: the start of each item in `join_items(items)`, and its size."""
    return array("q", list(accumulate(map(len, items), initial=0)))


def find_item_size(items: Sequence[bytes]) -> int | None:
    """Return the size that all `items` have, or None if they differ."""
    if type(items) is PackedBytes:
        return items.item_size
    sizes = set(map(len, items))
    return sizes.pop() if len(sizes) == 1 else None


def concatenate_batches(batches: Sequence[Sequence[bytes]]) -> Sequence[bytes]:
    if len(batches) == 1:
        return batches[0]
    sizes = set(map(find_item_size, batches))
    if len(sizes) == 1 and (item_size := sizes.pop()):
        return PackedBytes(b"".join(map(join_items, batches)), item_size)
    return [item for batch in batches for item in batch]
