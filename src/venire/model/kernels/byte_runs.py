"""The bounds under which sums of `vpmaddubsw` products are exact in int16: journal/engine.md.

A row of a packed matrix gives each int16 lane two products. A *run* is the rows whose products a
lane sums before the kernel widens it.
"""

from typing import Final, NamedTuple

import numpy as np

from venire.model.tensors import Tensor
from venire.model.weights import Weights

_MAX_SUM: Final = 2**15 - 1
# The expand matrix is too large for a bound that holds for all inputs, so the kernel checks each
# layer's inputs. With runs of this length, under 2% of the shipped model's layers fail the check.
EXPAND_RUN_LENGTH: Final = 6
# Its weights are the unsigned operands, so a larger sum of two inputs could saturate a lane.
MAX_PAIR_SUM: Final = _MAX_SUM // 255
# A longer run saves under 2% of the instructions, and its unrolled code grows.
_PROJECT_RUN_LENGTHS: Final = (16, 8, 4, 2, 1)


class RunLengths(NamedTuple):
    token: int  # The whole matrix, or 0 if it needs 16-bit operands.
    project: int


def choose_run_lengths(weights: Weights) -> RunLengths:
    """Return the longest runs that no input can overflow."""
    token_length = weights.token_weights.shape[1] // 4
    # A token's input is any unsigned byte. A hidden value has 7 bits, so a run of 1 always fits.
    is_token_exact = 255 * _find_max_sum(weights.token_weights, token_length) <= _MAX_SUM
    project_length = next(
        length
        for length in _PROJECT_RUN_LENGTHS
        if 127 * _find_max_sum(weights.project_weights, length) <= _MAX_SUM
    )
    return RunLengths(token_length * is_token_exact, project_length)


def compute_input_limits(expand_weights: Tensor) -> Tensor:
    """Return, for each layer, the largest sum of squared inputs in a lane of a run, as uint16.

    Within it, the Cauchy-Schwarz inequality keeps the lane's dot product in the int16 range.
    """
    squares = (_split_runs(expand_weights, EXPAND_RUN_LENGTH) ** 2).sum(axis=(2, 4))
    limits = _MAX_SUM**2 // squares.max(axis=(1, 2, 3)).clip(min=1)
    # The kernel's sum of squares saturates at 2**16 - 1, which must exceed the limit.
    return np.asarray(limits.clip(max=2**16 - 2), np.uint16)


def _split_runs(matrices: Tensor, run_length: int) -> Tensor:
    """Convert [layer, input, output] to [layer, run, row, lane, operand, output]."""
    layer_count, _, output_count = matrices.shape
    return matrices.astype(np.int32).reshape(layer_count, -1, run_length, 2, 2, output_count)


def _find_max_sum(matrices: Tensor, run_length: int) -> int:
    """Return the largest sum of the positive, or of the negative, weights of a run's lane."""
    runs = _split_runs(matrices, run_length)
    return int(max((sign * runs).clip(min=0).sum(axis=(2, 4)).max() for sign in (1, -1)))
