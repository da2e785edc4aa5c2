"""LLVM IR for vectors of 16 int32 lanes."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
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


def create_constant(value: int) -> ir.Value:
    return VECTOR([value] * LANE_COUNT)


class VectorBuilder:
    """Emits target-independent IR. Every pointer is a byte pointer, and none is bounds-checked."""

    def __init__(self, builder: ir.IRBuilder) -> None:
        self.builder = builder

    def call_intrinsic(self, name: str, result_type: ir.Type, *operands: ir.Value) -> ir.Value:
        function_type = ir.FunctionType(result_type, [operand.type for operand in operands])
        function = cgutils.get_or_insert_function(self.builder.module, function_type, name)
        return self.builder.call(function, operands)

    @contextmanager
    def emit_loop(self, iteration_count: ir.Value | int) -> Iterator[ir.Value]:
        """Yield the index of a loop that LLVM does not unroll, which keeps cold code small."""
        if isinstance(iteration_count, int):
            iteration_count = INT64(iteration_count)
        with cgutils.for_range(self.builder, iteration_count) as loop:
            yield loop.index
            latch_block = self.builder.block
        module = self.builder.module
        option = module.add_metadata(["llvm.loop.unroll.disable"])
        # LLVM requires a loop's metadata to be a distinct node whose first operand is itself.
        node = ir.MDValue(module, [], name=str(len(module.metadata)))
        node.operands = (node, option)
        latch_block.terminator.set_metadata("llvm.loop", node)

    def allocate_variable(self, initial_value: ir.Value) -> ir.Value:
        return cgutils.alloca_once_value(self.builder, initial_value)

    def allocate_vectors(self, vector_count: int) -> ir.Value:
        """Return a pointer to uninitialized stack memory that is aligned to a cache line."""
        with self.builder.goto_entry_block():
            pointer = self.builder.alloca(INT8, vector_count * VECTOR_SIZE_BYTES)
        pointer.align = VECTOR_SIZE_BYTES
        return pointer

    def offset_pointer(
        self, pointer: ir.Value, index: ir.Value | int, stride_bytes: int = VECTOR_SIZE_BYTES
    ) -> ir.Value:
        if isinstance(index, int):
            offset = INT64(index * stride_bytes)
        else:
            offset = self.builder.mul(index, INT64(stride_bytes))
        return self.builder.gep(pointer, [offset])

    def load_value(self, pointer: ir.Value, value_type: ir.Type) -> ir.Value:
        return self.builder.load(self.builder.bitcast(pointer, value_type.as_pointer()), align=1)

    def store_value(self, value: ir.Value, pointer: ir.Value) -> None:
        self.builder.store(value, self.builder.bitcast(pointer, value.type.as_pointer()), align=1)

    def load_vector(self, pointer: ir.Value, index: ir.Value | int) -> ir.Value:
        return self.load_value(self.offset_pointer(pointer, index), VECTOR)

    def store_vector(self, vector: ir.Value, pointer: ir.Value, index: ir.Value | int) -> None:
        self.store_value(vector, self.offset_pointer(pointer, index))

    def load_int8_vector(self, pointer: ir.Value, index: ir.Value | int) -> ir.Value:
        address = self.offset_pointer(pointer, index, LANE_COUNT)
        return self.builder.sext(self.load_value(address, ir.VectorType(INT8, LANE_COUNT)), VECTOR)

    def store_int8_vector(self, vector: ir.Value, pointer: ir.Value, index: ir.Value | int) -> None:
        narrowed = self.builder.trunc(vector, ir.VectorType(INT8, LANE_COUNT))
        self.store_value(narrowed, self.offset_pointer(pointer, index, LANE_COUNT))

    def broadcast_word(self, pointer: ir.Value, index: ir.Value | int) -> ir.Value:
        word = self.load_value(self.offset_pointer(pointer, index, WORD_SIZE_BYTES), INT32)
        return self.broadcast_value(word)

    def broadcast_value(self, value: ir.Value) -> ir.Value:
        """Return a 512-bit vector that repeats the integer `value`."""
        vector_type = ir.VectorType(value.type, 8 * VECTOR_SIZE_BYTES // value.type.width)
        vector = self.builder.insert_element(vector_type(None), value, INT32(0))
        return self.shuffle_lanes(vector, vector, [0] * vector_type.count)

    def prefetch_line(self, pointer: ir.Value) -> None:
        """Request a cache line. An invalid address is ignored by the CPU."""
        is_write, locality, is_data = INT32(0), INT32(2), INT32(1)
        self.call_intrinsic("llvm.prefetch.p0", ir.VoidType(), pointer, is_write, locality, is_data)

    def shuffle_lanes(self, first: ir.Value, second: ir.Value, indices: Iterable[int]) -> ir.Value:
        mask = list(indices)
        return self.builder.shuffle_vector(first, second, ir.VectorType(INT32, len(mask))(mask))

    def cast_lanes(self, vector: ir.Value, lane_type: ir.Type) -> ir.Value:
        """Reinterpret the bits of `vector` as lanes of `lane_type`."""
        lane_count = vector.type.count * vector.type.element.width // lane_type.width
        return self.builder.bitcast(vector, ir.VectorType(lane_type, lane_count))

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
        for start in range(0, LANE_COUNT, lane_count):
            lanes = range(start, start + lane_count)
            slices = [self.shuffle_lanes(vector, vector, lanes) for vector in vectors]
            results.append(emit_operation(*slices))
        return self.concatenate_vectors(results)

    def shift_right(self, vector: ir.Value, shift: int) -> ir.Value:
        return self.builder.ashr(vector, create_constant(shift))

    def clamp_vector(self, vector: ir.Value, minimum: int, maximum: int) -> ir.Value:
        vector = self.call_intrinsic("llvm.smax.v16i32", VECTOR, vector, create_constant(minimum))
        return self.call_intrinsic("llvm.smin.v16i32", VECTOR, vector, create_constant(maximum))

    def compute_magnitude(self, vector: ir.Value) -> ir.Value:
        return self.call_intrinsic("llvm.abs.v16i32", VECTOR, vector, cgutils.false_bit)

    def sum_lanes(self, vector: ir.Value) -> ir.Value:
        return self.call_intrinsic("llvm.vector.reduce.add.v16i32", INT32, vector)
