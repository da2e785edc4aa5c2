"""An encoder's matrix product, and the packing of its right operand. Lanes are output channels.

A packed matrix is a sequence of panels, each `panel_vector_count` vectors wide. A panel has three
header rows (column sums, multipliers, biases), then one row of int8 weights per group of inputs.
A back end with int16 operands widens them as it loads them, which halves a segment's size.
The left operand has one row per token, with two int32 parameters: a scale, and the offset that
turns its stored operands into levels.
"""

from typing import Final, NamedTuple

import numpy as np
from llvmlite import ir

from venire.model.kernels.backends import Backend
from venire.model.kernels.layout import pack_tiles
from venire.model.kernels.vectors import (
    INT16,
    INT32,
    INT64,
    LANE_COUNT,
    SHORT_LANE_COUNT,
    SHORT_VECTOR,
    VECTOR,
    VECTOR_SIZE_BYTES,
    WORD_SIZE_BYTES,
)
from venire.model.tensors import Tensor
from venire.model.transformer.architecture import CONTEXT_BITS, MAX_VALUE, PRODUCT_SHIFT

HEADER_ROW_COUNT: Final = 3
ROW_PARAMETERS_SIZE_BYTES: Final = 2 * WORD_SIZE_BYTES
# Every buffer has an even number of rows. The results of a padding row are never used.
REMAINDER_ROW_COUNT: Final = 2
HALF_VECTOR: Final = ir.VectorType(INT16, LANE_COUNT)


def pack_matrix(
    matrix: Tensor, multipliers: Tensor, bias: Tensor, backend: type[Backend]
) -> Tensor:
    headers = [matrix.sum(axis=0, dtype=np.int32), multipliers.astype(np.int32), bias]
    return pack_tiles(
        matrix[None],
        np.stack(headers)[None],
        group_size=backend.group_size,
        tile_size=backend.panel_vector_count * LANE_COUNT,
        weight_size_bytes=1,
    )


class Product(NamedTuple):
    """The arguments of a matrix product. Strides count elements."""

    operands: ir.Value
    operand_stride: ir.Value
    row_parameters: ir.Value
    row_count: ir.Value
    matrix: ir.Value
    input_count: ir.Value
    output_count: ir.Value
    outputs: ir.Value
    output_stride: ir.Value


def multiply_to_int16(backend: Backend, *arguments: ir.Value) -> None:
    _emit_product(backend, Product(*arguments), INT16)


def multiply_to_int32(backend: Backend, *arguments: ir.Value) -> None:
    _emit_product(backend, Product(*arguments), INT32)


def _emit_product(backend: Backend, product: Product, output_type: ir.Type) -> None:
    builder, width = backend.builder, backend.tile_panel_count
    panel_count = backend.count_groups(
        product.output_count, backend.panel_vector_count * LANE_COUNT
    )
    full_count = builder.udiv(panel_count, INT64(width))
    with backend.emit_loop(full_count) as index:
        _emit_panels(backend, product, output_type, builder.mul(index, INT64(width)), width)
    if width > 1:
        start = builder.mul(full_count, INT64(width))
        with backend.emit_loop(builder.sub(panel_count, start)) as index:
            _emit_panels(backend, product, output_type, builder.add(start, index), 1)


