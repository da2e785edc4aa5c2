"""The kernel that hashes a text's bytes and pools their embeddings."""

from collections.abc import Callable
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
    OUTPUT_BUFFER,
    compile_kernel,
    define_intrinsic,
    define_stack_allocator,
)
from venire.model.kernels.vectors import (
    INT32,
    LANE_COUNT,
    VECTOR,
    WORD_SIZE_BYTES,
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
allocate_totals = define_stack_allocator(types.int32, ACTIVATION_SIZE_BYTES)


@define_intrinsic
def prefetch_embedding(builder: ir.IRBuilder, embeddings: ir.Value, bucket: ir.Value) -> None:
    vectors = VectorBuilder(builder)
    row = vectors.offset_pointer(embeddings, bucket, CHANNEL_COUNT)
    vectors.prefetch_line(row)
    vectors.prefetch_line(vectors.offset_pointer(row, 1))


@define_intrinsic
def add_embedding(
    builder: ir.IRBuilder, embeddings: ir.Value, bucket: ir.Value, totals: ir.Value, token: ir.Value
) -> None:
    vectors = VectorBuilder(builder)
    row = vectors.offset_pointer(embeddings, bucket, CHANNEL_COUNT)
    totals = vectors.offset_pointer(totals, token, CHANNEL_COUNT * WORD_SIZE_BYTES)
    for index in range(CHANNEL_COUNT // LANE_COUNT):
        total = builder.add(
            vectors.load_vector(totals, index), vectors.load_int8_vector(row, index)
        )
        vectors.store_vector(total, totals, index)


def embed_text(
    embeddings: memoryview, text: bytes, activations: bytearray, request_index: int
) -> None:
    """Write the result of `reference.embed_text` to the activation at `request_index`.

    `text` must be a result of `replace_typography`.
    """
    bitmap = allocate_bitmap()
    for index in range(BITMAP_SIZE_BYTES):
        bitmap[index] = 0
    buckets = allocate_buckets()
    feature_count = 0
    previous_stem_hash = STEM_SEED
    position = 0
    while position < len(text):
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
                position == len(text)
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

    totals = allocate_totals()
    for index in range(ACTIVATION_SIZE_BYTES):
        totals[index] = 0
    for index in range(feature_count):
        add_embedding(
            embeddings,
            buckets[index],
            totals,
            types.uint32(index * TOKEN_COUNT) // types.uint32(feature_count),
        )

    store_activation(totals, POOLING_NUMERATOR // max(feature_count, 1), activations, request_index)


@define_intrinsic
def store_activation(
    builder: ir.IRBuilder,
    totals: ir.Value,
    squared_scale: ir.Value,
    activations: ir.Value,
    request_index: ir.Value,
) -> None:
    """Scale `totals` [token, channel] and store it as int8 [channel, token]."""
    vectors = VectorBuilder(builder)
    activation = vectors.offset_pointer(activations, request_index, ACTIVATION_SIZE_BYTES)
    scale = vectors.compute_square_root(squared_scale, POOLING_SCALE_BIT_COUNT)
    scales = vectors.broadcast_value(builder.trunc(scale, INT32))
    with vectors.emit_loop(CHANNEL_COUNT) as channel:
        column = vectors.offset_pointer(totals, channel, WORD_SIZE_BYTES)
        vector = VECTOR(0)
        for token in range(TOKEN_COUNT):
            address = vectors.offset_pointer(column, token, CHANNEL_COUNT * WORD_SIZE_BYTES)
            vector = builder.insert_element(
                vector, vectors.load_value(address, INT32), INT32(token)
            )
        scaled = vectors.shift_right(builder.mul(vector, scales), POOLING_SHIFT)
        vectors.store_int8_vector(vectors.clamp_vector(scaled, -128, 127), activation, channel)


@cache
def compile_embedding_kernel() -> Callable[[memoryview, bytes, bytearray, int], None]:
    return compile_kernel(embed_text, INPUT_BUFFER, INPUT_BUFFER, OUTPUT_BUFFER, types.int64)
