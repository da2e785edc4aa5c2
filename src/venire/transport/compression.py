"""Compresses tasks and claims by about 27%: journal/gateway-egress.md."""

from itertools import accumulate, pairwise
from typing import Final

import msgspec
import zstandard
from msgspec.structs import replace

from venire.protocol.messages import MAX_TASK_SIZE_BYTES, Claim, CompressedTask, Task
from venire.transport.messaging import PeerError

# Activations have no repetitions, so higher levels gain nothing.
_LEVEL: Final = 1
_COMPRESSOR: Final = zstandard.ZstdCompressor(level=_LEVEL)
_DECOMPRESSOR: Final = zstandard.ZstdDecompressor()
_DECODER: Final = msgspec.msgpack.Decoder(Task)


def compress_task(task: Task) -> CompressedTask:
    return CompressedTask(_COMPRESSOR.compress(msgspec.msgpack.encode(task)))


def decompress_task(message: CompressedTask) -> Task:
    try:
        return _DECODER.decode(_decompress_frame(message.data, MAX_TASK_SIZE_BYTES))
    except (zstandard.ZstdError, msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise PeerError(f"malformed compressed task: {error}") from error


def compress_claim(claim: Claim) -> Claim:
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
    return tuple([data[start:end] for start, end in pairwise(accumulate(sizes, initial=0))])


def _decompress_frame(data: bytes, max_size_bytes: int) -> bytes:
    # `decompress` allocates the declared size, whatever its `max_output_size`.
    size_bytes = zstandard.get_frame_parameters(data).content_size
    if size_bytes > max_size_bytes:
        raise zstandard.ZstdError(f"frame has {size_bytes=}, expected at most {max_size_bytes}")
    return _DECOMPRESSOR.decompress(data)