def _emit_panels(
    backend: Backend, product: Product, output_type: ir.Type, first_index: ir.Value, count: int
) -> None:
    """Multiply all rows by `count` consecutive panels."""
    builder, tile_row_count = backend.builder, INT64(backend.tile_row_count)
    full_count = builder.udiv(product.row_count, tile_row_count)
    full_row_count = builder.mul(full_count, tile_row_count)
    remainder = builder.sub(product.row_count, full_row_count)
    remainder_count = backend.count_groups(remainder, REMAINDER_ROW_COUNT)
    # The tiles of these panels together prefetch the next `count` panels, at an even rate.
    prefetch_stride = builder.udiv(
        INT64(count * _count_group_bytes(backend)), builder.add(full_count, INT64(1))
    )
    prefetch_stride = builder.add(prefetch_stride, INT64(2))
    group_count = _count_input_groups(backend, product.input_count)
    *panels, next_panel = (
        _locate_panel(backend, product.matrix, group_count, builder.add(first_index, INT64(index)))
        for index in range(count + 1)
    )
    cursor, unroll_count = backend.allocate_variable(next_panel), backend.unroll_count
    for start, tile_count, row_count in (
        (INT64(0), full_count, backend.tile_row_count),
        (full_row_count, remainder_count, REMAINDER_ROW_COUNT),
    ):
        with backend.emit_loop(tile_count) as tile_index:
            first_row = builder.add(start, builder.mul(tile_index, INT64(row_count)))
            tile = _Tile(backend, product, panels, first_row, row_count)
            with backend.emit_loop(builder.udiv(group_count, INT64(unroll_count))) as index:
                address = backend.offset_pointer(
                    builder.load(cursor), prefetch_stride, unroll_count
                )
                builder.store(address, cursor)
                for line_index in range(max(unroll_count // 2, 1)):
                    backend.prefetch_line(backend.offset_pointer(address, line_index))
                first_group = builder.mul(index, INT64(unroll_count))
                for offset in range(unroll_count):
                    tile.accumulate_group(builder.add(first_group, INT64(offset)))
            column = builder.mul(first_index, INT64(backend.panel_vector_count))
            tile.store_outputs(column, output_type)


class _Tile:
    """The accumulators of `row_count` rows and of consecutive `panels`."""

    def __init__(
        self,
        backend: Backend,
        product: Product,
        panels: list[ir.Value],
        first_row: ir.Value,
        row_count: int,
    ) -> None:
        self._backend, self._product, self._panels = backend, product, panels
        builder = backend.builder
        self._rows = [builder.add(first_row, INT64(index)) for index in range(row_count)]
        self._totals = [
            [
                backend.allocate_variable(builder.mul(self._load_parameter(row, 1), sums))
                for sums in self._load_header(0)
            ]
            for row in self._rows
        ]

    def accumulate_group(self, group_index: ir.Value) -> None:
        backend, builder, product = self._backend, self._backend.builder, self._product
        weights = [
            backend.load_weights(_locate_group(backend, panel, group_index), index)
            for panel in self._panels
            for index in range(backend.panel_vector_count)
        ]
        operand_size_bytes = WORD_SIZE_BYTES // backend.group_size
        for row, totals in zip(self._rows, self._totals, strict=True):
            words = backend.select_row(
                product.operands, row, product.operand_stride, operand_size_bytes
            )
            operands = backend.broadcast_word(words, group_index)
            for total, vector in zip(totals, weights, strict=True):
                builder.store(backend.accumulate_dot(builder.load(total), operands, vector), total)

    def store_outputs(self, column: ir.Value, output_type: ir.Type) -> None:
        backend, builder, product = self._backend, self._backend.builder, self._product
        size_bytes, count = output_type.width // 8, backend.panel_vector_count
        outputs = backend.offset_pointer(product.outputs, column, LANE_COUNT * size_bytes)
        multipliers, biases = self._load_header(1), self._load_header(2)
        for row, totals in zip(self._rows, self._totals, strict=True):
            vectors = []
            for total, multiplier, bias in zip(totals, multipliers, biases, strict=True):
                factors = (
                    builder.shl(builder.load(total), VECTOR(32 - PRODUCT_SHIFT)),
                    builder.mul(self._load_parameter(row, 0), multiplier),
                )
                vectors.append(builder.add(backend.multiply_high(*factors), bias))
            address = backend.select_row(outputs, row, product.output_stride, size_bytes)
            for index in range(len(self._panels)):
                result = backend.concatenate_vectors(vectors[index * count : (index + 1) * count])
                if output_type == INT16:
                    result = backend.saturate_int16(result, MAX_VALUE)
                backend.store_vector(result, address, index)

    def _load_header(self, header_index: int) -> list[ir.Value]:
        count = self._backend.panel_vector_count
        return [
            self._backend.load_vector(panel, header_index * count + index)
            for panel in self._panels
            for index in range(count)
        ]

    def _load_parameter(self, row: ir.Value, parameter_index: int) -> ir.Value:
        backend = self._backend
        words = backend.offset_pointer(self._product.row_parameters, row, ROW_PARAMETERS_SIZE_BYTES)
        return backend.broadcast_word(words, parameter_index)


def pack_keys(
    backend: Backend,
    levels: ir.Value,
    stride: ir.Value,
    token_count: ir.Value,
    head_width: ir.Value,
    head_gain: ir.Value,
    matrix: ir.Value,
) -> None:
    """Pack one head's int16 `levels` as [channel, token]. `head_gain` points to a uint16."""
    builder = backend.builder
    gain = builder.zext(backend.load_value(backend.offset_pointer(head_gain, 0), INT16), INT32)
    group_count = backend.count_groups(head_width, backend.group_size)
    word_count = SHORT_LANE_COUNT // backend.group_size
    column_count = builder.mul(backend.count_groups(token_count, SHORT_LANE_COUNT), INT64(2))
    with backend.emit_loop(column_count) as column_index:
        column = _ColumnWriter(backend, matrix, group_count, column_index)
        rows = _select_tokens(backend, levels, stride, token_count, column_index, LANE_COUNT)
        with backend.emit_loop(backend.count_groups(head_width, SHORT_LANE_COUNT)) as vector_index:
            words = [
                backend.narrow_levels(backend.load_vector(row, vector_index, SHORT_VECTOR))
                for row in rows
            ]
            first_group = builder.mul(vector_index, INT64(word_count))
            for index, vector in enumerate(_transpose_words(backend, words)):
                column.store_group(vector, builder.add(first_group, INT64(index)))
        column.store_header(backend.broadcast_value(gain), VECTOR(0))


def pack_values(
    backend: Backend,
    levels: ir.Value,
    stride: ir.Value,
    token_count: ir.Value,
    head_width: ir.Value,
    scales: ir.Value,
    centers: ir.Value,
    matrix: ir.Value,
) -> None:
    """Pack one head's int16 `levels` as [token, channel]."""
    builder, group_size = backend.builder, backend.group_size
    bit_count = 32 // group_size
    group_count = _count_input_groups(backend, token_count)
    with backend.emit_loop(backend.count_groups(head_width, LANE_COUNT)) as column_index:

        def load_channels(row: ir.Value) -> ir.Value:
            return backend.resize_lanes(backend.load_vector(row, column_index, HALF_VECTOR), INT32)

        column = _ColumnWriter(backend, matrix, group_count, column_index)
        with backend.emit_loop(group_count) as group_index:
            rows = _select_tokens(backend, levels, stride, token_count, group_index, group_size)
            words = VECTOR(0)
            for index, row in enumerate(rows):
                bits = builder.and_(load_channels(row), VECTOR((1 << bit_count) - 1))
                words = builder.or_(words, builder.shl(bits, VECTOR(index * bit_count)))
            column.store_group(words, group_index)
        bias = builder.shl(load_channels(centers), VECTOR(CONTEXT_BITS))
        column.store_header(load_channels(scales), bias)


class _ColumnWriter:
    """Writes the 16 columns of a packed matrix from `16 * column_index` on."""

    def __init__(
        self, backend: Backend, matrix: ir.Value, group_count: ir.Value, column_index: ir.Value
    ) -> None:
        builder, count = backend.builder, INT64(backend.panel_vector_count)
        self._backend = backend
        self._panel = _locate_panel(backend, matrix, group_count, builder.udiv(column_index, count))
        self._vector_index = builder.urem(column_index, count)
        self._sums = backend.allocate_variable(VECTOR(0))

    def store_group(self, words: ir.Value, group_index: ir.Value) -> None:
        backend, builder = self._backend, self._backend.builder
        group = _locate_group(backend, self._panel, group_index)
        backend.store_weights(words, group, self._vector_index)
        ones = VECTOR(sum(1 << shift for shift in range(0, 32, 32 // backend.group_size)))
        builder.store(backend.accumulate_dot(builder.load(self._sums), ones, words), self._sums)

    def store_header(self, multipliers: ir.Value, bias: ir.Value) -> None:
        backend = self._backend
        column = backend.offset_pointer(self._panel, self._vector_index)
        for index, vector in enumerate([backend.builder.load(self._sums), multipliers, bias]):
            backend.store_vector(vector, column, index * backend.panel_vector_count)


def _count_input_groups(backend: Backend, input_count: ir.Value) -> ir.Value:
    """Round up to whole unrolled iterations. Only attention has padding, whose levels are 0."""
    iteration_count = backend.count_groups(input_count, backend.group_size * backend.unroll_count)
    return backend.builder.mul(iteration_count, INT64(backend.unroll_count))


def _count_group_bytes(backend: Backend) -> int:
    """Return the bytes of a panel's weights for one group of inputs."""
    return backend.panel_vector_count * LANE_COUNT * backend.group_size


def _locate_panel(
    backend: Backend, matrix: ir.Value, group_count: ir.Value, panel_index: ir.Value
) -> ir.Value:
    size_bytes = _compute_group_offset(backend, group_count)
    return backend.select_row(matrix, panel_index, size_bytes, 1)


def _locate_group(backend: Backend, panel: ir.Value, group_index: ir.Value) -> ir.Value:
    return backend.offset_pointer(panel, _compute_group_offset(backend, group_index), 1)


def _compute_group_offset(backend: Backend, group_index: ir.Value) -> ir.Value:
    header_size = INT64(HEADER_ROW_COUNT * backend.panel_vector_count * VECTOR_SIZE_BYTES)
    builder = backend.builder
    return builder.add(builder.mul(group_index, INT64(_count_group_bytes(backend))), header_size)


def _select_tokens(
    backend: Backend,
    levels: ir.Value,
    stride: ir.Value,
    token_count: ir.Value,
    group_index: ir.Value,
    group_size: int,
) -> list[ir.Value]:
    """Return the rows of a group of tokens. The last token also serves as the padding."""
    builder = backend.builder
    last_token = builder.sub(token_count, INT64(1))
    rows = []
    for offset in range(group_size):
        token = builder.add(builder.mul(group_index, INT64(group_size)), INT64(offset))
        token = backend.call_intrinsic("llvm.umin.i64", INT64, token, last_token)
        rows.append(backend.select_row(levels, token, stride, 2))
    return rows


def _transpose_words(backend: Backend, rows: list[ir.Value]) -> list[ir.Value]:
    """Return one vector for each column of 16 `rows` of words."""
    step = LANE_COUNT // rows[0].type.count
    vectors = [
        backend.concatenate_vectors(rows[start : start + step])
        for start in range(0, LANE_COUNT, step)
    ]
    order = [lane + offset for lane in range(LANE_COUNT) for offset in (0, LANE_COUNT)]
    # Each perfect shuffle moves the highest bit of a word's index to the lowest position.
    for _ in range(LANE_COUNT.bit_length() - 1):
        vectors = [
            backend.shuffle_lanes(low, high, lanes)
            for low, high in zip(vectors, vectors[len(vectors) // 2 :], strict=False)
            for lanes in (order[:LANE_COUNT], order[LANE_COUNT:])
        ]
    return vectors
