"""The trainable parameters: real numbers in the units of the integer weights."""

import math
from typing import Final

import numpy as np

from venire.model.architecture import (
    CHANNEL_COUNT,
    EXPAND_SHIFT,
    MAX_BIAS_MAGNITUDE,
    PROJECT_SHIFT,
    TARGET_LOGIT,
    TOKEN_SHIFT,
)
from venire.model.training.network import Array, Indices, Tensors
from venire.model.weights import describe_tensors

INITIAL_DEVIATIONS: Final = {
    "embeddings": 0.5,
    "token_weights": 8.0,
    "expand_weights": 32.0,
    "project_weights": 8.0,
    # Without it the zero state of a text with no known word is a fixed point of every layer.
    "project_bias": 1536.0,
    # A large head lets small activations reach the target logit, so that they rarely saturate.
    "head_weights": 96.0,
}
INITIAL_MEANS: Final = {
    # Without evidence for a label, a text starts in no category.
    "head_bias": -TARGET_LOGIT / 2,
    # Half of the divisor makes each right shift round to the nearest integer.
    "token_bias": 2**TOKEN_SHIFT / 2,
    "expand_bias": 2**EXPAND_SHIFT / 2,
    "project_bias": 2**PROJECT_SHIFT / 2,
}
ORTHOGONALIZATION_STEP_COUNT: Final = 20

EMBEDDING_LEARNING_RATE: Final = 3.0
# In multiples of the mean row variance. Without it Adagrad overfits features that occur once.
ADAGRAD_DAMPING: Final = 10.0
# At ten times this rate the layers learn to amplify the embeddings, which then overfit.
LAYER_LEARNING_RATE: Final = 0.001
# A bias is equivalent to a weight whose input is constant at this typical magnitude.
BIAS_STEP_FACTOR: Final = 32
ADAM_MOMENTUM_DECAY: Final = 0.9
ADAM_VARIANCE_DECAY: Final = 0.99
EPSILON: Final = 1e-20


def initialize_parameters(
    random: np.random.Generator, *, row_count: int, label_count: int
) -> Tensors:
    shapes = {name: shape for name, (_, shape, _) in describe_tensors(label_count).items()}
    shapes["embeddings"] = (row_count, CHANNEL_COUNT)
    parameters: Tensors = {}
    for name, shape in shapes.items():
        values = random.normal(INITIAL_MEANS.get(name, 0), INITIAL_DEVIATIONS.get(name, 0), shape)
        parameters[name] = values.astype(np.float32)
    # The random biases must cancel across layers, or their sum would favor some labels.
    parameters["project_bias"] += INITIAL_MEANS["project_bias"] - parameters["project_bias"].mean(
        axis=0
    )
    # Alternating projection makes the head nearly orthogonal within the int8 range.
    head = parameters["head_weights"]
    singular_value = INITIAL_DEVIATIONS["head_weights"] * math.sqrt(max(head.shape))
    for _ in range(ORTHOGONALIZATION_STEP_COUNT):
        left, _, right = np.linalg.svd(head, full_matrices=False)
        head[:] = (left @ right * singular_value).clip(-127, 127)
    return parameters


class Optimizer:
    """Row-wise Adagrad for the embeddings, and Adam for the layers and the head."""

    def __init__(self, parameters: Tensors, row_weights: Array) -> None:
        self._parameters = dict(parameters)
        self._embeddings = self._parameters.pop("embeddings")
        self._row_rates = EMBEDDING_LEARNING_RATE * row_weights
        self._row_variances = np.zeros((len(self._embeddings), 1), np.float32)
        self._moments = {
            name: (np.zeros_like(tensor), np.zeros_like(tensor))
            for name, tensor in self._parameters.items()
        }
        self._step_count = 0

    def quantize_parameters(self, rows: Indices) -> Tensors:
        """Return the rounded parameters, with only `rows` of the embeddings."""
        parameters = self._parameters | {"embeddings": self._embeddings[rows]}
        return {name: np.rint(clamp_parameter(name, tensor)) for name, tensor in parameters.items()}

    def apply_gradients(self, gradients: Tensors, rows: Indices, rate_factor: float) -> None:
        """Take one step, given the gradients of `quantize_parameters(rows)`."""
        self._row_variances[rows] += np.square(gradients["embeddings"]).mean(axis=1, keepdims=True)
        damping = ADAGRAD_DAMPING * self._row_variances.mean() + EPSILON
        rates = rate_factor * self._row_rates[rows] / np.sqrt(self._row_variances[rows] + damping)
        self._embeddings[rows] -= rates * gradients["embeddings"]

        self._step_count += 1
        rate = rate_factor * LAYER_LEARNING_RATE
        rate *= math.sqrt(1 - ADAM_VARIANCE_DECAY**self._step_count)
        rate /= 1 - ADAM_MOMENTUM_DECAY**self._step_count
        for name, (momentum, variance) in self._moments.items():
            momentum += (1 - ADAM_MOMENTUM_DECAY) * (gradients[name] - momentum)
            variance += (1 - ADAM_VARIANCE_DECAY) * (np.square(gradients[name]) - variance)
            step_size = rate * (BIAS_STEP_FACTOR if name.endswith("_bias") else 1)
            self._parameters[name] -= step_size * momentum / (np.sqrt(variance) + EPSILON)


def clamp_parameter(name: str, tensor: Array) -> Array:
    limit = MAX_BIAS_MAGNITUDE if name.endswith("_bias") else 127
    return tensor.clip(-limit, limit)
