"""LLVM IR for 512-bit vectors: 16 int32 lanes, or 32 int16 lanes."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from typing import Final

from llvmlite import ir
from numba.core import cgutils

LANE_COUNT: Final = 16
WORD_SIZE_BYTES: Final = 4
# Also the size of a cache line.
VECTOR_SIZE_BYTES: Final = LANE_COUNT * WORD_SIZE_BYTES

INT8: Final = ir.IntType(8)
INT16: Final = ir.IntType(16)
INT32: Final = ir.IntType(32)
INT64: Final = ir.IntType(64)
VECTOR: Final = ir.VectorType(INT32, LANE_COUNT)
SHORT_LANE_COUNT: Final = 2 * LANE_COUNT
SHORT_VECTOR: Final = ir.VectorType(INT16, SHORT_LANE_COUNT)
# How far `stream_vector` prefetches.
_STREAM_LINE_COUNT: Final = 48


def _get_size_bytes(vector_type: ir.Type) -> int:
    return int(vector_type.count * vector_type.element.width // 8)


class VectorBuilder:
    """Emits target-independent IR. Every pointer is a byte pointer, and none is bounds-checked."""

    def __init__(self, builder: ir.IRBuilder) -> None:
        self.builder = builder

    def call_intrinsic(self, name: str, result_type: ir.Type, *operands: ir.Value) -> ir.Value:
        function_type = ir.FunctionType(result_type, [operand.type for operand in operands])
        function = cgutils.get_or_insert_function(self.builder.module, function_type, name)
        return self.builder.call(function, operands)

    def call_generic(self, name: str, vector: ir.Value, *operands: ir.Value | int) -> ir.Value:
        """Call the target-independent intrinsic `name` for the type of `vector`."""
        vector_type = vector.type
        return self.call_intrinsic(
            f"llvm.{name}.v{vector_type.count}{vector_type.element}",
            vector_type.element if name.startswith("vector.reduce") else vector_type,
            vector,
            *(vector_type(item) if isinstance(item, int) else item for item in operands),
        )

    @contextmanager
    def emit_loop(self, iteration_count: ir.Value | int) -> Iterator[ir.Value]:
        """Yield the index of a loop that LLVM neither unrolls nor vectorizes, for small code."""
        if isinstance(iteration_count, int):
            iteration_count = INT64(iteration_count)
        with cgutils.for_range(self.builder, iteration_count) as loop:
            yield loop.index
            latch_block = self.builder.block
        module = self.builder.module
        option = module.add_metadata(["llvm.loop.disable_nonforced"])
        # LLVM requires a loop's metadata to be a distinct node whose first operand is itself.
        node = ir.MDValue(module, [], name=str(len(module.metadata)))
        node.operands = (node, option)
        latch_block.terminator.set_metadata("llvm.loop", node)

    def allocate_variable(self, initial_value: ir.Value) -> ir.Value:
        return cgutils.alloca_once_value(self.builder, initial_value)

    def update_variable(self, variable: ir.Value, name: str, operand: ir.Value) -> None:
        """Combine `variable` with `operand` by "add", "smin" or "smax"."""
        value = self.builder.load(variable)
        combine = self.builder.add if name == "add" else partial(self.call_generic, name)
        self.builder.store(combine(value, operand), variable)

    def allocate_vectors(self, vector_count: int) -> ir.Value:
        """Return a pointer to uninitialized stack memory that is aligned to a cache line."""
        with self.builder.goto_entry_block():
            pointer = self.builder.alloca(INT8, vector_count * VECTOR_SIZE_BYTES)
        pointer.align = VECTOR_SIZE_BYTES
        return pointer

    def offset_pointer(
        self, pointer: ir.Value, index: ir.Value | int, stride_bytes: int = VECTOR_SIZE_BYTES
    ) -> ir.Value:
        """`pointer` may also be an address as an int64."""
        if pointer.type == INT64:
            pointer = self.builder.inttoptr(pointer, INT8.as_pointer())
        if isinstance(index, int):
            offset = INT64(index * stride_bytes)
        else:
            offset = self.builder.mul(index, INT64(stride_bytes))
        return self.builder.gep(pointer, [offset])

    def load_value(self, pointer: ir.Value, value_type: ir.Type) -> ir.Value:
        return self.builder.load(self.builder.bitcast(pointer, value_type.as_pointer()), align=1)

    def store_value(self, value: ir.Value, pointer: ir.Value) -> None:
        self.builder.store(value, self.builder.bitcast(pointer, value.type.as_pointer()), align=1)

    def select_row(
        self, pointer: ir.Value, index: ir.Value, stride: ir.Value, element_size_bytes: int
    ) -> ir.Value:
        """Return row `index` of a matrix whose rows are `stride` elements apart."""
        return self.offset_pointer(pointer, self.builder.mul(index, stride), element_size_bytes)

    def load_vector(
        self, pointer: ir.Value, index: ir.Value | int, vector_type: ir.Type = VECTOR
    ) -> ir.Value:
        address = self.offset_pointer(pointer, index, _get_size_bytes(vector_type))
        return self.load_value(address, vector_type)

    def store_vector(self, vector: ir.Value, pointer: ir.Value, index: ir.Value | int) -> None:
        self.store_value(vector, self.offset_pointer(pointer, index, _get_size_bytes(vector.type)))

    def load_int8_vector(self, pointer: ir.Value, index: ir.Value | int) -> ir.Value:
        return self.builder.sext(
            self.load_vector(pointer, index, ir.VectorType(INT8, LANE_COUNT)), VECTOR
        )

    def store_int8_vector(self, vector: ir.Value, pointer: ir.Value, index: ir.Value | int) -> None:
        self.store_vector(self.resize_lanes(vector, INT8), pointer, index)

    def broadcast_word(self, pointer: ir.Value, index: ir.Value | int) -> ir.Value:
        word = self.load_value(self.offset_pointer(pointer, index, WORD_SIZE_BYTES), INT32)
        return self.broadcast_value(word)

    def broadcast_value(self, value: ir.Value) -> ir.Value:
        """Return a 512-bit vector that repeats the integer `value`."""
        vector_type = ir.VectorType(value.type, 8 * VECTOR_SIZE_BYTES // value.type.width)
        vector = self.builder.insert_element(vector_type(None), value, INT32(0))
        return self.shuffle_lanes(vector, vector, [0] * vector_type.count)

    def prefetch_line(self, pointer: ir.Value, *, level: int = 2) -> None:
        """Load a line into the cache of `level`. An invalid address is ignored by the CPU."""
        is_write, locality, is_data = INT32(0), INT32(4 - level), INT32(1)
        self.call_intrinsic("llvm.prefetch.p0", ir.VoidType(), pointer, is_write, locality, is_data)

    def stream_vector(self, pointer: ir.Value, index: ir.Value, vector_type: ir.Type) -> ir.Value:
        """Like `load_vector`, for the first pass over a buffer that exceeds the L2 cache."""
        address = self.offset_pointer(pointer, index, _get_size_bytes(vector_type))
        self.prefetch_line(self.offset_pointer(address, _STREAM_LINE_COUNT), level=1)
        return self.load_value(address, vector_type)

    def shuffle_lanes(self, first: ir.Value, second: ir.Value, indices: Iterable[int]) -> ir.Value:
        mask = list(indices)
        return self.builder.shuffle_vector(first, second, ir.VectorType(INT32, len(mask))(mask))

    def transpose_lanes(self, rows: Sequence[ir.Value]) -> Sequence[ir.Value]:
        """Transpose a matrix of 16 vectors of 16 lanes."""
        half = LANE_COUNT // 2
        lanes = [index // 2 + index % 2 * LANE_COUNT for index in range(2 * LANE_COUNT)]
        for _ in range(half.bit_length()):
            rows = [
                self.shuffle_lanes(rows[index], rows[index + half], part)
                for index in range(half)
                for part in (lanes[:LANE_COUNT], lanes[LANE_COUNT:])
            ]
        return rows

    def cast_lanes(self, vector: ir.Value, lane_type: ir.Type) -> ir.Value:
        """Reinterpret the bits of `vector` as lanes of `lane_type`."""
        lane_count = vector.type.count * vector.type.element.width // lane_type.width
        return self.builder.bitcast(vector, ir.VectorType(lane_type, lane_count))

    def resize_lanes(self, vector: ir.Value, lane_type: ir.Type) -> ir.Value:
        """Sign-extend or truncate each lane to `lane_type`."""
        is_wider = lane_type.width > vector.type.element.width
        convert = self.builder.sext if is_wider else self.builder.trunc
        return convert(vector, ir.VectorType(lane_type, vector.type.count))

    def concatenate_vectors(self, parts: Sequence[ir.Value]) -> ir.Value:
        while len(parts) > 1:
            parts = [
                self.shuffle_lanes(low, high, range(2 * low.type.count))
                for low, high in zip(parts[::2], parts[1::2], strict=True)
            ]
        return parts[0]

    def map_registers(
        self, emit_operation: Callable[..., ir.Value], lane_count: int, *vectors: ir.Value
    ) -> ir.Value:
        """Apply `emit_operation` to corresponding slices of `lane_count` lanes of `vectors`."""
        results = []
        for start in range(0, vectors[0].type.count, lane_count):
            lanes = range(start, start + lane_count)
            slices = [self.shuffle_lanes(vector, vector, lanes) for vector in vectors]
            results.append(emit_operation(*slices))
        return self.concatenate_vectors(results)

    def count_groups(self, count: ir.Value, group_size: int) -> ir.Value:
        """Return the int64 `count` divided by `group_size`, rounded up."""
        return self.builder.udiv(self.builder.add(count, INT64(group_size - 1)), INT64(group_size))

    def divide_rounded(self, numerator: int, divisor: ir.Value) -> ir.Value:
        half = self.builder.lshr(divisor, divisor.type(1))
        return self.builder.udiv(self.builder.add(divisor.type(numerator), half), divisor)

    def divide_lanes(
        self, numerators: ir.Value | int, divisors: ir.Value, bit_count: int
    ) -> ir.Value:
        """Return quotients below 2**`bit_count`. `divisors << bit_count` must be below 2**31.

        No CPU divides integer vectors, and this long division is faster than one for each lane.
        """
        builder, lanes = self.builder, divisors.type
        remainders = lanes(numerators) if isinstance(numerators, int) else numerators
        signs = lanes(0)
        for bit_index in reversed(range(bit_count)):
            differences = builder.sub(remainders, builder.shl(divisors, lanes(bit_index)))
            remainders = self.call_generic("umin", remainders, differences)
            signs = self.call_generic("fshl", signs, differences, 1)
        return builder.xor(signs, lanes(2**bit_count - 1))

    def compute_square_root(self, radicand: ir.Value, root_bit_count: int) -> ir.Value:
        """Return the integer square root of an int64, one bit at a time."""
        builder = self.builder
        root, remainder = INT64(0), radicand
        for bit_index in reversed(range(root_bit_count)):
            bit = INT64(1 << 2 * bit_index)
            trial = builder.or_(root, bit)
            fits = builder.icmp_unsigned(">=", remainder, trial)
            remainder = builder.select(fits, builder.sub(remainder, trial), remainder)
            # A branch would be mispredicted half of the time.
            remainder.set_metadata("unpredictable", builder.module.add_metadata([]))
            root = builder.or_(
                builder.lshr(root, INT64(1)), builder.mul(builder.zext(fits, INT64), bit)
            )
        return root

    def shift_right(self, vector: ir.Value, shift: int) -> ir.Value:
        return self.builder.ashr(vector, vector.type(shift))

    def shift_rounded(self, vector: ir.Value, shift: int) -> ir.Value:
        half = vector.type(1 << shift - 1)
        return self.shift_right(self.builder.add(vector, half), shift)

    def clamp_vector(self, vector: ir.Value, minimum: int, maximum: int) -> ir.Value:
        return self.call_generic("smin", self.call_generic("smax", vector, minimum), maximum)

    def saturate_int16(self, vector: ir.Value, max_magnitude: int) -> ir.Value:
        narrowed = self.resize_lanes(self.clamp_vector(vector, -(2**15), 2**15 - 1), INT16)
        return self.clamp_vector(narrowed, -max_magnitude, max_magnitude)

    def multiply_high(self, left: ir.Value, right: ir.Value) -> ir.Value:
        """Return the high half of each signed product, which CPUs compute without wider lanes."""
        lane_type = left.type.element
        wide_type = ir.IntType(2 * lane_type.width)
        products = self.builder.mul(
            self.resize_lanes(left, wide_type), self.resize_lanes(right, wide_type)
        )
        return self.resize_lanes(self.shift_right(products, lane_type.width), lane_type)

    def compute_magnitude(self, vector: ir.Value) -> ir.Value:
        return self.call_generic("abs", vector, cgutils.false_bit)

    def add_squares(self, totals: ir.Value, vector: ir.Value) -> ir.Value:
        """Add the squares of both int32 lanes in each int64 lane of `vector`."""
        builder, words = self.builder, self.cast_lanes(vector, INT64)
        for half in (builder.shl(words, words.type(32)), words):
            value = self.shift_right(half, 32)
            totals = builder.add(totals, builder.mul(value, value))
        return totals

    def sum_lanes(self, vector: ir.Value) -> ir.Value:
        return self.call_generic("vector.reduce.add", vector)

    def mask_lanes(self, vector: ir.Value, vector_index: ir.Value, count: ir.Value) -> ir.Value:
        """Zero the lanes of a row's vector `vector_index` beyond the row's `count` elements."""
        builder, vector_type = self.builder, vector.type
        remainder = builder.sub(count, builder.mul(vector_index, INT64(vector_type.count)))
        limits = self.broadcast_value(builder.trunc(remainder, vector_type.element))
        is_inside = builder.icmp_signed("<", vector_type(list(range(vector_type.count))), limits)
        return builder.select(is_inside, vector, vector_type(None))
