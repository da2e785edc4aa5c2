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
    OFFSET_BUFFER,
    OUTPUT_BUFFER,
    compile_kernel,
    define_intrinsic,
    define_stack_allocator,
)
from venire.model.kernels.target import detect_target_features
from venire.model.kernels.vectors import INT32, INT64, LANE_COUNT, VECTOR, VectorBuilder
from venire.protocol.encoding import HASH_SIZE_BYTES, encode_tag
from venire.protocol.packing import PackedBytes, find_item_size, join_items, list_offsets
from venire.protocol.requests import (
    build_activation_tree,
    build_input_tree,
    compute_input_commitment,
)

# With fewer leaves, most lanes are idle and hashlib is as fast.
_MIN_LEAF_COUNT: Final = 8
_KEYED_SALT_SIZE_BYTES: Final = 2 * HASH_SIZE_BYTES
# The kernel holds an offset, and a length in bits, in 32 bits.
_MAX_DATA_SIZE_BYTES: Final = 2**28
_NO_OFFSETS: Final = list_offsets(())

# The kinds of messages. After the tag come a keyed salt and an activation; two digests; a salt, a
# length and a text; or a key and a commitment.
_ACTIVATION_LEAF, _TREE_NODE, _COMMITMENT, _INPUT_LEAF = range(4)
_TAGS: Final = (
    encode_tag("activation"),
    encode_tag("node"),
    encode_tag("text") + HASH_SIZE_BYTES.to_bytes(4),
    encode_tag("input"),
)

# FIPS 180-4, sections 4.2.2 and 5.3.3.
_BLOCK_SIZE_BYTES: Final = 64
_LENGTH_SIZE_BYTES: Final = 8
_PRIMES: Final = [n for n in range(2, 312) if all(n % divisor for divisor in range(2, n))]
_INITIAL_STATE: Final = [int(math.sqrt(prime) % 1 * 2**32) for prime in _PRIMES[:8]]
_ROUND_CONSTANTS: Final = [int(math.cbrt(prime) % 1 * 2**32) for prime in _PRIMES]

# A message is a tag, a header and a body. Blocks inside the body are read in place. The *edge* of a
# lane is a copy of its other blocks: at most two with the header, and two with the padding.
_EDGE_SIZE_BYTES: Final = 4 * _BLOCK_SIZE_BYTES
_allocate_edges: Final = define_stack_allocator(types.uint8, LANE_COUNT * _EDGE_SIZE_BYTES)
_allocate_lanes: Final = define_stack_allocator(types.int32, LANE_COUNT)


def _transpose_words(builder: ir.IRBuilder, rows: list[ir.Value]) -> list[ir.Value]:
    """Transpose a square matrix, and convert its words from or to big-endian order."""
    vectors = VectorBuilder(builder)
    return [vectors.call_generic("bswap", row) for row in vectors.transpose_lanes(rows)]


