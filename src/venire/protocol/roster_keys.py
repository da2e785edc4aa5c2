"""Sums of roster keys for a verifier, which usually meets each key for the first time.

Two thirds of the cost of decoding a key is its subgroup check, which the signers made before they
signed the roster. pyblst cannot skip that check; chia_rs, another binding of blst, can.
"""

from collections.abc import Iterable
from functools import lru_cache
from typing import Final

from chia_rs import G2Element

from venire.protocol.errors import InvalidPointError

_INFINITY: Final = G2Element()


@lru_cache(maxsize=2**17)
def _decode_key(public_key: bytes) -> G2Element:
    try:
        point = G2Element.from_bytes_unchecked(public_key)
    except ValueError as error:
        raise InvalidPointError(f"public key is not on the curve: {error}") from error
    if point == _INFINITY:
        raise InvalidPointError("public key is the point at infinity")
    return point


def aggregate_roster_keys(public_keys: Iterable[bytes]) -> bytes:
    """Return the compressed sum, whose subgroup the caller checks.

    A verified header must pin the roster that `public_keys` come from.
    """
    return sum(map(_decode_key, public_keys), _INFINITY).to_bytes()
