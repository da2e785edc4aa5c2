"""The optimisation loop. Parameters are real numbers in the units of the integer weights."""

import math
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from typing import Final

import numpy as np
from threadpoolctl import threadpool_limits

from venire.model.architecture import (
    EXPAND_SHIFT,
    LOGIT_SCALE,
    MAX_BIAS_MAGNITUDE,
    PROJECT_SHIFT,
    TOKEN_SHIFT,
)
from venire.model.datasets import Example, collect_labels
from venire.model.features import extract_buckets
from venire.model.training.network import Array, Indices, NetworkPass, Tensors
from venire.model.weights import Model, Weights, build_model, describe_tensors

# The unit of parallelism. It is constant so that the result is independent of the thread count.
SHARD_SIZE: Final = 32
ADAM_MOMENTUM_DECAY: Final = 0.9
ADAM_VARIANCE_DECAY: Final = 0.99
# A bias is equivalent to a weight whose input is constant at this typical magnitude.
BIAS_STEP_FACTOR: Final = 32
EPSILON: Final = 1e-20


@dataclass(frozen=True)
class TrainingOptions:
    epoch_count: int = 12
    batch_size: int = 64
    embedding_learning_rate: float = 4.0
    layer_learning_rate: float = 0.03
    feature_dropout: float = 0.3
    label_smoothing: float = 0.0
    seed: int = 0
    damping: float = 1.0
    embedding_deviation: float = 4.0
    layer_deviation: float = 8.0
    head_deviation: float = 32.0
    decay: float = 0.0
    loss: str = "ce"


def initialise_parameters(
    random: np.random.Generator, options: TrainingOptions, *, row_count: int, label_count: int
) -> Tensors:
    shapes = {name: shape for name, (_, shape) in describe_tensors(label_count).items()}
    shapes["embeddings"] = (row_count, shapes["embeddings"][1])
    deviations = {
        "embeddings": options.embedding_deviation,
        "token_weights": options.layer_deviation,
        "expand_weights": 32,
        "project_weights": options.layer_deviation,
        "head_weights": options.head_deviation,
    }
    # Half of the divisor makes each right shift round to the nearest integer.
    means = {
        "token_bias": 1 << TOKEN_SHIFT - 1,
        "expand_bias": 1 << EXPAND_SHIFT - 1,
        "project_bias": 1 << PROJECT_SHIFT - 1,
    }
    return {
        name: random.normal(means.get(name, 0), deviations.get(name, 0), shape).astype(np.float32)
        for name, shape in shapes.items()
    }


def quantise_parameters(parameters: Tensors) -> Tensors:
    """Clamp `parameters` in place to the ranges of the model file, and return them rounded."""
    for name, tensor in parameters.items():
        limit = MAX_BIAS_MAGNITUDE if name.endswith("_bias") else 127
        tensor.clip(-limit, limit, out=tensor)
    return {name: np.rint(tensor) for name, tensor in parameters.items()}


class Optimiser:
    """Adam for the layers and the head, and row-wise Adagrad for the embeddings."""

    def __init__(self, parameters: Tensors, options: TrainingOptions) -> None:
        self._parameters = parameters
        self._options = options
        self._step_count = 0
        self._row_variances = np.zeros((len(parameters["embeddings"]), 1), np.float32)
        self._moments = {
            name: (np.zeros_like(tensor), np.zeros_like(tensor))
            for name, tensor in parameters.items()
            if name != "embeddings"
        }

    def apply_gradients(self, gradients: Tensors, rows: Indices, rate_factor: float) -> None:
        self._step_count += 1
        gradient = gradients["embeddings"]
        self._row_variances[rows] += np.square(gradient).mean(axis=1, keepdims=True)
        damping = self._options.damping * self._row_variances.mean() + EPSILON
        rate = rate_factor * self._options.embedding_learning_rate
        self._parameters["embeddings"] *= 1 - self._options.decay * rate_factor
        self._parameters["embeddings"][rows] -= gradient * (
            rate / np.sqrt(self._row_variances[rows] + damping)
        )

        rate = rate_factor * self._options.layer_learning_rate
        rate *= math.sqrt(1 - ADAM_VARIANCE_DECAY**self._step_count)
        rate /= 1 - ADAM_MOMENTUM_DECAY**self._step_count
        for name, (momentum, variance) in self._moments.items():
            momentum += (1 - ADAM_MOMENTUM_DECAY) * (gradients[name] - momentum)
            variance += (1 - ADAM_VARIANCE_DECAY) * (np.square(gradients[name]) - variance)
            step_size = rate * (BIAS_STEP_FACTOR if name.endswith("_bias") else 1)
            self._parameters[name] -= step_size * momentum / (np.sqrt(variance) + EPSILON)


