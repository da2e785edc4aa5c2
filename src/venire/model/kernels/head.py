"""The kernel that turns the last activation into logits."""

from collections.abc import Callable
from functools import cache

from llvmlite import ir

from venire.model.architecture import ACTIVATION_SIZE_BYTES, CHANNEL_COUNT
from venire.model.kernels.compiler import (
    INPUT_BUFFER,
    OUTPUT_BUFFER,
    compile_kernel,
    define_intrinsic,
)
from venire.model.kernels.layout import HEAD_ROW_SIZE_BYTES
from venire.model.kernels.vectors import (
    INT32,
    LANE_COUNT,
    VECTOR,
    WORD_SIZE_BYTES,
    VectorBuilder,
)


@define_intrinsic
def compute_logits(
    builder: ir.IRBuilder,
    head: ir.Value,
    label_count: ir.Value,
    activations: ir.Value,
    request_count: ir.Value,
    output: ir.Value,
) -> None:
    vectors = VectorBuilder(builder)
    pooled = vectors.allocate_vectors(CHANNEL_COUNT // LANE_COUNT)
    with vectors.emit_loop(request_count) as request_index:
        activation = vectors.offset_pointer(activations, request_index, ACTIVATION_SIZE_BYTES)
        with vectors.emit_loop(CHANNEL_COUNT) as channel:
            channel_sum = vectors.sum_lanes(vectors.load_int8_vector(activation, channel))
            vectors.store_value(
                channel_sum, vectors.offset_pointer(pooled, channel, WORD_SIZE_BYTES)
            )
        logits = vectors.offset_pointer(
            output, builder.mul(request_index, label_count), WORD_SIZE_BYTES
        )
        with vectors.emit_loop(label_count) as label_index:
            row = vectors.offset_pointer(head, label_index, HEAD_ROW_SIZE_BYTES)
            total = VECTOR(0)
            for index in range(CHANNEL_COUNT // LANE_COUNT):
                operands = vectors.load_vector(pooled, index), vectors.load_int8_vector(row, index)
                total = builder.add(total, builder.mul(*operands))
            bias = vectors.load_value(vectors.offset_pointer(row, CHANNEL_COUNT, 1), INT32)
            logit = builder.add(vectors.sum_lanes(total), bias)
            address = vectors.offset_pointer(logits, label_index, WORD_SIZE_BYTES)
            vectors.store_value(builder.bswap(logit), address)


def run_head(head: bytes, activations: bytearray, output: bytearray) -> None:
    """Write one big-endian int32 per request and label to `output`."""
    label_count = len(head) // HEAD_ROW_SIZE_BYTES
    request_count = len(activations) // ACTIVATION_SIZE_BYTES
    compute_logits(head, label_count, activations, request_count, output)


@cache
def compile_head_kernel() -> Callable[[bytes, bytearray, bytearray], None]:
    return compile_kernel(run_head, INPUT_BUFFER, INPUT_BUFFER, OUTPUT_BUFFER)
