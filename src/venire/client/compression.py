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
    return _create_compressor().compress(data)


def decompress_frame(frame: bytes) -> bytes:
    """For a frame that this program has just made."""
    return zstandard.ZstdDecompressor().decompressobj().decompress(frame)


def _create_compressor() -> zstandard.ZstdCompressor:
    return zstandard.ZstdCompressor(level=2, write_checksum=True)


class LineCompressor:
    """Puts numbered lines in order, and compresses each once all earlier ones have arrived."""

    def __init__(self) -> None:
        self._compressor: zstandard.ZstdCompressionObj | None = None
        self._early_lines: dict[int, bytes] = {}
        self._next_index = 0
        self._parts: list[bytes] = []

    def add_line(self, index: int, line: bytes) -> None:
        self._early_lines[index] = line
        while self._next_index in self._early_lines:
            self._compress_line(self._early_lines.pop(self._next_index))
            self._next_index += 1

    def finish_frame(self) -> bytes:
        """Return no bytes if there is no line. Some indices may be missing."""
        for index in sorted(self._early_lines):
            self._compress_line(self._early_lines.pop(index))
        return b"".join([*self._parts, self._compressor.flush()]) if self._compressor else b""

    def _compress_line(self, line: bytes) -> None:
        # It takes 2 MB, and most of a job's calls are only waiting.
        self._compressor = self._compressor or _create_compressor().compressobj()
        if part := self._compressor.compress(line + b"\n"):
            self._parts.append(part)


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
