"""The subroutines that turn an encoder's int16 values into the operands of a matrix product.

Each computes the like-named functions of `transformer.arithmetic`. Strides count elements.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple

from llvmlite import ir

from venire.model.kernels.backends import Backend
from venire.model.kernels.matrices import ROW_PARAMETERS_SIZE_BYTES
from venire.model.kernels.vectors import (
    INT8,
    INT16,
    INT32,
    INT64,
    SHORT_LANE_COUNT,
    SHORT_VECTOR,
    VECTOR,
    VECTOR_SIZE_BYTES,
    WORD_SIZE_BYTES,
)
from venire.model.transformer import architecture as constants
from venire.model.transformer.architecture import MAX_FRACTION, MAX_VALUE


class Rows(NamedTuple):
    """The source and the destination of a quantization. The operands' rows are contiguous."""

    values: ir.Value
    stride: ir.Value
    row_count: ir.Value
    width: ir.Value
    operands: ir.Value
    row_parameters: ir.Value


def quantize_rows(backend: Backend, *arguments: ir.Value) -> None:
    _emit_quantization(backend, Rows(*arguments), None)


def quantize_scaled_rows(backend: Backend, gains: ir.Value, *arguments: ir.Value) -> None:
    def scale_vector(vector: ir.Value, index: ir.Value) -> ir.Value:
        return backend.multiply_fractions(vector, backend.load_vector(gains, index, SHORT_VECTOR))

    _emit_quantization(backend, Rows(*arguments), scale_vector)


def apply_gelu(backend: Backend, shift: ir.Value, *arguments: ir.Value) -> None:
    _emit_quantization(backend, Rows(*arguments), _create_gelu(backend, shift))


def apply_rotated_gelu(backend: Backend, shift: ir.Value, *arguments: ir.Value) -> None:
    builder, rows, size = backend.builder, Rows(*arguments), constants.ROTATION_SIZE
    transform_vector = _create_gelu(backend, shift)
    with backend.emit_loop(rows.row_count) as row_index:
        row = backend.select_row(rows.values, row_index, rows.stride, 2)
        with backend.emit_loop(backend.count_groups(rows.width, SHORT_LANE_COUNT)) as index:
            vector = transform_vector(backend.stream_vector(row, index, SHORT_VECTOR), index)
            backend.store_vector(vector, row, index)
        with backend.emit_loop(builder.udiv(rows.width, INT64(size * SHORT_LANE_COUNT))) as index:
            group = backend.offset_pointer(row, index, size * VECTOR_SIZE_BYTES)
            vectors = [backend.load_vector(group, item, SHORT_VECTOR) for item in range(size)]
            for bit in (1 << bit_index for bit_index in range(size.bit_length() - 1)):
                vectors = [
                    backend.call_generic(
                        "ssub.sat" if item & bit else "sadd.sat",
                        vectors[item & ~bit],
                        vectors[item | bit],
                    )
                    for item in range(size)
                ]
            for item, vector in enumerate(vectors):
                backend.store_vector(
                    backend.clamp_vector(vector, -MAX_VALUE, MAX_VALUE), group, item
                )
    _emit_quantization(backend, rows, None)


def add_position_bias(
    backend: Backend,
    bias: ir.Value,
    token_count: ir.Value,
    scores: ir.Value,
    width: ir.Value,
    row_count: ir.Value,
) -> None:
    """`bias` points to the distance 0. The scores beyond `token_count` become the lowest value."""
    builder, lowest = backend.builder, SHORT_VECTOR(-MAX_VALUE)
    with backend.emit_loop(row_count) as row_index:
        row = backend.select_row(scores, row_index, width, 2)
        row_bias = backend.offset_pointer(bias, builder.neg(row_index), 2)
        with backend.emit_loop(backend.count_groups(width, SHORT_LANE_COUNT)) as index:
            addends = (backend.load_vector(item, index, SHORT_VECTOR) for item in (row, row_bias))
            sums = backend.clamp_vector(
                backend.call_generic("sadd.sat", *addends), -MAX_VALUE, MAX_VALUE
            )
            masked = backend.mask_lanes(builder.sub(sums, lowest), index, token_count)
            backend.store_vector(builder.add(masked, lowest), row, index)


def apply_softmax(backend: Backend, token_count: ir.Value, *arguments: ir.Value) -> None:
    _emit_softmax(backend, token_count, Rows(*arguments), version=1)


def apply_exact_softmax(backend: Backend, token_count: ir.Value, *arguments: ir.Value) -> None:
    _emit_softmax(backend, token_count, Rows(*arguments), version=2)


