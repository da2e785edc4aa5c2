"""Itemized payloads, from which a replica without the key can erase one request's ciphertext.

An erased item is replaced by its digest, so the rest still matches the entry's `items_hash`.
"""

from collections.abc import Iterator
from hashlib import sha256
from typing import Annotated, Final

import msgspec
from msgspec import Meta, Struct

from venire.protocol.encoding import HASH_SIZE_BYTES, hash_fields
from venire.protocol.limits import MAX_CERTIFIED_BATCH_SIZE

_FORMAT_PREFIX: Final = b"\x02"


class ItemizedPayload(Struct, frozen=True, array_like=True, forbid_unknown_fields=True, gc=False):
    preamble: bytes  # Kept until every item is erased.
    items: Annotated[list[bytes], Meta(max_length=MAX_CERTIFIED_BATCH_SIZE)]
    # Little-endian. A set bit marks an item that holds only its digest.
    erased_bitmap: Annotated[bytes, Meta(max_length=MAX_CERTIFIED_BATCH_SIZE // 8)] = b""

    @property
    def erased_mask(self) -> int:
        return decode_mask(self.erased_bitmap)

    def encode(self) -> bytes:
        return _FORMAT_PREFIX + msgspec.msgpack.encode(self)

    def erase_items(self, mask: int) -> "ItemizedPayload":
        """Return a copy without the items whose bits are set in `mask`."""
        new_mask = mask & ~self.erased_mask & ((1 << len(self.items)) - 1)
        items = [
            sha256(item).digest() if new_mask >> index & 1 else item
            for index, item in enumerate(self.items)
        ]
        return ItemizedPayload(self.preamble, items, encode_mask(new_mask | self.erased_mask))

    def compute_items_hash(self) -> bytes:
        """Return no bytes if an erased item is not a digest, or does not exist."""
        if self.erased_bitmap:
            digests = self.erase_items(-1).items
        else:
            digests = [sha256(item).digest() for item in self.items]
        if set(map(len, digests)) != {HASH_SIZE_BYTES} or self.erased_mask >> len(digests):
            return b""
        return hash_fields("items", self.preamble, b"".join(digests))


_DECODER: Final = msgspec.msgpack.Decoder(ItemizedPayload)


def encode_mask(mask: int) -> bytes:
    return mask.to_bytes((mask.bit_length() + 7) // 8, "little")


def decode_mask(bitmap: bytes) -> int:
    return int.from_bytes(bitmap, "little")


def iterate_indices(mask: int) -> Iterator[int]:
    """Yield the indices of the set bits of a nonnegative `mask`, in ascending order."""
    while mask:
        yield (mask & -mask).bit_length() - 1
        mask &= mask - 1


def decode_itemized_payload(payload: bytes) -> ItemizedPayload | None:
    """Return None for any other bytes, such as the single ciphertext of rules version 1."""
    if not payload.startswith(_FORMAT_PREFIX):
        return None
    try:
        return _DECODER.decode(memoryview(payload)[len(_FORMAT_PREFIX) :])
    except (msgspec.DecodeError, UnicodeError):
        return None


def hash_items(payload: bytes) -> bytes:
    """Return the `items_hash` of the entry of `payload`, which is empty unless it is itemized."""
    itemized = decode_itemized_payload(payload)
    return itemized.compute_items_hash() if itemized else b""


def is_complete_payload(payload: bytes, items_hash: bytes, *, max_item_count: int) -> bool:
    itemized = decode_itemized_payload(payload)
    return bool(
        itemized
        and len(itemized.items) <= max_item_count
        and not itemized.erased_bitmap
        and itemized.compute_items_hash() == items_hash
    )
