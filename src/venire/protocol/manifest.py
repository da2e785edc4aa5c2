"""The public description of a model: its identity, its cost and the sizes of its activations."""

import struct
from collections.abc import Sequence
from typing import Annotated, Final, Literal, TypeAlias, get_args

from msgspec import UNSET, Meta, UnsetType

from venire.protocol.encoding import Hash, Record, Uint, hash_fields
from venire.protocol.inputs import ModelInput, decode_input
from venire.protocol.limits import (
    DEFAULT_DEADLINE_MS,
    MAX_INPUT_SIZE_BYTES,
    MAX_LABEL_COUNT,
    SEGMENT_COUNT,
)
from venire.protocol.token_estimate import TYPICAL_TOKEN_SIZE_BYTES, estimate_token_count

LOGIT_SIZE_BYTES: Final = 4
EMBEDDING_VALUE_SIZE_BYTES: Final = 2
TOKEN_COUNT_SIZE_BYTES: Final = 4
# Every tokenized text starts with [CLS] and ends with [SEP].
CONTROL_TOKEN_COUNT: Final = 2
# The bound from an encoder's arithmetic version 2 on. NFKC expands U+FDFA to 18 characters.
MAX_TOKENS_PER_BYTE: Final = 7

# With `input_format` 1, an output starts with its token count, its window count and `truncated_at`.
OUTPUT_HEADER: Final = struct.Struct(">III")
# A span's start, end, label index and confidence.
SPAN_FORMAT: Final = struct.Struct(">IIBH")
# An activation starts with the size of the input, which it carries along with the combined result
# of the finished windows and the state of one window.
INPUT_SIZE_FORMAT: Final = struct.Struct(">I")
# Bounds on the rest of that header and the combined result: in all, per output and per token.
_CARRIED_SIZE_BYTES: Final = 64
_CARRIED_BYTES_PER_OUTPUT: Final = 8
_CARRIED_BYTES_PER_TAGGED_TOKEN: Final = 3
# Consecutive windows share one of this many tokens.
OVERLAP_DIVISOR: Final = 4
# A default deadline lets the workers and then the committees run at a quarter of the reference
# core's 150 million multiply-accumulates per ms.
_DEADLINE_MS_PER_SEGMENT_MAC: Final = 2 * SEGMENT_COUNT * 4 / 150e6

# A manifest without a profile describes the mixer architecture, whose cost is constant.
MIXER_SEGMENT_MACS: Final = 4_915_200
MIXER_ACTIVATION_SIZE_BYTES: Final = 1536
# Measured in journal/review.md.
DEFAULT_MIN_CONFIDENCE_PERCENT: Final = 80

# A classifier's kind names the function that maps its logits to probabilities.
PlainOutputKind: TypeAlias = Literal["softmax", "sigmoid", "embedding"]
OutputKind: TypeAlias = Literal[PlainOutputKind, "answer", "entities", "ranking"]
Count: TypeAlias = Annotated[int, Meta(ge=1, le=2**16)]

_LABEL_COUNTS: Final = {"embedding": 0, "ranking": 1, "answer": 2}


class Version3ModelProfile(Record, frozen=True, kw_only=True):
    """The fields and the output kinds of a profile before rules version 4."""

    output_kind: PlainOutputKind
    # The number of logits, or of an embedding's dimensions.
    output_count: Count
    min_confidence_percent: Annotated[int, Meta(ge=1, le=100)]
    max_token_count: Count
    activation_bytes_per_token: Count
    # Upper bounds over the segments, in multiply-accumulates.
    segment_macs_per_token: Uint
    segment_macs_per_token_pair: Uint
    weights_size_bytes: Uint
    # An engine's weights, and the scratch memory of one thread for the longest text.
    memory_size_bytes: Uint


class ModelProfile(Version3ModelProfile, frozen=True, kw_only=True, omit_defaults=True):
    """The output and the resources of a model whose cost depends on a text's token count."""

    output_kind: OutputKind  # type: ignore[assignment]
    # With 1, the model reads a `ModelInput` in windows of `max_token_count` tokens. That requires
    # `rules_version` 4. No encoding states the default, because the earlier rules reject the name.
    input_format: Literal[1] | UnsetType = UNSET

    def __post_init__(self) -> None:
        if not self.input_format and self.output_kind not in get_args(PlainOutputKind):
            raise ValueError(f"output_kind={self.output_kind!r} requires input_format=1")


