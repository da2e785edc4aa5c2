"""Compresses tasks for distant nodes. It saves 27% of the egress: journal/gateway-egress.md."""

from typing import Final

import msgspec
import zstandard

from venire.protocol.messages import MAX_MESSAGE_SIZE_BYTES, CompressedTask, Task
from venire.transport.messaging import PeerError

# Activations have no repetitions, so higher levels gain nothing.
_COMPRESSOR: Final = zstandard.ZstdCompressor(level=1)
_DECOMPRESSOR: Final = zstandard.ZstdDecompressor()
_DECODER: Final = msgspec.msgpack.Decoder(Task)


def compress_task(task: Task) -> CompressedTask:
    return CompressedTask(_COMPRESSOR.compress(msgspec.msgpack.encode(task)))


def decompress_task(message: CompressedTask) -> Task:
    try:
        # `decompress` allocates the declared size, whatever its `max_output_size`.
        size_bytes = zstandard.get_frame_parameters(message.data).content_size
        if size_bytes > MAX_MESSAGE_SIZE_BYTES:
            raise PeerError(f"task has {size_bytes=}, expected at most {MAX_MESSAGE_SIZE_BYTES}")
        return _DECODER.decode(_DECOMPRESSOR.decompress(message.data))
    except (zstandard.ZstdError, msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise PeerError(f"malformed compressed task: {error}") from error
