"""Statistics of the training set that weight its labels and its features."""

from collections.abc import Sequence
from typing import Final

import numpy as np

from venire.model.training.network import Array, Indices

# Keeps a label with very few examples from dominating the gradients.
MAX_LABEL_WEIGHT: Final = 4.0
LABEL_PSEUDOCOUNT: Final = 0.1
MIN_DIVERGENCE: Final = 1e-6


def compute_label_weights(label_indices: Indices) -> Array:
    """Return the loss weight of each label: inversely proportional to its frequency."""
    counts = np.bincount(label_indices)
    weights: Array = np.minimum(counts.mean() / counts, MAX_LABEL_WEIGHT)
    return weights


def compute_row_weights(
    example_rows: Sequence[Indices], label_indices: Indices, *, row_count: int
) -> Array:
    """Return the learning rate factor [row, 1] of each embedding, with a mean of 1.

    It is proportional to the KL divergence of the feature's labels from the uniform distribution.
    """
    label_count = label_indices.max() + 1
    counts = np.full((row_count, label_count), LABEL_PSEUDOCOUNT, np.float32)
    for rows, label_index in zip(example_rows, label_indices, strict=True):
        counts[rows, label_index] += 1
    frequencies = counts / counts.sum(axis=1, keepdims=True)
    terms = frequencies * np.log(frequencies * label_count)
    divergences = terms.sum(axis=1, keepdims=True).clip(min=MIN_DIVERGENCE)
    weights: Array = divergences / divergences.mean()
    return weights
