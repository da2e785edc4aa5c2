"""Restores a task's inputs. `venire.transport.compression` defines the formats."""

from collections.abc import Callable, Sequence
from functools import cache
from itertools import pairwise
from typing import Final

import numpy as np
import zstandard
from llvmlite import ir
from numba import types

from venire.model.kernels.compiler import (
    INPUT_BUFFER,
    OUTPUT_BUFFER,
    compile_kernel,
    define_intrinsic,
)
from venire.model.kernels.vectors import VectorBuilder
from venire.protocol.messages import MAX_TASK_DATA_SIZE_BYTES, Task
from venire.protocol.packing import PackedBytes
from venire.transport.compression import decompress_frame, split_data
from venire.transport.messaging import PeerError

# For each byte of unary codes: the number of codes that it ends, their zero bits within the byte as
# the bytes of a word, and the zero bits after the last of them.
_ONE_INDICES: Final = [[-1, *(bit for bit in range(8) if byte >> bit & 1)] for byte in range(256)]
_CODE_COUNTS: Final = np.array([len(indices) - 1 for indices in _ONE_INDICES], np.uint8)
_ZERO_COUNTS: Final = np.array(
    [
        int.from_bytes([end - start - 1 for start, end in pairwise(indices)], "little")
        for indices in _ONE_INDICES
    ]
)
_TRAILING_COUNTS: Final = np.array([7 - indices[-1] for indices in _ONE_INDICES], np.uint8)
# The kernel writes a whole word at any index of its output, up to the end.
_SPARE_SIZE_BYTES: Final = 8


@define_intrinsic
def _store_word(builder: ir.IRBuilder, target: ir.Value, index: ir.Value, word: ir.Value) -> None:
    VectorBuilder(builder).store_value(word, builder.gep(target, [index]))


def _decode_rice(code: bytes, values: bytearray) -> None:
    """Set the last of the spare bytes to whether `code` has exactly as many values as fit."""
    size = len(values) - _SPARE_SIZE_BYTES
    count = carry = 0
    for index in range(types.uint64(size // 2), types.uint64(len(code))):
        byte = code[index]
        _store_word(values, count, _ZERO_COUNTS[byte] + carry)
        carry = _TRAILING_COUNTS[byte] + (0 if byte else carry)
        count += _CODE_COUNTS[byte]
        if count > size:
            break
    values[size + _SPARE_SIZE_BYTES - 1] = is_valid = count == size and size % 2 == 0
    half_size = types.uint64(size // 2 * is_valid)
    for start, shift in ((types.uint64(0), 0), (half_size, 4)):
        for index in range(half_size):
            value = types.uint8(values[start + index] << 4 | code[index] >> shift & 15)
            values[start + index] = value >> 1 ^ -(value & 1)


@cache
def compile_rice_kernel() -> Callable[..., None]:
    return compile_kernel(_decode_rice, INPUT_BUFFER, OUTPUT_BUFFER)


def decode_rice(code: bytes, size_bytes: int) -> bytearray:
    if size_bytes <= min(2 * len(code), MAX_TASK_DATA_SIZE_BYTES):
        values = bytearray(size_bytes + _SPARE_SIZE_BYTES)
        compile_rice_kernel()(code, values)
        if values[-1]:
            del values[size_bytes:]
            return values
    raise PeerError(f"compressed_inputs are not the Rice code of {size_bytes=}")


def decompress_inputs(task: Task) -> Sequence[bytes]:
    if not (sizes := task.input_sizes):
        return task.inputs
    data: bytes | bytearray
    if task.is_rice_coded:
        data = decode_rice(task.compressed_inputs, sum(sizes))
    else:
        try:
            data = decompress_frame(task.compressed_inputs, MAX_TASK_DATA_SIZE_BYTES)
        except zstandard.ZstdError as error:
            raise PeerError(f"malformed compressed_inputs: {error}") from error
        if len(data) != sum(sizes):
            raise PeerError(f"compressed_inputs hold {len(data)} bytes, expected {sum(sizes)}")
    if data and sizes.count(sizes[0]) == len(sizes):
        return PackedBytes(data, sizes[0], is_disposable=True)
    return split_data(bytes(data), sizes)
