"""Runs an encoder's packed blocks on stacks: sequences whose tokens are the rows of one product."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import lru_cache
from itertools import accumulate, pairwise
from typing import Final

import numpy as np

from venire.model.kernels.backends import Backend
from venire.model.kernels.encoder import Buffers, Dimensions, PackedBlock
from venire.model.kernels.matrices import pack_matrix
from venire.model.kernels.vectors import VECTOR_SIZE_BYTES
from venire.model.tensors import Tensor
from venire.model.transformer import arithmetic
from venire.model.transformer.architecture import MAX_TOKEN_COUNT, EncoderConfig
from venire.model.transformer.reference import StageSource
from venire.model.transformer.weights import EncoderWeights

# Sequences share one pass over the weights up to this many tokens. More gain nothing, and the
# operands of a product would leave the L2 cache: journal/model-families.md.
MAX_STACK_TOKEN_COUNT: Final = 256


class StackRunner:
    """Threads may call it concurrently."""

    def __init__(
        self, run_kernel: Callable[..., None], packed: EncoderWeights, source: EncoderWeights
    ) -> None:
        """`packed` has the tensors of `pack_tensors`, which are read only by `run_stack`."""
        config = self._config = packed.config
        self._run_kernel, self._weights = run_kernel, packed
        self._dimensions = Dimensions(
            config.channel_count, config.state_width, config.head_width, config.max_token_count
        )
        self._embedding_norm = packed.tensors["embedding.norm"].ctypes.data
        blocks = [self._locate_block(index, source) for index in range(config.block_count)]
        self.block_table = np.array(blocks, np.int64)

    def split_stacks(self, sources: Iterable[StageSource]) -> Iterator[list[StageSource]]:
        max_row_count = min(MAX_STACK_TOKEN_COUNT, self._config.max_token_count)
        stack: list[StageSource] = []
        row_count = 0
        for source in sources:
            row_count += (token_count := self._count_tokens(source))
            if stack and row_count > max_row_count:
                yield stack
                stack, row_count = [], token_count
            stack.append(source)
        if stack:
            yield stack

    def run_stack(
        self, blocks: Tensor, stack: Sequence[StageSource], *, has_head: bool
    ) -> list[bytes]:
        """Run rows of `block_table`. Return each encoded state, or each result of `run_head`."""
        config = self._config
        row_starts = list(accumulate(map(self._count_tokens, stack), initial=0))
        *offsets, total_size = _lay_out_scratch(config, row_starts[-1])
        scratch = np.empty(total_size + VECTOR_SIZE_BYTES, np.uint8)
        origin, memory = scratch.ctypes.data, scratch.data
        start = align_size(origin)
        buffers = Buffers(*[start + offset for offset in offsets])
        has_states = isinstance(stack[0], bytes)
        offset = (buffers.activation if has_states else buffers.updates) - origin
        for source in stack:
            if not isinstance(source, bytes):
                source = arithmetic.embed_tokens(self._weights, *source).tobytes()
            memory[offset : offset + len(source)] = source
            offset += len(source)
        embedding_norm = 0 if has_states else self._embedding_norm
        self._run_kernel(self._dimensions, blocks, embedding_norm, buffers, np.array(row_starts))
        if not has_head:
            rows, size = memory[buffers.activation - origin :], config.token_size_bytes
            return [bytes(rows[first * size : end * size]) for first, end in pairwise(row_starts)]
        shape = row_starts[-1], config.state_width
        state: Tensor = np.ndarray(shape, np.int16, scratch, buffers.state - origin)
        return [
            arithmetic.run_head(self._weights, state[first:end])
            for first, end in pairwise(row_starts)
        ]

    def _count_tokens(self, source: StageSource) -> int:
        if isinstance(source, bytes):
            return len(source) // self._config.token_size_bytes
        return len(source.token_ids)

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


def align_size(size: int) -> int:
    return size + -size % VECTOR_SIZE_BYTES


@lru_cache(4 * MAX_TOKEN_COUNT)
def _lay_out_scratch(config: EncoderConfig, token_count: int) -> list[int]:
    """Return the offset of each buffer, followed by the total size."""
    sizes = config.compute_scratch_sizes(token_count)
    return list(accumulate((align_size(sizes[name]) for name in Buffers._fields), initial=0))