def quantize_columns(backend: Backend, *arguments: ir.Value) -> None:
    _emit_column_quantization(backend, *arguments, centers_on_mean=False)


def quantize_around_means(backend: Backend, *arguments: ir.Value) -> None:
    _emit_column_quantization(backend, *arguments, centers_on_mean=True)


def encode_state(
    backend: Backend, state: ir.Value, token_count: ir.Value, width: ir.Value, activation: ir.Value
) -> None:
    builder = backend.builder
    token_size = builder.add(width, INT64(constants.TOKEN_TRAILER_SIZE_BYTES))
    with backend.emit_loop(token_count) as token:
        row = backend.select_row(state, token, width, 2)
        codes = backend.select_row(activation, token, token_size, 1)
        reciprocal, scale, lowest_level = _measure_row(backend, row, width, None)
        reciprocals, offsets = (
            backend.broadcast_value(builder.trunc(value, INT16))
            for value in (reciprocal, lowest_level)
        )
        with backend.emit_loop(backend.count_groups(width, SHORT_LANE_COUNT)) as index:
            levels = backend.multiply_fractions(
                backend.load_vector(row, index, SHORT_VECTOR), reciprocals
            )
            backend.store_int8_vector(builder.sub(levels, offsets), codes, index)
        trailer = builder.trunc(scale, INT16), builder.trunc(builder.neg(lowest_level), INT8)
        _store_pair(backend, backend.offset_pointer(codes, width, 1), *trailer)


def _emit_softmax(backend: Backend, token_count: ir.Value, rows: Rows, *, version: int) -> None:
    """The scores beyond `token_count` must not exceed the largest other score of their row."""
    builder, exponential = backend.builder, constants.EXPONENTIALS[version]
    shift = exponential.argument_shift
    vector_count = backend.count_groups(rows.width, SHORT_LANE_COUNT)
    offset = 128 - backend.zero_point
    with backend.emit_loop(rows.row_count) as row_index:
        row = backend.select_row(rows.values, row_index, rows.stride, 2)
        maxima = backend.allocate_variable(SHORT_VECTOR(-MAX_VALUE))
        with backend.emit_loop(vector_count) as index:
            backend.update_variable(maxima, "smax", backend.load_vector(row, index, SHORT_VECTOR))
        maximum = backend.call_generic("vector.reduce.smax", builder.load(maxima))
        backend.store_value(maximum, _locate_parameters(backend, rows, row_index))
    with backend.emit_loop(rows.row_count) as row_index:
        row = backend.select_row(rows.values, row_index, rows.stride, 2)
        parameters = _locate_parameters(backend, rows, row_index)
        largest = backend.broadcast_value(backend.load_value(parameters, INT16))
        sums = backend.allocate_variable((SHORT_VECTOR if version == 1 else VECTOR)(None))
        with backend.emit_loop(vector_count) as index:
            scores = backend.load_vector(row, index, SHORT_VECTOR)
            distances = backend.call_generic(
                "umin", builder.sub(largest, scores), MAX_FRACTION >> shift
            )
            powers = _evaluate_power(
                backend, builder.shl(distances, SHORT_VECTOR(shift)), *exponential
            )
            powers = backend.mask_lanes(powers, index, token_count)
            levels = backend.multiply_fractions(
                powers, SHORT_VECTOR(constants.MAX_ATTENTION_WEIGHT)
            )
            backend.update_variable(
                sums, "add", levels if version == 1 else _add_pairs(backend, powers)
            )
            _store_operands(
                backend, rows, row_index, index, builder.sub(levels, SHORT_VECTOR(offset))
            )
        total = backend.sum_lanes(backend.resize_lanes(builder.load(sums), INT32))
        numerator = (
            constants.SOFTMAX_NUMERATOR if version == 1 else constants.EXACT_SOFTMAX_NUMERATOR
        )
        scale = backend.divide_rounded(numerator, total)
        _store_pair(backend, parameters, scale, INT32(offset))


