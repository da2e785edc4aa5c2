"""The public description of a model: its identity, its cost and the sizes of its activations."""

import struct
from collections.abc import Sequence
from typing import Annotated, Final, Literal, TypeAlias

from msgspec import Meta

from venire.protocol.encoding import Hash, Record, Uint, hash_fields
from venire.protocol.limits import MAX_LABEL_COUNT, MAX_TEXT_SIZE_BYTES, SEGMENT_COUNT

LOGIT_SIZE_BYTES: Final = 4
EMBEDDING_VALUE_SIZE_BYTES: Final = 2
TOKEN_COUNT_SIZE_BYTES: Final = 4
# Every tokenized text starts with [CLS] and ends with [SEP].
CONTROL_TOKEN_COUNT: Final = 2
# English contract clauses average 4.8 bytes per WordPiece token. The minimum is 1.
TYPICAL_TOKEN_SIZE_BYTES: Final = 5
# The bound from an encoder's arithmetic version 2 on. NFKC expands U+FDFA to 18 characters.
MAX_TOKENS_PER_BYTE: Final = 7

# A manifest without a profile describes the mixer architecture, whose cost is constant.
MIXER_SEGMENT_MACS: Final = 4_915_200
MIXER_ACTIVATION_SIZE_BYTES: Final = 1536
# Measured in journal/review.md.
DEFAULT_MIN_CONFIDENCE_PERCENT: Final = 80

# A classifier's kind names the function that maps its logits to probabilities.
OutputKind: TypeAlias = Literal["softmax", "sigmoid", "embedding"]
Count: TypeAlias = Annotated[int, Meta(ge=1, le=2**16)]


class ModelProfile(Record, frozen=True, kw_only=True):
    """The output and the resources of a model whose cost depends on a text's token count."""

    output_kind: OutputKind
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


class ModelManifest(Record, frozen=True, omit_defaults=True):
    arithmetic_version: Uint
    architecture: str
    weights_hash: Hash
    labels: Annotated[tuple[str, ...], Meta(max_length=MAX_LABEL_COUNT)]
    profile: ModelProfile | None = None

    def __post_init__(self) -> None:
        label_count = len(self.labels)
        if self.is_embedding:
            if label_count:
                raise ValueError(f"an embedding model has {label_count=}, expected 0")
        elif label_count < 2:
            raise ValueError(f"a classifier has {label_count=}, expected at least 2 labels")
        elif self.profile and self.profile.output_count != label_count:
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
    def is_embedding(self) -> bool:
        return self.profile is not None and self.profile.output_kind == "embedding"

    @property
    def min_confidence(self) -> float:
        """The confidence below which an output has no category."""
        profile = self.profile
        return (profile.min_confidence_percent if profile else DEFAULT_MIN_CONFIDENCE_PERCENT) / 100

    @property
    def output_size_bytes(self) -> int:
        """The size of the last segment's output, which is the same for every text."""
        if self.profile is None:
            return LOGIT_SIZE_BYTES * len(self.labels)
        value_size = EMBEDDING_VALUE_SIZE_BYTES if self.is_embedding else LOGIT_SIZE_BYTES
        return TOKEN_COUNT_SIZE_BYTES + value_size * self.profile.output_count

    def estimate_segment_macs(self, text_size: int) -> int:
        """Return the multiply-accumulates of one segment for `text_size` bytes of prose."""
        return self._compute_segment_macs(text_size // TYPICAL_TOKEN_SIZE_BYTES)

    def estimate_activation_size(self, text_size: int) -> int:
        """Return the size in bytes of the activation of `text_size` bytes of prose."""
        return self._compute_activation_size(text_size // TYPICAL_TOKEN_SIZE_BYTES)

    def compute_max_segment_macs(self, text_size: int) -> int:
        return self._compute_segment_macs(self._count_max_tokens(text_size))

    def compute_max_activation_size(self, text_size: int) -> int:
        return self._compute_activation_size(self._count_max_tokens(text_size))

    def is_valid_output_size(
        self, segment_index: int, size: int, *, text_size: int = MAX_TEXT_SIZE_BYTES
    ) -> bool:
        """Return whether a segment can return `size` bytes for a text of `text_size` bytes.

        The next segment accepts any content of a valid size.
        """
        if segment_index == SEGMENT_COUNT - 1:
            return size == self.output_size_bytes
        if (profile := self.profile) is None:
            return size == MIXER_ACTIVATION_SIZE_BYTES
        # The activation of a text that exceeds `max_token_count` is only its token count.
        max_token_count = self._count_max_tokens(text_size) + CONTROL_TOKEN_COUNT
        if size == TOKEN_COUNT_SIZE_BYTES:
            return max_token_count > profile.max_token_count
        token_count, remainder = divmod(size, profile.activation_bytes_per_token)
        max_token_count = min(max_token_count, profile.max_token_count)
        return remainder == 0 and CONTROL_TOKEN_COUNT <= token_count <= max_token_count

    def _count_max_tokens(self, text_size: int) -> int:
        """Return the most tokens that a text can have, without the control tokens."""
        return text_size if self.arithmetic_version == 1 else text_size * MAX_TOKENS_PER_BYTE

    def _compute_segment_macs(self, text_token_count: int) -> int:
        if (profile := self.profile) is None:
            return MIXER_SEGMENT_MACS
        token_count = min(text_token_count + CONTROL_TOKEN_COUNT, profile.max_token_count)
        return token_count * (
            profile.segment_macs_per_token + token_count * profile.segment_macs_per_token_pair
        )

    def _compute_activation_size(self, text_token_count: int) -> int:
        if (profile := self.profile) is None:
            return MIXER_ACTIVATION_SIZE_BYTES
        token_count = min(text_token_count + CONTROL_TOKEN_COUNT, profile.max_token_count)
        return token_count * profile.activation_bytes_per_token


def encode_logits(logits: Sequence[int]) -> bytes:
    """Return one big-endian int32 per label."""
    return struct.pack(f">{len(logits)}i", *logits)


def decode_logits(output: bytes) -> tuple[int, ...]:
    return struct.unpack(f">{len(output) // LOGIT_SIZE_BYTES}i", output)
