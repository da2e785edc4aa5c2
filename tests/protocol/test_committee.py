from collections import Counter
from hashlib import sha256
from itertools import count, islice

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from venire.protocol.committee import decode_bitmap, encode_bitmap, rank_committee
from venire.protocol.encoding import hash_fields

DRAW = {"randomness": bytes(48), "commitment": bytes(32), "segment_index": 0, "roster_size": 4000}


def list_members(rank_count=None, **fields):
    return tuple(islice(rank_committee(**DRAW | fields), rank_count))


@settings(derandomize=True, deadline=None, max_examples=50)
@given(st.binary(min_size=32, max_size=32), st.integers(1, 5000))
def test_lazy_ranking_equals_a_full_shuffle(commitment, roster_size):
    seed = hash_fields("committee", bytes(48), commitment, 0)
    blocks = (sha256(seed + index.to_bytes(4)).digest() for index in count())
    words = (
        int.from_bytes(block[start : start + 4]) for block in blocks for start in range(0, 32, 4)
    )
    order = list(range(roster_size))
    for rank in range(min(roster_size, 512)):
        remaining = roster_size - rank
        index = rank + next(word for word in words if word < 2**32 - 2**32 % remaining) % remaining
        order[rank], order[index] = order[index], order[rank]
    assert list_members(commitment=commitment, roster_size=roster_size) == tuple(order[:512])


def test_every_permutation_is_equally_likely():
    counts = Counter(
        list_members(commitment=index.to_bytes(32), roster_size=4) for index in range(12_000)
    )
    assert len(counts) == 24
    # The 99.9th percentile of chi-squared with 23 degrees of freedom.
    assert sum((observed - 500) ** 2 / 500 for observed in counts.values()) < 49.7


def test_ranking_has_no_modulo_bias():
    # Without rejection sampling, half of the draws would fall in the first third of this roster.
    members = [
        list_members(1, commitment=index.to_bytes(32), roster_size=3 * 2**30)[0]
        for index in range(3000)
    ]
    assert sum(member < 2**30 for member in members) == pytest.approx(1000, abs=100)


@pytest.mark.parametrize(
    "fields", [{"randomness": b"\1" * 48}, {"commitment": b"\1" * 32}, {"segment_index": 1}]
)
def test_each_input_gives_an_unrelated_committee(fields):
    assert len(set(list_members(30)) & set(list_members(30, **fields))) <= 3


@settings(derandomize=True, deadline=None)
@given(st.sets(st.integers(0, 511), min_size=1))
def test_bitmap_round_trips_without_a_trailing_zero(ranks):
    bitmap = encode_bitmap(ranks)
    assert decode_bitmap(bitmap) == sorted(ranks)
    assert bitmap[-1] != 0
