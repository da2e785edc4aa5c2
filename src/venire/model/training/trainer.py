"""The training loop."""

import math
from collections.abc import Callable, Sequence
from concurrent.futures import Executor, ThreadPoolExecutor
from typing import Final

import numpy as np
from threadpoolctl import threadpool_limits

from venire.model.architecture import TARGET_LOGIT
from venire.model.datasets import NO_CATEGORY, Example, collect_labels
from venire.model.engine import Engine
from venire.model.features import extract_buckets
from venire.model.training.network import Array, Indices, NetworkPass, Tensors
from venire.model.training.optimizer import Optimizer, initialize_parameters
from venire.model.training.weighting import Targets, compute_loss_weights, compute_row_weights
from venire.model.weights import Model, Weights, build_model, describe_tensors

BATCH_SIZE: Final = 64
# One thread computes each shard of a batch. Smaller shards contend for the GIL.
SHARD_SIZE: Final = 32
DEFAULT_EPOCH_COUNT: Final = 8
# By default a small dataset gets as many epochs as this number of steps requires.
MIN_DEFAULT_STEP_COUNT: Final = 96
FEATURE_DROPOUT_PROBABILITY: Final = 0.2


def train_model(
    examples: Sequence[Example],
    *,
    epoch_count: int | None = None,
    seed: int = 0,
    report_progress: Callable[[str], None] = lambda message: None,
) -> Model:
    """Train a model from random weights, calling `report_progress` after each epoch."""
    labels = collect_labels(examples)
    texts, targets = merge_examples(examples, labels)
    positives, negatives = np.flatnonzero(targets.any(axis=1)), np.flatnonzero(~targets.any(axis=1))
    # Only buckets that occur get a row. The others stay zero, so an unknown word adds nothing.
    used_buckets, text_rows = compact_indices(
        [np.array(extract_buckets(text), np.intp) for text in texts]
    )
    # Most negatives soon have no loss, so an epoch takes only those with the largest logits.
    negative_count = min(len(negatives), len(positives))
    batch_count = math.ceil((len(positives) + negative_count) / BATCH_SIZE)
    if epoch_count is None:
        epoch_count = max(DEFAULT_EPOCH_COUNT, math.ceil(MIN_DEFAULT_STEP_COUNT / batch_count))
    report_progress(f"training on {len(examples)} examples with {len(labels)} labels")

    random = np.random.default_rng(seed)
    optimizer = Optimizer(
        initialize_parameters(random, row_count=len(used_buckets), label_count=len(labels)),
        compute_row_weights(text_rows, targets, row_count=len(used_buckets)),
    )
    loss_weights = compute_loss_weights(targets)
    negatives = random.permutation(negatives)
    with threadpool_limits(1), ThreadPoolExecutor(BATCH_SIZE // SHARD_SIZE) as executor:
        for epoch_index in range(epoch_count):
            if epoch_index > 0 and negative_count < len(negatives):
                engine = Engine(export_model(optimizer, used_buckets, labels))
                logits = [max(engine.run_model([texts[index]])[0]) for index in negatives]
                negatives = negatives[np.argsort(logits, kind="stable")[::-1]]
            text_indices = np.concatenate([positives, negatives[:negative_count]])
            mean_loss = 0.0
            batches = np.array_split(random.permutation(text_indices), batch_count)
            for batch_index, batch in enumerate(batches):
                batch_rows, inputs = compact_indices(
                    [drop_features(random, text_rows[index]) for index in batch]
                )
                tensors = optimizer.quantize_parameters(batch_rows)
                loss, gradients = compute_batch_gradients(
                    executor, tensors, inputs, targets[batch], loss_weights[batch]
                )
                progress = (epoch_index + batch_index / batch_count) / epoch_count
                optimizer.apply_gradients(gradients, batch_rows, rate_factor=1 - progress)
                mean_loss += loss / len(text_indices)
            report_progress(f"epoch {epoch_index + 1}/{epoch_count}: loss {mean_loss:.4f}")
    return export_model(optimizer, used_buckets, labels)


def merge_examples(
    examples: Sequence[Example], labels: Sequence[str]
) -> tuple[list[bytes], Targets]:
    """Return the distinct texts, and for each one every label that an example gives it."""
    texts = dict.fromkeys(example.text for example in examples)
    text_indices = {text: index for index, text in enumerate(texts)}
    targets = np.zeros((len(texts), len(labels)), np.bool)
    for example in examples:
        if example.label != NO_CATEGORY:
            targets[text_indices[example.text], labels.index(example.label)] = True
    return [text.encode() for text in texts], targets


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
    targets: Targets,
    loss_weights: Array,
) -> tuple[float, Tensors]:
    """Return the one-against-rest squared hinge loss, and its gradients up to a constant factor."""

    def compute_shard_gradients(start: int) -> tuple[float, Tensors]:
        shard = slice(start, start + SHARD_SIZE)
        network_pass = NetworkPass(tensors, inputs[shard])
        scores = network_pass.logits / TARGET_LOGIT
        errors = np.where(targets[shard], np.minimum(scores - 1, 0), np.maximum(scores, 0))
        weighted_errors = errors * loss_weights[shard]
        loss = float((weighted_errors * errors).sum())
        return loss, network_pass.compute_gradients(weighted_errors)

    results = executor.map(compute_shard_gradients, range(0, len(inputs), SHARD_SIZE))
    total_loss, total_gradients = next(results)
    for loss, gradients in results:
        total_loss += loss
        for name, gradient in gradients.items():
            total_gradients[name] += gradient
    return total_loss, total_gradients


def export_model(optimizer: Optimizer, used_buckets: Indices, labels: Sequence[str]) -> Model:
    tensors = optimizer.quantize_parameters(np.arange(len(used_buckets)))
    weights = {}
    for name, (dtype, shape, _) in describe_tensors(len(labels)).items():
        weights[name] = np.zeros(shape, dtype)
        weights[name][used_buckets if name == "embeddings" else ...] = tensors[name]
    return build_model(Weights(**weights), labels)
