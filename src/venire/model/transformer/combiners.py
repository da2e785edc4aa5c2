"""The integer arithmetic that combines the outputs of an input's windows, for each output kind.

A combiner's `totals` pass from segment to segment, so a lying worker may have replaced them. Any
bytes give a result of a valid size.
"""

import struct
from abc import ABC, abstractmethod
from typing import Final

import numpy as np

from venire.model.tensors import Tensor
from venire.model.transformer.arithmetic import divide_rounded, encode_embeddings, saturate_values
from venire.model.transformer.windows import Windows
from venire.protocol.manifest import OUTPUT_HEADER, SPAN_FORMAT, ModelManifest, encode_logits
from venire.protocol.output import CONFIDENCE_SCALE, LOGIT_FRACTION_BITS, list_entity_types

PROBABILITY_BITS: Final = 30
# exp(x) is (1 + x / 2**n) ** (2**n), within 7e-5 for x <= 0.
SQUARING_COUNT: Final = 12
# An input has fewer than 2**21 tokens in all its windows, and a value is below 2**31.
MAX_TOTAL: Final = 1 << 52
OUTSIDE_LABEL: Final = "O"


class Combiner(ABC):
    def __init__(self, manifest: ModelManifest, windows: Windows) -> None:
        self._manifest, self._windows = manifest, windows

    @abstractmethod
    def add_window(self, totals: bytes, window_index: int, output: bytes) -> bytes:
        """Return the totals after `output`, the result of `run_head`. Window 0 ignores `totals`."""

    @abstractmethod
    def get_max_size(self) -> int:
        """Return the largest size of honest totals."""

    def encode_result(self, totals: bytes) -> bytes:
        """Return the last segment's output."""
        windows = self._windows
        header = OUTPUT_HEADER.pack(windows.token_count, windows.count, windows.locate_truncation())
        if not windows.count:
            return header.ljust(self._manifest.output_size_bytes, b"\0")
        return header + self._encode_values(totals)

    @abstractmethod
    def _encode_values(self, totals: bytes) -> bytes: ...

    def _decode_token_logits(self, output: bytes) -> Tensor:
        return np.frombuffer(output, ">i4").astype(np.int64).reshape(-1, len(self._manifest.labels))


class VectorCombiner(Combiner):
    """Takes the largest score or sigmoid logit, and otherwise the mean, weighted by tokens."""

    def __init__(self, manifest: ModelManifest, windows: Windows) -> None:
        super().__init__(manifest, windows)
        self._takes_maximum = manifest.output_kind in ("ranking", "sigmoid")

    def add_window(self, totals: bytes, window_index: int, output: bytes) -> bytes:
        values = np.frombuffer(output, ">i2" if self._manifest.is_embedding else ">i4")
        values = values.astype(np.int64) * self._get_weight(window_index)
        if window_index:
            combine = np.maximum if self._takes_maximum else np.add
            values = combine(values, self._decode_totals(totals))
        return values.astype("<i8").tobytes()

    def _encode_values(self, totals: bytes) -> bytes:
        values, window_count = self._decode_totals(totals), self._windows.count
        if not self._takes_maximum:
            values = divide_rounded(values, sum(map(self._get_weight, range(window_count))))
        if not self._manifest.is_embedding:
            return encode_logits(saturate_values(values, 2**31 - 1).tolist())
        values = saturate_values(values)
        if window_count > 1:
            return encode_embeddings(values[None])[0]
        return values.astype(">i2").tobytes()

    def get_max_size(self) -> int:
        assert self._manifest.profile is not None
        return 8 * self._manifest.profile.output_count

    def _get_weight(self, window_index: int) -> int:
        return 1 if self._takes_maximum else max(len(self._windows.get_range(window_index)), 1)

    def _decode_totals(self, totals: bytes) -> Tensor:
        data = resize_data(totals, self.get_max_size())
        return saturate_values(np.frombuffer(data, "<i8"), MAX_TOTAL)


