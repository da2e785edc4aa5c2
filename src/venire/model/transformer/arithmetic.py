"""The NumPy definition of an encoder's arithmetic, for one unpadded sequence.

A state is [token, channel], with values of at most MAX_VALUE in magnitude. Arrays are int64 here.
The bounds in `architecture` show that the kernels' narrower types hold the same values.
"""

import math
from collections.abc import Sequence
from itertools import accumulate, pairwise

import numpy as np

from venire.model.tensors import Tensor, multiply_matrices
from venire.model.transformer import architecture as constants
from venire.model.transformer.architecture import (
    FRACTION_BITS,
    GAIN_BITS,
    MAX_FRACTION,
    MAX_VALUE,
    EncoderConfig,
)
from venire.model.transformer.weights import EncoderWeights
from venire.protocol.manifest import encode_logits
from venire.protocol.output import EMBEDDING_SCALE


def saturate_values(values: Tensor, max_magnitude: int = MAX_VALUE) -> Tensor:
    return values.clip(-max_magnitude, max_magnitude)


def shift_rounded(values: Tensor, bit_count: int) -> Tensor:
    return np.asarray(values + (1 << bit_count - 1) >> bit_count)


def divide_rounded(numerators: Tensor | int, divisors: Tensor | int) -> Tensor:
    return np.asarray((numerators + divisors // 2) // divisors)


def multiply_fractions(left: Tensor, right: Tensor | int) -> Tensor:
    return shift_rounded(left * right, FRACTION_BITS)


def evaluate_power(arguments: Tensor, coefficients: Sequence[int], squaring_count: int) -> Tensor:
    """Return a polynomial of `arguments`, squared `squaring_count` times."""
    result = np.full_like(arguments, coefficients[0])
    for coefficient in coefficients[1:]:
        result = multiply_fractions(result, arguments) + coefficient
    for _ in range(squaring_count):
        result = multiply_fractions(result, result)
    return result


def quantize_values(values: Tensor, half_ranges: Tensor) -> tuple[Tensor, Tensor]:
    reciprocals = constants.RECIPROCAL_NUMERATOR // half_ranges.clip(min=constants.MIN_HALF_RANGE)
    scales = divide_rounded(constants.SCALE_NUMERATOR, reciprocals)
    return multiply_fractions(values, reciprocals), scales


def quantize_rows(values: Tensor) -> tuple[Tensor, Tensor]:
    """Return the levels, and the scales [row, 1]. The range of each row includes 0."""
    ranges = values.max(axis=1, initial=0) - values.min(axis=1, initial=0)
    return quantize_values(values, ranges[:, None] + 1 >> 1)


def quantize_columns(values: Tensor, *, centers_on_mean: bool) -> tuple[Tensor, Tensor, Tensor]:
    """Return the levels, and each column's scale and center. Level 0 stands for the center."""
    minima, maxima = values.min(axis=0), values.max(axis=0)
    centers = maxima + minima >> 1
    if centers_on_mean:
        means = values.sum(axis=0) * ((1 << FRACTION_BITS) // len(values)) >> FRACTION_BITS
        centers = means.clip(maxima - MAX_VALUE, minima + MAX_VALUE)
    half_ranges = np.maximum(maxima - centers, centers - minima)
    return *quantize_values(values - centers, half_ranges), centers


def multiply_levels(levels: Tensor, scales: Tensor, matrix: Tensor, multipliers: Tensor) -> Tensor:
    products = multiply_matrices(levels.astype(np.int32), matrix)
    return np.asarray(products * (scales * multipliers) >> constants.PRODUCT_SHIFT)


def apply_linear(weights: EncoderWeights, name: str, values: Tensor) -> Tensor:
    matrix, multipliers, bias = weights.get_linear(name)
    return np.asarray(multiply_levels(*quantize_rows(values), matrix, multipliers) + bias)


def apply_affine(weights: EncoderWeights, name: str, values: Tensor) -> Tensor:
    gains, bias = weights.tensors[f"{name}.gains"], weights.tensors[f"{name}.bias"]
    return shift_rounded(values * gains + bias, GAIN_BITS)


def normalize_tokens(weights: EncoderWeights, name: str, values: Tensor) -> Tensor:
    """Apply LayerNorm. The padding channels count in the sum, but not in the variance."""
    channel_count = weights.config.channel_count
    centered = values - values.sum(axis=1, keepdims=True, dtype=np.int64) // channel_count
    centered[:, channel_count:] = 0
    norms = np.array([[math.isqrt(row @ row) + 1] for row in centered])
    units = shift_rounded(centered * ((1 << 2 * FRACTION_BITS) // norms), FRACTION_BITS)
    return saturate_values(apply_affine(weights, f"{name}.norm", units))


def apply_gelu(values: Tensor, shift: int) -> Tensor:
    magnitudes = np.abs(values).clip(max=MAX_FRACTION >> shift)
    tails = evaluate_power(
        magnitudes << shift, constants.GELU_COEFFICIENTS, constants.GELU_SQUARING_COUNT
    )
    return np.asarray(values.clip(min=0) - multiply_fractions(magnitudes, tails))


def rotate_values(values: Tensor, bounds: tuple[float, float]) -> Tensor:
    """Apply the unscaled Hadamard transform to each whole group of a row, clipped at each step.

    It spreads a large value, which would otherwise take all levels of its row, over its group.
    """
    result, lane_count = values.copy(), constants.WIDTH_MULTIPLE
    rotated = result[
        :, : values.shape[1] - values.shape[1] % (constants.ROTATION_SIZE * lane_count)
    ]
    for bit_index in range(constants.ROTATION_SIZE.bit_length() - 1):
        pairs = rotated.reshape(-1, 2, lane_count << bit_index)
        sums = np.stack([pairs[:, 0] + pairs[:, 1], pairs[:, 0] - pairs[:, 1]], axis=1)
        rotated[:] = sums.clip(*bounds).reshape(rotated.shape)
    return result


def apply_softmax(scores: Tensor, version: int) -> tuple[Tensor, Tensor]:
    """Return the probabilities as levels, and the scales [row, 1].

    In a long sequence most levels are 0. Version 1 gives their probability to the other tokens.
    Version 2 leaves it out, which gives it to the center of the values: their mean.
    """
    exponential = constants.EXPONENTIALS[version]
    shift = exponential.argument_shift
    distances = (scores.max(axis=1, keepdims=True) - scores).clip(max=MAX_FRACTION >> shift)
    powers = evaluate_power(distances << shift, *exponential)
    levels = multiply_fractions(powers, constants.MAX_ATTENTION_WEIGHT)
    numerator, addends = (
        (constants.SOFTMAX_NUMERATOR, levels)
        if version == 1
        else (constants.EXACT_SOFTMAX_NUMERATOR, powers)
    )
    return levels, divide_rounded(numerator, addends.sum(axis=1, keepdims=True))


def expand_position_bias(head_bias: Tensor, token_count: int) -> Tensor:
    """Return the bias [query, key] of one head."""
    indices = np.arange(token_count)
    max_token_count = (len(head_bias) - constants.WIDTH_MULTIPLE) // 2
    return np.asarray(head_bias[indices - indices[:, None] + max_token_count - 1])


def apply_attention(weights: EncoderWeights, block_index: int, expanded: Tensor) -> Tensor:
    version, head_gains = weights.arithmetic_version, weights.tensors[f"{block_index}.head_gains"]
    position_bias = weights.tensors.get(f"{block_index}.position_bias")
    queries, keys, values = np.split(expanded, 3, axis=1)
    # A center of the keys adds the same amount to every score of a query, which softmax ignores.
    keys, key_scales, _ = quantize_columns(keys, centers_on_mean=False)
    values, value_scales, value_centers = quantize_columns(values, centers_on_mean=version > 1)
    queries, query_scales = quantize_rows(multiply_fractions(queries, key_scales))
    contexts = np.tile(value_centers << constants.CONTEXT_BITS, (len(queries), 1))
    head_width = queries.shape[1] // len(head_gains)
    for index, gain in enumerate(head_gains):
        head = slice(index * head_width, (index + 1) * head_width)
        scores = multiply_levels(queries[:, head], query_scales, keys[:, head].T, gain)
        if position_bias is not None:
            scores = saturate_values(scores) + expand_position_bias(position_bias[index], len(keys))
        levels, scales = apply_softmax(saturate_values(scores), version)
        contexts[:, head] += multiply_levels(levels, scales, values[:, head], value_scales[head])
    return saturate_values(contexts)


def run_block(weights: EncoderWeights, index: int, state: Tensor) -> Tensor:
    tensors = weights.tensors
    expanded = saturate_values(apply_linear(weights, f"{index}.expand", state))
    if index % 2:
        inner = apply_gelu(expanded, tensors[f"{index}.gelu_shift"].item())
        if weights.arithmetic_version > 1:
            inner = saturate_values(rotate_values(inner, (-(2**15), 2**15 - 1)))
    else:
        inner = apply_attention(weights, index, expanded)
    updates = saturate_values(
        apply_linear(weights, f"{index}.project", inner), constants.MAX_UPDATE
    )
    residuals = state * tensors[f"{index}.residual_gains"] >> FRACTION_BITS
    count = weights.config.get_output_token_count(index, len(state))
    result = normalize_tokens(weights, str(index), updates + residuals)
    return np.concatenate([result[:count], state[count:]])


def embed_tokens(
    weights: EncoderWeights, token_ids: Sequence[int], second_start: int | None
) -> Tensor:
    """Return the int32 input [token, channel] of the first normalization."""
    tensors, indices = weights.tensors, np.array(token_ids)
    values: Tensor = tensors["words"][indices].astype(np.int32)
    values *= tensors["word_multipliers"][indices].astype(np.int32)
    values >>= constants.WORD_MULTIPLIER_BITS
    values += tensors["positions"][: len(indices)]
    if second_start is not None:
        values[second_start:] += tensors["second_type"]
    return values


def encode_state(state: Tensor) -> bytes:
    levels, scales = quantize_rows(state)
    zero_points = -levels.min(axis=1, keepdims=True, initial=0)
    parts = [levels + zero_points, scales & 255, scales >> 8, zero_points]
    return np.hstack(parts).astype(np.uint8).tobytes()


def decode_state(activation: bytes, token_size_bytes: int) -> Tensor:
    rows = np.frombuffer(activation, np.uint8).reshape(-1, token_size_bytes).astype(np.int64)
    codes, low_bytes, high_bytes, zero_points = np.split(rows, [-3, -2, -1], axis=1)
    products = (codes - zero_points) * (low_bytes | high_bytes << 8)
    return saturate_values(shift_rounded(products, constants.LEVEL_BITS))


def pool_state(config: EncoderConfig, state: Tensor) -> Tensor:
    """Return the rows that the head reads of one sequence."""
    if config.head_kind == "mean_embedding":
        return np.asarray(state.sum(axis=0, keepdims=True))
    return state if config.head_kind == "tokens" else state[:1]


def run_head(weights: EncoderWeights, pooled: Tensor, token_counts: Sequence[int]) -> list[bytes]:
    """Return each sequence's encoded embedding or logits, from their results of `pool_state`."""
    config, pooled = weights.config, pooled.astype(np.int64)
    if config.head_kind == "tokens":
        logits = _apply_dense(weights, "classifier", pooled).astype(">i4")
        bounds = pairwise(accumulate(token_counts, initial=0))
        return [logits[start:end].tobytes() for start, end in bounds]
    if config.head_kind == "mean_embedding":
        pooled = divide_rounded(pooled, np.array(token_counts)[:, None])
    if not config.label_count:
        return encode_embeddings(apply_affine(weights, "output", pooled)[:, : config.channel_count])
    return [_classify_vector(weights, row) for row in pooled]


def _classify_vector(weights: EncoderWeights, pooled: Tensor) -> bytes:
    hidden = _apply_dense(weights, "pooler", pooled)
    if weights.config.head_kind == "tanh":
        indices = shift_rounded(np.abs(hidden), constants.TANH_INDEX_SHIFT)
        hidden = np.sign(hidden) * weights.tensors["tanh_table"].take(indices, mode="clip")
    else:
        hidden = hidden.clip(min=0)
    return encode_logits(_apply_dense(weights, "classifier", hidden).tolist())


def encode_embeddings(values: Tensor) -> list[bytes]:
    # A norm has 8 fractional bits and is rounded up, so no value exceeds EMBEDDING_SCALE.
    squares = np.vecdot(values, values).tolist()
    norms = np.array([math.isqrt(square << 16) + 1 for square in squares])[:, None]
    units = divide_rounded(values * (EMBEDDING_SCALE << 8), norms).astype(">i2")
    return [row.tobytes() for row in units]


def _apply_dense(weights: EncoderWeights, name: str, values: Tensor) -> Tensor:
    """Apply an int16 matrix to int32 `values`. A dot product is at most 2**56 in magnitude."""
    matrix, multipliers, bias = weights.get_linear(name)
    if values.ndim > 1:
        # With many rows and few outputs, NumPy is several times faster along contiguous inputs.
        matrix = matrix.astype(np.int64, order="F")
    products = np.einsum("...i,io->...o", values, matrix) >> GAIN_BITS
    outputs = products * multipliers >> constants.DENSE_SHIFT - GAIN_BITS
    return saturate_values(outputs + bias, 2**31 - 1)
