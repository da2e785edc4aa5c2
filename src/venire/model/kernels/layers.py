"""The register-tiled kernel of the mixer layers. The 16 tokens are the lanes of one vector."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import cache
from typing import Final, TypeAlias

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
from venire.model.kernels.backends import Avx2ByteBackend, Backend, Row, Vectors
from venire.model.kernels.byte_runs import EXPAND_RUN_LENGTH, MAX_PAIR_SUM, RunLengths
from venire.model.kernels.compiler import (
    INPUT_BUFFER,
    OUTPUT_BUFFER,
    compile_kernel,
    define_intrinsic,
)
from venire.model.kernels.vectors import (
    INT8,
    INT16,
    INT32,
    SHORT_VECTOR,
    VECTOR,
    VECTOR_SIZE_BYTES,
    WORD_SIZE_BYTES,
)
from venire.model.kernels.winograd import WINOGRAD_RUN_LENGTH, WinogradBackend

# About 500 cycles of computation, which covers the latency of main memory.
PREFETCH_DISTANCE_BYTES: Final = 4096
PAIR_COUNT: Final = CHANNEL_COUNT // 2
# For each lane of a pair, its index in an activation's two channels.
PAIR_LANES: Final = [token + offset for token in range(TOKEN_COUNT) for offset in (0, TOKEN_COUNT)]
BYTE_VECTOR: Final = ir.VectorType(INT8, VECTOR_SIZE_BYTES)
_OFFSETS: Final = BYTE_VECTOR(-128)  # 128 as unsigned bytes.

# Returns the accumulators plus the products of a run's rows, given the run's index.
RunAdder: TypeAlias = Callable[[Vectors, Iterable[Row], ir.Value], Vectors]


class LayerEmitter:
    """Emits the layers of one segment for one request. All scratch memory is on the stack.

    The state is one vector per pair of channels: int16 [token, channel].
    """

    expand_run_length = project_run_length = 1

    def __init__(self, backend: Backend, token_backend: Backend | None = None) -> None:
        self.backend = backend
        self.builder = backend.builder
        self.token_backend = token_backend or backend
        self.state = backend.allocate_vectors(PAIR_COUNT)
        self.normalized = backend.allocate_vectors(PAIR_COUNT)
        self.hidden = backend.allocate_vectors(HIDDEN_CHANNEL_COUNT // self.backend.group_size)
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
            self.normalize_state(self.token_backend, interleave=False)
            self.mix_tokens(cursor)
            self.normalize_state(self.backend, interleave=True)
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
        backend = self.token_backend
        group_count = TOKEN_COUNT // backend.group_size
        bias, *rows = (
            backend.load_vector(self.read_row(cursor, TOKEN_COUNT), 0)
            for _ in range(1 + group_count)
        )
        size = backend.group_size

        def load_rows(operands: ir.Value) -> Iterator[Row]:
            for index, row in enumerate(rows):
                words = range(index * size, (index + 1) * size)
                yield [backend.broadcast_word(operands, word) for word in words], [row] * size

        with backend.emit_loop(CHANNEL_COUNT // size) as tile_index:
            operands = backend.offset_pointer(self.normalized, tile_index)
            totals = backend.accumulate_rows([bias] * size, load_rows(operands))
            self.add_residual(tile_index, backend.shift_to_pairs(totals, TOKEN_SHIFT))

    def multiply_tile(
        self,
        backend: Backend,
        cursor: ir.Value,
        inputs: ir.Value,
        input_count: int,
        run_length: int,
        add_run: RunAdder,
    ) -> list[ir.Value]:
        """Return the accumulators of the next `tile_size` output channels."""
        builder = self.builder
        biases = backend.broadcast_row(self.read_row(cursor, backend.tile_size))
        totals = [backend.allocate_variable(bias) for bias in biases]

        def load_rows(block: ir.Value, rows: ir.Value) -> Iterator[Row]:
            for index in range(run_length):
                operands = backend.replicate_operand(backend.load_vector(block, index))
                row = backend.offset_pointer(rows, index * backend.tile_size, WORD_SIZE_BYTES)
                yield operands, backend.broadcast_row(row)

        with backend.emit_loop(input_count // backend.group_size // run_length) as run_index:
            block = self.select_block(inputs, run_index, run_length)
            rows = load_rows(block, self.read_row(cursor, run_length * backend.tile_size))
            values = add_run(list(map(builder.load, totals)), rows, run_index)
            for value, total in zip(values, totals, strict=True):
                builder.store(value, total)
        return list(map(builder.load, totals))

    def add_run(self, totals: Vectors, rows: Iterable[Row], run_index: ir.Value) -> Vectors:
        return self.backend.accumulate_rows(totals, rows)

    def expand_channels(self, cursor: ir.Value) -> None:
        self.emit_expansion(cursor, self.expand_run_length, self.add_run)

    def emit_expansion(self, cursor: ir.Value, run_length: int, add_run: RunAdder) -> None:
        backend = self.backend
        group_size, group_count = backend.group_size, backend.tile_size // backend.group_size
        with backend.emit_loop(HIDDEN_CHANNEL_COUNT // backend.tile_size) as tile_index:
            totals = self.multiply_tile(
                backend, cursor, self.normalized, CHANNEL_COUNT, run_length, add_run
            )
            tile = self.select_block(self.hidden, tile_index, group_count)
            for index in range(group_count):
                group = totals[index * group_size : (index + 1) * group_size]
                backend.store_vector(backend.rectify_totals(group, EXPAND_SHIFT), tile, index)

    def project_channels(self, cursor: ir.Value) -> None:
        with self.backend.emit_loop(CHANNEL_COUNT // self.backend.tile_size) as tile_index:
            totals = self.multiply_tile(
                self.backend,
                cursor,
                self.hidden,
                HIDDEN_CHANNEL_COUNT,
                self.project_run_length,
                self.add_run,
            )
            self.add_residual(tile_index, self.backend.collect_pairs(totals, PROJECT_SHIFT))


class WinogradLayerEmitter(LayerEmitter):
    expand_run_length = 2

    def project_channels(self, cursor: ir.Value) -> None:
        backend = WinogradBackend(self.builder)
        term = backend.compute_input_term(self.hidden, HIDDEN_CHANNEL_COUNT // backend.group_size)

        def add_run(totals: Vectors, rows: Iterable[Row], run_index: ir.Value) -> Vectors:
            return backend.accumulate_rows(totals, rows)

        with backend.emit_loop(CHANNEL_COUNT // backend.tile_size) as tile_index:
            totals = self.multiply_tile(
                backend, cursor, self.hidden, HIDDEN_CHANNEL_COUNT, WINOGRAD_RUN_LENGTH, add_run
            )
            totals = list(map(self.builder.sub, totals, backend.replicate_operand(term)))
            self.add_residual(tile_index, backend.collect_pairs(totals, PROJECT_SHIFT))


class ByteLayerEmitter(LayerEmitter):
    """Sums runs of byte products in int16, on AVX2. The expand weights are offset by 128."""

    backend: Avx2ByteBackend

    def __init__(self, backend: Backend, run_lengths: RunLengths) -> None:
        byte_backend = Avx2ByteBackend(backend.builder)
        super().__init__(byte_backend, byte_backend if run_lengths.token else backend)
        self.project_run_length = run_lengths.project
        self.run_count = CHANNEL_COUNT // byte_backend.group_size // EXPAND_RUN_LENGTH
        # What the offset of the weights adds to each run's lanes, modulo 2**16.
        self.offset_sums = backend.allocate_vectors(self.run_count)

    def expand_channels(self, cursor: ir.Value) -> None:
        with self.builder.if_else(self.check_inputs(cursor), likely=True) as (fast, slow):
            with fast:
                self.emit_expansion(cursor, EXPAND_RUN_LENGTH, self.add_bounded_run)
            with slow:
                self.emit_expansion(cursor, 1, self.add_products)

    def check_inputs(self, cursor: ir.Value) -> ir.Value:
        """Remove the inputs' zero point, and return whether `byte_runs` bounds their runs."""
        backend, builder = self.backend, self.builder
        limits = backend.cast_lanes(backend.broadcast_word(self.read_row(cursor, 4), 0), INT16)
        excess = backend.allocate_variable(SHORT_VECTOR(0))
        with backend.emit_loop(self.run_count) as run_index:
            block = self.select_block(self.normalized, run_index, EXPAND_RUN_LENGTH)
            offset_sums = squares = peaks = SHORT_VECTOR(0)
            for index in range(EXPAND_RUN_LENGTH):
                inputs = builder.xor(backend.load_vector(block, index, BYTE_VECTOR), _OFFSETS)
                backend.store_vector(inputs, block, index)
                offsets = backend.multiply_bytes(_OFFSETS, inputs)
                offset_sums = builder.add(offset_sums, offsets)
                peaks = backend.call_generic("umax", peaks, backend.compute_magnitude(offsets))
                # The square of -128 comes out negative, which is too large as an unsigned value.
                magnitudes = backend.compute_magnitude(inputs)
                products = backend.multiply_bytes(magnitudes, magnitudes)
                squares = backend.call_generic("uadd.sat", squares, products)
            backend.store_vector(offset_sums, self.offset_sums, run_index)
            for values, maxima in ((squares, limits), (peaks, 128 * MAX_PAIR_SUM)):
                backend.update_variable(
                    excess, "umax", backend.call_generic("usub.sat", values, maxima)
                )
        maximum = backend.call_generic("vector.reduce.or", builder.load(excess))
        return builder.icmp_unsigned("==", maximum, INT16(0))

    def add_bounded_run(self, totals: Vectors, rows: Iterable[Row], run_index: ir.Value) -> Vectors:
        backend = self.backend
        sums = backend.sum_rows((weights, inputs) for inputs, weights in rows)
        offsets = backend.load_vector(self.offset_sums, run_index, SHORT_VECTOR)
        return backend.accumulate_sums(totals, [self.builder.sub(item, offsets) for item in sums])

    def add_products(self, totals: Vectors, rows: Iterable[Row], run_index: ir.Value) -> Vectors:
        """With one product in each lane, no input can saturate or overflow it."""
        backend, builder = self.backend, self.builder
        [([inputs, *_], weights)] = rows
        for mask in (0x00FF00FF, ~0x00FF00FF):
            part = builder.and_(inputs, VECTOR(mask))
            offsets = backend.multiply_bytes(_OFFSETS, part)
            sums = [builder.sub(backend.multiply_bytes(word, part), offsets) for word in weights]
            totals = backend.accumulate_sums(totals, sums)
        return totals


@cache
def compile_layer_kernel(
    backend_type: type[Backend], run_lengths: RunLengths | None, uses_winograd: bool
) -> Callable[[memoryview, bytearray], None]:
    """Return a function that applies one segment's packed `weights` to `activations` in place."""

    @define_intrinsic
    def run_requests(
        builder: ir.IRBuilder, weights: ir.Value, activations: ir.Value, request_count: ir.Value
    ) -> None:
        backend = backend_type(builder)
        emitter_type = WinogradLayerEmitter if uses_winograd else LayerEmitter
        emitter = ByteLayerEmitter(backend, run_lengths) if run_lengths else emitter_type(backend)
        with backend.emit_loop(request_count) as request_index:
            activation = backend.offset_pointer(activations, request_index, ACTIVATION_SIZE_BYTES)
            emitter.emit_segment(weights, activation)

    def run_layers(weights: memoryview, activations: bytearray) -> None:
        run_requests(weights, activations, len(activations) // ACTIVATION_SIZE_BYTES)

    return compile_kernel(run_layers, INPUT_BUFFER, OUTPUT_BUFFER)
