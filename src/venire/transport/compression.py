"""Compresses tasks and claims by about 27%: journal/gateway-egress.md."""

import threading
from collections.abc import Sequence
from itertools import accumulate, pairwise
from typing import Final

import msgspec
import zstandard
from msgspec.structs import replace

from venire.protocol.messages import MAX_TASK_DATA_SIZE_BYTES, MAX_TASK_SIZE_BYTES, Claim, Task
from venire.protocol.packing import PackedBytes
from venire.transport.messaging import PeerError

# Activations have no repetitions, so higher levels gain nothing.
_LEVEL: Final = 1
# Less fits one packet anyway.
_MIN_SIZE_BYTES: Final = 1024
_DECODER: Final = msgspec.msgpack.Decoder(Task)


class _Contexts(threading.local):
    """A context serves one thread at a time, and a node decompresses where it computes."""

    def __init__(self) -> None:
        self.compressor = zstandard.ZstdCompressor(level=_LEVEL)
        self.decompressor = zstandard.ZstdDecompressor()


_CONTEXTS: Final = _Contexts()


def compress_inputs(task: Task) -> Task:
    """Return `task` as it is sent."""
    if len(data := b"".join(task.inputs)) < _MIN_SIZE_BYTES:
        return task
    data = _CONTEXTS.compressor.compress(data)
    return replace(task, inputs=(), input_sizes=task.list_input_sizes(), compressed_inputs=data)


def decompress_inputs(task: Task) -> Sequence[bytes]:
    if not (sizes := task.input_sizes):
        return task.inputs
    try:
        data = _decompress_frame(task.compressed_inputs, MAX_TASK_DATA_SIZE_BYTES)
    except zstandard.ZstdError as error:
        raise PeerError(f"malformed compressed_inputs: {error}") from error
    if len(data) != sum(sizes):
        raise PeerError(f"compressed_inputs hold {len(data)} bytes, expected {sum(sizes)}")
    if data and sizes.count(sizes[0]) == len(sizes):
        return PackedBytes(data, sizes[0])
    return _split_data(data, sizes)


def decode_task(data: bytes, *, is_compressed: bool) -> Task:
    try:
        return _DECODER.decode(
            _decompress_frame(data, MAX_TASK_SIZE_BYTES) if is_compressed else data
        )
    except (zstandard.ZstdError, msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise PeerError(f"malformed task: {error}") from error


def compress_claim(claim: Claim) -> Claim:
    if len(claim.outputs) < _MIN_SIZE_BYTES:
        return claim
    # A node is rarely a worker, so it keeps no compression context in memory.
    return replace(claim, outputs=zstandard.compress(claim.outputs, _LEVEL), is_compressed=True)


def decode_claim_outputs(
    claim: Claim, *, request_count: int, max_size_bytes: int
) -> tuple[bytes, ...] | None:
    """Return `request_count` outputs, or None if they are malformed or exceed `max_size_bytes`.

    If the claim holds inner outputs, both arguments are totals over its segments.
    """
    data = claim.outputs
    if claim.is_compressed:
        try:
            data = _decompress_frame(data, max_size_bytes)
        except zstandard.ZstdError:
            return None
    sizes = claim.output_sizes or (len(data) // request_count,) * request_count
    if len(sizes) != request_count or not 0 < sum(sizes) == len(data) <= max_size_bytes:
        return None
    return _split_data(data, sizes)


def _split_data(data: bytes, sizes: Sequence[int]) -> tuple[bytes, ...]:
    return tuple([data[start:end] for start, end in pairwise(accumulate(sizes, initial=0))])


def _decompress_frame(data: bytes, max_size_bytes: int) -> bytes:
    # `decompress` allocates the declared size, whatever its `max_output_size`.
    size_bytes = zstandard.get_frame_parameters(data).content_size
    if size_bytes > max_size_bytes:
        raise zstandard.ZstdError(f"frame has {size_bytes=}, expected at most {max_size_bytes}")
    return _CONTEXTS.decompressor.decompress(data)
