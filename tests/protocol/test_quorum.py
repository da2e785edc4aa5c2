from fractions import Fraction
from math import comb

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from venire.protocol.quorum import QuorumRule, compute_dishonest_count, get_quorum_rule

ROSTERS = [(2, 1), (16, 4), (200, 40), (513, 103), (2000, 800), (4000, 800), (400_000, 80_000)]


def compute_tail(roster_size, dishonest_count, signer_count, skipped_count):
    draw_count = signer_count + skipped_count
    terms = (
        comb(dishonest_count, count) * comb(roster_size - dishonest_count, draw_count - count)
        for count in range(signer_count, draw_count + 1)
    )
    return Fraction(sum(terms), comb(roster_size, draw_count))


def is_quorum_by_definition(roster_size, dishonest_count, signer_count, skipped_count):
    if signer_count + skipped_count > min(roster_size, 512):
        return False
    tail = compute_tail(roster_size, dishonest_count, signer_count, skipped_count)
    return tail * (skipped_count + 1) * (skipped_count + 2) <= Fraction(1, 2**60)


@settings(derandomize=True, deadline=None, max_examples=150)
@given(st.integers(2, 6000), st.integers(20, 40), st.integers(0, 520), st.integers(0, 520))
def test_rule_equals_the_definition_at_its_boundary_and_elsewhere(
    roster_size, dishonest_percent, skipped_count, other_count
):
    dishonest_count = -(-roster_size * dishonest_percent // 100)
    rule = QuorumRule(roster_size=roster_size, dishonest_count=dishonest_count)
    quorum_size = rule.compute_quorum_size(skipped_count)
    for signer_count in (quorum_size - 1, quorum_size, other_count):
        expected = is_quorum_by_definition(
            roster_size, dishonest_count, signer_count, skipped_count
        )
        assert rule.is_quorum(signer_count=signer_count, skipped_count=skipped_count) == expected
        assert (quorum_size <= signer_count <= rule.committee_size - skipped_count) == expected


@settings(derandomize=True, deadline=None, max_examples=60)
@given(st.sampled_from(ROSTERS), st.floats(0.2, 1), st.randoms(use_true_random=True))
def test_find_quorum_returns_the_shortest_valid_prefix(roster, presence, random):
    rule = get_quorum_rule(roster_size=roster[0], dishonest_count=roster[1])
    ranks = [rank for rank in range(rule.committee_size) if random.random() < presence]
    prefixes = (
        ranks[: index + 1]
        for index, rank in enumerate(ranks)
        if rule.is_quorum(signer_count=index + 1, skipped_count=rank - index)
    )
    assert rule.find_quorum(ranks) == next(prefixes, None)


def test_union_over_every_skipped_count_is_within_the_bound():
    rule = QuorumRule(roster_size=1000, dishonest_count=200)
    total = sum(
        compute_tail(1000, 200, rule.compute_quorum_size(count), count)
        for count in range(512)
        if rule.compute_quorum_size(count) <= 512
    )
    assert 0 < total <= Fraction(1, 2**60)


@pytest.mark.parametrize("skipped_count", [0, 10, 100])
def test_removing_honest_nodes_enlarges_the_quorum(skipped_count):
    sizes = [
        QuorumRule(roster_size=size, dishonest_count=800).compute_quorum_size(skipped_count)
        for size in (4000, 3000, 2000)
    ]
    assert sizes[0] < sizes[1] < sizes[2]


def test_more_keys_than_dishonest_count_are_no_quorum_beyond_rank_512():
    rule = QuorumRule(roster_size=4000, dishonest_count=800)
    assert not rule.is_quorum(signer_count=801, skipped_count=3000)


def test_dishonest_count_rounds_up():
    assert [compute_dishonest_count(size) for size in (1, 5, 6, 4000, 4001)] == [1, 1, 2, 800, 801]
