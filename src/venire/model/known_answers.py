"""The self-test that a node passes before it joins, so that a faulty CPU is never evicted."""

from hashlib import shake_128
from typing import Final

from venire.errors import VenireError
from venire.model.interface import BaseEngine
from venire.model.reference import ReferenceEngine
from venire.model.transformer.reference import ACTIVATION_HEADER
from venire.protocol.inputs import ModelInput
from venire.protocol.limits import SEGMENT_COUNT

KNOWN_TEXTS: Final = (
    b"",
    "This Agreement is governed by the laws of Zürich (§ 12.3), without exception.".encode(),
    bytes(range(256)) + shake_128(b"text").digest(4096),
)
# More than one register tile, and a remainder.
KNOWN_TOKEN_COUNT: Final = 9


class KnownAnswerError(VenireError):
    """The engine's output differs from the reference arithmetic on this machine."""

    def __init__(self, *, segment_index: int) -> None:
        super().__init__(
            f"this CPU computes the model differently from the reference ({segment_index=}), "
            "so the network would evict a node that ran on it. Set NUMBA_CPU_NAME=generic to use "
            "portable instructions, and report the CPU model as a bug."
        )
        self.segment_index = segment_index


def check_known_answers(engine: BaseEngine) -> None:
    """Raise `KnownAnswerError` unless every segment matches the reference on fixed inputs."""
    reference = ReferenceEngine(engine.model)
    profile = engine.model.manifest.profile
    size = engine.model.manifest.compute_max_activation_size(0)
    if profile:
        size = profile.activation_bytes_per_token * min(KNOWN_TOKEN_COUNT, profile.max_token_count)
    # Full-range values saturate the residual additions, and sparse values the normalization.
    activations: tuple[bytes, ...] = (
        shake_128(b"activation").digest(size),
        (b"\x80\x7f\x01\xff" * 3).ljust(size, b"\0"),
    )
    inputs, cases = list(KNOWN_TEXTS), []
    if engine.model.manifest.has_windows:
        # The reference takes seconds for a full window, and the last text has several.
        inputs[-1] = ModelInput(KNOWN_TEXTS[1].decode(), "Which law?").encode()
        activations = tuple(bytes(ACTIVATION_HEADER.size) + item for item in activations)
    # The reference finishes first, so its tensors are never in memory with the engine's segments.
    for segment_index in range(SEGMENT_COUNT):
        expected = list(reference.run_segment(segment_index, inputs))
        cases.append((inputs, expected))
        inputs = [*expected, *activations] if segment_index == 0 else expected
    for segment_index, (inputs, expected) in enumerate(cases):
        if list(engine.run_segment(segment_index, inputs)) != expected:
            raise KnownAnswerError(segment_index=segment_index)
