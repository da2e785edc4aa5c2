"""An encoder's weights: the 4-byte size of its description, that as JSON, and its tensors."""

from collections.abc import Mapping
from typing import BinaryIO, Final, NamedTuple, get_args

import msgspec
import numpy as np

from venire.model.tensors import (
    InvalidModelError,
    Tensor,
    TensorFormat,
    compute_tensors_size,
)
from venire.model.transformer.architecture import (
    MAX_BIAS,
    MAX_GELU_SHIFT,
    TANH_TABLE_SIZE,
    WIDTH_MULTIPLE,
    EncoderConfig,
)
from venire.model.transformer.tokenizers.tables import TokenizerTables
from venire.protocol.encoding import Record, is_extended
from venire.protocol.manifest import ModelProfile, OutputKind, PlainOutputKind

LENGTH_SIZE_BYTES: Final = 4
# XLM-R, with 250,002 tokens, needs 6.1 MB.
MAX_DESCRIPTION_SIZE_BYTES: Final = 8 << 20
# A bound on the size of the tokenizer's Python objects, per byte of JSON.
TOKENIZER_EXPANSION: Final = 48
# A Unigram token has a score, so its JSON is larger beside the same objects.
UNIGRAM_EXPANSION: Final = 16


class Description(Record, frozen=True):
    config: EncoderConfig
    tokenizer: TokenizerTables

    @property
    def arithmetic_version(self) -> int:
        return 2 if is_extended(self.config) or self.tokenizer.has_extensions else 1

    def describe_tensors(self) -> dict[str, TensorFormat]:
        return describe_encoder_tensors(self.config, len(self.tokenizer.vocabulary))


class EncoderWeights(NamedTuple):
    config: EncoderConfig
    tokenizer: TokenizerTables
    tensors: Mapping[str, Tensor]

    @property
    def arithmetic_version(self) -> int:
        return Description(self.config, self.tokenizer).arithmetic_version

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
    if config.separator_count:
        add_tensor("second_type", "i2", width)
    add_affine("embedding.norm")
    for index in range(config.block_count):
        expanded_width, inner_width = config.get_inner_widths(index)
        add_linear(f"{index}.expand", width, expanded_width)
        if index % 2:
            add_tensor(f"{index}.gelu_shift", "u2", 1, limit=MAX_GELU_SHIFT)
        else:
            add_tensor(f"{index}.head_gains", "u2", config.head_count)
            if config.has_position_bias:
                # A key's index less its query's, from `1 - max_token_count` on, and padding.
                distance_count = 2 * config.max_token_count + WIDTH_MULTIPLE
                add_tensor(f"{index}.position_bias", "i2", config.head_count, distance_count)
        add_linear(f"{index}.project", inner_width, width)
        add_tensor(f"{index}.residual_gains", "u2", width)
        add_affine(f"{index}.norm")
    if config.head_kind == "tokens":
        add_linear("classifier", width, config.label_count, "i2")
    elif config.label_count:
        add_linear("pooler", width, config.channel_count, "i2")
        add_linear("classifier", config.channel_count, config.label_count, "i2")
    else:
        add_affine("output")
    if config.head_kind == "tanh":
        add_tensor("tanh_table", "u2", TANH_TABLE_SIZE)
    add_tensor("word_multipliers", "u2", vocabulary_size, 1)
    return formats


def encode_description(description: Description) -> bytes:
    data = msgspec.json.encode(description)
    return len(data).to_bytes(LENGTH_SIZE_BYTES) + data


def read_description(file: BinaryIO) -> tuple[Description, bytes]:
    """Return the description at the position of `file`, and its encoding."""
    prefix = file.read(LENGTH_SIZE_BYTES)
    if (size := int.from_bytes(prefix)) > MAX_DESCRIPTION_SIZE_BYTES:
        raise InvalidModelError(
            f"model description has {size} bytes, expected at most {MAX_DESCRIPTION_SIZE_BYTES}"
        )
    data = file.read(size)
    try:
        return msgspec.json.decode(data, type=Description), prefix + data
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InvalidModelError(f"invalid model description: {error}") from error


def estimate_tokenizer_size(description: Description, description_data: bytes) -> int:
    expansion = UNIGRAM_EXPANSION if description.tokenizer.unigram else TOKENIZER_EXPANSION
    return expansion * (len(description_data) - LENGTH_SIZE_BYTES)


def compute_profile(
    description: Description,
    description_data: bytes,
    *,
    output_kind: OutputKind,
    min_confidence_percent: int,
) -> ModelProfile:
    """Return the profile that a model's manifest must state. It is part of the model ID."""
    config = description.config
    if (config.head_kind == "tokens") != (output_kind in ("answer", "entities")) or (
        not config.separator_count and output_kind not in get_args(PlainOutputKind)
    ):
        raise InvalidModelError(f"a model with {output_kind=} cannot have {config}")
    size = len(description_data) + compute_tensors_size(description.describe_tensors())
    segments = config.list_segment_blocks()
    weight_counts = [sum(map(config.count_block_weights, blocks)) for blocks in segments]
    attention_count = max(sum(index % 2 == 0 for index in blocks) for blocks in segments)
    tokenizer_size = estimate_tokenizer_size(description, description_data)
    scratch_size = sum(config.compute_scratch_sizes(config.max_token_count).values())
    return ModelProfile(
        output_kind=output_kind,
        output_count=config.label_count or config.channel_count,
        min_confidence_percent=min_confidence_percent,
        max_token_count=config.max_token_count,
        activation_bytes_per_token=config.token_size_bytes,
        segment_macs_per_token=max(weight_counts),
        segment_macs_per_token_pair=attention_count * 2 * config.head_count * config.head_width,
        weights_size_bytes=size,
        # The file, and the kernels' copy of the blocks at up to 3 bytes per weight.
        memory_size_bytes=size + 3 * sum(weight_counts) + tokenizer_size + scratch_size,
        input_format=1 if config.separator_count else msgspec.UNSET,
    )
