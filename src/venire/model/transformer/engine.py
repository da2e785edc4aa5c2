"""An encoder whose blocks run in the compiled kernel."""

from itertools import accumulate

import numpy as np

from venire.model.kernels.backends import Backend
from venire.model.kernels.encoder import Buffers, Dimensions, PackedBlock, compile_encoder_kernel
from venire.model.kernels.layout import allocate_huge_pages
from venire.model.kernels.matrices import pack_matrix
from venire.model.kernels.vectors import VECTOR_SIZE_BYTES
from venire.model.tensors import Tensor
from venire.model.transformer import arithmetic
from venire.model.transformer.reference import ReferenceEncoder
from venire.model.transformer.weights import EncoderWeights
from venire.protocol.limits import SEGMENT_COUNT
from venire.protocol.manifest import ModelManifest


class TunedEncoder(ReferenceEncoder):
    def __init__(
        self, manifest: ModelManifest, weights: EncoderWeights, backend: type[Backend]
    ) -> None:
        super().__init__(manifest, weights)
        config = weights.config
        self._run_kernel = compile_encoder_kernel(backend)  # type: ignore[arg-type]
        self._dimensions = Dimensions(config.channel_count, config.state_width, config.head_width)
        # The kernel refers to this memory by address.
        self._memory = allocate_huge_pages(config.compute_packed_size())
        self._packed_size = 0
        self._embedding_norm = self._pack_norm("embedding")
        self._segments = [
            np.array([self._pack_block(index, backend) for index in indices], np.int64).reshape(
                -1, len(PackedBlock._fields)
            )
            for indices in self._segment_blocks
        ]

    def _run_blocks(self, segment_index: int, source: bytes | Tensor) -> bytes:
        config = self._weights.config
        token_count = len(source) // config.token_size_bytes if segment_index else len(source)
        sizes = config.compute_scratch_sizes(token_count)
        *offsets, total_size = accumulate(
            (_align_size(sizes[name]) for name in Buffers._fields), initial=0
        )
        scratch = np.empty(total_size + VECTOR_SIZE_BYTES, np.uint8)
        origin = scratch.ctypes.data
        start = _align_size(origin)
        buffers = Buffers(*[start + offset for offset in offsets])

        def view_buffer(address: int, size: int) -> Tensor:
            return scratch[address - origin :][:size]

        data = np.frombuffer(source, np.uint8)
        view_buffer(buffers.activation if segment_index else buffers.updates, len(data))[:] = data
        embedding_norm = 0 if segment_index else self._embedding_norm
        blocks = self._segments[segment_index]
        self._run_kernel(self._dimensions, blocks, embedding_norm, buffers, token_count)
        if segment_index < SEGMENT_COUNT - 1:
            return view_buffer(buffers.activation, sizes["activation"]).tobytes()
        state = view_buffer(buffers.state, sizes["state"]).view(np.int16)
        return arithmetic.run_head(
            self._weights, state.reshape(-1, config.state_width)[:token_count]
        )

    def _append_data(self, data: bytes) -> int:
        """Copy `data` to the next cache line of the packed weights, and return its address."""
        start = _align_size(self._packed_size)
        self._packed_size = start + len(data)
        self._memory[start : self._packed_size] = data
        return np.frombuffer(self._memory, np.uint8).ctypes.data + start

    def _append_words(self, *names: str) -> int:
        tensors = [self._weights.tensors[name] for name in names]
        return self._append_data(np.concatenate(tensors, dtype=np.int32).tobytes())

    def _pack_norm(self, name: str) -> int:
        return self._append_words(f"{name}.norm.gains", f"{name}.norm.bias")

    def _pack_block(self, index: int, backend: type[Backend]) -> PackedBlock:
        config, _, tensors = self._weights

        def pack_linear(name: str) -> int:
            matrix, multipliers, bias = self._weights.get_linear(f"{index}.{name}")
            return self._append_data(pack_matrix(matrix, multipliers, bias, backend))

        return PackedBlock(
            *config.get_inner_widths(index),
            max_output_count=config.get_output_token_count(index, config.max_token_count),
            gelu_shift=tensors[f"{index}.gelu_shift"].item() if index % 2 else 0,
            expand=pack_linear("expand"),
            head_gains=0
            if index % 2
            else self._append_data(tensors[f"{index}.head_gains"].tobytes()),
            project=pack_linear("project"),
            residual_gains=self._append_words(f"{index}.residual_gains"),
            norm=self._pack_norm(str(index)),
        )


def _align_size(size: int) -> int:
    return size + -size % VECTOR_SIZE_BYTES
