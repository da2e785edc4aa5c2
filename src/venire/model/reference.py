"""The plain NumPy implementation that defines a mixer's arithmetic.

A state is int32 [request, token, channel] with values in the int8 range. `>>` rounds toward
negative infinity. No intermediate value overflows int32 for any model that `read_model` accepts.
"""

import math
from collections.abc import Sequence

import numpy as np

from venire.model.architecture import (
    ACTIVATION_SIZE_BYTES,
    ARITHMETIC_VERSION,
    CHANNEL_COUNT,
    EXPAND_SHIFT,
    LAYERS_PER_SEGMENT,
    NORMALIZATION_EPSILON,
    NORMALIZATION_NUMERATOR,
    NORMALIZATION_SHIFT,
    POOLING_NUMERATOR,
    POOLING_SHIFT,
    PROJECT_SHIFT,
    TOKEN_COUNT,
    TOKEN_SHIFT,
)
from venire.model.features import extract_buckets
from venire.model.interface import BaseEngine
from venire.model.tensors import Tensor, multiply_matrices
from venire.model.transformer.reference import ReferenceEncoder
from venire.model.weights import Model, Weights
from venire.protocol.limits import SEGMENT_COUNT
from venire.protocol.manifest import encode_logits
from venire.protocol.packing import PackedBytes


def saturate_int8(values: Tensor) -> Tensor:
    return values.clip(-128, 127)


def apply_linear(inputs: Tensor, matrix: Tensor, bias: Tensor) -> Tensor:
    return np.asarray(multiply_matrices(inputs, matrix) + bias)


def compute_pooling_scale(feature_count: int) -> int:
    return math.isqrt(POOLING_NUMERATOR // max(feature_count, 1))


def embed_text(
    embeddings: Tensor, text: bytes, arithmetic_version: int = ARITHMETIC_VERSION
) -> Tensor:
    """Return the state [token, channel]. Each token sums one sixteenth of the features."""
    buckets = extract_buckets(text, arithmetic_version)
    totals = np.zeros((TOKEN_COUNT, CHANNEL_COUNT), np.int32)
    for feature_index, bucket in enumerate(buckets):
        totals[feature_index * TOKEN_COUNT // len(buckets)] += embeddings[bucket]
    return saturate_int8(totals * compute_pooling_scale(len(buckets)) >> POOLING_SHIFT)


def normalize_tokens(state: Tensor) -> Tensor:
    norms = np.abs(state).sum(axis=-1, keepdims=True, dtype=np.int32)
    scales = NORMALIZATION_NUMERATOR // (norms + NORMALIZATION_EPSILON)
    return saturate_int8(state * scales >> NORMALIZATION_SHIFT)


def run_layer(weights: Weights, layer_index: int, state: Tensor) -> Tensor:
    """Apply one mixer block: a linear map across tokens, then a perceptron across channels."""
    mixed = apply_linear(
        normalize_tokens(state).mT,
        weights.token_weights[layer_index],
        weights.token_bias[layer_index],
    )
    state = saturate_int8(state + (mixed.mT >> TOKEN_SHIFT))
    expanded = apply_linear(
        normalize_tokens(state),
        weights.expand_weights[layer_index],
        weights.expand_bias[layer_index],
    )
    hidden = (expanded >> EXPAND_SHIFT).clip(0, 127)
    projected = apply_linear(
        hidden, weights.project_weights[layer_index], weights.project_bias[layer_index]
    )
    return saturate_int8(state + (projected >> PROJECT_SHIFT))


def encode_state(state: Tensor) -> bytes:
    return state.mT.astype(np.int8).tobytes()


def decode_state(activations: bytes | bytearray) -> Tensor:
    values = np.frombuffer(activations, np.int8).reshape(-1, CHANNEL_COUNT, TOKEN_COUNT)
    return values.mT.astype(np.int32, order="C")


class ReferenceMixer:
    def __init__(self, weights: Weights, arithmetic_version: int) -> None:
        self._weights = weights
        self._arithmetic_version = arithmetic_version

    def run_segment(self, segment_index: int, inputs: Sequence[bytes]) -> list[bytes]:
        weights = self._weights
        if segment_index == 0:
            inputs = [
                encode_state(embed_text(weights.embeddings, text, self._arithmetic_version))
                for text in inputs
            ]
        state = decode_state(b"".join(inputs))
        for offset in range(LAYERS_PER_SEGMENT):
            state = run_layer(weights, segment_index * LAYERS_PER_SEGMENT + offset, state)
        if segment_index < SEGMENT_COUNT - 1:
            return list(PackedBytes(encode_state(state), ACTIVATION_SIZE_BYTES))
        logits = apply_linear(state.sum(axis=1), weights.head_weights, weights.head_bias)
        return list(map(encode_logits, logits.tolist()))


class ReferenceEngine(BaseEngine):
    """Runs a model of either architecture in NumPy."""

    def __init__(self, model: Model) -> None:
        super().__init__(model)
        self._network = (
            ReferenceMixer(model.weights, model.manifest.arithmetic_version)
            if isinstance(model.weights, Weights)
            else ReferenceEncoder(model.manifest, model.weights)
        )

    def _run_segment(self, segment_index: int, inputs: Sequence[bytes]) -> list[bytes]:
        return self._network.run_segment(segment_index, inputs)
