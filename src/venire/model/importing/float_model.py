"""The checkpoint's floating-point forward pass, which can record its intermediate values."""

from collections.abc import Callable, Iterable
from typing import Final

import numpy as np

from venire.model.importing.checkpoint import Affine, Block, Checkpoint
from venire.model.tensors import Tensor
from venire.model.transformer.arithmetic import expand_position_bias
from venire.model.transformer.windows import TokenSequence

# Formula 7.1.26 of Abramowitz and Stegun approximates erfc within 1.5e-7.
ERFC_RATE: Final = 0.3275911
ERFC_COEFFICIENTS: Final = (1.061405429, -1.453152027, 1.421413741, -0.284496736, 0.254829592, 0)


class FloatPass:
    """Runs `sequences` together, block by block, so that only one block's weights are in memory."""

    def __init__(
        self,
        checkpoint: Checkpoint,
        sequences: Iterable[TokenSequence],
        record_rows: Callable[[str, Tensor], None] = lambda name, rows: None,
    ) -> None:
        self._checkpoint = checkpoint
        self._record_rows = record_rows
        self._states = []
        for token_ids, second_start in sequences:
            words = checkpoint.read_words(slice(index, index + 1) for index in token_ids)
            state = words + checkpoint.positions[: len(token_ids)]
            if second_start is not None:
                state[second_start:] += checkpoint.second_type
            state = self._normalize_tokens("embedding", checkpoint.embedding_norm, state)
            self._states.append(state)

    def run_block(self, index: int, block: Block) -> None:
        for sequence_index, state in enumerate(self._states):
            expanded = _apply_linear(block.expand, state)
            inner = _apply_gelu(expanded) if index % 2 else self._apply_attention(expanded)
            if index % 2 == 0:
                self._record_rows(f"{index}.expanded", expanded)
            self._record_rows(f"{index}.inner", inner)
            state = state + _apply_linear(block.project, inner)
            self._states[sequence_index] = self._normalize_tokens(str(index), block.norm, state)

    def compute_outputs(self) -> list[Tensor]:
        """Run all blocks, and return each sequence's logits or unit embedding."""
        for index in range(self._checkpoint.config.block_count):
            self.run_block(index, self._checkpoint.read_block(index))
        return list(map(self._run_head, self._states))

    def _run_head(self, state: Tensor) -> Tensor:
        kind, _, layers, _ = self._checkpoint.head
        if kind == "tokens":
            return _apply_linear(layers[0], state)
        pooled: Tensor = state.mean(axis=0) if kind == "mean_embedding" else state[0]
        if not layers:
            return pooled / float(np.linalg.norm(pooled))
        hidden = _apply_linear(layers[0], pooled)
        return _apply_linear(layers[1], np.tanh(hidden) if kind == "tanh" else hidden.clip(min=0))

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
        if (bias := self._checkpoint.position_bias) is not None:
            scores += np.stack([expand_position_bias(row, len(expanded)) for row in bias])
        weights = np.exp(scores - scores.max(axis=-1, keepdims=True))
        contexts: Tensor = weights @ values / weights.sum(axis=-1, keepdims=True)
        return contexts.swapaxes(0, 1).reshape(len(expanded), -1)


def _apply_linear(linear: Affine, values: Tensor) -> Tensor:
    return np.asarray(values @ linear.weights + linear.bias)


def _apply_gelu(values: Tensor) -> Tensor:
    magnitudes = np.abs(values)
    arguments = 1 / (1 + ERFC_RATE * 0.5**0.5 * magnitudes)
    polynomial = np.polyval(np.array(ERFC_COEFFICIENTS, values.dtype), arguments)
    return np.asarray(values.clip(min=0) - magnitudes * polynomial * np.exp(values**2 / -2) / 2)
