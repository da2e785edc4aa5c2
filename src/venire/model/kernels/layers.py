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
from venire.model.kernels.backends import Avx2ByteBackend, Backend
from venire.model.kernels.compiler import (
    INPUT_BUFFER,
    OUTPUT_BUFFER,
    compile_kernel,
    define_intrinsic,
)
from venire.model.kernels.layout import RunLengths
from venire.model.kernels.vectors import (
    INT8,
    INT16,
    INT32,
    INT64,
    SHORT_VECTOR,
    VECTOR,
    VECTOR_SIZE_BYTES,
    WORD_SIZE_BYTES,
)

# About 500 cycles of computation, which covers the latency of main memory.
PREFETCH_DISTANCE_BYTES: Final = 4096
PAIR_COUNT: Final = CHANNEL_COUNT // 2
# For each lane of a pair, its index in an activation's two channels.
PAIR_LANES: Final = [token + offset for token in range(TOKEN_COUNT) for offset in (0, TOKEN_COUNT)]


class LayerEmitter:
    """Emits the layers of one segment for one request. All scratch memory is on the stack.

    The state is one vector per pair of channels: int16 [token, channel].
    """

    def __init__(self, backend: Backend, run_lengths: RunLengths) -> None:
        self.backend = backend
        self.builder = backend.builder
        self.run_lengths = run_lengths
        self.channel_backend = Avx2ByteBackend(self.builder) if run_lengths.expand else backend
        self.state = backend.allocate_vectors(PAIR_COUNT)
        self.normalized = backend.allocate_vectors(PAIR_COUNT)
        self.hidden = backend.allocate_vectors(
            HIDDEN_CHANNEL_COUNT // self.channel_backend.group_size
        )
        # The two halves of each token's L1 norm, accumulated while `state` is written.
        self.norms = backend.allocate_variable(SHORT_VECTOR(0))

    def emit_segment(self, weights: ir.Value, activation: ir.Value) -> None:
        backend, builder = self.backend, self.builder
        builder.store(SHORT_VECTOR(0), self.norms)
        with backend.emit_loop(PAIR_COUNT) as index:
            channels = backend.load_vector(activation, index, ir.VectorType(INT8, 2 * TOKEN_COUNT))
            pair = backend.resize_lanes(
                backend.shuffle_lanes(channels, channels, PAIR_LANES), INT16
            )
            self.store_state([pair], backend.offset_pointer(self.state, index))
        cursor = backend.allocate_variable(weights)
        with backend.emit_loop(LAYERS_PER_SEGMENT):
            self.normalize_state(backend, interleave=False)
            self.mix_tokens(cursor)
            self.normalize_state(self.channel_backend, interleave=True)
            self.expand_channels(cursor)
            self.project_channels(cursor)
        with backend.emit_loop(PAIR_COUNT) as index:
            pair = backend.resize_lanes(backend.load_vector(self.state, index, SHORT_VECTOR), INT8)
            lanes = map(PAIR_LANES.index, range(2 * TOKEN_COUNT))
            backend.store_vector(backend.shuffle_lanes(pair, pair, lanes), activation, index)

    def read_row(self, cursor: ir.Value, word_count: int) -> ir.Value:
        """Return a pointer to the next `word_count` words of the weights, and advance `cursor`."""
        row = self.builder.load(cursor)
        for offset in range(0, word_count * WORD_SIZE_BYTES, VECTOR_SIZE_BYTES):
            self.backend.prefetch_line(
                self.backend.offset_pointer(row, PREFETCH_DISTANCE_BYTES + offset, 1), level=1
            )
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

    def add_residual(self, tile_index: ir.Value, pairs: Sequence[ir.Value]) -> None:
        backend = self.backend
        tile = self.select_block(self.state, tile_index, len(pairs))
        sums = [
            self.builder.add(backend.load_vector(tile, index, SHORT_VECTOR), pair)
            for index, pair in enumerate(pairs)
        ]
        self.store_state([backend.clamp_vector(vector, -128, 127) for vector in sums], tile)

    def normalize_state(self, backend: Backend, *, interleave: bool) -> None:
        builder = self.builder
        halves = backend.cast_lanes(builder.load(self.norms), INT32)
        builder.store(SHORT_VECTOR(0), self.norms)
        # Multiplying by this adds the low half of a word to its high half.
        factor = VECTOR(0x10001)
        norms = backend.shift_right(builder.mul(halves, factor), 16)
        divisors = builder.add(norms, VECTOR(NORMALIZATION_EPSILON))
        bit_count = (NORMALIZATION_NUMERATOR // NORMALIZATION_EPSILON).bit_length()
        quotients = backend.divide_lanes(NORMALIZATION_NUMERATOR, divisors, bit_count)
        scales = backend.cast_lanes(builder.mul(quotients, factor), INT16)
        pair_count, shift = backend.group_size // 2, SHORT_VECTOR(16 - NORMALIZATION_SHIFT)
        with backend.emit_loop(PAIR_COUNT // pair_count) as group_index:
            group = self.select_block(self.state, group_index, pair_count)
            pairs = [backend.load_vector(group, index, SHORT_VECTOR) for index in range(pair_count)]
            pairs = [backend.multiply_high(builder.shl(pair, shift), scales) for pair in pairs]
            packed = backend.pack_operands(pairs, rectify=False, interleave=interleave)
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
                    tokens = backend.broadcast_word(operands, group_index * len(totals) + channel)
                    totals[channel] = backend.accumulate_dot(total, tokens, row)
            self.add_residual(tile_index, backend.shift_to_pairs(totals, TOKEN_SHIFT))

    def multiply_tile(
        self, cursor: ir.Value, inputs: ir.Value, input_count: int, *, run_length: int
    ) -> list[ir.Value]:
        """Return the accumulators of the next `tile_size` output channels."""
        backend, builder = self.channel_backend, self.builder
        biases = backend.broadcast_row(self.read_row(cursor, backend.tile_size))
        totals = [backend.allocate_variable(bias) for bias in biases]
        if isinstance(backend, Avx2ByteBackend):
            run_count = backend.load_value(self.read_row(cursor, 1), INT32)
            with backend.emit_loop(builder.zext(run_count, INT64)):
                sums = self.multiply_run(backend, cursor, inputs, run_length)
                ones = backend.cast_lanes(SHORT_VECTOR(1), INT32)
                self.accumulate_dots(totals, sums, [ones] * len(totals))
        else:
            with backend.emit_loop(input_count // backend.group_size) as group_index:
                operands = backend.replicate_operand(backend.load_vector(inputs, group_index))
                weights = backend.broadcast_row(self.read_row(cursor, backend.tile_size))
                self.accumulate_dots(totals, operands, weights)
        return [builder.load(total) for total in totals]

    def accumulate_dots(
        self, totals: Sequence[ir.Value], operands: Sequence[ir.Value], weights: Sequence[ir.Value]
    ) -> None:
        for total, operand, weight in zip(totals, operands, weights, strict=True):
            value = self.backend.accumulate_dot(self.builder.load(total), operand, weight)
            self.builder.store(value, total)

    def multiply_run(
        self, backend: Avx2ByteBackend, cursor: ir.Value, inputs: ir.Value, run_length: int
    ) -> list[ir.Value]:
        """Return, for each output channel, words of two int16 sums over the next run's rows."""
        builder = self.builder
        run = self.read_row(cursor, run_length * (1 + backend.tile_size))
        sums: list[ir.Value] = []
        for index in range(run_length):
            offset = backend.load_value(backend.offset_pointer(run, index, WORD_SIZE_BYTES), INT32)
            operands = backend.load_value(
                backend.offset_pointer(inputs, builder.zext(offset, INT64), 1), VECTOR
            )
            row = backend.offset_pointer(
                run, run_length + index * backend.tile_size, WORD_SIZE_BYTES
            )
            products = [
                backend.multiply_bytes(operands, word) for word in backend.broadcast_row(row)
            ]
            sums = list(map(builder.add, sums, products)) if sums else products
        return [backend.cast_lanes(vector, INT32) for vector in sums]

    def expand_channels(self, cursor: ir.Value) -> None:
        backend = self.channel_backend
        group_size, group_count = backend.group_size, backend.tile_size // backend.group_size
        with backend.emit_loop(HIDDEN_CHANNEL_COUNT // backend.tile_size) as tile_index:
            totals = self.multiply_tile(
                cursor, self.normalized, CHANNEL_COUNT, run_length=self.run_lengths.expand
            )
            tile = self.select_block(self.hidden, tile_index, group_count)
            for index in range(group_count):
                group = totals[index * group_size : (index + 1) * group_size]
                backend.store_vector(backend.rectify_totals(group, EXPAND_SHIFT), tile, index)

    def project_channels(self, cursor: ir.Value) -> None:
        backend = self.channel_backend
        with backend.emit_loop(CHANNEL_COUNT // backend.tile_size) as tile_index:
            totals = self.multiply_tile(
                cursor, self.hidden, HIDDEN_CHANNEL_COUNT, run_length=self.run_lengths.project
            )
            self.add_residual(tile_index, backend.collect_pairs(totals, PROJECT_SHIFT))


@cache
def compile_layer_kernel(
    backend_type: type[Backend], run_lengths: RunLengths
) -> Callable[[memoryview, bytearray], None]:
    """Return a function that applies one segment's packed `weights` to `activations` in place."""

    @define_intrinsic
    def run_requests(
        builder: ir.IRBuilder, weights: ir.Value, activations: ir.Value, request_count: ir.Value
    ) -> None:
        backend = backend_type(builder)
        emitter = LayerEmitter(backend, run_lengths)
        with backend.emit_loop(request_count) as request_index:
            activation = backend.offset_pointer(activations, request_index, ACTIVATION_SIZE_BYTES)
            emitter.emit_segment(weights, activation)

    def run_layers(weights: memoryview, activations: bytearray) -> None:
        run_requests(weights, activations, len(activations) // ACTIVATION_SIZE_BYTES)

    return compile_kernel(run_layers, INPUT_BUFFER, OUTPUT_BUFFER)
