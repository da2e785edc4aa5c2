"""BLS12-381 signatures in G1 with public keys in G2. No other module uses a curve library.

blst handles every secret, key and verification. arkworks only converts and adds votes and
beacon shares, and blst checks the sum.
"""

import secrets
from collections.abc import Iterable, Sequence
from functools import lru_cache, reduce
from operator import add, mul
from typing import Annotated, Any, Final, TypeAlias

from msgspec import Meta
from py_arkworks_bls12381 import G1Point, G2Point, Scalar
from pyblst import BlstP1Element, BlstP2Element, final_verify, miller_loop

from venire.protocol.errors import InvalidPointError

GROUP_ORDER: Final = 0x73EDA753299D7D483339D80809A1D80553BDA402FFFE5BFEFFFFFFFF00000001
SIGNATURE_DOMAIN: Final = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
POSSESSION_DOMAIN: Final = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"

PublicKey: TypeAlias = Annotated[bytes, Meta(min_length=96, max_length=96)]
Signature: TypeAlias = Annotated[bytes, Meta(min_length=48, max_length=48)]
UncompressedSignature: TypeAlias = Annotated[bytes, Meta(min_length=96, max_length=96)]
# The keys that all signed one message, the message, and the sum of their signatures.
Statement: TypeAlias = tuple[Sequence[bytes], bytes, bytes]

_GENERATOR: Final = BlstP2Element.uncompress(G2Point().to_compressed_bytes())
_G1_INFINITY: Final = BlstP1Element()
_G2_INFINITY: Final = BlstP2Element()
_ZERO_SIGNATURE: Final = bytes(_G1_INFINITY.compress())


def _decode_uncached_key(public_key: bytes) -> BlstP2Element:
    try:
        point = BlstP2Element.uncompress(public_key)
    except ValueError as error:
        raise InvalidPointError(f"public key is not a point of G2: {error}") from error
    if point == _G2_INFINITY:
        raise InvalidPointError("public key is the point at infinity")
    return point


_decode_key: Final = lru_cache(maxsize=2**17)(_decode_uncached_key)


def _decode_signature(signature: bytes) -> BlstP1Element:
    if signature == _ZERO_SIGNATURE:  # Its subgroup check would take as long as any other's.
        return _G1_INFINITY
    try:
        return BlstP1Element.uncompress(signature)
    except ValueError as error:
        raise InvalidPointError(f"signature is not a point of G1: {error}") from error


def _sum_keys(public_keys: Iterable[bytes]) -> BlstP2Element:
    total = sum(map(_decode_key, public_keys), _G2_INFINITY)
    if total == _G2_INFINITY:
        raise InvalidPointError("public keys sum to the point at infinity")
    return total


def _draw_weight() -> int:
    """blst multiplies by a full-size scalar a quarter faster than by one of 128 bits."""
    return secrets.randbelow(GROUP_ORDER)


def generate_secret_key() -> int:
    return 1 + secrets.randbelow(GROUP_ORDER - 1)


def derive_public_key(secret_key: int) -> bytes:
    return bytes(_GENERATOR.scalar_mul(secret_key).compress())


def preload_keys(public_keys: Iterable[bytes]) -> None:
    """Decompress valid `public_keys` into this process's cache before they are needed."""
    for public_key in public_keys:
        _decode_key(public_key)


def sign_message(secret_key: int, message: bytes, domain: bytes = SIGNATURE_DOMAIN) -> bytes:
    return bytes(BlstP1Element.hash_to_group(message, domain).scalar_mul(secret_key).compress())


def verify_statements(statements: Sequence[Statement], domain: bytes = SIGNATURE_DOMAIN) -> bool:
    """Return whether every key signed its statement's message.

    Each key needs a verified proof of possession. Only the sum of the signatures is checked, so
    with several statements one signature is not unique and must not be used as randomness.
    """
    return _verify_pairings(statements, domain)


def verify_statements_and_signature(statements: Sequence[Statement], single: Statement) -> bool:
    """Equal to verifying `statements` and then `[single]`, with one final exponentiation."""
    return _verify_pairings(statements, SIGNATURE_DOMAIN, single)


def find_invalid_statements(statements: Sequence[Statement]) -> list[int]:
    """Return no index if `statements` verify together, and otherwise those that fail alone."""
    if verify_statements(statements):
        return []
    return [index for index, item in enumerate(statements) if not verify_statements([item])]


