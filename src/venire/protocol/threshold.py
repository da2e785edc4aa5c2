"""Threshold BLS. The share of the signer at `signer_index` is the polynomial at that index + 1."""

from collections.abc import Collection, Mapping, Sequence
from math import prod

from venire.protocol import bls
from venire.protocol.errors import InvalidPointError


def compute_threshold(signer_count: int) -> int:
    return signer_count // 2 + 1


def compute_lagrange_coefficient(signer_index: int, signer_indices: Collection[int]) -> int:
    """Return the weight of one share in the interpolation of `signer_indices` at zero."""
    others = [index for index in signer_indices if index != signer_index]
    numerator = prod(index + 1 for index in others)
    denominator = prod(index - signer_index for index in others)
    return numerator * pow(denominator, -1, bls.GROUP_ORDER) % bls.GROUP_ORDER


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


def combine_shares(shares: Mapping[int, bytes]) -> bytes:
    """Interpolate signature `shares`, keyed by signer index. The result is unverified."""
    return bls.combine_signatures(
        (share, compute_lagrange_coefficient(index, shares)) for index, share in shares.items()
    )


def recover_signature(
    public_key: bytes, share_keys: Sequence[bytes], message: bytes, shares: Mapping[int, bytes]
) -> bytes | list[int]:
    """Return the verified group signature, or else the signer indices of the invalid shares."""
    try:
        signature = combine_shares(shares)
        if bls.verify_signature(public_key, message, signature):
            return signature
    except InvalidPointError:
        pass
    return [
        index
        for index, share in shares.items()
        if not bls.verify_signature(share_keys[index], message, share)
    ]