def _compress_blocks(
    builder: ir.IRBuilder, state: list[ir.Value], rows: list[ir.Value]
) -> list[ir.Value]:
    """FIPS 180-4, section 6.2.2, whose names the variables keep. `rows` has a block per lane."""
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
    variables = list(map(vectors.allocate_variable, state + _transpose_words(builder, rows)))
    with vectors.emit_loop(len(_ROUND_CONSTANTS) // 16) as quarter:
        a, b, c, d, e, f, g, h, *w = map(builder.load, variables)
        for index in range(16):
            t = builder.add(builder.mul(quarter, quarter.type(16)), quarter.type(index))
            k = vectors.broadcast_value(builder.load(builder.gep(constants, [INT32(0), t])))
            choice = builder.xor(g, builder.and_(e, builder.xor(f, g)))
            majority = builder.or_(builder.and_(a, b), builder.and_(c, builder.or_(a, b)))
            t1 = add_terms(h, k, w[0], choice, mix_bits(e, (6, 11, 25)))
            t2 = add_terms(majority, mix_bits(a, (2, 13, 22)))
            a, b, c, d, e, f, g, h = add_terms(t1, t2), a, b, c, add_terms(d, t1), e, f, g
            word = add_terms(w[0], mix_bits(w[1], (7, 18), 3), w[9], mix_bits(w[14], (17, 19), 10))
            w = [*w[1:], word]
        for value, variable in zip((a, b, c, d, e, f, g, h, *w), variables, strict=True):
            builder.store(value, variable)
    return list(map(builder.add, state, map(builder.load, variables)))


@define_intrinsic
def _hash_lanes(
    builder: ir.IRBuilder,
    edges: ir.Value,
    bodies: ir.Value,
    header_block_count: ir.Value,
    inner_offsets: ir.Value,
    inner_counts: ir.Value,
    block_counts: ir.Value,
    digests: ir.Value,
    first_index: ir.Value,
) -> None:
    """Write 16 digests. After its header, a lane has `inner_counts` blocks in `bodies`."""
    vectors = VectorBuilder(builder)
    variables = [vectors.allocate_variable(VECTOR(word)) for word in _INITIAL_STATE]
    counts = vectors.load_vector(block_counts, 0)
    max_count = builder.zext(vectors.call_generic("vector.reduce.umax", counts), INT64)

    def load_block(lane: int, index: ir.Value) -> ir.Value:
        offset, count = (
            builder.zext(vectors.load_value(vectors.offset_pointer(table, lane, 4), INT32), INT64)
            for table in (inner_offsets, inner_counts)
        )
        inner_index = builder.sub(index, header_block_count)
        inner = vectors.offset_pointer(builder.gep(bodies, [offset]), inner_index)
        is_header = builder.icmp_unsigned("<", index, header_block_count)
        # A lane that has finished repeats a block of its edge.
        edge_index = builder.and_(
            builder.select(is_header, index, builder.sub(index, count)), INT64(3)
        )
        edge = vectors.offset_pointer(
            vectors.offset_pointer(edges, lane, _EDGE_SIZE_BYTES), edge_index
        )
        is_inner = builder.icmp_unsigned("<", inner_index, count)
        vectors.prefetch_line(vectors.offset_pointer(inner, 3), level=1)
        return vectors.load_vector(builder.select(is_inner, inner, edge), 0)

    with vectors.emit_loop(max_count) as index:
        state = list(map(builder.load, variables))
        rows = [load_block(lane, index) for lane in range(LANE_COUNT)]
        indices = vectors.broadcast_value(builder.trunc(index, INT32))
        is_active = builder.icmp_unsigned("<", indices, counts)
        words = _compress_blocks(builder, state, rows)
        for word, old_word, variable in zip(words, state, variables, strict=True):
            builder.store(builder.select(is_active, word, old_word), variable)
    start = vectors.offset_pointer(digests, first_index, HASH_SIZE_BYTES)
    for lane, row in enumerate(_transpose_words(builder, 2 * list(map(builder.load, variables)))):
        vectors.store_vector(vectors.shuffle_lanes(row, row, range(len(variables))), start, lane)


@define_intrinsic
def _copy_bytes(
    builder: ir.IRBuilder,
    target: ir.Value,
    target_offset: ir.Value,
    source: ir.Value,
    source_offset: ir.Value,
    size: ir.Value,
) -> None:
    pointers = builder.gep(target, [target_offset]), builder.gep(source, [source_offset])
    cgutils.raw_memcpy(builder, *pointers, size, 1)


@define_intrinsic
def _store_length(
    builder: ir.IRBuilder, target: ir.Value, offset: ir.Value, length: ir.Value
) -> None:
    """Write 4 big-endian bytes."""
    word = builder.bswap(builder.trunc(length, INT32))
    VectorBuilder(builder).store_value(word, builder.gep(target, [offset]))


def _hash_messages(
    kind: int,
    tag: bytes,
    node_tag: bytes,
    keyed_salts: bytes,
    bodies: bytes,
    offsets: Sequence[int],
    digests: bytearray,
) -> None:
    """Write each commitment to `digests`, or leave the root of the leaves at its start.

    The text of commitment `i` starts at `offsets[i]`. The bodies of leaves have one size.
    """
    edges, inner_offsets = _allocate_edges(), _allocate_lanes()
    inner_counts, block_counts = _allocate_lanes(), _allocate_lanes()
    count = len(keyed_salts) // _KEYED_SALT_SIZE_BYTES
    body_size = len(bodies) // count
    while True:
        has_pair = kind in (_ACTIVATION_LEAF, _TREE_NODE)
        field_size = _KEYED_SALT_SIZE_BYTES if has_pair else HASH_SIZE_BYTES
        header_size = len(tag) + field_size + 4 * (kind == _COMMITMENT)
        header_block_count = -(-header_size // _BLOCK_SIZE_BYTES)
        for first_index in range(0, count, LANE_COUNT):
            for index in range(LANE_COUNT * _EDGE_SIZE_BYTES):
                edges[index] = 0
            for lane in range(LANE_COUNT):
                index, edge = min(first_index + lane, count - 1), lane * _EDGE_SIZE_BYTES
                start, field = index * body_size, index * _KEYED_SALT_SIZE_BYTES
                if kind == _COMMITMENT:
                    start, body_size = offsets[index], offsets[index + 1] - offsets[index]
                    field += HASH_SIZE_BYTES
                    _store_length(edges, edge + header_size - 4, body_size)
                _copy_bytes(edges, edge, tag, 0, len(tag))
                if kind == _TREE_NODE:
                    _copy_bytes(edges, edge + len(tag), digests, field, _KEYED_SALT_SIZE_BYTES)
                else:
                    _copy_bytes(edges, edge + len(tag), keyed_salts, field, field_size)
                head_size = min(-header_size % _BLOCK_SIZE_BYTES, body_size)
                inner_count, tail_size = divmod(body_size - head_size, _BLOCK_SIZE_BYTES)
                _copy_bytes(edges, edge + header_size, bodies, start, head_size)
                size = header_size + head_size
                _copy_bytes(edges, edge + size, bodies, start + body_size - tail_size, tail_size)
                size += tail_size
                edges[edge + size] = 0x80
                edge_count = (size + _LENGTH_SIZE_BYTES) // _BLOCK_SIZE_BYTES + 1
                end = edge + edge_count * _BLOCK_SIZE_BYTES
                _store_length(edges, end - 4, 8 * (header_size + body_size))
                inner_offsets[lane], inner_counts[lane] = start + head_size, inner_count
                block_counts[lane] = edge_count + inner_count
            _hash_lanes(
                edges,
                bodies,
                header_block_count,
                inner_offsets,
                inner_counts,
                block_counts,
                digests,
                first_index,
            )
        if count == 1 or kind == _COMMITMENT:
            return
        # Each level overwrites the one below.
        for index in range(HASH_SIZE_BYTES):
            digests[count * HASH_SIZE_BYTES + index] = 0
        kind, tag, body_size, count = _TREE_NODE, node_tag, 0, (count + 1) // 2


def _run_kernel(
    kernel: Callable[..., None], kind: int, keyed_salts: bytes, bodies: Sequence[bytes]
) -> bytearray:
    count, data = len(bodies), join_items(bodies)
    if len(keyed_salts) != count * _KEYED_SALT_SIZE_BYTES or len(data) > _MAX_DATA_SIZE_BYTES:
        raise ValueError(
            f"{len(keyed_salts)} bytes of keyed_salts and {len(data)} of values do not fit "
            f"leaf_count={count}"
        )
    offsets = list_offsets(bodies) if kind == _COMMITMENT else _NO_OFFSETS
    digests = bytearray((count + LANE_COUNT) * HASH_SIZE_BYTES)
    kernel(kind, _TAGS[kind], _TAGS[_TREE_NODE], keyed_salts, data, offsets, digests)
    del digests[(count if kind == _COMMITMENT else 1) * HASH_SIZE_BYTES :]
    return digests


@cache
def compile_hash_kernel() -> Callable[..., None] | None:
    """Return None if hashlib is faster on this CPU, or if the kernel fails its self-test."""
    if "avx2" not in detect_target_features():
        return None
    kernel = compile_kernel(
        _hash_messages, types.int64, *[INPUT_BUFFER] * 4, OFFSET_BUFFER, OUTPUT_BUFFER
    )
    activations = [shake_128(bytes([index])).digest(200) for index in range(LANE_COUNT + 3)]
    keyed_salts = [activation[:_KEYED_SALT_SIZE_BYTES] for activation in activations]
    expected = build_activation_tree(keyed_salts=keyed_salts, activations=activations).root
    root = _run_kernel(kernel, _ACTIVATION_LEAF, b"".join(keyed_salts), activations)
    return kernel if root == expected else None


def compute_activation_root(keyed_salts: Sequence[bytes], activations: Sequence[bytes]) -> bytes:
    if (
        len(keyed_salts) >= _MIN_LEAF_COUNT
        and find_item_size(activations) is not None
        and (kernel := compile_hash_kernel())
    ):
        return bytes(_run_kernel(kernel, _ACTIVATION_LEAF, b"".join(keyed_salts), activations))
    return build_activation_tree(keyed_salts=keyed_salts, activations=activations).root


def compute_input_root(keyed_salts: Sequence[bytes], texts: Sequence[bytes]) -> bytes:
    if (
        len(texts) >= _MIN_LEAF_COUNT
        # A lane waits for the longest text of its group.
        and max(map(len, texts)) * _MIN_LEAF_COUNT <= sum(map(len, texts))
        and (kernel := compile_hash_kernel())
    ):
        salts = b"".join(keyed_salts)
        digests = PackedBytes(_run_kernel(kernel, _COMMITMENT, salts, texts), HASH_SIZE_BYTES)
        return bytes(_run_kernel(kernel, _INPUT_LEAF, salts, digests))
    keys = [keyed_salt[:HASH_SIZE_BYTES] for keyed_salt in keyed_salts]
    commitments = [
        compute_input_commitment(salt=keyed_salt[HASH_SIZE_BYTES:], text=text)
        for keyed_salt, text in zip(keyed_salts, texts, strict=True)
    ]
    return build_input_tree(request_keys=keys, input_commitments=commitments).root
