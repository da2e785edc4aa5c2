"""The kernel that runs one segment of an encoder on stacked sequences, without the GIL."""

from functools import cache
from typing import Any, Final, NamedTuple

import numpy as np
from numba import types

from venire.model.kernels import matrices, quantization, states
from venire.model.kernels.backends import Backend
from venire.model.kernels.compiler import compile_function, define_inner_function, define_subroutine
from venire.model.kernels.states import CHUNK_ROW_COUNT
from venire.model.kernels.vectors import WORD_SIZE_BYTES
from venire.model.tensors import Tensor
from venire.model.transformer.architecture import WIDTH_MULTIPLE


class Dimensions(NamedTuple):
    channel_count: int
    state_width: int
    head_width: int
    max_token_count: int
    token_size_bytes: int
    # Consecutive sequences with at most this many tokens are the rows of one product.
    max_stack_row_count: int
    # 1 if the head reads only the first token of each sequence.
    is_first_pooled: int


class Embedding(NamedTuple):
    """The addresses of what stage 0 reads."""

    positions: int
    second_type: int
    norm: int


class Buffers(NamedTuple):
    """The addresses of the buffers of `EncoderConfig.compute_scratch_sizes`.

    The first has the rows of all sequences, and the others those of one stack.
    """

    activation: int
    state: int
    updates: int
    expanded: int
    operands: int
    row_parameters: int
    column_parameters: int
    head_matrix: int
    scores: int
    score_operands: int
    score_parameters: int


class PackedBlock(NamedTuple):
    expanded_width: int
    inner_width: int
    # 1 if only the first token of each sequence affects the output.
    is_first_only: int
    gelu_shift: int
    # The remaining fields are addresses. A feed-forward block has 0 for `head_gains`, and
    # `position_bias` is 0 if there is none.
    expand: int
    head_gains: int
    position_bias: int
    project: int
    residual_gains: int
    norm: int


TABLE: Final = types.Array(types.int64, 2, "C")
WORDS: Final = types.Array(types.int8, 2, "C", readonly=True)
MULTIPLIERS: Final = types.Array(types.uint16, 1, "C")
SUMS: Final = types.Array(types.int32, 2, "C")
INDICES: Final = types.Array(types.int64, 1, "C")


