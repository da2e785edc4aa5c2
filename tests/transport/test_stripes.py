import random
from itertools import combinations

import msgspec
import pytest

from venire.protocol.messages import BlobReference
from venire.transport.stripes import decode_stripes, encode_stripes


@pytest.mark.parametrize("size_bytes", [1, 1000, 28_001])
@pytest.mark.parametrize(("data_count", "stripe_count"), [(1, 3), (2, 4), (3, 6), (13, 16)])
def test_any_data_count_stripes_rebuild_the_blob(size_bytes, data_count, stripe_count):
    data = random.Random(0).randbytes(size_bytes)
    stripes = encode_stripes(data, data_count=data_count, stripe_count=stripe_count)
    assert {len(stripe) for stripe in stripes} == {-(-size_bytes // data_count)}
    for subset in combinations(enumerate(stripes), data_count):
        result = decode_stripes(dict(subset), size_bytes=size_bytes, stripe_count=stripe_count)
        assert result == data


def test_stripe_of_another_size_is_rejected():
    stripes = encode_stripes(bytes(1000), data_count=2, stripe_count=4)
    assert decode_stripes({0: stripes[0], 3: b"x"}, size_bytes=1000, stripe_count=4) is None


@pytest.mark.parametrize(("digest_count", "data_count"), [(2, 1), (0, 2), (3, 0), (3, 3)])
def test_reference_with_inconsistent_stripes_is_malformed(digest_count, data_count):
    fields = [bytes(32), bytes(32), 1000, [0, 1, 2], 0, 0]
    assert msgspec.convert([*fields, [bytes(32)] * 3, 2], BlobReference).data_stripe_count == 2
    with pytest.raises(msgspec.ValidationError, match="data_count"):
        msgspec.convert([*fields, [bytes(32)] * digest_count, data_count], BlobReference)
