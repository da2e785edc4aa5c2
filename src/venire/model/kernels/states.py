"""The subroutines that write an encoder's int16 state, as `transformer.arithmetic` defines it."""

from typing import Final

from llvmlite import ir

from venire.model.kernels.backends import Backend
from venire.model.kernels.matrices import HALF_VECTOR
from venire.model.kernels.vectors import INT8, INT16, INT32, INT64, LANE_COUNT, VECTOR
from venire.model.transformer import architecture as constants
from venire.model.transformer.architecture import FRACTION_BITS, GAIN_BITS, MAX_UPDATE, MAX_VALUE

_DOUBLE: Final = ir.DoubleType()


def scale_word(
    backend: Backend, word: ir.Value, multiplier: ir.Value, width: ir.Value, values: ir.Value
) -> None:
    """Write a token's int32 `values` from the int8 row `word`."""
    multipliers = backend.broadcast_value(backend.builder.trunc(multiplier, INT32))
    with backend.emit_loop(backend.count_groups(width, LANE_COUNT)) as index:
        products = backend.builder.mul(backend.load_int8_vector(word, index), multipliers)
        vector = backend.shift_right(products, constants.WORD_MULTIPLIER_BITS)
        backend.store_vector(vector, values, index)


def add_values(backend: Backend, addends: ir.Value, count: ir.Value, values: ir.Value) -> None:
    """Add `count` int16 `addends` to int32 `values`."""
    with backend.emit_loop(backend.count_groups(count, LANE_COUNT)) as index:
        vector = backend.resize_lanes(backend.load_vector(addends, index, HALF_VECTOR), INT32)
        vector = backend.builder.add(backend.load_vector(values, index), vector)
        backend.store_vector(vector, values, index)


def decode_state(
    backend: Backend, activation: ir.Value, token_count: ir.Value, width: ir.Value, state: ir.Value
) -> None:
    builder = backend.builder
    token_size = builder.add(width, INT64(constants.TOKEN_TRAILER_SIZE_BYTES))
    with backend.emit_loop(token_count) as token:
        row = backend.select_row(activation, token, token_size, 1)
        trailer = backend.offset_pointer(row, width, 1)
        scales, zero_points = (
            backend.broadcast_value(builder.zext(backend.load_value(address, value_type), INT32))
            for address, value_type in (
                (trailer, INT16),
                (backend.offset_pointer(trailer, 1, 2), INT8),
            )
        )
        with backend.emit_loop(backend.count_groups(width, LANE_COUNT)) as index:
            codes = backend.load_vector(row, index, ir.VectorType(INT8, LANE_COUNT))
            products = builder.mul(builder.sub(builder.zext(codes, VECTOR), zero_points), scales)
            values = backend.saturate_int16(
                backend.shift_rounded(products, constants.LEVEL_BITS), MAX_VALUE
            )
            backend.store_vector(values, backend.select_row(state, token, width, 2), index)


def add_residuals(
    backend: Backend,
    updates: ir.Value,
    token_count: ir.Value,
    width: ir.Value,
    gains: ir.Value,
    state: ir.Value,
) -> None:
    builder = backend.builder
    with backend.emit_loop(token_count) as token:
        row = backend.select_row(updates, token, width, 4)
        with backend.emit_loop(backend.count_groups(width, LANE_COUNT)) as index:
            values = backend.load_vector(
                backend.select_row(state, token, width, 2), index, HALF_VECTOR
            )
            products = builder.mul(
                backend.resize_lanes(values, INT32), backend.load_vector(gains, index)
            )
            vector = backend.clamp_vector(backend.load_vector(row, index), -MAX_UPDATE, MAX_UPDATE)
            backend.store_vector(
                builder.add(vector, backend.shift_right(products, FRACTION_BITS)), row, index
            )


def normalize_tokens(
    backend: Backend,
    values: ir.Value,
    token_count: ir.Value,
    width: ir.Value,
    channel_count: ir.Value,
    affine: ir.Value,
    state: ir.Value,
) -> None:
    """`values` is int32 and is overwritten. `affine` is the int32 gains, then the biases."""
    builder = backend.builder
    vector_count = backend.count_groups(width, LANE_COUNT)
    biases = backend.offset_pointer(affine, width, 4)
    divisor = builder.trunc(channel_count, INT32)
    with backend.emit_loop(token_count) as token:
        row = backend.select_row(values, token, width, 4)
        sums = backend.allocate_variable(VECTOR(None))
        with backend.emit_loop(vector_count) as index:
            backend.update_variable(sums, "add", backend.load_vector(row, index))
        total = backend.sum_lanes(builder.load(sums))
        # `sdiv` rounds toward zero, so a negative remainder lowers the quotient by 1.
        correction = backend.shift_right(builder.srem(total, divisor), 31)
        means = backend.broadcast_value(builder.add(builder.sdiv(total, divisor), correction))

        squares = backend.allocate_variable(ir.VectorType(INT64, LANE_COUNT)(None))
        with backend.emit_loop(vector_count) as index:
            centered = builder.sub(backend.load_vector(row, index), means)
            centered = backend.mask_lanes(centered, index, channel_count)
            backend.store_vector(centered, row, index)
            wide = backend.resize_lanes(centered, INT64)
            backend.update_variable(squares, "add", builder.mul(wide, wide))
        root = _compute_square_root(backend, backend.sum_lanes(builder.load(squares)))
        norm = builder.add(builder.trunc(root, INT32), INT32(1))
        reciprocals = backend.broadcast_value(builder.udiv(INT32(1 << 2 * FRACTION_BITS), norm))

        with backend.emit_loop(vector_count) as index:
            products = builder.mul(backend.load_vector(row, index), reciprocals)
            units = backend.shift_rounded(products, FRACTION_BITS)
            products = builder.mul(units, backend.load_vector(affine, index))
            vector = builder.add(products, backend.load_vector(biases, index))
            vector = backend.saturate_int16(backend.shift_rounded(vector, GAIN_BITS), MAX_VALUE)
            backend.store_vector(vector, backend.select_row(state, token, width, 2), index)


def _compute_square_root(backend: Backend, radicand: ir.Value) -> ir.Value:
    """Return the exact integer root of an int64 of at most 2**54: 1,024 squares of 22 bits.

    The root of a double is only the estimate, which is within 1 in every rounding mode.
    """
    builder = backend.builder
    estimate = backend.call_intrinsic("llvm.sqrt.f64", _DOUBLE, builder.sitofp(radicand, _DOUBLE))
    root = builder.add(builder.fptosi(estimate, INT64), INT64(1))
    for _ in range(2):
        is_too_large = builder.icmp_signed(">", builder.mul(root, root), radicand)
        root = builder.sub(root, builder.zext(is_too_large, INT64))
    return root
