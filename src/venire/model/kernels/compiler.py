"""Compilation with Numba: one signature per kernel, compiled at once."""

import pickle
import sys
from collections.abc import Callable
from typing import Any, Final

from llvmlite import ir
from numba import __version__, njit, types
from numba.core import cgutils
from numba.core.compiler import CompileResult
from numba.core.registry import cpu_target
from numba.extending import intrinsic

from venire.model.kernels.vectors import INT8, INT64, VECTOR_SIZE_BYTES, VectorBuilder

INPUT_BUFFER: Final = types.MemoryView(types.uint8, 1, "C", readonly=True)
OFFSET_BUFFER: Final = types.MemoryView(types.int64, 1, "C", readonly=True)
OUTPUT_BUFFER: Final = types.ByteArray(types.uint8, 1, "C")


def compile_kernel(function: Callable[..., None], *argument_types: Any) -> Callable[..., None]:
    """Return the machine code of `function`, without Numba's dispatcher.

    The result never recompiles. It reads its arguments through the buffer protocol and checks no
    bounds, so the caller must pass contiguous buffers of the right size.
    """
    kernel: Callable[..., None] = compile_function(function, *argument_types).entry_point
    return kernel


def compile_function(function: Callable[..., None], *argument_types: Any) -> Any:
    """Return Numba's `CompileResult`, whose `entry_point` is the kernel."""
    dispatcher = njit(function, nogil=True, error_model="numpy", no_cfunc_wrapper=True, _nrt=False)
    dispatcher.compile(types.void(*argument_types))
    return dispatcher.overloads[argument_types]


def define_inner_function(function: Callable[..., None]) -> Callable[..., None]:
    """Return a function whose body Numba copies into the kernel that calls it."""
    inner_function: Callable[..., None] = njit(function, inline="always")
    return inner_function


def describe_compiler() -> str:
    """Return what a serialized kernel depends on, apart from its source."""
    return repr((sys.version, __version__, cpu_target.target_context.codegen().magic_tuple()))


def serialize_kernel(result: Any) -> bytes:
    """Numba's own cache does the same, but it cannot identify a closure over intrinsics."""
    return pickle.dumps(result._reduce())


def deserialize_kernel(data: bytes) -> Callable[..., None]:
    """`data` is executable, so it must come from `serialize_kernel`."""
    result = CompileResult._rebuild(cpu_target.target_context, *pickle.loads(data))
    kernel: Callable[..., None] = result.entry_point
    return kernel


def define_stack_allocator(element_type: Any, element_count: int) -> Callable[[], Any]:
    """Return a function, callable from Numba, that returns a pointer to uninitialized memory."""
    vector_count = -(-element_count * element_type.bitwidth // (8 * VECTOR_SIZE_BYTES))

    def generate_code(context: Any, builder: ir.IRBuilder, signature: Any, arguments: Any) -> Any:
        pointer = VectorBuilder(builder).allocate_vectors(vector_count)
        return builder.bitcast(pointer, context.get_value_type(signature.return_type))

    def resolve_signature(typing_context: Any) -> Any:
        return types.CPointer(element_type)(), generate_code

    function: Callable[[], Any] = intrinsic(resolve_signature)
    return function


def define_intrinsic(emit_body: Callable[..., None]) -> Callable[..., None]:
    """Return a function, callable from Numba, whose body is `emit_body(builder, *arguments)`.

    A buffer or pointer argument arrives as a byte pointer, and an integer as an int64.
    """

    def generate_code(context: Any, builder: ir.IRBuilder, signature: Any, arguments: Any) -> Any:
        values = []
        unpacked_arguments = cgutils.unpack_tuple(builder, arguments[0])
        for value_type, value in zip(signature.args[0], unpacked_arguments, strict=True):
            if isinstance(value_type, types.Buffer):
                data = context.make_array(value_type)(context, builder, value).data
                values.append(builder.bitcast(data, INT8.as_pointer()))
            elif isinstance(value_type, types.CPointer):
                values.append(builder.bitcast(value, INT8.as_pointer()))
            else:
                values.append(context.cast(builder, value, value_type, types.int64))
        emit_body(builder, *values)
        return context.get_dummy_value()

    def resolve_signature(typing_context: Any, *argument_types: Any) -> Any:
        return types.void(types.StarArgTuple.from_types(argument_types)), generate_code

    function: Callable[..., None] = intrinsic(resolve_signature)
    return function


def define_subroutine(
    emit_body: Callable[..., None], builder_type: type[VectorBuilder]
) -> Callable[..., None]:
    """Like `define_intrinsic` for integer arguments, but all calls share one copy of the code."""

    def emit_call(builder: ir.IRBuilder, *arguments: ir.Value) -> None:
        function_type = ir.FunctionType(ir.VoidType(), [INT64] * len(arguments))
        function = cgutils.get_or_insert_function(builder.module, function_type, emit_body.__name__)
        if function.is_declaration:
            function.linkage = "internal"
            function.attributes.add("noinline")
            body = ir.IRBuilder(function.append_basic_block())
            emit_body(builder_type(body), *function.args)
            body.ret_void()
        builder.call(function, arguments)

    return define_intrinsic(emit_call)
