"""The canonical encoding and the Merkle trees."""

from hashlib import sha256

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from venire.protocol.encoding import ZERO_HASH, encode_fields, hash_fields
from venire.protocol.merkle import MerkleTree, is_valid_path
from venire.protocol.requests import build_input_tree, compute_refused_leaf

LEAVES = [sha256(bytes([index])).digest() for index in range(256)]


def test_hash_equals_the_example_in_the_specification():
    data = bytes.fromhex(
        "0000000a 76656e6972652f312f61 00000008 0000000000000001 00000005 00000001 62"
    )
    assert hash_fields("a", 1, ("b",)) == sha256(data).digest()


@settings(derandomize=True, deadline=None)
@given(st.lists(st.binary()))
def test_encoding_determines_its_fields(fields):
    data, decoded = encode_fields(*fields), []
    while data:
        stop = 4 + int.from_bytes(data[:4])
        decoded.append(data[4:stop])
        data = data[stop:]
    assert decoded == fields


@pytest.mark.parametrize(
    "members", [LEAVES, range(20), [b""] * 20, [*LEAVES, b"short"], [*LEAVES, 1], ["text"] * 20]
)
def test_long_tuple_is_the_encoding_of_its_members(members):
    assert encode_fields(tuple(members)) == encode_fields(encode_fields(*members))


def test_boundaries_nesting_and_tags_change_the_hash():
    calls = [
        ("t", "ab"),
        ("t", "a", "b"),
        ("t", ("a", "b")),
        ("ta", "b"),
        ("t", "ab", ""),
        ("tab",),
    ]
    assert len({hash_fields(*arguments) for arguments in calls}) == len(calls)


@pytest.mark.parametrize("leaf_count", [1, 2, 3, 5, 8, 9, 255, 256])
def test_path_proves_only_its_own_leaf_at_its_own_index(leaf_count):
    tree = MerkleTree(LEAVES[:leaf_count])
    for index, leaf in enumerate(LEAVES[:leaf_count]):
        path = tree.get_path(index)
        assert is_valid_path(path, leaf=leaf, leaf_index=index, root=tree.root)
        assert not is_valid_path(path, leaf=LEAVES[index - 1], leaf_index=index, root=tree.root)
        assert not is_valid_path((*path, ZERO_HASH), leaf=leaf, leaf_index=index, root=tree.root)
        for depth in range(len(path) + 1):
            assert not is_valid_path(path, leaf=leaf, leaf_index=index ^ 1 << depth, root=tree.root)


def test_order_and_repetition_change_the_root():
    first, second, third = LEAVES[:3]
    lists = [
        [],
        [first],
        [first, first],
        [first, second],
        [second, first],
        LEAVES[:3],
        [*LEAVES[:3], third],
    ]
    assert len({MerkleTree(leaves).root for leaves in lists}) == len(lists)


def test_leaves_of_two_hashes_differ_from_an_inner_node():
    left, right = LEAVES[:2]
    input_leaf = build_input_tree(request_keys=[left], input_commitments=[right]).root
    refused_leaf = compute_refused_leaf(request_key=left, input_commitment=right)
    assert len({input_leaf, refused_leaf, MerkleTree([left, right]).root}) == 3
