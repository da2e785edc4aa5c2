"""The differentiable network.

The forward pass holds integers in float32, where they are exact, so its states equal the reference
engine's. The backward pass treats rounding as the identity (the straight-through estimator).
A state is [token, example, channel], so that each linear map is a single matrix product.
"""

from collections.abc import Callable, Sequence
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from venire.model.architecture import (
    CHANNEL_COUNT,
    EXPAND_SHIFT,
    LAYER_COUNT,
    NORMALIZATION_EPSILON,
    NORMALIZATION_NUMERATOR,
    NORMALIZATION_SHIFT,
    POOLING_SHIFT,
    PROJECT_SHIFT,
    TOKEN_COUNT,
    TOKEN_SHIFT,
)
from venire.model.reference import compute_pooling_scale

Array: TypeAlias = NDArray[np.floating[Any]]
Indices: TypeAlias = NDArray[np.intp]
# Keyed by the field names of `Weights`.
Tensors: TypeAlias = dict[str, Array]
# Maps the gradient of an operation's output to the gradient of its input.
BackwardFunction: TypeAlias = Callable[[Array], Array]


def clamp_values(values: Array, minimum: int = -128) -> tuple[Array, NDArray[np.bool]]:
    """Return `values` clamped to [minimum, 127], and the mask of the unchanged elements."""
    clamped = values.clip(minimum, 127)
    return clamped, clamped == values


def normalize_tokens(state: Array) -> tuple[Array, BackwardFunction]:
    divisors = np.einsum("rc->r", np.abs(state))[:, None] + NORMALIZATION_EPSILON
    scales = NORMALIZATION_NUMERATOR // divisors * 2.0**-NORMALIZATION_SHIFT
    normalized, mask = clamp_values(np.floor(state * scales))

    def propagate_gradient(gradient: Array) -> Array:
        gradient *= mask
        # For integers `clip` equals `np.sign`, which is five times slower.
        gradient -= state.clip(-1, 1) * (np.vecdot(gradient, state)[:, None] / divisors)
        gradient *= scales
        return gradient

    return normalized, propagate_gradient


class NetworkPass:
    """One forward pass over `examples`, each an array of row indices of the embeddings."""

    def __init__(self, tensors: Tensors, examples: Sequence[Indices]) -> None:
        self._tensors = tensors
        self._gradients: Tensors = {}
        self._backward_functions: list[BackwardFunction] = []
        self._examples = examples
        self._pooling_matrices = [build_pooling_matrix(len(rows)) for rows in examples]
        totals = [
            matrix @ tensors["embeddings"][rows]
            for matrix, rows in zip(self._pooling_matrices, examples, strict=True)
        ]
        state, self._embedding_mask = clamp_values(np.floor(np.stack(totals, axis=1)))
        state = state.reshape(-1, CHANNEL_COUNT)
        for layer_index in range(LAYER_COUNT):
            state = self._mix_channels(layer_index, self._mix_tokens(layer_index, state))
        self._pooled = state.reshape(TOKEN_COUNT, -1, CHANNEL_COUNT).sum(axis=0)
        # A logit can exceed 2**24, so it needs float64.
        self.logits: Array = (
            self._pooled.astype(np.float64) @ tensors["head_weights"] + tensors["head_bias"]
        )

    def compute_gradients(self, logit_gradient: Array) -> Tensors:
        gradients = self._gradients
        gradients.update({name: np.zeros_like(tensor) for name, tensor in self._tensors.items()})
        logit_gradient = logit_gradient.astype(np.float32)
        gradients["head_weights"] = self._pooled.T @ logit_gradient
        gradients["head_bias"] = logit_gradient.sum(axis=0)
        gradient: Array = np.tile(
            logit_gradient @ self._tensors["head_weights"].T, (TOKEN_COUNT, 1)
        )
        while self._backward_functions:
            gradient = self._backward_functions.pop()(gradient)
        gradient = gradient.reshape(self._embedding_mask.shape) * self._embedding_mask
        for index, rows in enumerate(self._examples):
            gradients["embeddings"][rows] += self._pooling_matrices[index].T @ gradient[:, index]
        return gradients

    def _apply_linear(
        self, name: str, layer_index: int, inputs: Array, shift: int
    ) -> tuple[Array, BackwardFunction]:
        matrix = self._tensors[f"{name}_weights"][layer_index] * 2.0**-shift
        outputs = inputs @ matrix
        outputs += self._tensors[f"{name}_bias"][layer_index] * 2.0**-shift

        def propagate_gradient(gradient: Array) -> Array:
            self._gradients[f"{name}_weights"][layer_index] = inputs.T @ gradient * 2.0**-shift
            self._gradients[f"{name}_bias"][layer_index] = (
                np.einsum("ro->o", gradient) * 2.0**-shift
            )
            input_gradient: Array = gradient @ matrix.T
            return input_gradient

        return np.floor(outputs, out=outputs), propagate_gradient

    def _mix_tokens(self, layer_index: int, state: Array) -> Array:
        normalized, propagate_normalization = normalize_tokens(state)
        tokens = normalized.reshape(TOKEN_COUNT, -1).T
        mixed, propagate_mixing = self._apply_linear("token", layer_index, tokens, TOKEN_SHIFT)
        output, mask = clamp_values(state + mixed.T.reshape(state.shape))

        def propagate_gradient(gradient: Array) -> Array:
            gradient *= mask
            token_gradient = propagate_mixing(gradient.reshape(TOKEN_COUNT, -1).T)
            return gradient + propagate_normalization(token_gradient.T.reshape(gradient.shape))

        self._backward_functions.append(propagate_gradient)
        return output

    def _mix_channels(self, layer_index: int, state: Array) -> Array:
        normalized, propagate_normalization = normalize_tokens(state)
        expanded, propagate_expansion = self._apply_linear(
            "expand", layer_index, normalized, EXPAND_SHIFT
        )
        hidden, hidden_mask = clamp_values(expanded, minimum=0)
        projected, propagate_projection = self._apply_linear(
            "project", layer_index, hidden, PROJECT_SHIFT
        )
        output, mask = clamp_values(state + projected)

        def propagate_gradient(gradient: Array) -> Array:
            gradient *= mask
            hidden_gradient = propagate_projection(gradient) * hidden_mask
            return gradient + propagate_normalization(propagate_expansion(hidden_gradient))

        self._backward_functions.append(propagate_gradient)
        return output


def build_pooling_matrix(feature_count: int) -> Array:
    """Return the matrix [token, feature] that pools embeddings as `reference.embed_text` does."""
    matrix = np.zeros((TOKEN_COUNT, feature_count), np.float32)
    features = np.arange(feature_count)
    scale = compute_pooling_scale(feature_count) * 2.0**-POOLING_SHIFT
    matrix[features * TOKEN_COUNT // feature_count, features] = scale
    return matrix
