"""An encoder whose blocks run in the compiled kernel, on segments that are mapped from disk."""

from collections.abc import Iterator, Sequence
from functools import lru_cache
from itertools import accumulate
from pathlib import Path
from typing import Any

import numpy as np

from venire.model.kernels.backends import Backend
from venire.model.kernels.encoder import Buffers, Dimensions, PackedBlock, compile_encoder_kernel
from venire.model.kernels.matrices import pack_matrix
from venire.model.kernels.vectors import VECTOR_SIZE_BYTES
from venire.model.segments import Footprint, MappedSegment, SegmentCache, StoredTable
from venire.model.tensors import Tensor
from venire.model.transformer import arithmetic
from venire.model.transformer.architecture import MAX_TOKEN_COUNT, EncoderConfig
from venire.model.transformer.reference import ReferenceEncoder
from venire.model.transformer.weights import EncoderWeights, estimate_tokenizer_size
from venire.model.transformer.windows import TokenSequence
from venire.model.weights import Model, Outline
from venire.protocol.limits import SEGMENT_COUNT


class TunedEncoder(ReferenceEncoder):
    def __init__(
        self, model: Model, backend: type[Backend], cache: SegmentCache, directory: Path | None
    ) -> None:
        weights = model.weights
        assert isinstance(weights, EncoderWeights)
        super().__init__(model.manifest, weights)
        config = weights.config
        self._run_kernel = compile_encoder_kernel(backend, weights.arithmetic_version)  # type: ignore[arg-type]
        self._dimensions = Dimensions(
            config.channel_count, config.state_width, config.head_width, config.max_token_count
        )
        self._cache, self._scratch_bytes = cache, _compute_scratch_size(config)
        self._segments = [
            MappedSegment(_pack_tensors(weights, names, backend), directory)
            for names in _list_segment_tensors(model.outline, config)
        ]
        tensors: dict[str, Any] = {"words": StoredTable(weights.tensors["words"], directory)}
        for segment in self._segments:
            tensors |= segment.tensors
        # NumPy computes the embedding and the head, from these copies of their tensors.
        self._weights = weights._replace(tensors=tensors)
        self._embedding_norm = tensors["embedding.norm"].ctypes.data
        self._block_tables = [
            np.array([self._locate_block(index, weights) for index in indices], np.int64).reshape(
                -1, len(PackedBlock._fields)
            )
            for indices in self._segment_blocks
        ]

    def _run_stage(self, stage_index: int, source: bytes | TokenSequence) -> bytes:
        with self._cache.load_segment(self._segments[stage_index], self._scratch_bytes):
            return super()._run_stage(stage_index, source)

    def _run_blocks(self, stage_index: int, source: bytes | Tensor) -> bytes:
        config = self._weights.config
        token_count = len(source) // config.token_size_bytes if stage_index else len(source)
        sizes, (*offsets, total_size) = _lay_out_scratch(config, token_count)
        scratch = np.empty(total_size + VECTOR_SIZE_BYTES, np.uint8)
        origin = scratch.ctypes.data
        start = _align_size(origin)
        buffers = Buffers(*[start + offset for offset in offsets])

        def view_buffer(address: int, size: int) -> Tensor:
            return scratch[address - origin :][:size]

        data = np.frombuffer(source, np.uint8)
        view_buffer(buffers.activation if stage_index else buffers.updates, len(data))[:] = data
        embedding_norm = 0 if stage_index else self._embedding_norm
        blocks = self._block_tables[stage_index]
        self._run_kernel(self._dimensions, blocks, embedding_norm, buffers, token_count)
        if stage_index < SEGMENT_COUNT - 1:
            return view_buffer(buffers.activation, sizes["activation"]).tobytes()
        state = view_buffer(buffers.state, sizes["state"]).view(np.int16)
        return arithmetic.run_head(
            self._weights, state.reshape(-1, config.state_width)[:token_count]
        )

    def _locate_block(self, index: int, source: EncoderWeights) -> PackedBlock:
        config = source.config

        def get_address(name: str) -> int:
            return self._weights.tensors[f"{index}.{name}"].ctypes.data

        has_position_bias = config.has_position_bias and index % 2 == 0
        return PackedBlock(
            *config.get_inner_widths(index),
            max_output_count=config.get_output_token_count(index, config.max_token_count),
            gelu_shift=source.tensors[f"{index}.gelu_shift"].item() if index % 2 else 0,
            expand=get_address("expand"),
            head_gains=0 if index % 2 else get_address("head_gains"),
            position_bias=get_address("position_bias") if has_position_bias else 0,
            project=get_address("project"),
            residual_gains=get_address("residual_gains"),
            norm=get_address("norm"),
        )


def estimate_encoder_footprint(outline: Outline, config: EncoderConfig) -> Footprint:
    def estimate_packed_size(name: str) -> int:
        size_bytes = outline.formats[name].size_bytes
        if name.endswith((".multipliers", "gains")):
            # These become int32. A packed matrix also holds its column sums.
            size_bytes *= 4
        return _align_size(size_bytes)

    sizes = [
        sum(map(estimate_packed_size, names)) + VECTOR_SIZE_BYTES
        for names in _list_segment_tensors(outline, config)
    ]
    assert outline.description is not None
    tokenizer_size = estimate_tokenizer_size(outline.description, outline.description_data)
    disk_size = sum(sizes) + outline.formats["words"].size_bytes
    return Footprint(tokenizer_size, max(sizes) + _compute_scratch_size(config), disk_size)


@lru_cache(4 * MAX_TOKEN_COUNT)
def _lay_out_scratch(config: EncoderConfig, token_count: int) -> tuple[dict[str, int], list[int]]:
    """Return the size of each buffer, and their offsets followed by the total size."""
    sizes = config.compute_scratch_sizes(token_count)
    return sizes, list(
        accumulate((_align_size(sizes[name]) for name in Buffers._fields), initial=0)
    )


def _compute_scratch_size(config: EncoderConfig) -> int:
    sizes = config.compute_scratch_sizes(config.max_token_count)
    # NumPy holds the embedded tokens, which have the size of "updates".
    return sum(sizes.values()) + sizes["updates"]


def _list_segment_tensors(outline: Outline, config: EncoderConfig) -> list[list[str]]:
    """Return the names of the tensors that each segment maps."""
    indices = dict.fromkeys(("word_multipliers", "positions", "second_type", "embedding"), 0)
    for index, blocks in enumerate(config.list_segment_blocks()):
        indices |= dict.fromkeys(map(str, blocks), index)
    segments: list[list[str]] = [[] for _ in range(SEGMENT_COUNT)]
    for name in outline.formats:
        if name != "words":
            segments[indices.get(name.partition(".")[0], -1)].append(name)
    return segments


def _pack_tensors(
    weights: EncoderWeights, names: Sequence[str], backend: type[Backend]
) -> Iterator[tuple[str, Tensor]]:
    """Yield what the kernel reads in its layout, and the other tensors unchanged."""
    tensors = weights.tensors
    for name in names:
        group, _, part = name.rpartition(".")
        if group.endswith(("expand", "project")):
            if part == "matrix":
                matrix, multipliers, bias = weights.get_linear(group)
                yield group, pack_matrix(matrix, multipliers, bias, backend)
        elif group.endswith("norm"):
            if part == "gains":
                yield group, np.concatenate([tensors[name], tensors[f"{group}.bias"]], dtype="i4")
        else:
            yield name, tensors[name].astype("i4") if part == "residual_gains" else tensors[name]


def _align_size(size: int) -> int:
    return size + -size % VECTOR_SIZE_BYTES
