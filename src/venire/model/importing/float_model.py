"""The checkpoint's floating-point forward pass, which can record its intermediate values."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from typing import Final

import numpy as np

from venire.model.importing.checkpoint import Affine, Checkpoint
from venire.model.tensors import Tensor

# Formula 7.1.26 of Abramowitz and Stegun approximates erfc within 1.5e-7.
ERFC_RATE: Final = 0.3275911
ERFC_COEFFICIENTS: Final = (1.061405429, -1.453152027, 1.421413741, -0.284496736, 0.254829592, 0)


class FloatModel:
    def __init__(
        self,
        checkpoint: Checkpoint,
        record_rows: Callable[[str, Tensor], None] = lambda name, rows: None,
    ) -> None:
        self._checkpoint = checkpoint
        self._record_rows = record_rows

    def compute_output(self, token_ids: Sequence[int]) -> Tensor:
        """Return the logits or the unit embedding."""
        checkpoint = self._checkpoint
        state = checkpoint.words[list(token_ids)] + checkpoint.positions[: len(token_ids)]
        state = self._normalize_tokens("embedding", checkpoint.embedding_norm, state)
        for index, block in enumerate(checkpoint.blocks):
            expanded = _apply_linear(block.expand, state)
            inner = _apply_gelu(expanded) if index % 2 else self._apply_attention(expanded)
            if index % 2 == 0:
                self._record_rows(f"{index}.expanded", expanded)
            self._record_rows(f"{index}.inner", inner)
            state = state + _apply_linear(block.project, inner)
            state = self._normalize_tokens(str(index), block.norm, state)
        head_kind = checkpoint.config.head_kind
        pooled: Tensor = state.mean(axis=0) if head_kind == "mean_embedding" else state[0]
        if not checkpoint.head:
            return pooled / float(np.linalg.norm(pooled))
        hidden = _apply_linear(checkpoint.head[0], pooled)
        hidden = np.tanh(hidden) if head_kind == "tanh" else hidden.clip(min=0)
        return _apply_linear(checkpoint.head[1], hidden)

    def _normalize_tokens(self, name: str, norm: Affine, values: Tensor) -> Tensor:
        self._record_rows(f"{name}.length", np.linalg.norm(values, axis=1, keepdims=True))
        deviations = np.sqrt(values.var(axis=1, keepdims=True) + self._checkpoint.norm_epsilon)
        centered = values - values.mean(axis=1, keepdims=True)
        state: Tensor = centered / deviations * norm.weights + norm.bias
        self._record_rows(f"{name}.state", state)
        return state

    def _apply_attention(self, expanded: Tensor) -> Tensor:
        heads = expanded.reshape(len(expanded), 3, self._checkpoint.config.head_count, -1)
        queries, keys, values = heads.transpose(1, 2, 0, 3)
        scores = queries @ keys.mT * queries.shape[-1] ** -0.5
        weights = np.exp(scores - scores.max(axis=-1, keepdims=True))
        contexts: Tensor = weights @ values / weights.sum(axis=-1, keepdims=True)
        return contexts.swapaxes(0, 1).reshape(len(expanded), -1)


def record_values(checkpoint: Checkpoint, sequences: Iterable[Sequence[int]]) -> dict[str, Tensor]:
    """Return the intermediate values [token, channel] of all tokens of `sequences`."""
    parts = defaultdict(list)
    model = FloatModel(checkpoint, lambda name, rows: parts[name].append(rows))
    for token_ids in sequences:
        model.compute_output(token_ids)
    return {name: np.concatenate(parts.pop(name)) for name in list(parts)}


def _apply_linear(linear: Affine, values: Tensor) -> Tensor:
    return np.asarray(values @ linear.weights + linear.bias)


def _apply_gelu(values: Tensor) -> Tensor:
    magnitudes = np.abs(values)
    arguments = 1 / (1 + ERFC_RATE * 0.5**0.5 * magnitudes)
    polynomial = np.polyval(np.array(ERFC_COEFFICIENTS, values.dtype), arguments)
    return np.asarray(values.clip(min=0) - magnitudes * polynomial * np.exp(values**2 / -2) / 2)
