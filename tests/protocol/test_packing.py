import pytest

from venire.protocol.packing import PackedBytes, concatenate_batches

ITEMS = [b"ab", b"cd", b"ef", b"gh"]
PACKED = PackedBytes(bytearray().join(ITEMS), 2)


@pytest.mark.parametrize(
    "index", [0, -1, slice(1, 3), slice(3, 1), slice(2, 9), slice(-9, -1), slice(None, None, -2)]
)
def test_packed_bytes_are_indexed_like_a_list(index):
    assert PACKED[index] == ITEMS[index]


def test_packed_bytes_compare_by_their_items():
    assert {type(item) for item in (*PACKED, PACKED[0])} == {bytes}
    assert PackedBytes(b"abcdefgh", 2) == PACKED != PackedBytes(b"abcdefgh", 4)
    with pytest.raises(IndexError):
        PACKED[4]


def test_buffer_must_hold_whole_items():
    with pytest.raises(ValueError, match="item_size=3"):
        PackedBytes(b"abcd", 3)


@pytest.mark.parametrize("other", [[b"ij"], [b"ijk"], [b""], [b"i", b"jkl"]])
def test_batches_are_concatenated(other):
    assert concatenate_batches([PACKED, other]) == ITEMS + other
