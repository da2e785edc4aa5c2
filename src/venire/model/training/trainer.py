"""The training loop."""

import math
from collections.abc import Callable, Sequence
from concurrent.futures import Executor, ThreadPoolExecutor
from typing import Final

import numpy as np
from threadpoolctl import threadpool_limits

from venire.model.datasets import Example, collect_labels
from venire.model.features import extract_buckets
from venire.model.training.network import Array, Indices, NetworkPass, Tensors
from venire.model.training.optimizer import Optimizer, initialize_parameters
from venire.model.training.weighting import compute_label_weights, compute_row_weights
from venire.model.weights import Model, Weights, build_model, describe_tensors

BATCH_SIZE: Final = 64
# One thread computes each shard of a batch. Smaller shards contend for the GIL.
SHARD_SIZE: Final = 32
DEFAULT_EPOCH_COUNT: Final = 8
# By default a small dataset gets as many epochs as this number of steps requires.
MIN_DEFAULT_STEP_COUNT: Final = 96
FEATURE_DROPOUT_PROBABILITY: Final = 0.2
# The loss is zero if the correct label's logit is at least this value and no other is positive.
TARGET_LOGIT: Final = 1 << 19


def train_model(
    examples: Sequence[Example],
    *,
    epoch_count: int | None = None,
    seed: int = 0,
    report_progress: Callable[[str], None] = lambda message: None,
) -> Model:
    """Train a model from random weights, calling `report_progress` after each epoch."""
    labels = collect_labels(examples)
    label_indices = np.array([labels.index(example.label) for example in examples])
    # Only buckets that occur get a row. The others stay zero, so an unknown word adds nothing.
    buckets = [np.array(extract_buckets(example.text.encode()), np.intp) for example in examples]
    used_buckets, example_rows = compact_indices(buckets)
    batch_count = math.ceil(len(examples) / BATCH_SIZE)
    if epoch_count is None:
        epoch_count = max(DEFAULT_EPOCH_COUNT, math.ceil(MIN_DEFAULT_STEP_COUNT / batch_count))
    report_progress(f"training on {len(examples)} examples with {len(labels)} labels")

    random = np.random.default_rng(seed)
    optimizer = Optimizer(
        initialize_parameters(random, row_count=len(used_buckets), label_count=len(labels)),
        compute_row_weights(example_rows, label_indices, row_count=len(used_buckets)),
    )
    label_weights = compute_label_weights(label_indices)
    with threadpool_limits(1), ThreadPoolExecutor(BATCH_SIZE // SHARD_SIZE) as executor:
        for epoch_index in range(epoch_count):
            mean_loss = 0.0
            batches = np.array_split(random.permutation(len(examples)), batch_count)
            for batch_index, batch in enumerate(batches):
                batch_rows, inputs = compact_indices(
                    [drop_features(random, example_rows[index]) for index in batch]
                )
                tensors = optimizer.quantize_parameters(batch_rows)
                loss, gradients = compute_batch_gradients(
                    executor, tensors, inputs, label_indices[batch], label_weights
                )
                progress = (epoch_index + batch_index / batch_count) / epoch_count
                optimizer.apply_gradients(gradients, batch_rows, rate_factor=1 - progress)
                mean_loss += loss / len(examples)
            report_progress(f"epoch {epoch_index + 1}/{epoch_count}: loss {mean_loss:.4f}")
    tensors = optimizer.quantize_parameters(np.arange(len(used_buckets)))
    return export_model(tensors, used_buckets, labels)


def compact_indices(arrays: Sequence[Indices]) -> tuple[Indices, list[Indices]]:
    """Return the sorted distinct values of `arrays`, and each array as indices into them."""
    values = np.unique(np.concatenate(arrays))
    return values, [np.searchsorted(values, array) for array in arrays]


def drop_features(random: np.random.Generator, rows: Indices) -> Indices:
    return rows[random.random(len(rows)) >= FEATURE_DROPOUT_PROBABILITY]


def compute_batch_gradients(
    executor: Executor,
    tensors: Tensors,
    inputs: Sequence[Indices],
    label_indices: Indices,
    label_weights: Array,
) -> tuple[float, Tensors]:
    """Return the one-against-rest squared hinge loss, and its gradients up to a constant factor."""

    def compute_shard_gradients(start: int) -> tuple[float, Tensors]:
        shard = slice(start, start + SHARD_SIZE)
        network_pass = NetworkPass(tensors, inputs[shard])
        scores = network_pass.logits / TARGET_LOGIT
        is_correct = label_indices[shard, None] == np.arange(scores.shape[1])
        errors = np.where(is_correct, np.minimum(scores - 1, 0), np.maximum(scores, 0))
        weighted_errors = errors * label_weights[label_indices[shard], None]
        loss = float((weighted_errors * errors).sum())
        return loss, network_pass.compute_gradients(weighted_errors)

    results = executor.map(compute_shard_gradients, range(0, len(inputs), SHARD_SIZE))
    total_loss, total_gradients = next(results)
    for loss, gradients in results:
        total_loss += loss
        for name, gradient in gradients.items():
            total_gradients[name] += gradient
    return total_loss, total_gradients


def export_model(tensors: Tensors, used_buckets: Indices, labels: Sequence[str]) -> Model:
    weights = {}
    for name, (dtype, shape) in describe_tensors(len(labels)).items():
        weights[name] = np.zeros(shape, dtype)
        weights[name][used_buckets if name == "embeddings" else ...] = tensors[name]
    return build_model(Weights(**weights), labels)
