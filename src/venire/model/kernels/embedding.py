"""The kernel that hashes a text's bytes and pools their embeddings."""

from collections.abc import Callable, Sequence
from functools import cache
from typing import Final

import numpy as np
from llvmlite import ir
from numba import types

from venire.model.architecture import (
    ACTIVATION_SIZE_BYTES,
    BUCKET_COUNT,
    CHANNEL_COUNT,
    POOLING_NUMERATOR,
    POOLING_SHIFT,
    TOKEN_COUNT,
)
from venire.model.features import (
    BUCKET_SHIFT,
    HASH_MASK,
    HASH_PRIME,
    MIX_MULTIPLIER,
    STEM_SEED,
    STEM_SIZE_BYTES,
    STEM_TRANSLATION,
    WORD_PATTERN,
    WORD_SEED,
    WORD_TRANSLATION,
)
from venire.model.kernels.compiler import (
    INPUT_BUFFER,
    OFFSET_BUFFER,
    OUTPUT_BUFFER,
    compile_kernel,
    define_intrinsic,
    define_stack_allocator,
)
from venire.model.kernels.vectors import (
    INT8,
    INT16,
    INT32,
    INT64,
    LANE_COUNT,
    VECTOR,
    VECTOR_SIZE_BYTES,
    VectorBuilder,
)

# A byte's class is the number of words in two copies of that byte.
WHITESPACE_CLASS: Final = 0
ALPHANUMERIC_CLASS: Final = 1
BYTE_CLASSES: Final = np.array(
    [len(WORD_PATTERN.findall(bytes([byte, byte]))) for byte in range(256)], np.uint8
)
WORD_BYTES: Final = np.frombuffer(WORD_TRANSLATION, np.uint8)
STEM_BYTES: Final = np.frombuffer(STEM_TRANSLATION, np.uint8)
BITMAP_SIZE_BYTES: Final = BUCKET_COUNT // 8
POOLING_SCALE_BIT_COUNT: Final = POOLING_NUMERATOR.bit_length() // 2 + 1

allocate_bitmap = define_stack_allocator(types.uint8, BITMAP_SIZE_BYTES)
# A duplicate is written after the last distinct bucket, which needs one extra element.
allocate_buckets = define_stack_allocator(types.uint16, BUCKET_COUNT + 1)


@define_intrinsic
def prefetch_embedding(builder: ir.IRBuilder, embeddings: ir.Value, bucket: ir.Value) -> None:
    vectors = VectorBuilder(builder)
    row = vectors.offset_pointer(embeddings, bucket, CHANNEL_COUNT)
    vectors.prefetch_line(row)
    vectors.prefetch_line(vectors.offset_pointer(row, 1))


def embed_texts(
    embeddings: memoryview, text: bytes, offsets: Sequence[int], activations: bytearray
) -> None:
    """Write the results of `reference.embed_text` for the parts of `text` between `offsets`.

    Each part must be a result of `replace_typography`.
    """
    bitmap, buckets = allocate_bitmap(), allocate_buckets()
    for request_index in range(len(offsets) - 1):
        for index in range(BITMAP_SIZE_BYTES):
            bitmap[index] = 0
        feature_count = 0
        previous_stem_hash = STEM_SEED
        position, end = offsets[request_index], offsets[request_index + 1]
        while position < end:
            byte_class = BYTE_CLASSES[text[position]]
            if byte_class == WHITESPACE_CLASS:
                position += 1
                continue
            word_hash, stem_hash = WORD_SEED, STEM_SEED
            stem_end = position + STEM_SIZE_BYTES
            while True:
                byte = text[position]
                word_hash = (word_hash ^ WORD_BYTES[byte]) * HASH_PRIME & HASH_MASK
                if position < stem_end:
                    stem_hash = (stem_hash ^ STEM_BYTES[byte]) * HASH_PRIME & HASH_MASK
                position += 1
                if (
                    position == end
                    or byte_class & BYTE_CLASSES[text[position]] != ALPHANUMERIC_CLASS
                ):
                    break
            bigram_hash = types.uint64(previous_stem_hash) * types.uint64(
                MIX_MULTIPLIER
            ) + types.uint64(stem_hash)
            previous_stem_hash = stem_hash
            for value in (types.uint64(word_hash), types.uint64(stem_hash), bigram_hash):
                bucket = types.uint32(value * types.uint64(MIX_MULTIPLIER)) >> BUCKET_SHIFT
                prefetch_embedding(embeddings, bucket)
                # Branch-free, because whether a bucket is a duplicate is unpredictable.
                buckets[feature_count] = bucket
                feature_count += 1 - (bitmap[bucket >> 3] >> (bucket & 7) & 1)
                bitmap[bucket >> 3] |= 1 << (bucket & 7)
        pool_embeddings(embeddings, buckets, feature_count, activations, request_index)