class ModelManifest(Record, frozen=True, omit_defaults=True):
    arithmetic_version: Uint
    architecture: str
    weights_hash: Hash
    labels: Annotated[tuple[str, ...], Meta(max_length=MAX_LABEL_COUNT)]
    profile: ModelProfile | None = None

    def __post_init__(self) -> None:
        label_count, kind = len(self.labels), self.output_kind
        if kind not in _LABEL_COUNTS and label_count < 2:
            raise ValueError(f"a classifier has {label_count=}, expected at least 2 labels")
        if label_count != _LABEL_COUNTS.get(kind, label_count):
            raise ValueError(f"the {kind} model has {label_count=}, expected {_LABEL_COUNTS[kind]}")
        if label_count and self.profile and self.profile.output_count != label_count:
            raise ValueError(
                f"output_count={self.profile.output_count} differs from {label_count=}"
            )

    def compute_model_id(self) -> bytes:
        if self.profile:
            return hash_fields("profiled-model", self)
        return hash_fields(
            "model", self.arithmetic_version, self.architecture, self.weights_hash, *self.labels
        )

    def select_label(self, logits: Sequence[int]) -> str:
        """Return the label of the largest logit. The lowest index wins a tie."""
        return self.labels[logits.index(max(logits))]

    @property
    def output_kind(self) -> OutputKind:
        """A mixer counts as "softmax", although its confidence has a formula of its own."""
        return self.profile.output_kind if self.profile else "softmax"

    @property
    def is_embedding(self) -> bool:
        return self.output_kind == "embedding"

    @property
    def is_classifier(self) -> bool:
        return self.output_kind in ("softmax", "sigmoid")

    @property
    def has_spans(self) -> bool:
        return self.output_kind in ("answer", "entities")

    @property
    def has_windows(self) -> bool:
        return self.profile is not None and self.profile.input_format is not UNSET

    @property
    def min_confidence(self) -> float:
        """The confidence below which an output has no category."""
        profile = self.profile
        return (profile.min_confidence_percent if profile else DEFAULT_MIN_CONFIDENCE_PERCENT) / 100

    @property
    def output_size_bytes(self) -> int:
        """The size of the last segment's output, less its spans."""
        if self.profile is None:
            return LOGIT_SIZE_BYTES * len(self.labels)
        header_size = OUTPUT_HEADER.size if self.has_windows else TOKEN_COUNT_SIZE_BYTES
        value_size = EMBEDDING_VALUE_SIZE_BYTES if self.is_embedding else LOGIT_SIZE_BYTES
        return header_size + (0 if self.has_spans else value_size * self.profile.output_count)

    def find_input_error(self, model_input: ModelInput) -> str | None:
        """Return why the model has no meaningful output for `model_input`, if so."""
        if not self.has_windows:
            return None if model_input.is_plain else "the model accepts neither query nor truncate"
        kind, has_query = self.output_kind, model_input.query is not None
        if not self.is_classifier and has_query != (kind in ("answer", "ranking")):
            return f"a model of the kind {kind!r} {'accepts no' if has_query else 'needs a'} query"
        return None

    def estimate_segment_macs(self, text_size: int) -> int:
        """Return the multiply-accumulates of one segment for `text_size` bytes of prose."""
        return self._compute_segment_macs(text_size // TYPICAL_TOKEN_SIZE_BYTES)

    def estimate_input_macs(self, data: bytes) -> int:
        """Return the multiply-accumulates of one segment for an encoded `ModelInput`."""
        if (profile := self.profile) is None:
            return MIXER_SEGMENT_MACS
        text, query, truncate = decode_input(data)
        text_count = estimate_token_count(text.encode())
        # Every window repeats the query, which has at most half of it.
        query_count = min(
            estimate_token_count((query or "").encode()), profile.max_token_count // 2
        )
        capacity = max(profile.max_token_count - query_count, 1)
        if truncate or text_count <= capacity:
            window_capacity = profile.max_token_count - CONTROL_TOKEN_COUNT
            return self._compute_segment_macs(min(query_count + text_count, window_capacity))
        return self._compute_segment_macs(text_count * profile.max_token_count // capacity)

    def compute_default_deadline_ms(self, data: bytes) -> int:
        """Return the deadline of a single request that states none. Only windows can raise it."""
        macs = self.estimate_input_macs(data) if self.has_windows else 0
        return max(DEFAULT_DEADLINE_MS, int(macs * _DEADLINE_MS_PER_SEGMENT_MAC))

    def estimate_activation_size(self, text_size: int) -> int:
        """Return the size in bytes of the activation of `text_size` bytes of prose."""
        return self._compute_activation_size(text_size, text_size // TYPICAL_TOKEN_SIZE_BYTES)

    def estimate_activation_macs(self, size: int) -> int:
        """Return the multiply-accumulates of a segment that reads an activation of `size` bytes.

        This is exact for a model without windows.
        """
        if (profile := self.profile) is None:
            return MIXER_SEGMENT_MACS
        token_size = profile.activation_bytes_per_token
        text_token_size = TYPICAL_TOKEN_SIZE_BYTES if self.has_windows else 0
        token_count = size // (token_size + text_token_size)
        if self.has_windows and token_count > profile.max_token_count:
            token_count = (size - profile.max_token_count * token_size) // text_token_size
        return self._compute_segment_macs(max(token_count - CONTROL_TOKEN_COUNT, 0))

    def compute_max_segment_macs(self, text_size: int) -> int:
        # The longest query leaves the text a little less than half of each window.
        factor = 3 if self.has_windows else 1
        return self._compute_segment_macs(factor * self._count_max_tokens(text_size))

    def compute_max_activation_size(self, text_size: int) -> int:
        return self._compute_activation_size(text_size, self._count_max_tokens(text_size))

    def compute_max_result_size(self, text_size: int) -> int:
        """Return the most bytes that the last segment returns. Entities do not overlap."""
        span_count = text_size if self.output_kind == "entities" else self.has_spans
        return self.output_size_bytes + SPAN_FORMAT.size * span_count

    def is_valid_output(self, segment_index: int, output: bytes, *, text_size: int) -> bool:
        """Return whether a segment can return `output` for an input of `text_size` bytes.

        The next segment then has a valid output too, at no more than the cost of such an input.
        """
        carries_input = self.has_windows and segment_index < SEGMENT_COUNT - 1
        if carries_input and not output.startswith(INPUT_SIZE_FORMAT.pack(text_size)):
            return False
        return self.is_valid_output_size(segment_index, len(output), text_size=text_size)

    def is_valid_output_size(
        self, segment_index: int, size: int, *, text_size: int = MAX_INPUT_SIZE_BYTES
    ) -> bool:
        """Return whether a segment can return `size` bytes for an input of `text_size` bytes.

        The next segment accepts any content of a valid size.
        """
        if segment_index == SEGMENT_COUNT - 1:
            max_size = self.compute_max_result_size(text_size)
            return size in range(self.output_size_bytes, max_size + 1, SPAN_FORMAT.size)
        if (profile := self.profile) is None:
            return size == MIXER_ACTIVATION_SIZE_BYTES
        if profile.input_format:
            return size <= self.compute_max_activation_size(text_size)
        # The activation of a text that exceeds `max_token_count` is only its token count.
        max_token_count = self._count_max_tokens(text_size) + CONTROL_TOKEN_COUNT
        if size == TOKEN_COUNT_SIZE_BYTES:
            return max_token_count > profile.max_token_count
        token_count, remainder = divmod(size, profile.activation_bytes_per_token)
        max_token_count = min(max_token_count, profile.max_token_count)
        return remainder == 0 and CONTROL_TOKEN_COUNT <= token_count <= max_token_count

    def _count_max_tokens(self, text_size: int) -> int:
        """Return the most tokens that an input can have, without the control tokens."""
        return text_size if self.arithmetic_version == 1 else text_size * MAX_TOKENS_PER_BYTE

    def _compute_segment_macs(self, text_token_count: int) -> int:
        if (profile := self.profile) is None:
            return MIXER_SEGMENT_MACS
        token_count = text_token_count + CONTROL_TOKEN_COUNT
        window_size = min(token_count, profile.max_token_count)
        repeated_count = (token_count - window_size) * OVERLAP_DIVISOR // (OVERLAP_DIVISOR - 1)
        return (window_size + (repeated_count if profile.input_format else 0)) * (
            profile.segment_macs_per_token + window_size * profile.segment_macs_per_token_pair
        )

    def _compute_activation_size(self, text_size: int, text_token_count: int) -> int:
        if (profile := self.profile) is None:
            return MIXER_ACTIVATION_SIZE_BYTES
        token_count = min(text_token_count + CONTROL_TOKEN_COUNT, profile.max_token_count)
        size = token_count * profile.activation_bytes_per_token
        if profile.input_format:
            size += _CARRIED_SIZE_BYTES + _CARRIED_BYTES_PER_OUTPUT * profile.output_count
            size += text_size
        if profile.output_kind == "entities":
            size += _CARRIED_BYTES_PER_TAGGED_TOKEN * text_token_count
        return size


def encode_logits(logits: Sequence[int]) -> bytes:
    """Return one big-endian int32 per label."""
    return struct.pack(f">{len(logits)}i", *logits)


def decode_logits(output: bytes) -> tuple[int, ...]:
    return struct.unpack(f">{len(output) // LOGIT_SIZE_BYTES}i", output)
