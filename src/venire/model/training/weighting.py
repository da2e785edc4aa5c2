"""Statistics of the training set that weight its labels and its features."""

from collections.abc import Sequence
from typing import Final, TypeAlias

import numpy as np
from numpy.typing import NDArray

from venire.model.training.network import Array, Indices

# [text, label]: whether the text has the label. A text can have none or several.
Targets: TypeAlias = NDArray[np.bool]

# Keeps a label with very few examples from dominating the gradients.
MAX_LABEL_WEIGHT: Final = 4.0
# A larger weight raises the precision on whole contracts, and lowers the accuracy among the labels.
NO_CATEGORY_WEIGHT: Final = 0.25
LABEL_PSEUDOCOUNT: Final = 0.1
MIN_DIVERGENCE: Final = 1e-6


def compute_loss_weights(targets: Targets) -> Array:
    """Return the weight [text, 1] of each loss: inversely proportional to its label's frequency."""
    counts = targets.sum(axis=0)
    label_weights = np.minimum(counts.mean() / counts, MAX_LABEL_WEIGHT)
    weights = (targets * label_weights).max(axis=1, keepdims=True)
    return np.where(weights > 0, weights, NO_CATEGORY_WEIGHT)


def compute_row_weights(text_rows: Sequence[Indices], targets: Targets, *, row_count: int) -> Array:
    """Return the learning rate factor [row, 1] of each embedding, with a mean of 1.

    It is proportional to the KL divergence of the feature's labels from the uniform distribution.
    The texts without a label count as one more label of average frequency.
    """
    is_negative = ~targets.any(axis=1)
    negative_increment = targets.sum(axis=0).mean() / max(is_negative.sum(), 1)
    text_counts = np.column_stack([targets, is_negative * negative_increment])
    label_count = text_counts.shape[1]
    counts = np.full((row_count, label_count), LABEL_PSEUDOCOUNT, np.float32)
    for rows, increments in zip(text_rows, text_counts, strict=True):
        counts[rows] += increments
    frequencies = counts / counts.sum(axis=1, keepdims=True)
    terms = frequencies * np.log(frequencies * label_count)
    divergences = terms.sum(axis=1, keepdims=True).clip(min=MIN_DIVERGENCE)
    weights: Array = divergences / divergences.mean()
    return weights
