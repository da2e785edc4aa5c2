"""Runs an encoder's packed blocks on stacks: sequences whose tokens are the rows of one product."""

import ctypes
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import lru_cache
from itertools import accumulate, chain, count, pairwise
from typing import Final, cast

import numpy as np

from venire.model.kernels.backends import Backend
from venire.model.kernels.encoder import Buffers, Dimensions, Embedding, PackedBlock
from venire.model.kernels.matrices import pack_matrix
from venire.model.kernels.vectors import VECTOR_SIZE_BYTES
from venire.model.tensors import Tensor
from venire.model.transformer import arithmetic
from venire.model.transformer.architecture import MAX_TOKEN_COUNT, EncoderConfig
from venire.model.transformer.reference import StageSource
from venire.model.transformer.weights import EncoderWeights
from venire.model.transformer.windows import TokenSequence

# Sequences share one pass over the weights up to this many tokens. More gain nothing, and the
# operands of a product would leave the L2 cache: journal/model-families.md.
MAX_STACK_TOKEN_COUNT: Final = 256
_NO_SUMS: Final = np.empty((0, 0), np.int32)
_NO_TOKENS: Final = np.empty((0, 0), np.int8), np.empty(0, np.uint16), np.empty(0, np.int64)


class StackRunner:
    """Threads may call it concurrently."""

    def __init__(
        self, run_kernel: Callable[..., None], packed: EncoderWeights, source: EncoderWeights
    ) -> None:
        """`packed` has the tensors of `pack_tensors`, which are read only by `run_sequences`."""
        config = self._config = packed.config
        self._run_kernel, self._weights = run_kernel, packed
        self._dimensions = Dimensions(
            config.channel_count,
            config.state_width,
            config.head_width,
            config.max_token_count,
            config.token_size_bytes,
            min(MAX_STACK_TOKEN_COUNT, config.max_token_count),
            config.head_kind not in ("mean_embedding", "tokens"),
        )
        addresses = (
            packed.tensors[name].ctypes.data if name in packed.tensors else 0
            for name in ("positions", "second_type", "embedding.norm")
        )
        self._embedding = Embedding(*addresses)
        blocks = [self._locate_block(index, source) for index in range(config.block_count)]
        self.block_table = np.array(blocks, np.int64)

    def split_sources(
        self, sources: Sequence[StageSource], max_token_count: int
    ) -> Iterator[Sequence[StageSource]]:
        start = total_count = 0
        for index, token_count in enumerate(self._count_tokens(sources)):
            total_count += token_count
            if index and total_count > max_token_count:
                yield sources[start:index]
                start, total_count = index, token_count
        yield sources[start:]

    def run_sequences(
        self, blocks: Tensor, sources: Sequence[StageSource], *, has_head: bool
    ) -> list[bytes]:
        """Run rows of `block_table`. Return each encoded state, or each result of `run_head`."""
        dimensions, token_counts = self._dimensions, self._count_tokens(sources)
        row_starts = list(accumulate(token_counts, initial=0))
        row_count, has_tokens = row_starts[-1], not isinstance(sources[0], bytes)
        tokens = _NO_TOKENS
        if has_tokens:
            tokens = self._gather_tokens(cast("Sequence[TokenSequence]", sources))
        # Rounding makes the layouts few.
        stack_row_count = max(min(row_count, dimensions.max_stack_row_count), *token_counts)
        stack_row_count = min(align_size(stack_row_count), dimensions.max_token_count)
        *offsets, total_size = lay_out_scratch(self._config, align_size(row_count), stack_row_count)
        scratch = np.empty(total_size + VECTOR_SIZE_BYTES, np.uint8)
        # With cold caches, NumPy's own `ctypes` takes several times as long.
        start = align_size(origin := ctypes.addressof(ctypes.c_char.from_buffer(scratch.data)))
        buffers = Buffers(*[start + offset for offset in offsets])
        activations, size = scratch.data[buffers.activation - origin :], dimensions.token_size_bytes
        pooled = _NO_SUMS
        if has_head:
            sum_count = row_count if self._config.head_kind == "tokens" else len(sources)
            pooled = np.zeros((sum_count, dimensions.state_width), np.int32)
        if not has_tokens:
            for first, source in zip(row_starts, sources, strict=False):
                activations[first * size : first * size + len(source)] = source  # type: ignore[assignment]
        arguments = dimensions, blocks, buffers, np.array(row_starts), pooled, self._embedding
        self._run_kernel(*arguments, *tokens)
        if has_head:
            return arithmetic.run_head(self._weights, pooled, token_counts)
        return [
            bytes(activations[first * size : end * size]) for first, end in pairwise(row_starts)
        ]

    def _gather_tokens(self, sequences: Sequence[TokenSequence]) -> tuple[Tensor, Tensor, Tensor]:
        """Return the kernel's `words`, `multipliers` and `indices`."""
        tensors = self._weights.tensors
        token_ids = list(chain.from_iterable([item.token_ids for item in sequences]))
        rows = dict(zip(set(token_ids), count()))
        distinct_ids = np.fromiter(rows, np.int64)
        second_starts = [MAX_TOKEN_COUNT if start is None else start for _, start in sequences]
        return (
            np.ascontiguousarray(tensors["words"][distinct_ids]),
            tensors["word_multipliers"].take(distinct_ids),
            np.fromiter(chain(second_starts, map(rows.__getitem__, token_ids)), np.int64),
        )

    def _count_tokens(self, sources: Sequence[StageSource]) -> list[int]:
        size = self._dimensions.token_size_bytes
        return [
            len(item) // size if isinstance(item, bytes) else len(item.token_ids)
            for item in sources
        ]

    def _locate_block(self, index: int, source: EncoderWeights) -> PackedBlock:
        config = source.config

        def get_address(name: str) -> int:
            return self._weights.tensors[f"{index}.{name}"].ctypes.data

        has_position_bias = config.has_position_bias and index % 2 == 0
        return PackedBlock(
            *config.get_inner_widths(index),
            is_first_only=config.get_output_token_count(index, config.max_token_count) == 1,
            gelu_shift=source.tensors[f"{index}.gelu_shift"].item() if index % 2 else 0,
            expand=get_address("expand"),
            head_gains=0 if index % 2 else get_address("head_gains"),
            position_bias=get_address("position_bias") if has_position_bias else 0,
            project=get_address("project"),
            residual_gains=get_address("residual_gains"),
            norm=get_address("norm"),
        )


def pack_tensors(
    weights: EncoderWeights, names: Iterable[str], backend: type[Backend]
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


def count_call_tokens(config: EncoderConfig) -> int:
    """Return the most tokens of a node's call of the kernel, after which Python has cold caches.

    With more, a node would need more memory than that of release 0.4.0.
    """
    return (7 if config.head_kind == "tokens" else 16) * config.max_token_count // 4


def align_size(size: int) -> int:
    return size + -size % VECTOR_SIZE_BYTES


@lru_cache(256)
def lay_out_scratch(config: EncoderConfig, row_count: int, stack_row_count: int) -> list[int]:
    """Return the offset of each buffer, followed by the total size."""
    sizes = config.compute_scratch_sizes(stack_row_count)
    sizes["activation"] = row_count * config.token_size_bytes
    # A block has consumed `expanded` when it writes `updates`, so they share their cache lines.
    sizes |= {"updates": 0, "expanded": max(sizes["updates"], sizes["expanded"])}
    return list(accumulate((align_size(sizes[name]) for name in Buffers._fields), initial=0))
