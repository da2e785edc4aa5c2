from random import Random

import pytest

from venire.model.kernels.target import detect_target_features
from venire.node.hashing import compile_hash_kernel, compute_activation_root
from venire.protocol.requests import build_activation_tree

pytestmark = pytest.mark.skipif("avx2" not in detect_target_features(), reason="needs AVX2")


def test_kernel_matches_the_protocol_for_every_padding_and_leaf_count():
    assert compile_hash_kernel() is not None
    random = Random(0)
    shapes = [(9, size) for size in (*range(200), 70_000)] + [(n, 1536) for n in range(1, 257)]
    for leaf_count, size_bytes in shapes:
        keyed_salts = [random.randbytes(64) for _ in range(leaf_count)]
        activations = [random.randbytes(size_bytes) for _ in range(leaf_count)]
        expected = build_activation_tree(keyed_salts=keyed_salts, activations=activations).root
        assert compute_activation_root(keyed_salts, activations) == expected


def test_mismatched_lengths_do_not_reach_the_kernel():
    with pytest.raises(ValueError, match="leaf_count=8"):
        compute_activation_root([bytes(64)] * 99, [b"a"] * 8)
