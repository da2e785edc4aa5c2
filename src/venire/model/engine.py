"""The tuned engine that nodes run. It matches `ReferenceEngine` bit for bit."""

from collections.abc import Sequence
from copy import copy
from pathlib import Path
from typing import Self

from venire.model.architecture import ACTIVATION_SIZE_BYTES, EARLIER_ARITHMETIC_VERSION
from venire.model.features import replace_typography
from venire.model.interface import BaseEngine
from venire.model.kernels.backends import Avx2Backend, Backend, list_supported_backends
from venire.model.kernels.byte_runs import choose_run_lengths
from venire.model.kernels.embedding import compile_embedding_kernel
from venire.model.kernels.head import compile_head_kernel
from venire.model.kernels.layers import compile_layer_kernel
from venire.model.kernels.layout import (
    copy_to_huge_pages,
    pack_head,
    pack_segments,
)
from venire.model.kernels.winograd import is_winograd_usable
from venire.model.segments import Footprint, SegmentCache
from venire.model.transformer.engine import TunedEncoder, estimate_encoder_footprint
from venire.model.weights import Model, Outline, Weights, derive_earlier_model
from venire.protocol.limits import SEGMENT_COUNT
from venire.protocol.packing import PackedBytes, list_offsets, take_buffer


class Engine(BaseEngine):
    """Compiles and packs everything in the constructor.

    Forked processes therefore share the code and the weights, and threads may call it
    concurrently. `backend` defaults to the fastest one that the CPU supports. An encoder's segments
    are temporary files in `temporary_directory`, of which `cache` keeps some resident.
    """

    def __init__(
        self,
        model: Model,
        backend: type[Backend] | None = None,
        *,
        cache: SegmentCache | None = None,
        temporary_directory: Path | None = None,
    ) -> None:
        super().__init__(model)
        supported_backends = list_supported_backends()
        self.backend = backend or supported_backends[0]
        if self.backend not in supported_backends:
            raise ValueError(f"this CPU does not support backend={self.backend.name!r}")
        self.footprint = estimate_footprint(model.outline)
        self._network = (
            TunedMixer(model.weights, self.backend)
            if isinstance(model.weights, Weights)
            else TunedEncoder(model, self.backend, cache or SegmentCache(), temporary_directory)
        )

    def list_variants(self) -> Sequence[Self]:
        """Return this engine, and a mixer's for the earlier arithmetic, which shares its memory."""
        manifest = self.model.manifest
        if manifest.profile or manifest.arithmetic_version == EARLIER_ARITHMETIC_VERSION:
            return [self]
        variant = copy(self)
        variant.model, variant.footprint = derive_earlier_model(self.model), Footprint()
        return [self, variant]

    def _run_segment(self, segment_index: int, inputs: Sequence[bytes]) -> Sequence[bytes]:
        is_embedded = segment_index == 0 and isinstance(self._network, TunedMixer)
        if is_embedded and not all(map(bytes.isascii, inputs)):
            version = self.model.manifest.arithmetic_version
            inputs = [replace_typography(text, version) for text in inputs]
        return self._network.run_segment(segment_index, inputs)


def estimate_footprint(outline: Outline) -> Footprint:
    if outline.description is None:
        # A mixer is small, so it stays in memory: as read, and packed into whole huge pages.
        return Footprint(fixed_bytes=3 * outline.file_size_bytes)
    return estimate_encoder_footprint(outline, outline.description.config)


class TunedMixer:
    def __init__(self, weights: Weights, backend: type[Backend]) -> None:
        self._embed_texts = compile_embedding_kernel()
        run_lengths = choose_run_lengths(weights) if backend is Avx2Backend else None
        self.uses_winograd = is_winograd_usable(weights, backend)
        self._run_layers = compile_layer_kernel(backend, run_lengths, self.uses_winograd)  # type: ignore[arg-type]
        self._run_head = compile_head_kernel()

        self._embeddings = copy_to_huge_pages(weights.embeddings.tobytes())
        self._segments = pack_segments(weights, backend, run_lengths, self.uses_winograd)
        self._head = pack_head(weights)
        self._logits_size_bytes = weights.head_bias.nbytes

    def run_segment(self, segment_index: int, inputs: Sequence[bytes]) -> Sequence[bytes]:
        if segment_index == 0:
            activations = bytearray(len(inputs) * ACTIVATION_SIZE_BYTES)
            self._embed_texts(self._embeddings, b"".join(inputs), list_offsets(inputs), activations)
        else:
            activations = take_buffer(inputs)
        self._run_layers(self._segments[segment_index], activations)
        if segment_index < SEGMENT_COUNT - 1:
            return PackedBytes(activations, ACTIVATION_SIZE_BYTES)
        logits = bytearray(len(inputs) * self._logits_size_bytes)
        self._run_head(self._head, activations, logits)
        return PackedBytes(logits, self._logits_size_bytes)