def _emit_column_quantization(
    backend: Backend,
    values: ir.Value,
    stride: ir.Value,
    row_count: ir.Value,
    width: ir.Value,
    scales: ir.Value,
    centers: ir.Value,
    *,
    centers_on_mean: bool,
) -> None:
    """Replace `values` with their levels, and write each column's int16 scale and center."""
    builder = backend.builder
    with backend.emit_loop(backend.count_groups(width, SHORT_LANE_COUNT)) as index:
        column = backend.offset_pointer(values, index)
        minima = backend.allocate_variable(SHORT_VECTOR(MAX_VALUE))
        maxima = backend.allocate_variable(SHORT_VECTOR(-MAX_VALUE))
        sums = backend.allocate_variable(ir.VectorType(INT32, SHORT_LANE_COUNT)(None))
        with backend.emit_loop(row_count) as row_index:
            address = backend.select_row(column, row_index, stride, 2)
            backend.prefetch_line(backend.offset_pointer(address, 2))
            vector = backend.load_value(address, SHORT_VECTOR)
            backend.update_variable(minima, "smin", vector)
            backend.update_variable(maxima, "smax", vector)
            if centers_on_mean:
                backend.update_variable(sums, "add", backend.resize_lanes(vector, INT32))
        lowest, highest = builder.load(minima), builder.load(maxima)
        center = (
            _approximate_means(backend, builder.load(sums), row_count, lowest, highest)
            if centers_on_mean
            else builder.add(lowest, builder.lshr(builder.sub(highest, lowest), SHORT_VECTOR(1)))
        )
        backend.store_vector(center, centers, index)
        distances = builder.sub(highest, center), builder.sub(center, lowest)
        factors, column_scales = _compute_scales(backend, backend.call_generic("smax", *distances))
        backend.store_vector(column_scales, scales, index)
        with backend.emit_loop(row_count) as row_index:
            address = backend.select_row(column, row_index, stride, 2)
            vector = builder.sub(backend.load_value(address, SHORT_VECTOR), center)
            backend.store_value(backend.multiply_fractions(vector, factors), address)


def _emit_quantization(
    backend: Backend, rows: Rows, transform_vector: Callable[..., ir.Value] | None
) -> None:
    builder = backend.builder
    # With a loop of their own, the reductions and divisions of consecutive rows overlap.
    with backend.emit_loop(rows.row_count) as row_index:
        row = backend.select_row(rows.values, row_index, rows.stride, 2)
        reciprocal, _, lowest_level = _measure_row(backend, row, rows.width, transform_vector)
        offset = builder.add(lowest_level, INT32(128 - backend.zero_point))
        _store_pair(backend, _locate_parameters(backend, rows, row_index), reciprocal, offset)
    with backend.emit_loop(rows.row_count) as row_index:
        row = backend.select_row(rows.values, row_index, rows.stride, 2)
        parameters = _locate_parameters(backend, rows, row_index)
        reciprocals, offsets = (
            backend.broadcast_value(backend.load_value(address, INT16))
            for address in (parameters, backend.offset_pointer(parameters, 1, WORD_SIZE_BYTES))
        )
        scale = backend.divide_rounded(
            constants.SCALE_NUMERATOR, backend.load_value(parameters, INT32)
        )
        backend.store_value(scale, parameters)
        with backend.emit_loop(backend.count_groups(rows.width, SHORT_LANE_COUNT)) as index:
            levels = backend.multiply_fractions(
                backend.load_vector(row, index, SHORT_VECTOR), reciprocals
            )
            _store_operands(backend, rows, row_index, index, builder.sub(levels, offsets))


def _measure_row(
    backend: Backend,
    row: ir.Value,
    width: ir.Value,
    transform_vector: Callable[..., ir.Value] | None,
) -> tuple[ir.Value, ir.Value, ir.Value]:
    """Transform `row` in place, and return its reciprocal, scale and lowest level as int32."""
    builder = backend.builder
    extrema = {name: backend.allocate_variable(SHORT_VECTOR(None)) for name in ("smin", "smax")}
    with backend.emit_loop(backend.count_groups(width, SHORT_LANE_COUNT)) as index:
        load_vector = backend.stream_vector if transform_vector else backend.load_vector
        vector = load_vector(row, index, SHORT_VECTOR)
        if transform_vector:
            vector = transform_vector(vector, index)
            backend.store_vector(vector, row, index)
        for name, variable in extrema.items():
            backend.update_variable(variable, name, vector)
    minimum, maximum = (
        builder.sext(backend.call_generic(f"vector.reduce.{name}", builder.load(variable)), INT32)
        for name, variable in extrema.items()
    )
    half_range = builder.lshr(builder.add(builder.sub(maximum, minimum), INT32(1)), INT32(1))
    reciprocal, scale = _compute_scale(backend, half_range)
    lowest_level = backend.shift_rounded(builder.mul(minimum, reciprocal), constants.FRACTION_BITS)
    return reciprocal, scale, lowest_level


