"""Computes a batch's roots with 16 SHA-256 instances in the lanes of one vector.

`venire.protocol.requests` defines the results. See journal/node-cost.md.
"""

import math
from collections.abc import Callable, Sequence
from functools import cache, reduce
from hashlib import shake_128
from typing import Final

from llvmlite import ir
from numba import types
from numba.core import cgutils

from venire.model.kernels.compiler import (
    INPUT_BUFFER,
    OUTPUT_BUFFER,
    compile_kernel,
    define_intrinsic,
    define_stack_allocator,
)
from venire.model.kernels.target import detect_target_features
from venire.model.kernels.vectors import INT32, LANE_COUNT, VECTOR, VectorBuilder
from venire.protocol.encoding import HASH_SIZE_BYTES, encode_tag
from venire.protocol.packing import find_item_size, join_items
from venire.protocol.requests import (
    INPUT_TAG,
    build_activation_tree,
    build_input_tree,
    compute_input_commitment,
)

# With fewer leaves, most lanes are idle and hashlib is as fast.
_MIN_LEAF_COUNT: Final = 8
_KEYED_SALT_SIZE_BYTES: Final = 2 * HASH_SIZE_BYTES
_LEAF_TAG: Final = encode_tag("activation")
_NODE_TAG: Final = encode_tag("node")

# FIPS 180-4, sections 4.2.2 and 5.3.3.
_BLOCK_SIZE_BYTES: Final = 64
_LENGTH_SIZE_BYTES: Final = 8
_PRIMES: Final = [n for n in range(2, 312) if all(n % divisor for divisor in range(2, n))]
_INITIAL_STATE: Final = [int(math.sqrt(prime) % 1 * 2**32) for prime in _PRIMES[:8]]
_ROUND_CONSTANTS: Final = [int(math.cbrt(prime) % 1 * 2**32) for prime in _PRIMES]

# Holds one block per lane, or one vector per word of the state.
_allocate_matrix: Final = define_stack_allocator(types.uint8, LANE_COUNT * _BLOCK_SIZE_BYTES)


