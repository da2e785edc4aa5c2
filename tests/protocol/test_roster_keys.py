from contextlib import suppress

import pytest

from tests.protocol.test_bls import FIELD_MODULUS, KEYS, MESSAGE, SECRET_KEYS, SIGNATURES
from tests.vectors.generate import INFINITY_SIGNATURE
from venire.protocol import bls
from venire.protocol.errors import InvalidPointError
from venire.protocol.roster_keys import aggregate_roster_keys


def verify_aggregate(keys, signature):
    return bls.verify_aggregated_statements([(keys, MESSAGE, signature)], aggregate_roster_keys)


def test_sum_equals_the_sum_of_fully_checked_keys():
    assert aggregate_roster_keys(KEYS) == bls.combine_keys((key, 1) for key in KEYS)
    aggregate = bls.aggregate_signatures(map(bls.uncompress_signature, SIGNATURES))
    assert verify_aggregate(KEYS, aggregate)
    assert not verify_aggregate(KEYS[:2], aggregate)


@pytest.mark.parametrize(
    "key",
    [
        bytes(96),
        b"\xff" * 96,
        b"\xc0" + bytes(95),
        b"\xc0" + bytes(94) + b"\1",
        (int.from_bytes(KEYS[0]) + FIELD_MODULUS).to_bytes(96),
    ],
    ids=["zeros", "ones", "infinity", "malformed_infinity", "unreduced"],
)
def test_malformed_key_is_rejected(key):
    with pytest.raises(InvalidPointError):
        aggregate_roster_keys([KEYS[1], key])


def test_sum_at_infinity_is_rejected():
    opposite_key = bls.derive_public_key(bls.GROUP_ORDER - SECRET_KEYS[0])
    assert not verify_aggregate([KEYS[0], opposite_key], INFINITY_SIGNATURE)


def test_sum_outside_the_subgroup_is_no_valid_key():
    sums = []
    for coordinate in range(1, 10):
        with suppress(InvalidPointError):
            sums.append(aggregate_roster_keys([KEYS[0], b"\x80" + coordinate.to_bytes(95)]))
    assert sums
    for total in sums:
        with pytest.raises(InvalidPointError):
            bls.preload_keys([total])
