"""The subroutines that write an encoder's int16 state, as `transformer.arithmetic` defines it."""

from typing import Final, NamedTuple

from llvmlite import ir

from venire.model.kernels.backends import Backend
from venire.model.kernels.matrices import HALF_VECTOR
from venire.model.kernels.vectors import (
    INT8,
    INT16,
    INT32,
    INT64,
    LANE_COUNT,
    SHORT_LANE_COUNT,
    VECTOR,
)
from venire.model.transformer import architecture as constants
from venire.model.transformer.architecture import FRACTION_BITS, GAIN_BITS, MAX_UPDATE, MAX_VALUE

_DOUBLE: Final = ir.DoubleType()
_LONG_VECTOR: Final = ir.VectorType(INT64, LANE_COUNT // 2)
# The passes over this many rows follow each other while the rows are in the L1 cache.
CHUNK_ROW_COUNT: Final = 4


class Normalization(NamedTuple):
    """The arguments of LayerNorm, for at most CHUNK_ROW_COUNT tokens."""

    # They are int32, and are overwritten.
    values: ir.Value
    token_count: ir.Value
    width: ir.Value
    channel_count: ir.Value
    # The int32 gains, then the biases.
    affine: ir.Value
    state: ir.Value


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
            _broadcast_twice(backend, builder.zext(backend.load_value(address, value_type), INT32))
            for address, value_type in (
                (trailer, INT16),
                (backend.offset_pointer(trailer, 1, 2), INT8),
            )
        )
        with backend.emit_loop(backend.count_groups(width, SHORT_LANE_COUNT)) as index:
            codes = backend.load_vector(row, index, ir.VectorType(INT8, SHORT_LANE_COUNT))
            products = builder.mul(
                builder.sub(builder.zext(codes, scales.type), zero_points), scales
            )
            values = backend.saturate_int16(
                backend.shift_rounded(products, constants.LEVEL_BITS), MAX_VALUE
            )
            backend.store_vector(values, backend.select_row(state, token, width, 2), index)


def normalize_tokens(backend: Backend, *arguments: ir.Value) -> None:
    _emit_normalization(backend, Normalization(*arguments), None)


def normalize_updates(backend: Backend, residual_gains: ir.Value, *arguments: ir.Value) -> None:
    """The `values` are updates, to which the former `state` is added first."""
    _emit_normalization(backend, Normalization(*arguments), residual_gains)


def _emit_normalization(
    backend: Backend, rows: Normalization, residual_gains: ir.Value | None
) -> None:
    """With a loop of their own, the divisions and square roots of consecutive rows overlap."""
    builder, width = backend.builder, rows.width
    sums, squares, factors = (backend.allocate_vectors(CHUNK_ROW_COUNT) for _ in range(3))
    with backend.emit_loop(rows.token_count) as token:
        row = backend.select_row(rows.values, token, width, 4)
        state = backend.select_row(rows.state, token, width, 2)
        row_sums = backend.allocate_variable(VECTOR(None))
        row_squares = backend.allocate_variable(_LONG_VECTOR(None))
        with backend.emit_loop(backend.count_groups(width, LANE_COUNT)) as index:
            vector = backend.stream_vector(row, index, VECTOR)
            if residual_gains is not None:
                values = backend.resize_lanes(
                    backend.stream_vector(state, index, HALF_VECTOR), INT32
                )
                products = builder.mul(values, backend.load_vector(residual_gains, index))
                updates = backend.clamp_vector(vector, -MAX_UPDATE, MAX_UPDATE)
                vector = builder.add(updates, backend.shift_right(products, FRACTION_BITS))
                backend.store_vector(vector, row, index)
            backend.update_variable(row_sums, "add", vector)
            builder.store(backend.add_squares(builder.load(row_squares), vector), row_squares)
        backend.store_vector(builder.load(row_sums), sums, token)
        backend.store_vector(builder.load(row_squares), squares, token)

    with backend.emit_loop(rows.token_count) as token:
        total = backend.sum_lanes(backend.load_vector(sums, token))
        square_sum = backend.sum_lanes(backend.load_vector(squares, token, _LONG_VECTOR))
        row = backend.select_row(rows.values, token, width, 4)
        mean, norm = _center_row(backend, rows, row, total, square_sum)
        reciprocal = builder.udiv(INT32(1 << 2 * FRACTION_BITS), norm)
        # The terms may overflow, but `(value - mean) * reciprocal` does not.
        offset = builder.sub(INT32(1 << FRACTION_BITS - 1), builder.mul(mean, reciprocal))
        for index, value in enumerate((reciprocal, offset)):
            address = backend.offset_pointer(factors, token)
            backend.store_value(value, backend.offset_pointer(address, index, 4))

    biases = backend.offset_pointer(rows.affine, width, 4)
    with backend.emit_loop(rows.token_count) as token:
        row = backend.select_row(rows.values, token, width, 4)
        address = backend.offset_pointer(factors, token)
        reciprocals, offsets = (
            _broadcast_twice(
                backend, backend.load_value(backend.offset_pointer(address, index, 4), INT32)
            )
            for index in range(2)
        )
        with backend.emit_loop(backend.count_groups(width, SHORT_LANE_COUNT)) as index:
            vector, gains, bias = (
                backend.load_vector(item, index, reciprocals.type)
                for item in (row, rows.affine, biases)
            )
            products = builder.add(builder.mul(vector, reciprocals), offsets)
            products = builder.mul(backend.shift_right(products, FRACTION_BITS), gains)
            vector = backend.shift_rounded(builder.add(products, bias), GAIN_BITS)
            state = backend.select_row(rows.state, token, width, 2)
            backend.store_vector(backend.saturate_int16(vector, MAX_VALUE), state, index)


def _center_row(
    backend: Backend, rows: Normalization, row: ir.Value, total: ir.Value, square_sum: ir.Value
) -> tuple[ir.Value, ir.Value]:
    """Return the mean and the norm of the centered values. The padding channels become the mean."""
    builder, divisor = backend.builder, backend.builder.trunc(rows.channel_count, INT32)
    # `sdiv` rounds toward zero, so a negative remainder lowers the quotient by 1.
    correction = backend.shift_right(builder.srem(total, divisor), 31)
    mean = builder.add(builder.sdiv(total, divisor), correction)
    wide_mean = builder.sext(mean, INT64)
    linear = builder.sub(
        builder.mul(rows.width, wide_mean), builder.shl(builder.sext(total, INT64), INT64(1))
    )
    radicand = backend.allocate_variable(builder.add(square_sum, builder.mul(linear, wide_mean)))
    with backend.emit_loop(builder.sub(rows.width, rows.channel_count)) as index:
        address = backend.offset_pointer(row, builder.add(rows.channel_count, index), 4)
        excess = builder.sub(builder.sext(backend.load_value(address, INT32), INT64), wide_mean)
        builder.store(builder.sub(builder.load(radicand), builder.mul(excess, excess)), radicand)
        backend.store_value(mean, address)
    root = _compute_square_root(backend, builder.load(radicand))
    return mean, builder.add(builder.trunc(root, INT32), INT32(1))


def _broadcast_twice(backend: Backend, value: ir.Value) -> ir.Value:
    """Return as many int32 lanes as a vector of int16 has."""
    return backend.concatenate_vectors([backend.broadcast_value(value)] * 2)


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