def compute_loss_gradients(
    tensors: Tensors, examples: Sequence[Indices], targets: Array, loss: str
) -> tuple[float, Tensors]:
    """Return the summed cross-entropy against the distributions `targets`, and its gradients."""
    network_pass = NetworkPass(tensors, examples)
    logits = network_pass.logits / LOGIT_SCALE
    log_probabilities = logits - np.logaddexp.reduce(logits, axis=1, keepdims=True)
    g = np.exp(log_probabilities) - targets
    if loss == "hinge":
        g = np.where(targets > 0.5, np.minimum(logits - 8, 0), np.maximum(logits, 0)) / 8
    gradients = network_pass.compute_gradients(g)
    return float(-(targets * log_probabilities).sum()), gradients


def train_model(
    examples: Sequence[Example],
    options: TrainingOptions,
    *,
    thread_count: int,
    report_epoch: Callable[[int, float], None],
) -> Model:
    """Train a model, calling `report_epoch(epoch_number, mean_loss)` after each epoch."""
    labels = collect_labels(examples)
    label_indices = np.array([labels.index(example.label) for example in examples])
    distributions = np.eye(len(labels)) * (
        1 - options.label_smoothing
    ) + options.label_smoothing / len(labels)
    # Only buckets that occur get a row. The others stay zero, so an unknown word adds nothing.
    buckets = [np.array(extract_buckets(example.text.encode()), np.intp) for example in examples]
    used_buckets = np.unique(np.concatenate(buckets))
    rows = [np.searchsorted(used_buckets, example_buckets) for example_buckets in buckets]

    random = np.random.default_rng(options.seed)
    parameters = initialise_parameters(
        random, options, row_count=len(used_buckets), label_count=len(labels)
    )
    optimiser = Optimiser(parameters, options)
    batch_count = math.ceil(len(examples) / options.batch_size)

    def sample_features(shard: Indices) -> list[Indices]:
        return [
            rows[index][random.random(len(rows[index])) >= options.feature_dropout]
            for index in shard
        ]

    with threadpool_limits(1), ThreadPoolExecutor(thread_count) as executor:
        for epoch_index in range(options.epoch_count):
            total_loss = 0.0
            batches = np.array_split(random.permutation(len(examples)), batch_count)
            for batch_index, batch in enumerate(batches):
                shards = np.array_split(np.arange(len(batch)), math.ceil(len(batch) / SHARD_SIZE))
                features = sample_features(batch)
                batch_rows = np.unique(np.concatenate(features))
                tensors = quantise_parameters(
                    parameters | {"embeddings": parameters["embeddings"][batch_rows]}
                )
                results = executor.map(
                    partial(compute_loss_gradients, tensors, loss=options.loss),
                    [
                        [np.searchsorted(batch_rows, features[index]) for index in shard]
                        for shard in shards
                    ],
                    [distributions[label_indices[batch[shard]]] for shard in shards],
                )
                loss, gradients = next(results)
                total_loss += loss
                for loss, shard_gradients in results:
                    total_loss += loss
                    for name, gradient in shard_gradients.items():
                        gradients[name] += gradient
                progress = (epoch_index + batch_index / batch_count) / options.epoch_count
                optimiser.apply_gradients(gradients, batch_rows, rate_factor=1 - progress)
            report_epoch(epoch_index + 1, total_loss / len(examples))
    return export_model(quantise_parameters(parameters), used_buckets, labels)


def export_model(tensors: Tensors, used_buckets: Indices, labels: Sequence[str]) -> Model:
    weights = {}
    for name, (dtype, shape) in describe_tensors(len(labels)).items():
        weights[name] = np.zeros(shape, dtype)
        weights[name][used_buckets if name == "embeddings" else ...] = tensors[name]
    return build_model(Weights(**weights), labels)
