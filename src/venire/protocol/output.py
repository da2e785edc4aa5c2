"""The meaning of the last segment's bytes: the only definition of confidence and category.

The floating-point operations are IEEE 754 addition, multiplication and division in a fixed order,
so every language computes the same values.
"""

import math
import re
import struct
from collections.abc import Iterator, Sequence
from typing import Annotated, Final, Literal, TypeAlias

from msgspec import UNSET, Meta, UnsetType
from msgspec.structs import replace

from venire.protocol.encoding import Record
from venire.protocol.errors import VerificationError
from venire.protocol.manifest import (
    OUTPUT_HEADER,
    SPAN_FORMAT,
    TOKEN_COUNT_SIZE_BYTES,
    ModelManifest,
    decode_logits,
    encode_logits,
)

# Training a mixer raises the logit of a text's label to this value, and lowers the others to 0.
TARGET_LOGIT: Final = 1 << 19
# The logits of a model with a profile are fixed-point numbers.
LOGIT_FRACTION_BITS: Final = 16
# An embedding has this length as int16 values. Each quotient has at most five decimals.
EMBEDDING_SCALE: Final = 25_000
# A confidence is rounded down to four decimals.
CONFIDENCE_SCALE: Final = 10_000

# exp(x) is approximated by (1 + x / 2**n) ** (2**n), with an absolute error below 3e-7 for x <= 0.
_SQUARING_COUNT: Final = 20
# Control characters, whitespace and zero-width characters, listed to avoid Unicode tables.
_BLANK_PATTERN: Final = re.compile(
    r"[\x00-\x20\x7f-\xa0\u1680\u2000-\u200f\u2028-\u202f\u205f\u2060\u3000\ufeff]*"
)

_Uint32: TypeAlias = Annotated[int, Meta(ge=0, lt=2**32)]


class Span(Record, frozen=True, omit_defaults=True):
    """An answer or an entity. `text` is the bytes from `start` to `end` of the request's text."""

    start: _Uint32
    end: _Uint32
    text: str
    confidence: Annotated[float, Meta(ge=0, le=1)]
    # An entity's type.
    label: str | None = None


class Output(Record, frozen=True, omit_defaults=True):
    """A classification, an embedding, spans or a score, or the error that an input is too long."""

    # The closest label, however low the confidence.
    label: str | None = None
    logits: tuple[Annotated[int, Meta(ge=-(2**31), lt=2**31)], ...] = ()
    confidence: float | None = None
    # `label` at or above the model's threshold, and otherwise None. Only a classification has one.
    category: str | UnsetType | None = UNSET
    # A unit vector.
    embedding: tuple[Annotated[float, Meta(ge=-1, le=1)], ...] = ()
    # Set by models with a profile. It includes the control tokens.
    token_count: _Uint32 | None = None
    error: Literal["text_too_long", "query_too_long"] | None = None
    # Only models with windows set the remaining fields. A question without an answer has no span.
    spans: tuple[Span, ...] | None = None
    # A ranking's logit. The best window counts.
    score: Annotated[float, Meta(ge=-(2**15), le=2**15 - 2**-LOGIT_FRACTION_BITS)] | None = None
    window_count: _Uint32 | None = None
    # The number of bytes of the text that the model read, if `truncate` cut it.
    truncated_at: _Uint32 | None = None

    def to_version_1(self) -> "Output":
        """Return the form that accompanies a version 1 certificate."""
        return Output(self.label, self.logits) if self.token_count is None else self


def build_output(manifest: ModelManifest, data: bytes, text: str) -> Output:
    """Interpret `data`, the bytes that the last segment returned for an input with `text`.

    All integers are big-endian.
    """
    if (profile := manifest.profile) is None:
        return _decode_values(manifest, data, text)
    if not manifest.has_windows:
        token_count = int.from_bytes(data[:TOKEN_COUNT_SIZE_BYTES])
        if token_count > profile.max_token_count:
            return Output(token_count=token_count, error="text_too_long")
        output = _decode_values(manifest, data[TOKEN_COUNT_SIZE_BYTES:], text)
        return replace(output, token_count=token_count)
    token_count, window_count, truncated_at = OUTPUT_HEADER.unpack_from(data)
    if window_count == 0:
        return Output(token_count=token_count, error="query_too_long")
    return replace(
        _decode_values(manifest, data[OUTPUT_HEADER.size :], text),
        token_count=token_count,
        window_count=window_count,
        truncated_at=truncated_at or None,
    )


def list_entity_types(labels: Sequence[str]) -> list[str]:
    """Return each label without the prefix that marks the beginning or the inside of an entity."""
    return [label[2:] if label.startswith(("B-", "I-")) else label for label in labels]


def select_category(output: Output, min_confidence: float) -> str | None:
    """Return the category of `output` at a threshold other than the model's."""
    return _apply_threshold(output.label, output.confidence or 0, min_confidence)


