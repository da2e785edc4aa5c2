"""The memory layout of the weights: one sequential stream, in the order that kernels read it."""

import mmap
from contextlib import suppress
from itertools import accumulate, pairwise
from typing import Final

import numpy as np
from numpy.typing import NDArray

from venire.model.architecture import CHANNEL_COUNT, TOKEN_COUNT
from venire.model.kernels.backends import Avx2ByteBackend, Backend
from venire.model.kernels.byte_runs import RunLengths, compute_input_limits
from venire.model.kernels.vectors import WORD_SIZE_BYTES
from venire.model.kernels.winograd import WinogradBackend, offset_weights
from venire.model.tensors import Tensor
from venire.model.weights import Weights
from venire.protocol.limits import SEGMENT_COUNT

HUGE_PAGE_SIZE_BYTES: Final = 2 << 20
HEAD_ROW_SIZE_BYTES: Final = CHANNEL_COUNT + WORD_SIZE_BYTES


def pack_tiles(
    matrices: NDArray[np.int8],
    headers: NDArray[np.int32],
    *,
    group_size: int,
    tile_size: int,
    weight_size_bytes: int,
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
    operands = groups.transpose(0, 3, 1, 4, 2).astype(f"i{weight_size_bytes}", order="C")
    weight_rows = operands.reshape(layer_count, tile_count, -1).view(np.int32)
    header_rows = headers.reshape(layer_count, -1, tile_count, tile_size).swapaxes(1, 2)
    tiles = np.concatenate([header_rows.reshape(layer_count, tile_count, -1), weight_rows], axis=2)
    return tiles.reshape(layer_count, -1)


def pack_segments(
    weights: Weights, backend: type[Backend], run_lengths: RunLengths | None, uses_winograd: bool
) -> list[memoryview]:
    """Return, for each segment, the tiles of its layers' token, expand and project matrices."""

    def pack_layers(
        matrices: Tensor, bias: Tensor, backend: type[Backend], tile_size: int, zero_point: int
    ) -> list[bytes]:
        # The biases cancel the `zero_point` of the inputs.
        headers = bias[:, None] - zero_point * matrices.sum(axis=1, keepdims=True, dtype=np.int32)
        layers = pack_tiles(
            matrices,
            headers,
            group_size=backend.group_size,
            tile_size=tile_size,
            weight_size_bytes=WORD_SIZE_BYTES // backend.group_size,
        )
        return [layer.tobytes() for layer in layers]

    token_backend, limits = backend, [b""] * len(weights.expand_weights)
    expand_weights, zero_point = weights.expand_weights, backend.zero_point
    if run_lengths:
        token_backend = Avx2ByteBackend if run_lengths.token else backend
        # A row of 4 words keeps the later ones aligned.
        limits = [8 * limit.tobytes() for limit in compute_input_limits(expand_weights)]
        # These weights get the zero point, instead of their inputs.
        backend, expand_weights, zero_point = Avx2ByteBackend, expand_weights ^ np.int8(-128), 0
    token_zero_point, tile_size = token_backend.zero_point, backend.tile_size
    project_weights, project_bias = weights.project_weights, weights.project_bias
    project_backend = WinogradBackend if uses_winograd else backend
    if uses_winograd:
        project_weights, project_bias = offset_weights(project_weights, project_bias)
    layers = zip(
        pack_layers(
            weights.token_weights, weights.token_bias, token_backend, TOKEN_COUNT, token_zero_point
        ),
        limits,
        pack_layers(expand_weights, weights.expand_bias, backend, tile_size, zero_point),
        pack_layers(project_weights, project_bias, backend, project_backend.tile_size, 0),
        strict=True,
    )
    segments = _join_groups(list(map(b"".join, layers)), SEGMENT_COUNT)
    memory = copy_to_huge_pages(b"".join(segments))
    return [memory[start:end] for start, end in pairwise(accumulate(map(len, segments), initial=0))]


def _join_groups(parts: list[bytes], group_count: int) -> list[bytes]:
    size = len(parts) // group_count
    return [b"".join(parts[start : start + size]) for start in range(0, len(parts), size)]


def pack_head(weights: Weights) -> bytes:
    """Return, for each label, its int8 weights and its int32 bias."""
    rows = zip(weights.head_weights.T, weights.head_bias, strict=True)
    return b"".join(row.tobytes() + bias.tobytes() for row, bias in rows)


def copy_to_huge_pages(data: bytes) -> memoryview:
    """Return aligned memory that forked processes share.

    Huge pages avoid a TLB miss for every 4 KiB of weights in a process that was just scheduled.
    """
    # One extra page allows for alignment, and another completes the last page.
    region = mmap.mmap(-1, len(data) + 2 * HUGE_PAGE_SIZE_BYTES, flags=mmap.MAP_PRIVATE)
    # The advice exists only on Linux kernels that are built with transparent huge pages.
    with suppress(AttributeError, OSError):
        region.madvise(mmap.MADV_HUGEPAGE)
    start = -np.frombuffer(region, np.uint8).ctypes.data % HUGE_PAGE_SIZE_BYTES
    view = memoryview(region)[start : start + len(data)]
    view[:] = data
    return view.toreadonly()
