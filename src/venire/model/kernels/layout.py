"""The memory layout of the weights: one sequential stream, in the order that kernels read it."""

import mmap
from contextlib import suppress
from typing import Final

import numpy as np
from numpy.typing import NDArray

from venire.model.architecture import CHANNEL_COUNT, TOKEN_COUNT
from venire.model.kernels.backends import Backend
from venire.model.kernels.vectors import WORD_SIZE_BYTES
from venire.model.weights import Weights

HUGE_PAGE_SIZE_BYTES: Final = 2 << 20
HEAD_ROW_SIZE_BYTES: Final = CHANNEL_COUNT + WORD_SIZE_BYTES


def pack_tiles(
    matrices: NDArray[np.int8], headers: NDArray[np.int32], *, group_size: int, tile_size: int
) -> NDArray[np.int32]:
    """Convert `matrices` [layer, input, output] to words [layer, word].

    A tile of `tile_size` outputs is its part of `headers` [layer, row, output], then one row per
    group of inputs.
    """
    layer_count, input_count, output_count = matrices.shape
    tile_count = output_count // tile_size
    groups = matrices.reshape(
        layer_count, input_count // group_size, group_size, tile_count, tile_size
    )
    operands = groups.transpose(0, 3, 1, 4, 2).astype(
        f"i{WORD_SIZE_BYTES // group_size}", order="C"
    )
    weight_rows = operands.reshape(layer_count, tile_count, -1).view(np.int32)
    header_rows = headers.reshape(layer_count, -1, tile_count, tile_size).swapaxes(1, 2)
    tiles = np.concatenate([header_rows.reshape(layer_count, tile_count, -1), weight_rows], axis=2)
    return tiles.reshape(layer_count, -1)


def pack_layers(weights: Weights, backend: type[Backend]) -> bytes:
    """Return, for each layer, the tiles of its token, expand and project matrices."""
    parts = [
        pack_tiles(
            matrices,
            # The biases cancel the `zero_point` of the inputs.
            bias[:, None] - zero_point * matrices.sum(axis=1, keepdims=True, dtype=np.int32),
            group_size=backend.group_size,
            tile_size=tile_size,
        )
        for matrices, bias, tile_size, zero_point in (
            (weights.token_weights, weights.token_bias, TOKEN_COUNT, backend.zero_point),
            (weights.expand_weights, weights.expand_bias, backend.tile_size, backend.zero_point),
            (weights.project_weights, weights.project_bias, backend.tile_size, 0),
        )
    ]
    return np.concatenate(parts, axis=1).tobytes()


def pack_head(weights: Weights) -> bytes:
    """Return, for each label, its int8 weights and its int32 bias."""
    rows = zip(weights.head_weights.T, weights.head_bias, strict=True)
    return b"".join(row.tobytes() + bias.tobytes() for row, bias in rows)


def copy_to_huge_pages(data: bytes) -> memoryview:
    view = allocate_huge_pages(len(data))
    view[:] = data
    return view.toreadonly()


def allocate_huge_pages(size_bytes: int) -> memoryview:
    """Return aligned memory that forked processes share.

    Huge pages avoid a TLB miss for every 4 KiB of weights in a process that was just scheduled.
    """
    # One extra page allows for alignment, and another completes the last page.
    region = mmap.mmap(-1, size_bytes + 2 * HUGE_PAGE_SIZE_BYTES, flags=mmap.MAP_PRIVATE)
    # The advice exists only on Linux kernels that are built with transparent huge pages.
    with suppress(AttributeError, OSError):
        region.madvise(mmap.MADV_HUGEPAGE)
    start = -np.frombuffer(region, np.uint8).ctypes.data % HUGE_PAGE_SIZE_BYTES
    return memoryview(region)[start : start + size_bytes]