@cache
def compile_encoder_kernel(backend: type[Backend], version: int) -> Any:
    """Return the result of `compile_function`."""
    add_values = define_subroutine(states.add_values, backend)
    add_position_bias = define_subroutine(quantization.add_position_bias, backend)
    apply_gelu = define_subroutine(
        quantization.apply_gelu if version == 1 else quantization.apply_rotated_gelu, backend
    )
    apply_softmax = define_subroutine(
        quantization.apply_softmax if version == 1 else quantization.apply_exact_softmax, backend
    )
    decode_state = define_subroutine(states.decode_state, backend)
    encode_state = define_subroutine(quantization.encode_state, backend)
    multiply_to_int16 = define_subroutine(matrices.multiply_to_int16, backend)
    multiply_to_int32 = define_subroutine(matrices.multiply_to_int32, backend)
    normalize_tokens = define_subroutine(states.normalize_tokens, backend)
    normalize_updates = define_subroutine(states.normalize_updates, backend)
    pack_keys = define_subroutine(matrices.pack_keys, backend)
    pack_values = define_subroutine(matrices.pack_values, backend)
    quantize_keys = define_subroutine(quantization.quantize_columns, backend)
    quantize_values = define_subroutine(
        quantization.quantize_columns if version == 1 else quantization.quantize_around_means,
        backend,
    )
    quantize_rows = define_subroutine(quantization.quantize_rows, backend)
    quantize_scaled_rows = define_subroutine(quantization.quantize_scaled_rows, backend)
    scale_word = define_subroutine(states.scale_word, backend)
    operand_size_bytes = WORD_SIZE_BYTES // backend.group_size

    @define_inner_function
    def run_blocks(
        dimensions: Dimensions, blocks: Tensor, buffers: Buffers, row_starts: Tensor
    ) -> None:
        """Update the state of one stack."""
        channel_count, width, head_width, max_token_count, _, _, _ = dimensions
        updates, expanded, sequence_count = buffers.updates, buffers.expanded, len(row_starts) - 1

        def apply_attention(
            gains: int, bias: int, inner_width: int, first_row: int, token_count: int, count: int
        ) -> None:
            """Write the operands of the contexts of a sequence's first `count` tokens.

            This can overwrite the row of `expanded` after the sequence.
            """
            part_size, stride = 2 * inner_width, 3 * inner_width
            queries = expanded + 2 * stride * first_row
            operands = buffers.operands + operand_size_bytes * inner_width * first_row
            parameters = buffers.row_parameters + matrices.ROW_PARAMETERS_SIZE_BYTES * first_row
            scales, matrix, scores = buffers.column_parameters, buffers.head_matrix, buffers.scores
            centers = scales + 2 * part_size
            key_count = token_count + -token_count % WIDTH_MULTIPLE
            weights, weight_parameters = buffers.score_operands, buffers.score_parameters
            shape = stride, token_count, inner_width
            quantize_keys(queries + part_size, *shape, scales, centers)
            quantize_values(
                queries + 2 * part_size, *shape, scales + part_size, centers + part_size
            )
            quantize_scaled_rows(scales, queries, stride, count, inner_width, operands, parameters)
            for head_index in range(inner_width // head_width):
                channel = head_index * head_width
                contexts, gain = queries + 2 * channel, gains + 2 * head_index
                pack_keys(contexts + part_size, stride, token_count, head_width, gain, matrix)
                left = operands + operand_size_bytes * channel, inner_width, parameters, count
                multiply_to_int16(*left, matrix, head_width, key_count, scores, key_count)
                if bias:
                    distance_count = 2 * max_token_count + WIDTH_MULTIPLE
                    origin = bias + 2 * (head_index * distance_count + max_token_count - 1)
                    add_position_bias(origin, token_count, scores, key_count, count)
                apply_softmax(
                    token_count, scores, key_count, count, key_count, weights, weight_parameters
                )
                offset = part_size + 2 * channel
                values = contexts + 2 * part_size, stride, token_count, head_width
                pack_values(*values, scales + offset, centers + offset, matrix)
                left = weights, key_count, weight_parameters, count
                multiply_to_int16(*left, matrix, token_count, head_width, contexts, stride)
            quantize_rows(queries, stride, count, inner_width, operands, parameters)

        operands, parameters = buffers.operands, buffers.row_parameters
        for index in range(len(blocks)):
            (
                stride,
                inner_width,
                is_first_only,
                gelu_shift,
                expand,
                gains,
                bias,
                project,
                residual_gains,
                norm,
            ) = blocks[index]
            # The first tokens of the sequences are not adjacent, so they share no product.
            step = 1 if is_first_only else sequence_count
            for first in range(0, sequence_count, step):
                first_row = row_starts[first]
                row_count = row_starts[first + step] - first_row
                state = buffers.state + 2 * width * (first_row - row_starts[0])
                count = 1 if is_first_only else row_count
                input_count = row_count if gains else count
                quantize_rows(state, width, input_count, width, operands, parameters)
                left = operands, width, parameters, input_count
                multiply_to_int16(*left, expand, width, stride, expanded, stride)
                if gains:
                    for sequence_index in range(first + step - 1, first - 1, -1):
                        start = row_starts[sequence_index]
                        length = row_starts[sequence_index + 1] - start
                        apply_attention(
                            gains, bias, inner_width, start - first_row, length, min(length, count)
                        )
                else:
                    for row in range(0, count, CHUNK_ROW_COUNT):
                        apply_gelu(
                            gelu_shift,
                            expanded + 2 * stride * row,
                            stride,
                            min(count - row, CHUNK_ROW_COUNT),
                            stride,
                            operands + operand_size_bytes * stride * row,
                            parameters + matrices.ROW_PARAMETERS_SIZE_BYTES * row,
                        )
                left = operands, inner_width, parameters, count
                multiply_to_int32(*left, project, inner_width, width, updates, width)
                for row in range(0, count, CHUNK_ROW_COUNT):
                    chunk = updates + 4 * width * row, min(count - row, CHUNK_ROW_COUNT), width
                    row_state = state + 2 * width * row
                    normalize_updates(residual_gains, *chunk, channel_count, norm, row_state)

    def run_stacks(
        dimensions: Dimensions,
        blocks: Tensor,
        buffers: Buffers,
        row_starts: Tensor,
        pooled: Tensor,
        embedding: Embedding,
        words: Tensor,
        multipliers: Tensor,
        indices: Tensor,
    ) -> None:
        """Replace `activation`, or add the result of `pool_state` to `pooled` if that has rows.

        A row of `blocks` is a `PackedBlock`. Sequence `i` has the rows from `row_starts[i]` to
        `row_starts[i + 1]`. If `words` has rows, the input is tokens instead. `indices` then has
        each sequence's first position of the second type, followed by each token's index into
        `words` and `multipliers`.
        """
        width, first, sequence_count = dimensions.state_width, 0, len(row_starts) - 1
        while first < sequence_count:
            first_row, end = row_starts[first], first + 1
            max_end_row = first_row + dimensions.max_stack_row_count
            while end < sequence_count and row_starts[end + 1] <= max_end_row:
                end += 1
            state, row_count = buffers.state, row_starts[end] - first_row
            activation = buffers.activation + dimensions.token_size_bytes * first_row
            if len(words) == 0:
                decode_state(activation, row_count, width, state)
            for index in range(first, end if len(words) else first):
                for row in range(row_starts[index], row_starts[index + 1]):
                    position, values = row - row_starts[index], buffers.updates
                    word_index = indices[sequence_count + row]
                    word = np.int64(words.ctypes.data) + width * word_index
                    scale_word(word, multipliers[word_index], width, values)
                    add_values(embedding.positions + 2 * width * position, width, values)
                    if position >= indices[index]:
                        add_values(embedding.second_type, width, values)
                    shape = 1, width, dimensions.channel_count
                    row_state = state + 2 * width * (row - first_row)
                    normalize_tokens(values, *shape, embedding.norm, row_state)
            run_blocks(dimensions, blocks, buffers, row_starts[first : end + 1])
            if len(pooled) == 0:
                encode_state(state, row_count, width, activation)
            for index in range(first, end if len(pooled) else first):
                start = row_starts[index]
                stop = start + 1 if dimensions.is_first_pooled else row_starts[index + 1]
                for row in range(start, stop):
                    sums_index = index if len(pooled) == sequence_count else row
                    sums = np.int64(pooled.ctypes.data) + 4 * width * sums_index
                    add_values(state + 2 * width * (row - first_row), width, sums)
            first = end

    dimensions_type, buffers_type, embedding_type = (
        types.NamedUniTuple(types.int64, len(record._fields), record)
        for record in (Dimensions, Buffers, Embedding)
    )
    argument_types = dimensions_type, TABLE, buffers_type, INDICES, SUMS, embedding_type
    return compile_function(run_stacks, *argument_types, WORDS, MULTIPLIERS, INDICES)