def find_invalid_signers(message: bytes, votes: Iterable[tuple[bytes, bytes]]) -> list[bytes]:
    """Return the keys in `votes` whose uncompressed signatures are invalid, unless errors cancel.

    The search bisects. A half's pairings are the whole's divided by the other half's.
    """
    point = BlstP1Element.hash_to_group(message, SIGNATURE_DOMAIN)
    invalid_keys: list[bytes] = []
    signatures: dict[bytes, BlstP1Element] = {}
    for public_key, signature in votes:
        try:
            signatures[public_key] = _decode_signature(aggregate_signatures([signature]))
        except InvalidPointError:
            invalid_keys.append(public_key)

    def compute_loops(keys: list[bytes]) -> tuple[Any, Any]:
        return (
            miller_loop(sum(map(signatures.__getitem__, keys), _G1_INFINITY), _GENERATOR),
            miller_loop(point, sum(map(_decode_key, keys), _G2_INFINITY)),
        )

    def bisect_keys(keys: list[bytes], actual: Any, expected: Any) -> None:
        if final_verify(actual, expected):
            return
        if len(keys) == 1:
            invalid_keys.extend(keys)
            return
        left, right = keys[: len(keys) // 2], keys[len(keys) // 2 :]
        left_actual, left_expected = compute_loops(left)
        bisect_keys(left, left_actual, left_expected)
        bisect_keys(right, actual * left_expected, expected * left_actual)

    if signatures:
        bisect_keys(list(signatures), *compute_loops(list(signatures)))
    return invalid_keys


def _verify_pairings(
    statements: Sequence[Statement], domain: bytes, single: Statement | None = None
) -> bool:
    try:
        total = reduce(add, (_decode_signature(signature) for _, _, signature in statements))
        # One worker often signs several segments, and equal keys share a pairing.
        points: dict[tuple[bytes, ...], BlstP1Element] = {}
        for public_keys, message, _ in statements:
            point, keys = BlstP1Element.hash_to_group(message, domain), tuple(public_keys)
            points[keys] = points[keys] + point if keys in points else point
        loops = [miller_loop(point, _sum_keys(keys)) for keys, point in points.items()]
        if single:
            # The random weight prevents an error in this signature from cancelling another.
            (public_keys, message, signature), weight = single, _draw_weight()
            point = BlstP1Element.hash_to_group(message, domain).scalar_mul(weight)
            loops.append(miller_loop(point, _sum_keys(public_keys)))
            total += _decode_signature(signature).scalar_mul(weight)
    except InvalidPointError:
        return False
    return bool(final_verify(miller_loop(total, _GENERATOR), reduce(mul, loops)))


def verify_signature(
    public_key: bytes, message: bytes, signature: bytes, domain: bytes = SIGNATURE_DOMAIN
) -> bool:
    return verify_statements([((public_key,), message, signature)], domain)


def verify_each_signature(public_key: bytes, pairs: Sequence[tuple[bytes, bytes]]) -> bool:
    """Return whether each (message, signature) in `pairs` is valid, using two pairings in all."""
    message_total = signature_total = _G1_INFINITY
    try:
        for index, (message, signature) in enumerate(pairs):
            point = BlstP1Element.hash_to_group(message, SIGNATURE_DOMAIN)
            signature_point = _decode_signature(signature)
            if index:  # Random weights on all but one prevent errors from cancelling.
                weight = _draw_weight()
                point, signature_point = (
                    point.scalar_mul(weight),
                    signature_point.scalar_mul(weight),
                )
            message_total += point
            signature_total += signature_point
        message_loop = miller_loop(message_total, _decode_key(public_key))
    except InvalidPointError:
        return False
    return bool(final_verify(miller_loop(signature_total, _GENERATOR), message_loop))


def verify_independent_signatures(triples: Sequence[tuple[bytes, bytes, bytes]]) -> bool:
    """Return whether each (public key, message, signature) is valid, using one pairing for each.

    The keys need no proof of possession, and are not cached.
    """
    loops, signature_total = [], _G1_INFINITY
    try:
        for public_key, message, signature in triples:
            weight = _draw_weight()
            point = BlstP1Element.hash_to_group(message, SIGNATURE_DOMAIN).scalar_mul(weight)
            loops.append(miller_loop(point, _decode_uncached_key(public_key)))
            signature_total += _decode_signature(signature).scalar_mul(weight)
    except InvalidPointError:
        return False
    return bool(final_verify(miller_loop(signature_total, _GENERATOR), reduce(mul, loops)))


def prove_possession(secret_key: int) -> bytes:
    return sign_message(secret_key, derive_public_key(secret_key), POSSESSION_DOMAIN)


def verify_possession(public_key: bytes, proof: bytes) -> bool:
    return verify_signature(public_key, public_key, proof, POSSESSION_DOMAIN)


def uncompress_signature(signature: bytes) -> bytes:
    """Return the affine coordinates of a signature that this process made."""
    return G1Point.from_compressed_bytes_unchecked(signature).to_xy_bytes_be()


def _sum_points(points: Iterable[G1Point]) -> bytes:
    """`points` decodes each signature as it is consumed."""
    try:
        return sum(points, G1Point.identity()).to_compressed_bytes()
    except ValueError as error:
        raise InvalidPointError(f"signature is not on the curve: {error}") from error


def aggregate_signatures(uncompressed_signatures: Iterable[bytes]) -> bytes:
    """Return the compressed sum, which is unverified."""
    return _sum_points(map(G1Point.from_xy_bytes_unchecked_be, uncompressed_signatures))


def sum_signatures(signatures: Iterable[bytes]) -> bytes:
    """Return the sum of compressed `signatures`, which is unverified."""
    return _sum_points(map(G1Point.from_compressed_bytes_unchecked, signatures))


def combine_signatures(terms: Iterable[tuple[bytes, int]], *, divisor: int = 1) -> bytes:
    """Return the linear combination of (signature, coefficient) `terms`, which is unverified.

    arkworks' time grows with the magnitude of a coefficient, while blst's is constant.
    """
    total = G1Point.identity()
    for signature, coefficient in terms:
        try:
            point = G1Point.from_compressed_bytes_unchecked(signature) * Scalar(abs(coefficient))
        except ValueError as error:
            raise InvalidPointError(f"signature is not on the curve: {error}") from error
        total += -point if coefficient < 0 else point
    if divisor == 1:
        return total.to_compressed_bytes()
    inverse = pow(divisor, -1, GROUP_ORDER)
    return bytes(_decode_signature(total.to_compressed_bytes()).scalar_mul(inverse).compress())


def combine_keys(terms: Iterable[tuple[bytes, int]]) -> bytes:
    """Return the linear combination of (public key, coefficient) `terms`."""
    points = (_decode_key(public_key).scalar_mul(factor) for public_key, factor in terms)
    return bytes(reduce(add, points).compress())
