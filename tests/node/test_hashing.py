from random import Random

import pytest

from venire.model.kernels.target import detect_target_features
from venire.node.hashing import compile_hash_kernel, compute_activation_root, compute_input_root
from venire.protocol.encoding import hash_fields
from venire.protocol.requests import build_activation_tree, build_input_tree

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


@pytest.mark.parametrize("leaf_count", [1, 7, 8, 17, 33, 255, 256])
def test_input_root_matches_the_protocol(leaf_count):
    random = Random(leaf_count)
    keyed_salts = [random.randbytes(64) for _ in range(leaf_count)]
    # Lanes of unequal lengths. The largest batch has every padding.
    texts = [random.randbytes(200 + index * 37 % 256) for index in range(leaf_count)]
    texts[::5] = [text[: index * 3] for index, text in enumerate(texts[::5])]
    tree = build_input_tree(
        request_keys=[item[:32] for item in keyed_salts],
        input_commitments=[
            hash_fields("text", item[32:], text)
            for item, text in zip(keyed_salts, texts, strict=True)
        ],
    )
    assert compute_input_root(keyed_salts, texts) == tree.root


def test_mismatched_lengths_do_not_reach_the_kernel():
    with pytest.raises(ValueError, match="leaf_count=8"):
        compute_activation_root([bytes(64)] * 99, [b"a"] * 8)