def encode_output(manifest: ModelManifest, output: Output) -> bytes:
    """Return the last segment's bytes that the unverified `output` claims."""
    data, token_count = b"", output.token_count or 0
    if manifest.has_windows:
        data = OUTPUT_HEADER.pack(token_count, output.window_count or 0, output.truncated_at or 0)
    elif manifest.profile:
        data = token_count.to_bytes(TOKEN_COUNT_SIZE_BYTES)
    if output.error:
        return data.ljust(manifest.output_size_bytes, b"\0")
    if manifest.has_spans:
        return data + _encode_spans(manifest, output.spans or ())
    if manifest.output_kind == "ranking":
        return data + encode_logits([math.floor((output.score or 0) * 2**LOGIT_FRACTION_BITS)])
    if len(output.logits) != len(manifest.labels):
        raise VerificationError(
            f"the output has {len(output.logits)} logits, expected {len(manifest.labels)}"
        )
    values = [round(value * EMBEDDING_SCALE) for value in output.embedding]
    data += encode_logits(output.logits) + struct.pack(f">{len(values)}h", *values)
    if len(data) != manifest.output_size_bytes:
        raise VerificationError(
            f"the output has {len(values)} embedding values, which the model does not return"
        )
    return data


def check_output(output: Output, expected_output: Output) -> None:
    """Raise VerificationError, naming the first field that differs, unless the two are equal."""
    for name in Output.__struct_fields__:
        value, expected_value = getattr(output, name), getattr(expected_output, name)
        # A serializer may omit a null member.
        if value != expected_value and not (value is UNSET and expected_value is None):
            raise VerificationError(
                f"the {name} is {value!r:.80}, "
                f"but the certified output implies {expected_value!r:.80}"
            )


def _decode_values(manifest: ModelManifest, data: bytes, text: str) -> Output:
    if manifest.is_embedding:
        values = struct.unpack(f">{len(data) // 2}h", data)
        return Output(embedding=tuple([value / EMBEDDING_SCALE for value in values]))
    if manifest.has_spans:
        return Output(spans=tuple(_decode_spans(manifest, data, text.encode())))
    logits = decode_logits(data)
    if manifest.output_kind == "ranking":
        return Output(score=logits[0] / 2**LOGIT_FRACTION_BITS)
    label = manifest.select_label(logits)
    confidence = 0.0 if _BLANK_PATTERN.fullmatch(text) else _compute_confidence(manifest, logits)
    category = _apply_threshold(label, confidence, manifest.min_confidence)
    return Output(label, logits, confidence, category)


def _list_span_labels(manifest: ModelManifest) -> Sequence[str | None]:
    return list_entity_types(manifest.labels) if manifest.output_kind == "entities" else [None]


def _decode_spans(manifest: ModelManifest, data: bytes, text: bytes) -> Iterator[Span]:
    labels = _list_span_labels(manifest)
    for start, end, label_index, confidence in SPAN_FORMAT.iter_unpack(data):
        passage = text[start:end].decode(errors="replace")
        yield Span(start, end, passage, confidence / CONFIDENCE_SCALE, labels[label_index])


def _encode_spans(manifest: ModelManifest, spans: Sequence[Span]) -> bytes:
    labels, records = _list_span_labels(manifest), []
    for span in spans:
        if span.label not in labels:
            raise VerificationError(f"the model returns no span with the label {span.label!r:.80}")
        confidence = round(span.confidence * CONFIDENCE_SCALE)
        records.append(SPAN_FORMAT.pack(span.start, span.end, labels.index(span.label), confidence))
    return b"".join(records)


def _apply_threshold(label: str | None, confidence: float, min_confidence: float) -> str | None:
    return label if confidence >= min_confidence else None


def _compute_confidence(manifest: ModelManifest, logits: Sequence[int]) -> float:
    largest = max(logits)
    if manifest.profile is None:
        fraction = min(max(largest, 0), TARGET_LOGIT) / TARGET_LOGIT
    elif manifest.profile.output_kind == "sigmoid":
        fraction = _compute_softmax(largest, (largest, 0))
    else:
        fraction = _compute_softmax(largest, logits)
    return math.floor(fraction * CONFIDENCE_SCALE) / CONFIDENCE_SCALE


def _compute_softmax(selected_logit: int, logits: Sequence[int]) -> float:
    largest = max(logits)
    # The built-in `sum` compensates rounding errors from Python 3.12 on.
    total = 0.0
    for logit in logits:
        total += _compute_exponential(logit - largest)
    return _compute_exponential(selected_logit - largest) / total


def _compute_exponential(logit: int) -> float:
    power = 1 + logit / (1 << LOGIT_FRACTION_BITS + _SQUARING_COUNT)
    for _ in range(_SQUARING_COUNT):
        power *= power
    return power