def _transpose_words(builder: ir.IRBuilder, rows: list[ir.Value]) -> list[ir.Value]:
    """Transpose a square matrix, and convert its words from or to big-endian order."""
    half = LANE_COUNT // 2
    masks = [
        VECTOR([start + index // 2 + index % 2 * LANE_COUNT for index in range(LANE_COUNT)])
        for start in (0, half)
    ]
    for _ in range(half.bit_length()):
        rows = [
            builder.shuffle_vector(rows[index], rows[index + half], mask)
            for index in range(half)
            for mask in masks
        ]
    return [VectorBuilder(builder).call_intrinsic("llvm.bswap.v16i32", VECTOR, row) for row in rows]


@define_intrinsic
def _reset_state(builder: ir.IRBuilder, state: ir.Value) -> None:
    vectors = VectorBuilder(builder)
    for index, word in enumerate(_INITIAL_STATE):
        vectors.store_value(VECTOR(word), vectors.offset_pointer(state, index))


@define_intrinsic
def _compress_blocks(builder: ir.IRBuilder, state: ir.Value, blocks: ir.Value) -> None:
    """FIPS 180-4, section 6.2.2, whose names the variables keep."""
    vectors = VectorBuilder(builder)

    def add_terms(*terms: ir.Value) -> ir.Value:
        return reduce(builder.add, terms)

    def mix_bits(word: ir.Value, rotations: Sequence[int], shift: int = 0) -> ir.Value:
        terms = [
            vectors.call_intrinsic("llvm.fshr.v16i32", VECTOR, word, word, VECTOR(count))
            for count in rotations
        ]
        return reduce(builder.xor, [*terms, builder.lshr(word, VECTOR(shift))] if shift else terms)

    table = ir.ArrayType(INT32, len(_ROUND_CONSTANTS))(_ROUND_CONSTANTS)
    constants = cgutils.global_constant(builder.module, "round_constants", table)
    initial = [vectors.load_vector(state, index) for index in range(len(_INITIAL_STATE))]
    rows = [vectors.load_vector(blocks, lane) for lane in range(LANE_COUNT)]
    variables = list(map(vectors.allocate_variable, initial + _transpose_words(builder, rows)))
    with vectors.emit_loop(len(_ROUND_CONSTANTS) // 16) as quarter:
        a, b, c, d, e, f, g, h, *w = map(builder.load, variables)
        for index in range(16):
            t = builder.add(builder.mul(quarter, quarter.type(16)), quarter.type(index))
            scalar = builder.load(builder.gep(constants, [INT32(0), t]))
            k = builder.insert_element(VECTOR(0), scalar, INT32(0))
            k = builder.shuffle_vector(k, k, VECTOR(0))
            choice = builder.xor(g, builder.and_(e, builder.xor(f, g)))
            majority = builder.or_(builder.and_(a, b), builder.and_(c, builder.or_(a, b)))
            t1 = add_terms(h, k, w[0], choice, mix_bits(e, (6, 11, 25)))
            t2 = add_terms(majority, mix_bits(a, (2, 13, 22)))
            a, b, c, d, e, f, g, h = add_terms(t1, t2), a, b, c, add_terms(d, t1), e, f, g
            word = add_terms(w[0], mix_bits(w[1], (7, 18), 3), w[9], mix_bits(w[14], (17, 19), 10))
            w = [*w[1:], word]
        for value, variable in zip((a, b, c, d, e, f, g, h, *w), variables, strict=True):
            builder.store(value, variable)
    for index, value in enumerate(initial):
        total = builder.add(value, builder.load(variables[index]))
        vectors.store_value(total, vectors.offset_pointer(state, index))


@define_intrinsic
def _store_digests(
    builder: ir.IRBuilder, state: ir.Value, digests: ir.Value, first_index: ir.Value
) -> None:
    vectors, word_count = VectorBuilder(builder), len(_INITIAL_STATE)
    words = [vectors.load_vector(state, index) for index in range(word_count)]
    start = vectors.offset_pointer(digests, first_index, HASH_SIZE_BYTES)
    mask = ir.VectorType(INT32, word_count)(list(range(word_count)))
    for lane, row in enumerate(_transpose_words(builder, words + words)):
        digest = builder.shuffle_vector(row, row, mask)
        vectors.store_value(digest, vectors.offset_pointer(start, lane, HASH_SIZE_BYTES))


@define_intrinsic
def _copy_field(
    builder: ir.IRBuilder,
    blocks: ir.Value,
    position: ir.Value,
    size: ir.Value,
    values: ir.Value,
    stride: ir.Value,
    first_index: ir.Value,
    lane_count: ir.Value,
) -> None:
    """Copy what lies inside the block of a field that starts at `position` relative to it."""
    vectors, integer = VectorBuilder(builder), position.type
    start = vectors.call_intrinsic("llvm.smax.i64", integer, position, integer(0))
    end = vectors.call_intrinsic(
        "llvm.smin.i64", integer, builder.add(position, size), integer(_BLOCK_SIZE_BYTES)
    )
    length = builder.sub(end, start)

    def emit_copies(length: ir.Value) -> None:
        with vectors.emit_loop(lane_count) as lane:
            value = builder.gep(values, [builder.mul(builder.add(first_index, lane), stride)])
            source = builder.gep(value, [builder.sub(start, position)])
            target = builder.gep(vectors.offset_pointer(blocks, lane), [start])
            cgutils.raw_memcpy(builder, target, source, length, 1)

    is_whole = builder.icmp_signed("==", length, integer(_BLOCK_SIZE_BYTES))
    with builder.if_else(is_whole) as (whole_block, partial_block):
        with whole_block:
            emit_copies(integer(_BLOCK_SIZE_BYTES))
        with partial_block, builder.if_then(builder.icmp_signed(">", length, integer(0))):
            emit_copies(length)


def _hash_tree(
    leaf_tag: bytes, node_tag: bytes, keyed_salts: bytes, activations: bytes, digests: bytearray
) -> None:
    """Leave the root at the start of `digests`, in which each level overwrites the one below."""
    state, blocks = _allocate_matrix(), _allocate_matrix()
    # A message is a tag, 64 bytes that are a keyed salt or two digests, and a leaf's activation.
    pair_size = _KEYED_SALT_SIZE_BYTES
    count = len(keyed_salts) // pair_size
    is_leaf, tag, activation_size = True, leaf_tag, len(activations) // count
    while True:
        size = len(tag) + pair_size + activation_size
        padded_size = ((size + _LENGTH_SIZE_BYTES) // _BLOCK_SIZE_BYTES + 1) * _BLOCK_SIZE_BYTES
        for first in range(0, count, LANE_COUNT):
            lanes = min(LANE_COUNT, count - first)
            _reset_state(state)
            for offset in range(0, padded_size, _BLOCK_SIZE_BYTES):
                if offset + _BLOCK_SIZE_BYTES > size:
                    for index in range(LANE_COUNT * _BLOCK_SIZE_BYTES):
                        blocks[index] = 0
                    for start in range(0, lanes * _BLOCK_SIZE_BYTES, _BLOCK_SIZE_BYTES):
                        if offset <= size:
                            blocks[start + size - offset] = 0x80
                        if offset + _BLOCK_SIZE_BYTES == padded_size:
                            for index in range(_LENGTH_SIZE_BYTES):
                                last = start + _BLOCK_SIZE_BYTES - 1
                                blocks[last - index] = 8 * size >> 8 * index
                position = len(tag) - offset
                _copy_field(blocks, -offset, len(tag), tag, 0, first, lanes)
                if is_leaf:
                    _copy_field(blocks, position, pair_size, keyed_salts, pair_size, first, lanes)
                    position, stride = position + pair_size, activation_size
                    _copy_field(blocks, position, stride, activations, stride, first, lanes)
                else:
                    _copy_field(blocks, position, pair_size, digests, pair_size, first, lanes)
                _compress_blocks(state, blocks)
            _store_digests(state, digests, first)
        if count == 1:
            return
        for index in range(HASH_SIZE_BYTES):
            digests[count * HASH_SIZE_BYTES + index] = 0
        is_leaf, tag, activation_size, count = False, node_tag, 0, (count + 1) // 2


def _run_kernel(
    kernel: Callable[..., None],
    leaf_tag: bytes,
    keyed_salts: Sequence[bytes],
    activations: Sequence[bytes],
) -> bytes:
    salts, leaf_count = b"".join(keyed_salts), len(activations)
    if len(salts) != leaf_count * _KEYED_SALT_SIZE_BYTES:
        raise ValueError(f"keyed_salts holds {len(salts)} bytes for {leaf_count=}")
    digests = bytearray((leaf_count + LANE_COUNT) * HASH_SIZE_BYTES)
    kernel(leaf_tag, _NODE_TAG, salts, join_items(activations), digests)
    return bytes(digests[:HASH_SIZE_BYTES])


@cache
def compile_hash_kernel() -> Callable[..., None] | None:
    """Return None if hashlib is faster on this CPU, or if the kernel fails its self-test."""
    if "avx2" not in detect_target_features():
        return None
    kernel = compile_kernel(_hash_tree, *[INPUT_BUFFER] * 4, OUTPUT_BUFFER)
    activations = [shake_128(bytes([index])).digest(200) for index in range(LANE_COUNT + 3)]
    keyed_salts = [activation[:_KEYED_SALT_SIZE_BYTES] for activation in activations]
    expected = build_activation_tree(keyed_salts=keyed_salts, activations=activations).root
    return kernel if _run_kernel(kernel, _LEAF_TAG, keyed_salts, activations) == expected else None


def compute_activation_root(keyed_salts: Sequence[bytes], activations: Sequence[bytes]) -> bytes:
    if (
        len(activations) >= _MIN_LEAF_COUNT
        and find_item_size(activations) is not None
        and (kernel := compile_hash_kernel())
    ):
        return _run_kernel(kernel, _LEAF_TAG, keyed_salts, activations)
    return build_activation_tree(keyed_salts=keyed_salts, activations=activations).root


def compute_input_root(keyed_salts: Sequence[bytes], texts: Sequence[bytes]) -> bytes:
    keys = [keyed_salt[:HASH_SIZE_BYTES] for keyed_salt in keyed_salts]
    commitments = [
        compute_input_commitment(salt=keyed_salt[HASH_SIZE_BYTES:], text=text)
        for keyed_salt, text in zip(keyed_salts, texts, strict=True)
    ]
    if len(texts) >= _MIN_LEAF_COUNT and (kernel := compile_hash_kernel()):
        # An input's leaf has the layout of an empty activation's.
        pairs = list(map(bytes.__add__, keys, commitments))
        return _run_kernel(kernel, INPUT_TAG, pairs, [b""] * len(texts))
    return build_input_tree(request_keys=keys, input_commitments=commitments).root
