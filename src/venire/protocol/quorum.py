"""The adaptive quorum rule, in exact integer arithmetic."""

from bisect import bisect_left
from collections.abc import Sequence
from functools import lru_cache
from math import comb

from venire.protocol.limits import DISHONEST_DIVISOR, MAX_COMMITTEE_SIZE, SECURITY_BITS


def compute_dishonest_count(reference_size: int) -> int:
    return -(-reference_size // DISHONEST_DIVISOR)


class QuorumRule:
    """The rule for one roster. `get_quorum_rule` shares instances and their caches."""

    def __init__(self, *, roster_size: int, dishonest_count: int) -> None:
        self.committee_size = min(roster_size, MAX_COMMITTEE_SIZE)
        self._roster_size = roster_size
        self._dishonest_count = dishonest_count
        self._quorum_sizes: dict[int, int] = {}

    def is_quorum(self, *, signer_count: int, skipped_count: int) -> bool:
        """Return whether P[X >= signer_count] * (skipped + 1) * (skipped + 2) <= 2**-60."""
        draw_count = signer_count + skipped_count
        honest_count = self._roster_size - self._dishonest_count
        if draw_count > self.committee_size or skipped_count >= honest_count:
            return False
        weight = (skipped_count + 1) * (skipped_count + 2) << SECURITY_BITS
        allowance = comb(self._roster_size, draw_count) // weight
        # Each term counts the draws that hold exactly `honest_drawn` honest members.
        term = comb(self._dishonest_count, signer_count) * comb(honest_count, skipped_count)
        for honest_drawn in range(skipped_count, -1, -1):
            allowance -= term
            dishonest_drawn = draw_count - honest_drawn
            numerator = (self._dishonest_count - dishonest_drawn) * honest_drawn
            denominator = (dishonest_drawn + 1) * (honest_count - honest_drawn + 1)
            # The distribution is unimodal: once a term falls, it bounds each remaining term.
            if allowance < 0 or (numerator <= denominator and term * honest_drawn <= allowance):
                break
            term = term * numerator // denominator
        return allowance >= 0

    def compute_quorum_size(self, skipped_count: int) -> int:
        """Return the fewest signers that suffice, or `committee_size + 1` if no number does."""
        quorum_size = self._quorum_sizes.get(skipped_count)
        if quorum_size is None:
            counts = range(self.committee_size - skipped_count + 1)
            quorum_size = bisect_left(
                counts,
                True,
                key=lambda count: self.is_quorum(signer_count=count, skipped_count=skipped_count),
            )
            if quorum_size not in counts:
                quorum_size = self.committee_size + 1
            self._quorum_sizes[skipped_count] = quorum_size
        return quorum_size

    def find_quorum(self, ranks: Sequence[int]) -> Sequence[int] | None:
        """Return the shortest prefix of the ascending `ranks` that is a quorum, if any."""
        signer_count = self.compute_quorum_size(0)
        while signer_count <= len(ranks):
            quorum_size = self.compute_quorum_size(ranks[signer_count - 1] + 1 - signer_count)
            if quorum_size <= signer_count:
                return ranks[:signer_count]
            # The quorum size never falls as skips grow, so no shorter prefix can qualify.
            signer_count = quorum_size
        return None


@lru_cache(maxsize=256)
def get_quorum_rule(*, roster_size: int, dishonest_count: int) -> QuorumRule:
    return QuorumRule(roster_size=roster_size, dishonest_count=dishonest_count)
