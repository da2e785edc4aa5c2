"""Winograd's inner product, which replaces a dot product instruction by two additions.

Zen 5 has two vector pipes that cannot multiply, so that is faster there: journal/engine.md. For
hidden values `a` and `b` with the weights `x` and `y`, and the offset `k`:

    (a + y + k) * (b + x - k) = a * x + b * y + (a * (b - k) + k * b) + (y + k) * (x - k)

The third term is the same for all output channels, and the bias cancels the fourth. A hidden value
has 7 bits, so the factors fit an unsigned and a signed byte if no weight's magnitude exceeds `k`.
"""

from collections.abc import Iterable
from typing import Final

import numpy as np
from llvmlite import ir

from venire.model.kernels.backends import Avx512VnniBackend, Backend, Row, Vectors
from venire.model.kernels.target import detect_target_name
from venire.model.kernels.vectors import INT8, INT32, VECTOR
from venire.model.tensors import Tensor
from venire.model.weights import Weights

_OFFSET: Final = 64
# The first two rows of a run share an instruction. With more of them, the additions are the limit.
WINOGRAD_RUN_LENGTH: Final = 4


class WinogradBackend(Avx512VnniBackend):
    """For the project matrix. The smaller tile leaves registers for a run's operands."""

    tile_size = 16

    def accumulate_rows(self, totals: Vectors, rows: Iterable[Row]) -> Vectors:
        (first_inputs, first_weights), (second_inputs, second_weights), *other_rows = rows
        left = list(map(self._add_bytes, first_inputs, second_weights))
        right = list(map(self._add_bytes, second_inputs, first_weights))
        return super().accumulate_rows(totals, [(left, right), *other_rows])

    def compute_input_term(self, inputs: ir.Value, row_count: int) -> ir.Value:
        """Return what `accumulate_rows` adds for each token, whatever the weights."""
        offsets = VECTOR(_OFFSET * 0x01010101)
        negative_offsets = self.cast_lanes(self.builder.neg(self.cast_lanes(offsets, INT8)), INT32)
        products = sums = VECTOR(0)
        for index in range(0, row_count, WINOGRAD_RUN_LENGTH):
            first, second = self.load_vector(inputs, index), self.load_vector(inputs, index + 1)
            shifted = self._add_bytes(second, negative_offsets)
            products = self.accumulate_dot(products, first, shifted)
            sums = self.accumulate_dot(sums, second, offsets)
        return self.builder.add(products, sums)

    def _add_bytes(self, left: ir.Value, right: ir.Value) -> ir.Value:
        operands = self.cast_lanes(left, INT8), self.cast_lanes(right, INT8)
        return self.cast_lanes(self.builder.add(*operands), INT32)


def is_winograd_usable(weights: Weights, backend: type[Backend]) -> bool:
    """Return whether it is exact for `weights`, and known to be faster on this CPU."""
    matrices = weights.project_weights
    return (
        backend is Avx512VnniBackend
        and detect_target_name() == "znver5"
        and -_OFFSET <= matrices.min() <= matrices.max() <= _OFFSET
    )


def offset_weights(matrices: Tensor, bias: Tensor) -> tuple[Tensor, Tensor]:
    """Return the matrices [layer, input, output] and the biases for `WinogradBackend`."""
    layer_count, _, output_count = matrices.shape
    shape = layer_count, -1, WINOGRAD_RUN_LENGTH, WinogradBackend.group_size, output_count
    runs = matrices.astype(np.int32).reshape(shape)
    runs[:, :, 0] -= _OFFSET
    runs[:, :, 1] += _OFFSET
    terms = (runs[:, :, 0] * runs[:, :, 1]).sum(axis=(1, 2), dtype=np.int32)
    return runs.reshape(matrices.shape).astype(np.int8), bias - terms