class AnswerCombiner(Combiner):
    """Selects the span with the largest sum of its start logit and its end logit.

    There is no answer if, in every window, the start token has a larger sum.
    """

    # The lowest sum of the start token, and the best span's sum, tokens and confidence.
    _TOTALS: Final = struct.Struct(">qqIIH")

    def add_window(self, totals: bytes, window_index: int, output: bytes) -> bytes:
        if not (indices := self._windows.get_range(window_index)):
            return b""
        logits = self._decode_token_logits(output)
        null_score, text_logits = int(logits[0].sum()), logits[len(self._windows.prefix) : -1]
        scores = np.maximum.accumulate(text_logits[:, 0]) + text_logits[:, 1]
        last = int(scores.argmax())
        first = int(text_logits[: last + 1, 0].argmax())
        starts, ends = compute_probabilities(np.vstack([text_logits, logits[:1]]).T)
        confidence = scale_probabilities(starts[first] * ends[last] >> PROBABILITY_BITS)
        span = [int(scores[last]), indices[first], indices[last], int(confidence)]
        if window_index:
            previous_null_score, *previous_span = self._decode_totals(totals)
            null_score = min(null_score, previous_null_score)
            span = span if span[0] > previous_span[0] else previous_span
        return self._TOTALS.pack(null_score, *span)

    def _encode_values(self, totals: bytes) -> bytes:
        null_score, score, first, last, confidence = self._decode_totals(totals)
        tokens = self._windows.tokens[first : last + 1]
        if null_score > score or not tokens or tokens[0].start >= tokens[-1].end:
            return b""
        return SPAN_FORMAT.pack(tokens[0].start, tokens[-1].end, 0, confidence)

    def get_max_size(self) -> int:
        return self._TOTALS.size

    def _decode_totals(self, totals: bytes) -> tuple[int, ...]:
        return self._TOTALS.unpack(resize_data(totals, self._TOTALS.size))


class EntityCombiner(Combiner):
    """Gives each word its first token's label, and joins the words of one type until a "B-"."""

    _TAG: Final = np.dtype([("label", "u1"), ("confidence", ">u2")])

    def add_window(self, totals: bytes, window_index: int, output: bytes) -> bytes:
        windows = self._windows
        indices = windows.get_central_range(window_index)
        first_row = len(windows.prefix) + indices.start - windows.get_range(window_index).start
        logits = self._decode_token_logits(output)[first_row:][: len(indices)]
        tags = np.empty(len(indices), self._TAG)
        tags["label"] = logits.argmax(axis=1)
        tags["confidence"] = scale_probabilities(compute_probabilities(logits).max(axis=1))
        return resize_data(totals, self._TAG.itemsize * indices.start) + tags.tobytes()

    def _encode_values(self, totals: bytes) -> bytes:
        tokens, labels = self._windows.tokens, self._manifest.labels
        types = list_entity_types(labels)
        tags = np.frombuffer(resize_data(totals, self._TAG.itemsize * len(tokens)), self._TAG)
        # Each group of words: its type, its start, its end and its words' confidences.
        groups: list[tuple[str, int, int, list[int]]] = []
        for token, (label_index, confidence) in zip(tokens, tags.tolist(), strict=True):
            label_index %= len(labels)
            is_continued = groups and (
                not token.is_word_start
                or (groups[-1][0] == types[label_index] and labels[label_index][:2] != "B-")
            )
            if not is_continued:
                groups.append((types[label_index], token.start, token.end, []))
            entity_type, start, _, confidences = groups.pop()
            if token.is_word_start:
                confidences.append(confidence)
            groups.append((entity_type, start, token.end, confidences))
        spans, previous_end = [], 0
        for entity_type, start, end, confidences in groups:
            # Several words can come from one character.
            if entity_type != OUTSIDE_LABEL and previous_end <= start < end:
                confidence, previous_end = sum(confidences) // len(confidences), end
                spans.append(SPAN_FORMAT.pack(start, end, types.index(entity_type), confidence))
        return b"".join(spans)

    def get_max_size(self) -> int:
        return self._TAG.itemsize * self._windows.get_range(max(self._windows.count - 1, 0)).stop


def create_combiner(manifest: ModelManifest, windows: Windows) -> Combiner:
    if manifest.output_kind == "answer":
        return AnswerCombiner(manifest, windows)
    if manifest.output_kind == "entities":
        return EntityCombiner(manifest, windows)
    return VectorCombiner(manifest, windows)


def compute_probabilities(logits: Tensor) -> Tensor:
    """Return the softmax of each row, with PROBABILITY_BITS fractional bits."""
    distances = logits.max(axis=1, keepdims=True) - logits
    shift = PROBABILITY_BITS - LOGIT_FRACTION_BITS - SQUARING_COUNT
    powers = ((1 << PROBABILITY_BITS) - (distances << shift)).clip(min=0)
    for _ in range(SQUARING_COUNT):
        powers = powers * powers >> PROBABILITY_BITS
    return np.asarray((powers << PROBABILITY_BITS) // powers.sum(axis=1, keepdims=True))


def scale_probabilities(probabilities: Tensor) -> Tensor:
    return np.asarray(probabilities * CONFIDENCE_SCALE >> PROBABILITY_BITS)


def resize_data(data: bytes, size_bytes: int) -> bytes:
    return data[:size_bytes].ljust(size_bytes, b"\0")
