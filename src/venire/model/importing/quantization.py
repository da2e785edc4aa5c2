"""The choice of every fixed-point unit, and the rounding of the weights to those units."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import Final, NamedTuple

import numpy as np

from venire.model.importing.checkpoint import Affine, Checkpoint, CheckpointError
from venire.model.importing.float_model import FloatPass
from venire.model.tensors import Tensor
from venire.model.transformer import architecture as constants
from venire.model.transformer.architecture import (
    FRACTION_BITS,
    GAIN_BITS,
    LEVEL_BITS,
    MAX_FRACTION,
    PRODUCT_SHIFT,
)
from venire.model.transformer.arithmetic import rotate_values
from venire.model.transformer.weights import describe_encoder_tensors
from venire.model.transformer.windows import TokenSequence
from venire.protocol.output import LOGIT_FRACTION_BITS

# A value saturates at this multiple of the largest one that the calibration texts produced.
HEADROOM: Final = 3
TARGET_VALUE: Final = constants.MAX_VALUE / HEADROOM
# The length of the largest input of a normalization. Its reciprocal keeps 12 bits.
TARGET_LENGTH: Final = constants.MAX_UPDATE / 4
# In a coarser unit, GELU's many small negative values round to 0, which costs more than the loss
# of headroom does (journal/model-families.md).
MAX_HIDDEN_STEP: Final = 2.0**-8
MAX_MULTIPLIER: Final = 65_000
# A channel is divided by this power of its range, and its weights are multiplied by it, so that
# a few large channels do not take all levels of a token.
SMOOTHING_EXPONENT: Final = 0.5
# As floats, all word embeddings can take more memory than a segment.
WORDS_PER_CHUNK: Final = 1024


class Encoding(NamedTuple):
    """An integer stands for `integer * steps + centers`, per channel."""

    steps: Tensor
    centers: Tensor


class Quantizer:
    def __init__(self, checkpoint: Checkpoint, arithmetic_version: int) -> None:
        self._rotates_hidden_values = arithmetic_version > 1
        self._checkpoint = checkpoint
        self._config = checkpoint.config
        self._formats = describe_encoder_tensors(self._config, checkpoint.word_count)
        # The intermediate values [token, channel] of the calibration texts in the current block.
        self._rows: defaultdict[str, list[Tensor]] = defaultdict(list)
        self._tensors: dict[str, Tensor] = {}

    def quantize_model(self, sequences: Iterable[TokenSequence]) -> Iterator[tuple[str, Tensor]]:
        """Calibrate on `sequences`, and yield each block's tensors before reading the next."""
        checkpoint = self._checkpoint
        self._quantize_embeddings()
        float_pass = FloatPass(
            checkpoint, sequences, lambda name, rows: self._rows[name].append(rows)
        )
        state = self._quantize_norm("embedding", checkpoint.embedding_norm)
        for index in range(self._config.block_count):
            yield from self._tensors.items()
            self._tensors.clear()
            self._rows.clear()
            block = checkpoint.read_block(index)
            float_pass.run_block(index, block)
            quantize_inner = self._quantize_hidden if index % 2 else self._quantize_attention
            inner = quantize_inner(index, _fold_encoding(block.expand, state))
            self._quantize_projection(index, _fold_encoding(block.project, inner), state)
            state = self._quantize_norm(str(index), block.norm)
        self._quantize_head(state)
        yield from self._tensors.items()

    def _take_values(self, name: str) -> Tensor:
        return np.concatenate(self._rows.pop(name))

    def _store_tensor(self, name: str, values: Tensor, first_row: int = 0) -> None:
        """Round `values`, and pad each axis with zeros."""
        dtype, shape, max_magnitude = self._formats[name]
        rounded = np.rint(values)
        if not max(-rounded.min(), rounded.max()) <= (max_magnitude or np.iinfo(dtype).max):
            raise CheckpointError(f"the model's {name} exceeds the range of its integer format")
        if first_row == 0:
            self._tensors[name] = np.zeros(shape, dtype)
        self._tensors[name][first_row:][tuple(map(slice, rounded.shape))] = rounded

    def _store_linear(self, name: str, linear: Affine, output_steps: Tensor | float) -> None:
        max_weight = np.iinfo(self._formats[f"{name}.matrix"].dtype).max
        # An int8 matrix multiplies levels and their scale, and an int16 matrix multiplies values.
        shift = PRODUCT_SHIFT - LEVEL_BITS if max_weight == 127 else constants.DENSE_SHIFT
        matrix = linear.weights * (2.0**shift / output_steps)
        multipliers = np.ceil(np.abs(matrix).max(axis=0) / max_weight).clip(min=1)
        self._store_tensor(f"{name}.matrix", matrix / multipliers)
        self._store_tensor(f"{name}.multipliers", multipliers)
        # Rounding up compensates for the shift of the product, which rounds down.
        self._store_tensor(f"{name}.bias", np.ceil(linear.bias / output_steps))

    def _quantize_embeddings(self) -> None:
        checkpoint, positions = self._checkpoint, self._checkpoint.positions
        chunks = [
            slice(start, min(start + WORDS_PER_CHUNK, checkpoint.word_count))
            for start in range(0, checkpoint.word_count, WORDS_PER_CHUNK)
        ]
        max_word = max(np.abs(checkpoint.read_words([chunk])).max() for chunk in chunks)
        tables = {"positions": positions}
        if self._config.separator_count:
            tables["second_type"] = checkpoint.second_type
        max_value = max(max_word, *(np.abs(table).max() for table in tables.values()))
        step = max_value / constants.MAX_VALUE
        for chunk in chunks:
            words = checkpoint.read_words([chunk]) * (2**constants.WORD_MULTIPLIER_BITS / step)
            multipliers = np.ceil(np.abs(words).max(axis=1, keepdims=True) / 127).clip(min=1)
            self._store_tensor("words", words / multipliers, chunk.start)
            self._store_tensor("word_multipliers", multipliers, chunk.start)
        for name, table in tables.items():
            self._store_tensor(name, table / step)

    def _quantize_norm(self, name: str, norm: Affine) -> Encoding:
        values = self._take_values(f"{name}.state")
        centers = values.mean(axis=0)
        # The kernel normalizes a token to the length 1 instead of the variance 1.
        gains = norm.weights * len(centers) ** 0.5 * 2.0 ** (GAIN_BITS - FRACTION_BITS)
        steps = _compute_smoothed_steps(_compute_radii(values - centers))
        steps *= max(1, (np.abs(gains) / steps).max() / MAX_FRACTION)
        self._store_tensor(f"{name}.norm.gains", gains / steps)
        self._store_tensor(f"{name}.norm.bias", (norm.bias - centers) / steps * 2**GAIN_BITS)
        return Encoding(steps, centers)

    def _quantize_hidden(self, index: int, expand: Affine) -> Encoding:
        values = np.abs(self._rotate_hidden(self._take_values(f"{index}.inner")))
        min_step = max(
            min(values.max() / TARGET_VALUE, MAX_HIDDEN_STEP),
            values.max() / constants.MAX_VALUE,
            _compute_min_steps(expand).max(),
        )
        shift = max(1, int(np.ceil(np.log2(min_step))) + constants.MAX_GELU_SHIFT)
        step = 2.0 ** (shift - constants.MAX_GELU_SHIFT)
        self._store_linear(f"{index}.expand", expand, step)
        self._store_tensor(f"{index}.gelu_shift", np.array([shift]))
        return Encoding(np.full(len(expand.bias), step), np.zeros(len(expand.bias)))

    def _rotate_hidden(self, values: Tensor) -> Tensor:
        """Pad each row of `values`, and transform it as the model does its hidden values."""
        padded = np.pad(values, ((0, 0), (0, -values.shape[1] % constants.WIDTH_MULTIPLE)))
        return rotate_values(padded, (-np.inf, np.inf)) if self._rotates_hidden_values else padded

    def _quantize_attention(self, index: int, expand: Affine) -> Encoding:
        config, values = self._config, self._take_values(f"{index}.expanded")
        centers = values.mean(axis=0)
        centers[: config.channel_count] = 0  # The queries' centers would change the scores.
        shape = (3, config.head_count, -1)
        query_radii, key_radii, value_radii = _compute_radii(values - centers).reshape(shape)
        min_query_steps, min_key_steps, min_value_steps = _compute_min_steps(expand).reshape(shape)
        key_steps = np.maximum(key_radii / TARGET_VALUE, min_key_steps)
        # The channels of a head must agree on the unit of a query times a key.
        product_steps = np.maximum(query_radii / TARGET_VALUE, min_query_steps) * key_steps
        gain_factor = (
            2.0 ** (constants.SCORE_FRACTION_BITS + PRODUCT_SHIFT + FRACTION_BITS - 2 * LEVEL_BITS)
            / config.head_channel_count**0.5
        )
        gains = np.ceil(product_steps.max(axis=1) * gain_factor)
        self._store_tensor(f"{index}.head_gains", gains)
        if (position_bias := self._checkpoint.position_bias) is not None:
            unit = 2**constants.SCORE_FRACTION_BITS
            self._store_tensor(f"{index}.position_bias", position_bias * unit)
        query_steps = gains[:, None] / gain_factor / key_steps
        value_steps = np.maximum(
            _compute_smoothed_steps(value_radii) * 2**constants.CONTEXT_BITS, min_value_steps
        )
        steps = np.stack([query_steps, key_steps, value_steps]).ravel()
        weights, bias = expand.weights / steps, (expand.bias - centers) / steps
        self._store_linear(f"{index}.expand", Affine(*map(self._pad_heads, (weights, bias))), 1)
        context_steps = value_steps.ravel() / 2**constants.CONTEXT_BITS
        return Encoding(context_steps, centers[-config.channel_count :])

    def _pad_heads(self, values: Tensor) -> Tensor:
        """Pad each head on the last axis of `values` with zeros."""
        config = self._config
        heads = values.reshape(-1, config.head_channel_count)
        padded = np.pad(heads, ((0, 0), (0, config.head_width - config.head_channel_count)))
        return padded.reshape(*values.shape[:-1], -1)

    def _quantize_projection(self, index: int, project: Affine, state: Encoding) -> None:
        if index % 2:
            # The transform is its own inverse, except for a factor in the channels that it mixes.
            rotated = self._rotate_hidden(project.weights.T)
            factors = self._rotate_hidden(self._rotate_hidden(np.ones((1, rotated.shape[1]))))
            project = Affine((rotated / factors).T, project.bias)
        else:
            project = Affine(self._pad_heads(project.weights.T).T, project.bias)
        step = max(
            self._take_values(f"{index}.length").max() / TARGET_LENGTH,
            _compute_min_steps(project).max(),
            state.steps.max() * 2**FRACTION_BITS / MAX_MULTIPLIER,
        )
        bias = project.bias + state.centers
        self._store_linear(f"{index}.project", Affine(project.weights, bias), step)
        self._store_tensor(f"{index}.residual_gains", state.steps / step * 2**FRACTION_BITS)

    def _quantize_head(self, state: Encoding) -> None:
        if not (layers := self._checkpoint.head.layers):
            step = max(
                state.steps.max() / MAX_FRACTION, np.abs(state.centers).max() / constants.MAX_BIAS
            )
            self._store_tensor("output.gains", state.steps / step)
            self._store_tensor("output.bias", state.centers / step)
            return
        step = 2.0**-LOGIT_FRACTION_BITS
        if self._config.head_kind == "tokens":
            self._store_linear("classifier", _fold_encoding(layers[0], state), step)
            return
        pooler, classifier = layers
        self._store_linear("pooler", _fold_encoding(pooler, state), step)
        self._store_linear("classifier", Affine(classifier.weights * step, classifier.bias), step)
        if self._config.head_kind == "tanh":
            arguments = (np.arange(constants.TANH_TABLE_SIZE) << constants.TANH_INDEX_SHIFT) * step
            self._store_tensor("tanh_table", np.tanh(arguments).clip(max=1 - step) / step)


def _fold_encoding(linear: Affine, encoding: Encoding) -> Affine:
    """Return the map that takes the integers of `encoding` as its input."""
    bias = linear.bias + encoding.centers @ linear.weights
    return Affine(linear.weights * encoding.steps[:, None], bias)


def _compute_min_steps(linear: Affine) -> Tensor:
    """Return the finest unit of each output for which its multiplier is in range."""
    max_weights: Tensor = np.abs(linear.weights).max(axis=0)
    return max_weights * (2.0 ** (PRODUCT_SHIFT - LEVEL_BITS) / (127 * MAX_MULTIPLIER))


def _compute_smoothed_steps(radii: Tensor) -> Tensor:
    # Calibration may not have activated a channel, so none counts as smaller than the median.
    relative_radii = radii.clip(min=np.median(radii)) / radii.max()
    return np.asarray(relative_radii**SMOOTHING_EXPONENT * radii.max() / TARGET_VALUE)


def _compute_radii(values: Tensor) -> Tensor:
    """Return the largest magnitude of each channel. It is positive, to serve as a divisor."""
    return np.asarray(np.abs(values).max(axis=0, initial=1e-6))
