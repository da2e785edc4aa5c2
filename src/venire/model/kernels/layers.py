"""The register-tiled kernel of the mixer layers. The 16 tokens are the lanes of one vector."""

from collections.abc import Callable, Sequence
from functools import cache
from typing import Final

from llvmlite import ir

from venire.model.architecture import (
    ACTIVATION_SIZE_BYTES,
    CHANNEL_COUNT,
    EXPAND_SHIFT,
    HIDDEN_CHANNEL_COUNT,
    LAYERS_PER_SEGMENT,
    NORMALIZATION_EPSILON,
    NORMALIZATION_NUMERATOR,
    NORMALIZATION_SHIFT,
    PROJECT_SHIFT,
    TOKEN_COUNT,
    TOKEN_SHIFT,
)
from venire.model.kernels.backends import Backend
from venire.model.kernels.compiler import (
    INPUT_BUFFER,
    OUTPUT_BUFFER,
    compile_kernel,
    define_intrinsic,
)
from venire.model.kernels.vectors import VECTOR, VECTOR_SIZE_BYTES, WORD_SIZE_BYTES

# About 500 cycles of computation, which covers the latency of main memory.
PREFETCH_DISTANCE_BYTES: Final = 4096


class LayerEmitter:
    """Emits the layers of one segment for one request. All scratch memory is on the stack."""

    def __init__(self, backend: Backend) -> None:
        self.backend = backend
        self.builder = backend.builder
        self.state = backend.allocate_vectors(CHANNEL_COUNT)
        self.normalized = backend.allocate_vectors(CHANNEL_COUNT // backend.group_size)
        self.hidden = backend.allocate_vectors(HIDDEN_CHANNEL_COUNT // backend.group_size)
        # The L1 norm of each token, accumulated while `state` is written.
        self.norms = backend.allocate_variable(VECTOR(0))

    def emit_segment(self, weights: ir.Value, activation: ir.Value) -> None:
        backend, builder = self.backend, self.builder
        builder.store(VECTOR(0), self.norms)
        with backend.emit_loop(CHANNEL_COUNT) as channel:
            self.store_state(
                [backend.load_int8_vector(activation, channel)],
                backend.offset_pointer(self.state, channel),
            )
        cursor = backend.allocate_variable(weights)
        with backend.emit_loop(LAYERS_PER_SEGMENT):
            self.normalize_state(interleave=False)
            self.mix_tokens(cursor)
            self.normalize_state(interleave=True)
            self.expand_channels(cursor)
            self.project_channels(cursor)
        with backend.emit_loop(CHANNEL_COUNT) as channel:
            backend.store_int8_vector(backend.load_vector(self.state, channel), activation, channel)

    def read_row(self, cursor: ir.Value, word_count: int) -> ir.Value:
        """Return a pointer to the next `word_count` words of the weights, and advance `cursor`."""
        row = self.builder.load(cursor)
        self.backend.prefetch_line(self.backend.offset_pointer(row, PREFETCH_DISTANCE_BYTES, 1))
        self.builder.store(self.backend.offset_pointer(row, word_count, WORD_SIZE_BYTES), cursor)
        return row

    def select_block(self, buffer: ir.Value, block_index: ir.Value, vector_count: int) -> ir.Value:
        return self.backend.offset_pointer(buffer, block_index, vector_count * VECTOR_SIZE_BYTES)

    def store_state(self, vectors: Sequence[ir.Value], destination: ir.Value) -> None:
        norms = self.builder.load(self.norms)
        for index, vector in enumerate(vectors):
            self.backend.store_vector(vector, destination, index)
            norms = self.builder.add(norms, self.backend.compute_magnitude(vector))
        self.builder.store(norms, self.norms)

    def add_residual(self, tile_index: ir.Value, totals: Sequence[ir.Value], shift: int) -> None:
        backend = self.backend
        tile = self.select_block(self.state, tile_index, len(totals))
        sums = [
            self.builder.add(backend.load_vector(tile, index), backend.shift_right(total, shift))
            for index, total in enumerate(totals)
        ]
        self.store_state([backend.clamp_vector(vector, -128, 127) for vector in sums], tile)

    def normalize_state(self, *, interleave: bool) -> None:
        backend, builder = self.backend, self.builder
        divisors = builder.add(builder.load(self.norms), VECTOR(NORMALIZATION_EPSILON))
        builder.store(VECTOR(0), self.norms)
        scales = builder.udiv(VECTOR(NORMALIZATION_NUMERATOR), divisors)
        with backend.emit_loop(CHANNEL_COUNT // backend.group_size) as group_index:
            group = self.select_block(self.state, group_index, backend.group_size)
            products = [
                builder.mul(backend.load_vector(group, index), scales)
                for index in range(backend.group_size)
            ]
            vectors = [backend.shift_right(product, NORMALIZATION_SHIFT) for product in products]
            packed = backend.pack_operands(vectors, rectify=False, interleave=interleave)
            backend.store_vector(packed, self.normalized, group_index)

    def mix_tokens(self, cursor: ir.Value) -> None:
        backend = self.backend
        group_count = TOKEN_COUNT // backend.group_size
        bias, *rows = (
            backend.load_vector(self.read_row(cursor, TOKEN_COUNT), 0)
            for _ in range(1 + group_count)
        )
        with backend.emit_loop(CHANNEL_COUNT // backend.group_size) as tile_index:
            operands = backend.offset_pointer(self.normalized, tile_index)
            totals = [bias] * backend.group_size
            for group_index, row in enumerate(rows):
                for channel, total in enumerate(totals):
                    tokens = backend.broadcast_word(operands, channel * group_count + group_index)
                    totals[channel] = backend.accumulate_dot(total, tokens, row)
            self.add_residual(tile_index, totals, TOKEN_SHIFT)

    def multiply_tile(self, cursor: ir.Value, inputs: ir.Value, input_count: int) -> list[ir.Value]:
        """Return the accumulators of the next `tile_size` output channels."""
        backend, builder = self.backend, self.builder
        biases = backend.broadcast_row(self.read_row(cursor, backend.tile_size))
        totals = [backend.allocate_variable(bias) for bias in biases]
        with backend.emit_loop(input_count // backend.group_size) as group_index:
            operands = backend.replicate_operand(backend.load_vector(inputs, group_index))
            weights = backend.broadcast_row(self.read_row(cursor, backend.tile_size))
            for total, operand, weight in zip(totals, operands, weights, strict=True):
                builder.store(backend.accumulate_dot(builder.load(total), operand, weight), total)
        return backend.collect_channels([builder.load(total) for total in totals])

    def expand_channels(self, cursor: ir.Value) -> None:
        backend = self.backend
        group_size = backend.group_size
        with backend.emit_loop(HIDDEN_CHANNEL_COUNT // backend.tile_size) as tile_index:
            totals = self.multiply_tile(cursor, self.normalized, CHANNEL_COUNT)
            vectors = [backend.shift_right(total, EXPAND_SHIFT) for total in totals]
            tile = self.select_block(self.hidden, tile_index, backend.tile_size // group_size)
            for start in range(0, backend.tile_size, group_size):
                group = vectors[start : start + group_size]
                packed = backend.pack_operands(group, rectify=True, interleave=True)
                backend.store_vector(packed, tile, start // group_size)

    def project_channels(self, cursor: ir.Value) -> None:
        with self.backend.emit_loop(CHANNEL_COUNT // self.backend.tile_size) as tile_index:
            totals = self.multiply_tile(cursor, self.hidden, HIDDEN_CHANNEL_COUNT)
            self.add_residual(tile_index, totals, PROJECT_SHIFT)


@cache
def compile_layer_kernel(backend_type: type[Backend]) -> Callable[[memoryview, bytearray], None]:
    """Return a function that applies one segment's packed `weights` to `activations` in place."""

    @define_intrinsic
    def run_requests(
        builder: ir.IRBuilder, weights: ir.Value, activations: ir.Value, request_count: ir.Value
    ) -> None:
        backend = backend_type(builder)
        emitter = LayerEmitter(backend)
        with backend.emit_loop(request_count) as request_index:
            activation = backend.offset_pointer(activations, request_index, ACTIVATION_SIZE_BYTES)
            emitter.emit_segment(weights, activation)

    def run_layers(weights: memoryview, activations: bytearray) -> None:
        run_requests(weights, activations, len(activations) // ACTIVATION_SIZE_BYTES)

    return compile_kernel(run_layers, INPUT_BUFFER, OUTPUT_BUFFER)
