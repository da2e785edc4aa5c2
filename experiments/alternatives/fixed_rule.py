"""A committee of 108, whose quorum does not depend on which of its members sign."""

from functools import cache
from math import comb

from experiments.alternatives.designs import replace_attribute
from venire.protocol.limits import SECURITY_BITS
from venire.protocol.quorum import QuorumRule

COMMITTEE_SIZE = 108


class FixedQuorumRule(QuorumRule):
    """The quorum is the smallest at the product's safety: 63 for 800 dishonest of 4,000."""

    def __init__(self, *, roster_size, dishonest_count):
        super().__init__(roster_size=roster_size, dishonest_count=dishonest_count)
        self.committee_size = size = min(roster_size, COMMITTEE_SIZE)
        honest_count = max(roster_size - dishonest_count, 0)
        allowance = comb(roster_size, size) >> SECURITY_BITS
        for count in range(size, -1, -1):
            allowance -= comb(dishonest_count, count) * comb(honest_count, size - count)
            if allowance < 0:
                break
        self.quorum_size = count + 1

    def is_quorum(self, *, signer_count, skipped_count):
        return self.quorum_size <= signer_count <= self.committee_size - skipped_count


def install_patches():
    replace_attribute("venire.protocol.header", "get_quorum_rule", cache(FixedQuorumRule))
