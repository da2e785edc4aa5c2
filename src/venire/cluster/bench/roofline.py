"""A kernel that executes nothing but a back end's dot product instructions."""

from collections.abc import Callable
from typing import Any, Final

from llvmlite import ir

from venire.model.kernels.backends import Avx2Backend, Avx2ByteBackend, Backend
from venire.model.kernels.compiler import OUTPUT_BUFFER, compile_kernel, define_intrinsic
from venire.model.kernels.vectors import INT16, INT32, LANE_COUNT, VECTOR_SIZE_BYTES

_ITERATION_COUNT: Final = 10_000


def compile_dot_products(backend_type: type[Backend]) -> Callable[[], int]:
    """Return a function that multiplies register operands, and returns its count of MACs."""
    # With AVX2, the limit is `vpmaddubsw` and an int16 addition, as if no sum had to be widened.
    backend_type = Avx2ByteBackend if backend_type is Avx2Backend else backend_type
    tile_size = min(backend_type.tile_size, 16)

    @define_intrinsic
    def repeat_dot_products(builder: ir.IRBuilder, buffer: ir.Value) -> None:
        backend = backend_type(builder)
        vectors = [backend.load_vector(buffer, index) for index in range(tile_size)]
        totals = [backend.allocate_variable(vector) for vector in vectors]
        weights = [backend.broadcast_word(buffer, index % 8) for index in range(tile_size)]
        with backend.emit_loop(_ITERATION_COUNT) as iteration:
            operands = backend.load_vector(buffer, builder.and_(iteration, iteration.type(1)))
            for total, weight in zip(totals, weights, strict=True):
                if isinstance(backend, Avx2ByteBackend):
                    sums = backend.cast_lanes(builder.load(total), INT16)
                    sums = builder.add(sums, backend.multiply_bytes(operands, weight))
                    result = backend.cast_lanes(sums, INT32)
                else:
                    result = backend.accumulate_dot(builder.load(total), operands, weight)
                builder.store(result, total)
        for index, total in enumerate(totals):
            backend.store_vector(builder.load(total), buffer, index)

    def call_intrinsic(buffer: Any) -> None:
        repeat_dot_products(buffer)

    kernel = compile_kernel(call_intrinsic, OUTPUT_BUFFER)
    buffer = bytearray(tile_size * VECTOR_SIZE_BYTES)

    def run_dot_products() -> int:
        kernel(buffer)
        return _ITERATION_COUNT * tile_size * LANE_COUNT * backend_type.group_size

    return run_dot_products
