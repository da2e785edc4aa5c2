"""Orders a mixer's weights so that sums of `vpmaddubsw` products are exact in int16.

An int16 lane receives two products of an unsigned byte and a weight from each row. A *run* is
`run_length` rows whose positive weights, and whose negative weights, add up to at most
MAX_WEIGHT_SUM in every lane. No input can then saturate or overflow it, so the kernel widens the
lanes only once per run. A row that does not fit is split over several runs.

A packed tile is its biases, its run count, and for each run the byte offsets of the rows' inputs
followed by the rows.
"""

from typing import Final

import numpy as np

from venire.model.kernels.vectors import VECTOR_SIZE_BYTES
from venire.model.tensors import Tensor

MAX_WEIGHT_SUM: Final = (2**15 - 1) // 255
# A longer run saves under 6% of the instructions, and its unrolled code grows.
MAX_RUN_LENGTH: Final = 8


def choose_run_length(matrices: Tensor) -> int:
    """Return the length at which an average run uses half of MAX_WEIGHT_SUM."""
    mean_magnitude = max(np.abs(matrices, dtype=np.int16).mean(), 1)
    return int(np.clip(MAX_WEIGHT_SUM / 2 // mean_magnitude, 1, MAX_RUN_LENGTH))


def schedule_tiles(tiles: Tensor, run_length: int) -> list[bytes]:
    """Pack each of the int32 `tiles` [tile, row, word], whose first row is the biases."""
    tile_count, indices = len(tiles), np.arange(len(tiles))
    weights = (
        tiles[:, 1:].view(np.int8).astype(np.int16).reshape(tile_count, -1, 2 * tiles.shape[2], 2).T
    )
    # [sign, operand, lane, row, tile]: the magnitudes that no run holds yet.
    remaining = np.ascontiguousarray([weights, -weights]).clip(min=0)
    demands = remaining.sum(axis=1, dtype=np.int16)
    row_demands = demands.max(axis=(0, 1))
    runs, run_counts = [np.empty((tile_count, 0), np.int32)], np.zeros(tile_count, np.int32)
    while row_demands.any():
        run_counts += row_demands.any(axis=0)
        budgets = np.full_like(demands[:, :, 0], MAX_WEIGHT_SUM)
        offsets = []
        rows: list[Tensor] = []
        for _ in range(run_length):
            # Take the largest row that fits, or else the one that exceeds a budget least.
            excesses = (demands - budgets[:, :, None]).max(axis=(0, 1))
            priorities = np.where(excesses > 0, -excesses, row_demands) if rows else row_demands
            selected = np.where(row_demands > 0, priorities, -(2**15)).argmax(axis=0)
            part = remaining[..., selected, indices]
            for operand in range(2):
                part[:, operand] = np.minimum(part[:, operand], budgets)
                budgets -= part[:, operand]
            remaining[..., selected, indices] -= part
            demands[..., selected, indices] -= part.sum(axis=1, dtype=np.int16)
            row_demands[selected, indices] = demands[..., selected, indices].max(axis=(0, 1))
            offsets.append(selected[:, None] * VECTOR_SIZE_BYTES)
            row = (part[0] - part[1]).T.astype(np.int8, order="C")
            rows.append(row.reshape(tile_count, -1).view(np.int32))
        runs.append(np.hstack(offsets + rows, dtype=np.int32))
    run_size = run_length * (1 + tiles.shape[2])
    return [
        bias.tobytes() + count.tobytes() + words[: count * run_size].tobytes()
        for bias, count, words in zip(tiles[:, 0], run_counts, np.hstack(runs), strict=True)
    ]
