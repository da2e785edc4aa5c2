"""The interface that the reference engine and the tuned engine implement."""

from abc import ABC, abstractmethod
from collections.abc import Sequence
from typing import Self

from venire.errors import VenireError
from venire.model.segments import Footprint
from venire.model.weights import Model
from venire.protocol.inputs import ModelInput
from venire.protocol.limits import MAX_INPUT_SIZE_BYTES, SEGMENT_COUNT
from venire.protocol.output import Output, build_output
from venire.protocol.packing import PackedBytes


class InvalidInputError(VenireError, ValueError):
    """The model has no such segment, never produces such an activation, or lacks an option."""


class BaseEngine(ABC):
    """Runs one model. A request's result is independent of the rest of its batch."""

    footprint = Footprint()

    def __init__(self, model: Model) -> None:
        self.model = model
        # With cold CPU caches, asking the manifest again would cost more than the lookup.
        self._valid_sizes: set[int] = set()

    def run_segment(self, segment_index: int, inputs: Sequence[bytes]) -> Sequence[bytes]:
        """Return one output per input: a text for segment 0, and otherwise an activation.

        The result is defined for any bytes as a text, and for any activation of a valid size.
        """
        if not 0 <= segment_index < SEGMENT_COUNT:
            raise InvalidInputError(f"{segment_index=} must be between 0 and {SEGMENT_COUNT - 1}")
        for data in inputs[:1] if type(inputs) is PackedBytes else inputs:
            # The kernels check no bounds, and another buffer type's length may not count bytes.
            if type(data) is not bytes:
                return self.run_segment(segment_index, list(map(bytes, inputs)))
            if segment_index and (size := len(data)) not in self._valid_sizes:
                if not self.model.manifest.is_valid_output_size(segment_index - 1, size):
                    raise InvalidInputError(
                        f"an activation of {size} bytes is not valid for {segment_index=}"
                    )
                # With windows, nearly every input has a size of its own.
                if not self.model.manifest.has_windows:
                    self._valid_sizes.add(size)
        return self._run_segment(segment_index, inputs) if inputs else []

    def list_variants(self) -> Sequence[Self]:
        """Return this engine, and those that run its weights under earlier arithmetic versions."""
        return [self]

    def compute_outputs(self, texts: Sequence[str | ModelInput]) -> list[Output]:
        """Return the output that a network certifies for each text."""
        manifest = self.model.manifest
        inputs = [ModelInput(item) if isinstance(item, str) else item for item in texts]
        for error in filter(None, map(manifest.find_input_error, inputs)):
            raise InvalidInputError(error)
        sources = [item.encode() for item in inputs]
        if (
            manifest.has_windows
            and (size := max(map(len, sources), default=0)) > MAX_INPUT_SIZE_BYTES
        ):
            raise InvalidInputError(f"an input has {size} bytes, above {MAX_INPUT_SIZE_BYTES=}")
        results = self._run_segments(sources)
        return [
            build_output(manifest, data, item.text)
            for data, item in zip(results, inputs, strict=True)
        ]

    def run_model(self, texts: Sequence[bytes]) -> list[tuple[int, ...]]:
        """Return the logits of each text. Only a classification has any."""
        manifest = self.model.manifest
        return [build_output(manifest, data, "").logits for data in self._run_segments(texts)]

    def _run_segments(self, values: Sequence[bytes]) -> Sequence[bytes]:
        for segment_index in range(SEGMENT_COUNT):
            values = self.run_segment(segment_index, values)
        return values

    @abstractmethod
    def _run_segment(self, segment_index: int, inputs: Sequence[bytes]) -> Sequence[bytes]:
        """Run a segment on at least one validated input."""
