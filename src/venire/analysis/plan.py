"""Cost and capture probability of the adaptive quorum and of fixed committees.

The quorum sizes are the protocol's exact ones. The probabilities are floating-point sums over
draws without replacement, so nothing is sampled.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from itertools import takewhile
from typing import Final, NamedTuple

from venire.protocol.limits import MAX_COMMITTEE_SIZE, SECURITY_BITS
from venire.protocol.quorum import get_quorum_rule

SECONDS_PER_YEAR: Final = 365.25 * 24 * 3600
# With six committees per request, this certifies 99.99% of requests without a redraw.
MAX_MISS_PROBABILITY: Final = 1 / 60_000


class DrawStatistics(NamedTuple):
    quorum_probability: float
    miss_probability: float
    # A draw ends at its quorum, or at the skip that makes a quorum impossible.
    mean_rank_count: float
    mean_signer_count: float


@dataclass(frozen=True)
class CommitteeDesign:
    name: str
    node_count: int
    # Signers required, by the number of skipped ranks. With more skips there is no quorum.
    quorum_sizes: tuple[int, ...]

    def evaluate_draws(self, signing_node_count: int) -> DrawStatistics:
        """Describe a draw in which exactly `signing_node_count` nodes of the pool would sign."""
        signing_node_count = min(signing_node_count, self.node_count)
        quorum_probability = rank_total = signer_total = 0.0
        silent_count = self.node_count - signing_node_count
        # By signer count: the probability of reaching it at the current skip without a quorum.
        row = [1.0]
        for skipped_count, quorum_size in enumerate(self.quorum_sizes):
            row += [0.0] * (quorum_size - len(row))
            probability = 0.0
            for signer_count in range(quorum_size):
                undrawn_count = self.node_count - signer_count - skipped_count
                per_node = (probability + row[signer_count]) / undrawn_count
                row[signer_count] = per_node * max(silent_count - skipped_count, 0)
                probability = per_node * max(signing_node_count - signer_count, 0)
            quorum_probability += probability
            signer_total += probability * quorum_size
            rank_total += probability * (quorum_size + skipped_count)
        for signer_count, probability in enumerate(row):
            signer_total += probability * signer_count
            rank_total += probability * (signer_count + len(self.quorum_sizes))
        return DrawStatistics(quorum_probability, sum(row), rank_total, signer_total)

    def compute_capture_probability(self, dishonest_count: int) -> float:
        """Return the chance that a gateway that skips every honest member finds a quorum."""
        return self.evaluate_draws(dishonest_count).quorum_probability


def build_adaptive_design(
    *, node_count: int, dishonest_count: int, name: str = "adaptive"
) -> CommitteeDesign:
    """`node_count` is the size of the eligible set."""
    rule = get_quorum_rule(roster_size=node_count, dishonest_count=dishonest_count)
    sizes = map(rule.compute_quorum_size, range(rule.committee_size))
    return CommitteeDesign(
        name, node_count, tuple(takewhile(lambda size: size <= rule.committee_size, sizes))
    )


def build_fixed_design(
    *, node_count: int, quorum_size: int, committee_size: int
) -> CommitteeDesign:
    max_size = min(node_count, MAX_COMMITTEE_SIZE)
    if not 1 <= quorum_size <= committee_size <= max_size:
        raise ValueError(f"expected 1 <= {quorum_size=} <= {committee_size=} <= {max_size}")
    quorum_sizes = (quorum_size,) * (committee_size - quorum_size + 1)
    return CommitteeDesign(f"{quorum_size} of {committee_size}", node_count, quorum_sizes)


def _iterate_distributions(node_count: int, marked_count: int) -> Iterator[list[float]]:
    """Yield the distribution of marked nodes in a committee of 1, 2, ... members."""
    row = [1.0]
    for drawn_count in range(min(node_count, MAX_COMMITTEE_SIZE)):
        next_row = [0.0] * (len(row) + 1)
        for count, probability in enumerate(row):
            marked_probability = (marked_count - count) / (node_count - drawn_count)
            next_row[count] += probability * (1 - marked_probability)
            next_row[count + 1] += probability * marked_probability
        yield (row := next_row)


def find_equally_safe_design(
    *, node_count: int, dishonest_count: int, present_count: int
) -> CommitteeDesign | None:
    """Return the smallest fixed committee within the capture bound and MAX_MISS_PROBABILITY."""
    for dishonest, present in zip(
        _iterate_distributions(node_count, dishonest_count),
        _iterate_distributions(node_count, present_count),
        strict=True,
    ):
        committee_size = len(present) - 1
        quorum_size, tail = committee_size + 1, 0.0
        while (tail := tail + dishonest[quorum_size - 1]) <= 2.0**-SECURITY_BITS:
            quorum_size -= 1
        if sum(present[:quorum_size]) <= MAX_MISS_PROBABILITY:
            return build_fixed_design(
                node_count=node_count, quorum_size=quorum_size, committee_size=committee_size
            )
    return None
