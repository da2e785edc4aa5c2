"""Compresses a streamed response, if its caller accepts that."""

import re
import zlib
from collections.abc import AsyncGenerator
from contextlib import aclosing
from typing import Final

import zstandard

from venire.gateway.frontend.memory_budget import Reservation

# The window is about the size of the response, so that a small call reserves little memory.
_MIN_WINDOW_BITS: Final = 12
_MAX_WINDOW_BITS: Final = 18
_MEMORY_BYTES_PER_WINDOW_BYTE: Final = 8
# In order of preference. zstd takes a fifth of the time of gzip.
_ENCODINGS: Final = ("zstd", "gzip")
_REJECTION_PATTERN: Final = re.compile(r"\s*q\s*=\s*0(\.0*)?\s*")


def choose_encoding(accept_encoding: str) -> str | None:
    items = (item.partition(";") for item in accept_encoding.lower().split(","))
    names = {name.strip() for name, _, weight in items if not _REJECTION_PATTERN.fullmatch(weight)}
    return next(filter(names.__contains__, _ENCODINGS), None)


def compress_chunks(
    chunks: AsyncGenerator[bytes, None], encoding: str, *, size_bytes: int, reservation: Reservation
) -> AsyncGenerator[bytes, None]:
    """`size_bytes` is an estimate of the response."""
    window_bits = min(max(size_bytes.bit_length(), _MIN_WINDOW_BITS), _MAX_WINDOW_BITS)
    if encoding == "gzip":
        window_bits = min(window_bits, zlib.MAX_WBITS)
    reservation.add_bytes(_MEMORY_BYTES_PER_WINDOW_BYTE << window_bits)
    return _generate_compressed_chunks(chunks, encoding, window_bits)


async def _generate_compressed_chunks(
    chunks: AsyncGenerator[bytes, None], encoding: str, window_bits: int
) -> AsyncGenerator[bytes, None]:
    """Flush after each chunk, so that no result waits for a later one."""
    compressor: zstandard.ZstdCompressionObj | zlib._Compress
    if encoding == "zstd":
        parameters = zstandard.ZstdCompressionParameters.from_level(1, source_size=1 << window_bits)
        compressor = zstandard.ZstdCompressor(compression_params=parameters).compressobj()
        flush_mode = zstandard.COMPRESSOBJ_FLUSH_BLOCK
    else:
        compressor = zlib.compressobj(level=1, wbits=16 + window_bits, memLevel=window_bits - 7)
        flush_mode = zlib.Z_SYNC_FLUSH
    async with aclosing(chunks):
        async for chunk in chunks:
            yield compressor.compress(chunk) + compressor.flush(flush_mode)
    yield compressor.flush()
