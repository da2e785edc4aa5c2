"""The ranking of a roster by the beacon, and bitmaps over that ranking."""

import struct
from collections.abc import Iterable, Iterator
from hashlib import sha256
from itertools import compress, count
from typing import Final

from venire.protocol import bls
from venire.protocol.encoding import Hash, Record, hash_fields
from venire.protocol.limits import MAX_COMMITTEE_SIZE

_DIGITS_TO_FLAGS: Final = bytes.maketrans(b"01", b"\x00\x01")


class Draw(Record, frozen=True):
    """What binds a vote to one drawing of the committees."""

    commitment: Hash
    randomness: bls.Signature


def _generate_words(seed: bytes) -> Iterator[int]:
    for block_index in count():
        yield from struct.unpack(">8I", sha256(seed + block_index.to_bytes(4)).digest())


def rank_committee(
    *, randomness: bytes, commitment: bytes, segment_index: int, roster_size: int
) -> Iterator[int]:
    """Yield the roster indices of a committee in rank order, by a lazy Fisher-Yates shuffle."""
    words = _generate_words(hash_fields("committee", randomness, commitment, segment_index))
    swapped: dict[int, int] = {}
    for rank in range(min(roster_size, MAX_COMMITTEE_SIZE)):
        remaining_count = roster_size - rank
        # Rejection sampling removes the modulo bias.
        word_limit = 2**32 - 2**32 % remaining_count
        while (word := next(words)) >= word_limit:
            pass
        index = rank + word % remaining_count
        yield swapped.get(index, index)
        swapped[index] = swapped.get(rank, rank)


def encode_bitmap(indices: Iterable[int]) -> bytes:
    """Return the shortest bitmap in which the bits at `indices` are set."""
    listed = list(indices)
    bitmap = bytearray(max(listed, default=-1) // 8 + 1)
    for index in listed:
        bitmap[index >> 3] |= 1 << (index & 7)
    return bytes(bitmap)


def decode_bitmap(bitmap: bytes) -> list[int]:
    """Return the indices of the set bits, in ascending order."""
    return list(compress(count(), unpack_bits(int.from_bytes(bitmap, "little"))))


def unpack_bits(bits: int) -> bytes:
    """Return one byte, 0 or 1, per bit of `bits`, least significant first."""
    return format(bits, "b").encode()[::-1].translate(_DIGITS_TO_FLAGS)