def _compute_scale(backend: Backend, half_range: ir.Value) -> tuple[ir.Value, ir.Value]:
    """Return the reciprocal and the scale."""
    divisor = backend.call_intrinsic(
        "llvm.smax.i32", INT32, half_range, INT32(constants.MIN_HALF_RANGE)
    )
    reciprocal = backend.builder.udiv(INT32(constants.RECIPROCAL_NUMERATOR), divisor)
    return reciprocal, backend.divide_rounded(constants.SCALE_NUMERATOR, reciprocal)


def _compute_scales(backend: Backend, half_ranges: ir.Value) -> tuple[ir.Value, ir.Value]:
    """Return the results of `_compute_scale` for int16 lanes."""
    builder, bit_count = backend.builder, MAX_FRACTION.bit_length()
    divisors = backend.call_generic("smax", half_ranges, constants.MIN_HALF_RANGE)
    divisors = backend.resize_lanes(divisors, INT32)
    reciprocals = backend.divide_lanes(constants.RECIPROCAL_NUMERATOR, divisors, bit_count)
    halves = backend.shift_right(reciprocals, 1)
    numerators = builder.add(halves, halves.type(constants.SCALE_NUMERATOR))
    scales = backend.divide_lanes(numerators, reciprocals, bit_count)
    return backend.resize_lanes(reciprocals, INT16), backend.resize_lanes(scales, INT16)


def _create_gelu(backend: Backend, shift: ir.Value) -> Callable[..., ir.Value]:
    builder = backend.builder
    shifts = backend.broadcast_value(builder.trunc(shift, INT16))
    limits = builder.lshr(SHORT_VECTOR(MAX_FRACTION), shifts)

    def transform_vector(vector: ir.Value, index: ir.Value) -> ir.Value:
        magnitudes = backend.call_generic("smin", backend.compute_magnitude(vector), limits)
        tails = _evaluate_power(
            backend,
            builder.shl(magnitudes, shifts),
            constants.GELU_COEFFICIENTS,
            constants.GELU_SQUARING_COUNT,
        )
        return builder.sub(
            backend.call_generic("smax", vector, 0), backend.multiply_fractions(magnitudes, tails)
        )

    return transform_vector


def _add_pairs(backend: Backend, vector: ir.Value) -> ir.Value:
    """Return the int32 sums of adjacent int16 lanes, which must not be negative."""
    words, builder = backend.cast_lanes(vector, INT32), backend.builder
    return builder.add(builder.and_(words, VECTOR(0xFFFF)), builder.lshr(words, VECTOR(16)))


def _approximate_means(
    backend: Backend, sums: ir.Value, row_count: ir.Value, minima: ir.Value, maxima: ir.Value
) -> ir.Value:
    """Return int16 means, moved to within MAX_VALUE of both extrema."""
    builder = backend.builder
    reciprocal = builder.udiv(INT32(1 << constants.FRACTION_BITS), builder.trunc(row_count, INT32))
    reciprocals = backend.concatenate_vectors([backend.broadcast_value(reciprocal)] * 2)
    products = backend.shift_right(builder.mul(sums, reciprocals), constants.FRACTION_BITS)
    lowest = backend.call_generic("ssub.sat", maxima, MAX_VALUE)
    means = backend.call_generic("smax", backend.resize_lanes(products, INT16), lowest)
    return backend.call_generic("smin", means, backend.call_generic("sadd.sat", minima, MAX_VALUE))


def _evaluate_power(
    backend: Backend, arguments: ir.Value, coefficients: Sequence[int], squaring_count: int
) -> ir.Value:
    result = SHORT_VECTOR(coefficients[0])
    for coefficient in coefficients[1:]:
        product = backend.multiply_fractions(result, arguments)
        result = backend.builder.add(product, SHORT_VECTOR(coefficient))
    for _ in range(squaring_count):
        result = backend.multiply_fractions(result, result)
    return result


def _locate_parameters(backend: Backend, rows: Rows, row_index: ir.Value) -> ir.Value:
    return backend.offset_pointer(rows.row_parameters, row_index, ROW_PARAMETERS_SIZE_BYTES)


def _store_pair(backend: Backend, address: ir.Value, first: ir.Value, second: ir.Value) -> None:
    backend.store_value(first, address)
    backend.store_value(second, backend.offset_pointer(address, 1, first.type.width // 8))


def _store_operands(
    backend: Backend, rows: Rows, row_index: ir.Value, index: ir.Value, operands: ir.Value
) -> None:
    row = backend.select_row(
        rows.operands, row_index, rows.width, WORD_SIZE_BYTES // backend.group_size
    )
    backend.store_vector(backend.narrow_levels(operands), row, index)
