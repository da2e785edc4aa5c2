"""The tuned engine that nodes run. It matches `ReferenceEngine` bit for bit."""

from collections.abc import Sequence

from venire.model.architecture import ACTIVATION_SIZE_BYTES
from venire.model.features import replace_typography
from venire.model.interface import BaseEngine
from venire.model.kernels.backends import Backend, list_supported_backends
from venire.model.kernels.embedding import compile_embedding_kernel
from venire.model.kernels.head import compile_head_kernel
from venire.model.kernels.layers import compile_layer_kernel
from venire.model.kernels.layout import copy_to_huge_pages, pack_head, pack_layers
from venire.model.weights import Model
from venire.protocol.limits import SEGMENT_COUNT


class Engine(BaseEngine):
    """Compiles and packs everything in the constructor, and is immutable afterward.

    Forked processes therefore share the code and the weights, and threads may call it
    concurrently. `backend` defaults to the fastest one that the CPU supports.
    """

    def __init__(self, model: Model, backend: type[Backend] | None = None) -> None:
        super().__init__(model)
        supported_backends = list_supported_backends()
        self.backend = backend or supported_backends[0]
        if self.backend not in supported_backends:
            raise ValueError(f"this CPU does not support backend={self.backend.name!r}")
        self._embed_text = compile_embedding_kernel()
        self._run_layers = compile_layer_kernel(self.backend)  # type: ignore[arg-type]
        self._run_head = compile_head_kernel()

        self._embeddings = copy_to_huge_pages(model.weights.embeddings.tobytes())
        layers = copy_to_huge_pages(pack_layers(model.weights, self.backend))
        segment_size = len(layers) // SEGMENT_COUNT
        self._segments = [
            layers[start : start + segment_size] for start in range(0, len(layers), segment_size)
        ]
        self._head = pack_head(model.weights)
        self._logits_size_bytes = model.weights.head_bias.nbytes

    def run_first_segment(self, texts: Sequence[bytes]) -> bytes:
        activations = bytearray(len(texts) * ACTIVATION_SIZE_BYTES)
        for request_index, text in enumerate(texts):
            text = replace_typography(bytes(text))
            self._embed_text(self._embeddings, text, activations, request_index)
        return self._run_segment(0, activations)

    def _run_segment(self, segment_index: int, activations: bytearray) -> bytes:
        self._run_layers(self._segments[segment_index], activations)
        if segment_index < SEGMENT_COUNT - 1:
            return bytes(activations)
        logits = bytearray(len(activations) // ACTIVATION_SIZE_BYTES * self._logits_size_bytes)
        self._run_head(self._head, activations, logits)
        return bytes(logits)
