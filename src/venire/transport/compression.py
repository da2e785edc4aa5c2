"""Compresses tasks and claims by about 29%: journal/gateway-egress.md and journal/node-cost.md."""

import threading
from collections.abc import Sequence
from itertools import accumulate, pairwise
from typing import Final

import msgspec
import numpy as np
import zstandard
from msgspec.structs import replace

from venire.protocol.messages import MAX_TASK_SIZE_BYTES, Claim, Task
from venire.protocol.packing import find_item_size
from venire.transport.messaging import PeerError

# Activations have no repetitions, so higher levels gain nothing.
_LEVEL: Final = 1
# Less fits one packet anyway.
_MIN_SIZE_BYTES: Final = 1024
# The mean length of the unary codes for a standard deviation of about 7 and 18. In that range, the
# Rice code of normally distributed values is within 8% of their entropy.
_MIN_UNARY_BITS: Final = 1.28
_MAX_UNARY_BITS: Final = 2.35
# The encoder needs 12 times as much memory.
_MAX_RICE_SIZE_BYTES: Final = 2 * 1024 * 1024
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
    is_uniform = task.input_segment_index > 0 and find_item_size(task.inputs) is not None
    code = encode_rice(data) if is_uniform else None
    return replace(
        task,
        inputs=(),
        input_sizes=task.list_input_sizes(),
        compressed_inputs=code or _CONTEXTS.compressor.compress(data),
        is_rice_coded=code is not None,
    )


def encode_rice(data: bytes) -> bytes | None:
    """Return the Rice code of int8 values, or None if Zstandard is likely to be smaller.

    A node decodes it in a quarter of the time. See docs/protocol.md for the format.
    """
    size_bytes = len(data)
    if size_bytes % 2 or size_bytes > _MAX_RICE_SIZE_BYTES:
        return None
    values = np.frombuffer(data, np.int8)
    folded = (values + values ^ values >> 7).view(np.uint8)
    bit_counts = ((folded >> 4) + 1).astype(np.intp)
    bit_counts[0] -= 1
    end_indices = bit_counts.cumsum(out=bit_counts)
    if not _MIN_UNARY_BITS <= end_indices[-1] / size_bytes <= _MAX_UNARY_BITS:
        return None
    bits = np.zeros(end_indices[-1] + 1, np.uint8)
    bits[end_indices] = 1
    remainders = folded[: size_bytes // 2] & 15 | folded[size_bytes // 2 :] * 16
    return b"".join((remainders.data, np.packbits(bits, bitorder="little").data))


def decode_task(data: bytes, *, is_compressed: bool) -> Task:
    try:
        return _DECODER.decode(
            decompress_frame(data, MAX_TASK_SIZE_BYTES) if is_compressed else data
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
            data = decompress_frame(data, max_size_bytes)
        except zstandard.ZstdError:
            return None
    sizes = claim.output_sizes or (len(data) // request_count,) * request_count
    if len(sizes) != request_count or not 0 < sum(sizes) == len(data) <= max_size_bytes:
        return None
    return split_data(data, sizes)


def split_data(data: bytes, sizes: Sequence[int]) -> tuple[bytes, ...]:
    return tuple([data[start:end] for start, end in pairwise(accumulate(sizes, initial=0))])


def decompress_frame(data: bytes, max_size_bytes: int) -> bytes:
    # `decompress` allocates the declared size, whatever its `max_output_size`.
    size_bytes = zstandard.get_frame_parameters(data).content_size
    if size_bytes > max_size_bytes:
        raise zstandard.ZstdError(f"frame has {size_bytes=}, expected at most {max_size_bytes}")
    return _CONTEXTS.decompressor.decompress(data)
