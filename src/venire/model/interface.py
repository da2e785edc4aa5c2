"""The interface that the reference engine and the tuned engine implement."""

from abc import ABC, abstractmethod
from collections.abc import Sequence

from venire.model.architecture import ACTIVATION_SIZE_BYTES
from venire.model.weights import Model
from venire.protocol.limits import SEGMENT_COUNT
from venire.protocol.manifest import decode_logits


class BaseEngine(ABC):
    """Runs one model. A request's result is independent of the rest of its batch."""

    def __init__(self, model: Model) -> None:
        self.model = model

    @abstractmethod
    def run_first_segment(self, texts: Sequence[bytes]) -> bytes:
        """Return the concatenated activations of `texts`, which may hold any bytes."""

    def run_later_segment(self, segment_index: int, activations: bytes | memoryview) -> bytes:
        """Return the concatenated activations, or for the last segment the encoded logits."""
        if not 1 <= segment_index < SEGMENT_COUNT:
            raise ValueError(f"{segment_index=} must be between 1 and {SEGMENT_COUNT - 1}")
        buffer = bytearray(activations)
        if len(buffer) % ACTIVATION_SIZE_BYTES:
            raise ValueError(
                f"activations has {len(buffer)} bytes, "
                f"expected a multiple of {ACTIVATION_SIZE_BYTES}"
            )
        return self._run_segment(segment_index, buffer)

    def run_model(self, texts: Sequence[bytes]) -> list[tuple[int, ...]]:
        """Return the logits of each text."""
        data = self.run_first_segment(texts)
        for segment_index in range(1, SEGMENT_COUNT):
            data = self.run_later_segment(segment_index, data)
        logits = decode_logits(data)
        label_count = len(self.model.manifest.labels)
        return [logits[start : start + label_count] for start in range(0, len(logits), label_count)]

    @abstractmethod
    def _run_segment(self, segment_index: int, activations: bytearray) -> bytes:
        """Run a segment's layers on validated arguments. May overwrite `activations`."""
