"""An encoder whose blocks run in the compiled kernel, on segments that are mapped from disk."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any

from venire.model.kernels.backends import Backend
from venire.model.kernels.encoder import compile_encoder_kernel
from venire.model.kernels.vectors import VECTOR_SIZE_BYTES
from venire.model.segments import Footprint, MappedSegment, SegmentCache, StoredTable
from venire.model.transformer.architecture import EncoderConfig
from venire.model.transformer.reference import LAST_INDEX, ReferenceEncoder, StageSource
from venire.model.transformer.stacks import (
    StackRunner,
    align_size,
    count_call_tokens,
    lay_out_scratch,
    pack_tensors,
)
from venire.model.transformer.weights import EncoderWeights, estimate_tokenizer_size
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
        self._cache, self._scratch_bytes = cache, _compute_scratch_size(config)
        self._call_token_count = count_call_tokens(config)
        self._segments = [
            MappedSegment(pack_tensors(weights, names, backend), directory)
            for names in _list_segment_tensors(model.outline, config)
        ]
        tensors: dict[str, Any] = {"words": StoredTable(weights.tensors["words"], directory)}
        for segment in self._segments:
            tensors |= segment.tensors
        # NumPy gathers the words and computes the head, from these copies of their tensors.
        self._weights = weights._replace(tensors=tensors)
        kernel = compile_encoder_kernel(backend, weights.arithmetic_version)  # type: ignore[arg-type]
        self._runner = StackRunner(kernel.entry_point, self._weights, weights)
        self._block_tables = [self._runner.block_table[item] for item in self._segment_blocks]

    def _run_stage(self, stage_index: int, sources: Sequence[StageSource]) -> list[bytes]:
        blocks, has_head = self._block_tables[stage_index], stage_index == LAST_INDEX
        with self._cache.load_segment(self._segments[stage_index], self._scratch_bytes):
            return [
                output
                for group in self._runner.split_sources(sources, self._call_token_count)
                for output in self._runner.run_sequences(blocks, group, has_head=has_head)
            ]


def estimate_encoder_footprint(outline: Outline, config: EncoderConfig) -> Footprint:
    def estimate_packed_size(name: str) -> int:
        size_bytes = outline.formats[name].size_bytes
        if name.endswith((".multipliers", "gains")):
            # These become int32. A packed matrix also holds its column sums.
            size_bytes *= 4
        return align_size(size_bytes)

    sizes = [
        sum(map(estimate_packed_size, names)) + VECTOR_SIZE_BYTES
        for names in _list_segment_tensors(outline, config)
    ]
    assert outline.description is not None
    tokenizer_size = estimate_tokenizer_size(outline.description, outline.description_data)
    disk_size = sum(sizes) + outline.formats["words"].size_bytes
    return Footprint(tokenizer_size, max(sizes) + _compute_scratch_size(config), disk_size)


def _compute_scratch_size(config: EncoderConfig) -> int:
    token_count = count_call_tokens(config)
    # Each token has a word in the first stage, and with a head of tokens an int32 row in the last.
    rows_size = token_count * config.state_width * (4 if config.head_kind == "tokens" else 1)
    return lay_out_scratch(config, align_size(token_count), config.max_token_count)[-1] + rows_size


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
