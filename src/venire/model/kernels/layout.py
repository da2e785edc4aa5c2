"""The memory layout of the weights: one sequential stream, in the order that kernels read it."""

import mmap
from contextlib import suppress
from itertools import accumulate, pairwise
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from venire.model.architecture import CHANNEL_COUNT, TOKEN_COUNT
from venire.model.kernels.backends import Avx2Backend, Avx2ByteBackend, Backend
from venire.model.kernels.byte_schedule import choose_run_length, schedule_tiles
from venire.model.kernels.vectors import WORD_SIZE_BYTES
from venire.model.weights import Weights
from venire.protocol.limits import SEGMENT_COUNT

HUGE_PAGE_SIZE_BYTES: Final = 2 << 20
HEAD_ROW_SIZE_BYTES: Final = CHANNEL_COUNT + WORD_SIZE_BYTES


class RunLengths(NamedTuple):
    """The `run_length` of `byte_schedule` for each matrix, or 0 if the back end needs none."""

    expand: int
    project: int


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


def choose_run_lengths(weights: Weights, backend: type[Backend]) -> RunLengths:
    if backend is not Avx2Backend:
        return RunLengths(0, 0)
    return RunLengths(*map(choose_run_length, (weights.expand_weights, weights.project_weights)))


def pack_segments(
    weights: Weights, backend: type[Backend], run_lengths: RunLengths
) -> list[memoryview]:
    """Return, for each segment, the tiles of its layers' token, expand and project matrices."""
    channel_backend = Avx2ByteBackend if run_lengths.expand else backend

    def pack_layers(
        name: str, group_size: int, tile_size: int, zero_point: int, run_length: int
    ) -> list[bytes]:
        matrices, bias = getattr(weights, f"{name}_weights"), getattr(weights, f"{name}_bias")
        # The biases cancel the `zero_point` of the inputs.
        headers = bias[:, None] - zero_point * matrices.sum(axis=1, keepdims=True, dtype=np.int32)
        layers = pack_tiles(
            matrices,
            headers,
            group_size=group_size,
            tile_size=tile_size,
            weight_size_bytes=WORD_SIZE_BYTES // group_size,
        )
        if not run_length:
            return [layer.tobytes() for layer in layers]
        tiles = layers.reshape(-1, 1 + matrices.shape[1] // group_size, tile_size)
        return _join_groups(schedule_tiles(tiles, run_length), len(layers))

    tile_shape = channel_backend.group_size, channel_backend.tile_size
    layers = zip(
        pack_layers("token", backend.group_size, TOKEN_COUNT, backend.zero_point, 0),
        pack_layers("expand", *tile_shape, channel_backend.zero_point, run_lengths.expand),
        pack_layers("project", *tile_shape, 0, run_lengths.project),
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
