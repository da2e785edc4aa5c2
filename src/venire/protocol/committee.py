"""The ranking of a roster by the beacon, and bitmaps over that ranking."""

import struct
from collections.abc import Iterable, Iterator
from hashlib import sha256
from itertools import count

from venire.protocol.encoding import hash_fields
from venire.protocol.limits import MAX_COMMITTEE_SIZE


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


def encode_bitmap(ranks: Iterable[int]) -> bytes:
    bits = sum(1 << rank for rank in ranks)
    return bits.to_bytes((bits.bit_length() + 7) // 8, "little")


def decode_bitmap(bitmap: bytes) -> list[int]:
    """Return the ranks whose bits are set, in ascending order."""
    bits = int.from_bytes(bitmap, "little")
    return [rank for rank in range(bits.bit_length()) if bits >> rank & 1]
