"""Threshold BLS. The share of the signer at `signer_index` is the polynomial at that index + 1."""

from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress
from fractions import Fraction
from functools import lru_cache
from math import lcm, prod

from venire.protocol import bls
from venire.protocol.errors import InvalidPointError


def compute_threshold(signer_count: int) -> int:
    return signer_count // 2 + 1


def _compute_lagrange_fraction(signer_index: int, signer_indices: Collection[int]) -> Fraction:
    others = [index for index in signer_indices if index != signer_index]
    return Fraction(
        prod(index + 1 for index in others), prod(index - signer_index for index in others)
    )


def compute_lagrange_coefficient(signer_index: int, signer_indices: Collection[int]) -> int:
    """Return the weight of one share in the interpolation of `signer_indices` at zero."""
    weight = _compute_lagrange_fraction(signer_index, signer_indices)
    return weight.numerator * pow(weight.denominator, -1, bls.GROUP_ORDER) % bls.GROUP_ORDER


def are_shares_of_key(share_keys: Sequence[bytes], public_key: bytes) -> bool:
    """Return whether every threshold of `share_keys` interpolates to `public_key`."""
    threshold = compute_threshold(len(share_keys))
    # Consecutive windows share a threshold of points, counting zero, and so their polynomial.
    windows = [range(start, start + threshold) for start in range(len(share_keys) - threshold + 1)]
    try:
        return all(
            public_key
            == bls.combine_keys(
                (share_keys[index], compute_lagrange_coefficient(index, window)) for index in window
            )
            for window in windows
        )
    except InvalidPointError:
        return False


@lru_cache(maxsize=256)
def _compute_integer_weights(signer_indices: tuple[int, ...]) -> tuple[list[int], int]:
    """Return the numerators of the Lagrange coefficients, and their common denominator."""
    weights = [_compute_lagrange_fraction(index, signer_indices) for index in signer_indices]
    divisor = lcm(*(weight.denominator for weight in weights))
    return [int(weight * divisor) for weight in weights], divisor


def combine_shares(shares: Mapping[int, bytes]) -> bytes:
    """Interpolate signature `shares`, keyed by signer index. The result is unverified."""
    weights, divisor = _compute_integer_weights(tuple(shares))
    return bls.combine_signatures(zip(shares.values(), weights, strict=True), divisor=divisor)


def recover_signatures(
    public_key: bytes,
    share_keys: Sequence[bytes],
    signings: Sequence[tuple[bytes, Mapping[int, bytes]]],
) -> tuple[list[bytes], list[int]]:
    """Return the verified group signatures of a prefix of the (message, shares) in `signings`.

    If that prefix is empty, also return the signer indices of the first message's invalid shares.
    """
    with suppress(InvalidPointError):
        pairs = [(message, combine_shares(shares)) for message, shares in signings]
        if bls.verify_each_signature(public_key, pairs):
            return [signature for _, signature in pairs], []
    if len(signings) > 1:
        return recover_signatures(public_key, share_keys, signings[:1])
    [(message, shares)] = signings
    return [], [
        index
        for index, share in shares.items()
        if not bls.verify_signature(share_keys[index], message, share)
    ]
