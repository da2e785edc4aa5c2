"""The members of a roster from which the committees of one commitment are drawn."""

from collections.abc import Iterator
from itertools import compress, count, islice

from venire.protocol.committee import Draw, rank_committee, unpack_bits
from venire.protocol.epochs import Epoch
from venire.protocol.header import Header
from venire.protocol.quorum import get_quorum_rule


def compute_eligible_floor(reference_size: int) -> int:
    """Return the size below which neither a roster nor an eligible set is drawn from."""
    return -(-reference_size // 2)


class EligibleSet:
    def __init__(self, epoch: Epoch, header: Header, excluded: bytes) -> None:
        """`header` is the draw round's and pins `epoch`. `excluded` is a bitmap of indices."""
        excluded_bits = int.from_bytes(excluded, "little") & epoch.member_bits
        max_excluded_count = len(epoch.roster) - compute_eligible_floor(epoch.reference_size)
        returning_count = excluded_bits.bit_count() - max(max_excluded_count, 0)
        if returning_count > 0:
            indices = compress(count(), unpack_bits(excluded_bits))
            stop_index = next(islice(indices, returning_count - 1, None)) + 1
            excluded_bits = excluded_bits >> stop_index << stop_index
        # In index order.
        self.keys = epoch.roster
        if excluded_bits:
            flags = unpack_bits(epoch.member_bits ^ excluded_bits)
            self.keys = tuple(compress(epoch.keys_by_index, flags))
        # Every dishonest member is assumed to be eligible.
        self.rule = get_quorum_rule(
            roster_size=len(self.keys), dishonest_count=header.dishonest_count
        )

    def rank_committee(self, draw: Draw, segment_index: int) -> Iterator[bytes]:
        """Yield, in rank order, the keys of the committee that starts at `segment_index`."""
        ranking = rank_committee(
            randomness=draw.randomness,
            commitment=draw.commitment,
            segment_index=segment_index,
            roster_size=len(self.keys),
        )
        return map(self.keys.__getitem__, ranking)
