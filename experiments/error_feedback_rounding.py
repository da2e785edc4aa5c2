"""Rounding of a matrix in which later rows cancel the error of earlier ones (the GPTQ method)."""

from typing import Final

import numpy as np

from venire.model.tensors import Tensor

# The calibration tokens are few, so this many more are assumed, with no preferred direction.
DAMPING: Final = 300
BLOCK_ROW_COUNT: Final = 64


def round_matrix(matrix: Tensor, inputs: Tensor) -> Tensor:
    """Return values of at most 127 in magnitude whose product with `inputs` is near `matrix`'s."""
    # The rows of the largest inputs come first, when the most rows remain to cancel their error.
    order = np.argsort(-np.square(inputs).sum(axis=0), kind="stable")
    inputs, matrix = inputs[:, order].astype(np.float64), matrix[order].astype(np.float64)
    moments = inputs.T @ inputs
    # The median over tokens ignores the control tokens, whose values can be 100 times larger.
    variance = np.median(np.square(inputs).mean(axis=1)) + 1
    moments[np.diag_indices_from(moments)] += DAMPING * variance
    # `moments` is `factor @ factor.T`, with an upper triangular `factor`.
    factor = np.linalg.cholesky(moments[::-1, ::-1])[::-1, ::-1]
    feedback = np.ascontiguousarray((factor / factor.diagonal()).T)
    errors = np.zeros_like(matrix)
    for start in range(0, len(matrix), BLOCK_ROW_COUNT):
        corrections = feedback[start : start + BLOCK_ROW_COUNT, :start] @ errors[:start]
        for row, correction in enumerate(corrections, start):
            target = matrix[row] + correction + feedback[row, start:row] @ errors[start:row]
            errors[row] = matrix[row] - np.rint(target).clip(-127, 127)
    return np.asarray(np.rint(matrix - errors)[np.argsort(order)])
