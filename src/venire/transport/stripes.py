"""Reed-Solomon coding: any `data_count` of a blob's stripes rebuild it."""

from collections.abc import Mapping
from functools import cache
from typing import Final

from pyeclib.ec_iface import ECDriver

# The library's header of a stripe follows from the blob's size, and C code trusts it. So it is
# not transmitted, and the decoder generates its own.
_HEADER_SIZE_BYTES: Final = 80


@cache
def _get_codec(data_count: int, stripe_count: int) -> ECDriver:
    return ECDriver(k=data_count, m=stripe_count - data_count, ec_type="isa_l_rs_cauchy")


def encode_stripes(data: bytes, *, data_count: int, stripe_count: int) -> list[bytes]:
    if data_count == 1:
        return [data] * stripe_count
    fragments = _get_codec(data_count, stripe_count).encode(data)
    return [fragment[_HEADER_SIZE_BYTES:] for fragment in fragments]


def decode_stripes(
    stripes: Mapping[int, bytes], *, size_bytes: int, stripe_count: int
) -> bytes | None:
    """`stripes` holds `data_count` stripes by index. Return None if one has a wrong size."""
    if len(stripes) == 1:
        return next(iter(stripes.values()))
    codec = _get_codec(len(stripes), stripe_count)
    templates = codec.encode(bytes(size_bytes))
    fragments = [templates[index][:_HEADER_SIZE_BYTES] + data for index, data in stripes.items()]
    if any(len(fragment) != len(templates[0]) for fragment in fragments):
        return None
    return bytes(codec.decode(fragments))
