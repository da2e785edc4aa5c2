"""Zstandard streams, whose sender may be hostile or may have been killed in a write."""

from collections.abc import Iterator
from typing import Final

import zstandard

from venire.errors import VenireError

ZSTANDARD_MAGIC: Final = zstandard.FRAME_HEADER
# Four bytes can expand to 128 KiB, so one slice expands to at most 32 MiB.
_SLICE_SIZE_BYTES: Final = 1024


class CompressionError(VenireError):
    """Data is not a valid Zstandard stream."""


def compress_frame(data: bytes) -> bytes:
    return zstandard.ZstdCompressor(write_checksum=True).compress(data)


class StreamDecompressor:
    """Reads concatenated frames, and knows where the last complete one ends."""

    def __init__(self) -> None:
        self._context = zstandard.ZstdDecompressor()
        self._frame = self._context.decompressobj()
        self._input_size_bytes = 0
        self.intact_size_bytes = 0  # Of the complete frames.

    def is_inside_frame(self) -> bool:
        return self._input_size_bytes > self.intact_size_bytes

    def decompress_chunk(self, chunk: bytes) -> Iterator[bytes]:
        """Yield the content in parts, of which one ends at the end of each frame."""
        offset = 0
        while data := chunk[offset : offset + _SLICE_SIZE_BYTES]:
            try:
                output = self._frame.decompress(data)
            except zstandard.ZstdError as error:
                raise CompressionError(
                    f"the Zstandard frame at byte {self.intact_size_bytes} is damaged: {error}"
                ) from error
            size_bytes = len(data) - len(self._frame.unused_data)
            offset += size_bytes
            self._input_size_bytes += size_bytes
            if is_frame_end := self._frame.eof:
                self._frame = self._context.decompressobj()
                self.intact_size_bytes = self._input_size_bytes
            if output or is_frame_end:
                yield output
