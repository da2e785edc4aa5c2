"""An encoder's weights: the 4-byte size of its description, that as JSON, and its tensors."""

from typing import Final, NamedTuple

import msgspec
import numpy as np

from venire.model.tensors import (
    InvalidModelError,
    Tensor,
    TensorFormat,
    decode_tensors,
    encode_tensors,
)
from venire.model.transformer.architecture import (
    MAX_BIAS,
    MAX_GELU_SHIFT,
    TANH_TABLE_SIZE,
    EncoderConfig,
)
from venire.model.transformer.tokenizer import TokenizerTables
from venire.protocol.encoding import Record
from venire.protocol.manifest import ModelProfile, OutputKind

LENGTH_SIZE_BYTES: Final = 4
# Multilingual BERT, with 119,547 tokens, needs 1.3 MB.
MAX_DESCRIPTION_SIZE_BYTES: Final = 4 << 20
# A bound on the size of the tokenizer's Python objects, per byte of JSON.
TOKENIZER_EXPANSION: Final = 48


class Description(Record, frozen=True):
    config: EncoderConfig
    tokenizer: TokenizerTables


class EncoderWeights(NamedTuple):
    config: EncoderConfig
    tokenizer: TokenizerTables
    tensors: dict[str, Tensor]

    def get_linear(self, name: str) -> list[Tensor]:
        return [self.tensors[f"{name}.{part}"] for part in ("matrix", "multipliers", "bias")]


def describe_encoder_tensors(
    config: EncoderConfig, vocabulary_size: int
) -> dict[str, TensorFormat]:
    """Return the format of each tensor, in file order. A matrix is [input, output]."""
    formats = {}

    def add_tensor(name: str, dtype: str, *shape: int, limit: int | None = None) -> None:
        formats[name] = TensorFormat(np.dtype(f"<{dtype}"), shape, limit)

    def add_linear(name: str, input_width: int, output_width: int, dtype: str = "i1") -> None:
        add_tensor(f"{name}.matrix", dtype, input_width, output_width)
        add_tensor(f"{name}.multipliers", "u2", output_width)
        add_tensor(f"{name}.bias", "i4", output_width, limit=MAX_BIAS)

    def add_affine(name: str) -> None:
        add_tensor(f"{name}.gains", "i2", width)
        add_tensor(f"{name}.bias", "i4", width, limit=MAX_BIAS)

    width = config.state_width
    add_tensor("words", "i1", vocabulary_size, width)
    add_tensor("positions", "i2", config.max_token_count, width)
    add_affine("embedding.norm")
    for index in range(config.block_count):
        expanded_width, inner_width = config.get_inner_widths(index)
        add_linear(f"{index}.expand", width, expanded_width)
        if index % 2:
            add_tensor(f"{index}.gelu_shift", "u2", 1, limit=MAX_GELU_SHIFT)
        else:
            add_tensor(f"{index}.head_gains", "u2", config.head_count)
        add_linear(f"{index}.project", inner_width, width)
        add_tensor(f"{index}.residual_gains", "u2", width)
        add_affine(f"{index}.norm")
    if config.label_count:
        add_linear("pooler", width, config.channel_count, "i2")
        add_linear("classifier", config.channel_count, config.label_count, "i2")
    else:
        add_affine("output")
    if config.head_kind == "tanh":
        add_tensor("tanh_table", "u2", TANH_TABLE_SIZE)
    add_tensor("word_multipliers", "u2", vocabulary_size, 1)
    return formats


def encode_encoder_weights(weights: EncoderWeights) -> bytes:
    description = msgspec.json.encode(Description(weights.config, weights.tokenizer))
    formats = describe_encoder_tensors(weights.config, len(weights.tokenizer.vocabulary))
    prefix = len(description).to_bytes(LENGTH_SIZE_BYTES) + description
    return prefix + encode_tensors(weights.tensors, formats)


def decode_encoder_weights(data: memoryview) -> EncoderWeights:
    size, data = int.from_bytes(data[:LENGTH_SIZE_BYTES]), data[LENGTH_SIZE_BYTES:]
    if size > MAX_DESCRIPTION_SIZE_BYTES:
        raise InvalidModelError(
            f"model description has {size} bytes, expected at most {MAX_DESCRIPTION_SIZE_BYTES}"
        )
    try:
        description = msgspec.json.decode(data[:size], type=Description)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InvalidModelError(f"invalid model description: {error}") from error
    config, tokenizer = description.config, description.tokenizer
    formats = describe_encoder_tensors(config, len(tokenizer.vocabulary))
    return EncoderWeights(config, tokenizer, decode_tensors(data[size:], formats))


def compute_profile(
    config: EncoderConfig,
    data: bytes | memoryview,
    *,
    output_kind: OutputKind,
    min_confidence_percent: int,
) -> ModelProfile:
    """Return the profile that the manifest of the encoded weights `data` must state."""
    segments = config.list_segment_blocks()
    weight_counts = [sum(map(config.count_block_weights, blocks)) for blocks in segments]
    attention_count = max(sum(index % 2 == 0 for index in blocks) for blocks in segments)
    tokenizer_size = TOKENIZER_EXPANSION * int.from_bytes(data[:LENGTH_SIZE_BYTES])
    scratch_size = sum(config.compute_scratch_sizes(config.max_token_count).values())
    return ModelProfile(
        output_kind=output_kind,
        output_count=config.label_count or config.channel_count,
        min_confidence_percent=min_confidence_percent,
        max_token_count=config.max_token_count,
        activation_bytes_per_token=config.token_size_bytes,
        segment_macs_per_token=max(weight_counts),
        segment_macs_per_token_pair=attention_count * 2 * config.head_count * config.head_width,
        weights_size_bytes=len(data),
        memory_size_bytes=len(data) + config.compute_packed_size() + tokenizer_size + scratch_size,
    )