@define_intrinsic
def pool_embeddings(
    builder: ir.IRBuilder,
    embeddings: ir.Value,
    buckets: ir.Value,
    feature_count: ir.Value,
    activations: ir.Value,
    request_index: ir.Value,
) -> None:
    """Sum each token's rows of `embeddings`, and store the scaled sums as int8 [channel, token]."""
    vectors, group_count = VectorBuilder(builder), CHANNEL_COUNT // LANE_COUNT
    divisor = vectors.call_intrinsic("llvm.umax.i64", INT64, feature_count, INT64(1))
    squared_scale = builder.udiv(INT64(POOLING_NUMERATOR), divisor)
    scale = vectors.compute_square_root(squared_scale, POOLING_SCALE_BIT_COUNT)
    scales = vectors.broadcast_value(builder.trunc(scale, INT32))
    state = vectors.allocate_vectors(ACTIVATION_SIZE_BYTES // VECTOR_SIZE_BYTES)
    with vectors.emit_loop(TOKEN_COUNT) as token:
        start, end = (
            vectors.count_groups(builder.mul(index, feature_count), TOKEN_COUNT)
            for index in (token, builder.add(token, INT64(1)))
        )
        totals = [vectors.allocate_variable(VECTOR(0)) for _ in range(group_count)]
        with vectors.emit_loop(builder.sub(end, start)) as index:
            address = vectors.offset_pointer(buckets, builder.add(start, index), 2)
            bucket = builder.zext(vectors.load_value(address, INT16), INT64)
            row = vectors.offset_pointer(embeddings, bucket, CHANNEL_COUNT)
            for group, total in enumerate(totals):
                vectors.update_variable(total, "add", vectors.load_int8_vector(row, group))
        row = vectors.offset_pointer(state, token, CHANNEL_COUNT)
        for group, total in enumerate(totals):
            scaled = vectors.shift_right(builder.mul(builder.load(total), scales), POOLING_SHIFT)
            vectors.store_int8_vector(vectors.clamp_vector(scaled, -128, 127), row, group)
    activation = vectors.offset_pointer(activations, request_index, ACTIVATION_SIZE_BYTES)
    with vectors.emit_loop(group_count) as group_index:
        column = vectors.offset_pointer(state, group_index, LANE_COUNT)
        rows = [
            vectors.load_vector(column, index * group_count, ir.VectorType(INT8, LANE_COUNT))
            for index in range(TOKEN_COUNT)
        ]
        block = vectors.offset_pointer(activation, group_index, LANE_COUNT * TOKEN_COUNT)
        for channel, vector in enumerate(vectors.transpose_lanes(rows)):
            vectors.store_vector(vector, block, channel)


@cache
def compile_embedding_kernel() -> Callable[..., None]:
    return compile_kernel(embed_texts, INPUT_BUFFER, INPUT_BUFFER, OFFSET_BUFFER, OUTPUT_BUFFER)
