"""A job's output: JSON Lines, plain or in Zstandard frames. It only grows until it is sorted."""

import json
import os
import re
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from hashlib import sha256
from pathlib import Path
from typing import Final

from venire.client.compression import (
    CompressionError,
    StreamDecompressor,
    compress_frame,
    decompress_frame,
)
from venire.client.reply_files import MAX_LINE_SIZE_BYTES, decode_saved_reply, split_lines
from venire.client.tasks import take_items
from venire.errors import VenireError
from venire.files import sync_directory
from venire.protocol.errors import VerificationError

_READ_SIZE_BYTES: Final = 1024 * 1024
_FRAME_SIZE_BYTES: Final = 4 * 1024 * 1024
_SYNC_INTERVAL_BYTES: Final = 16 * 1024 * 1024
_REPLY_PREFIX: Final = b'{"request_id":"'
# The start of a reply, through its request ID or through the end of a truncated one.
_REPLY_HEAD: Final = re.compile(re.escape(_REPLY_PREFIX) + rb'(?:[^"\\]|\\.)*+(?:(")|\\?\Z)')


class ForeignOutputError(VenireError):
    """The output file holds data that this job did not write, so it is left unchanged."""

    def __str__(self) -> str:
        return f"{super().__str__()}; choose another output file"


class OutputFile:
    def __init__(self, path: Path) -> None:
        self.name = str(path)
        self.is_compressed = path.suffix.lower() == ".zst"
        self.path = path.resolve()
        if path.exists() and not path.is_file():
            raise ForeignOutputError(f"{path} is not a regular file")
        self._version = self._read_version()
        self._unsynced_size_bytes = 0
        # `iterate_lines` sets these. The replies that `repair_end` keeps, and their size.
        self.reply_count = 0
        self._intact_size_bytes = 0
        self._lacks_newline = False
        self.truncated_id: str | None = None  # Of a last line that a crash has cut off.
        # The hash of the first `_hashed_size_bytes`, which are all after `repair_end`.
        self._hash, self._hashed_size_bytes = sha256(), 0

    def get_size_bytes(self) -> int:
        return self._version[1] if self._version else 0

    def estimate_reply_count(self) -> int:
        return self.get_size_bytes() // (600 if self.is_compressed else 5_000)

    def iterate_lines(self) -> Iterator[bytes]:
        """Yield each line that is not blank or cut off, including those of a truncated frame."""
        decompressor, line_start = StreamDecompressor(), bytearray()
        line_count, intact_count, is_line_intact = 0, 0, True
        for data in self._iterate_data(decompressor):
            lines = split_lines(line_start, data)
            if len(line_start) > MAX_LINE_SIZE_BYTES:
                raise ForeignOutputError(f"{self.name} has a line that is too long for a reply")
            lines = [line for line in lines if line and not line.isspace()]
            yield from lines
            line_count += len(lines)
            if not decompressor.is_inside_frame():
                intact_count, is_line_intact = line_count, not line_start
        partial_line = bytes(line_start)
        self._intact_size_bytes = self.get_size_bytes()
        self._lacks_newline, self.reply_count = False, line_count
        if decompressor.is_inside_frame():
            # Another program's frame, which may be the whole file, is not dropped.
            torn_size_bytes = self.get_size_bytes() - decompressor.intact_size_bytes
            if not is_line_intact or torn_size_bytes > MAX_LINE_SIZE_BYTES:
                raise ForeignOutputError(f"{self.name} ends inside a frame of another program")
            self._intact_size_bytes -= torn_size_bytes
            self.reply_count = intact_count
        if partial_line.strip() and _is_reply(partial_line):
            yield partial_line
            self._lacks_newline = not decompressor.is_inside_frame()
            self.reply_count += self._lacks_newline
        elif partial_line.strip():
            self.truncated_id = self._parse_truncated_id(partial_line)
            if not self.is_compressed:
                self._intact_size_bytes -= len(partial_line)
            elif not decompressor.is_inside_frame():
                raise ForeignOutputError(f"{self.name} has a frame that ends inside a line")

    def hash_content(self, size_bytes: int) -> None:
        self._hash, self._hashed_size_bytes = sha256(), 0
        with self.path.open("rb") as file:
            while chunk := file.read(min(_READ_SIZE_BYTES, size_bytes - self._hashed_size_bytes)):
                self._extend_hash(chunk)

    def predict_digest(self, next_block: bytes) -> tuple[int, bytes]:
        """Return the size and the digest of the hashed content followed by `next_block`."""
        extended_hash = self._hash.copy()
        extended_hash.update(next_block)
        return self._hashed_size_bytes + len(next_block), extended_hash.digest()

    def accept_hashed_content(self, reply_count: int) -> None:
        """Replace `iterate_lines` if the content of `hash_content` is known to be intact."""
        self._intact_size_bytes, self.reply_count = self._hashed_size_bytes, reply_count

    def repair_end(self) -> None:
        """Create the file, or remove what a crash has cut off, so that blocks can follow."""
        self._check_version()
        descriptor = os.open(self.path, os.O_WRONLY | os.O_CREAT, 0o600)
        try:
            if self._intact_size_bytes < self.get_size_bytes():
                os.ftruncate(descriptor, self._intact_size_bytes)
        finally:
            os.close(descriptor)
        self._version = self._read_version()
        sync_directory(self.path.parent)
        if self._hashed_size_bytes != self.get_size_bytes():
            self.hash_content(self.get_size_bytes())
        if self._lacks_newline:
            self.append_block(self.convert_frame(compress_frame(b"\n")), reply_count=0)

    def convert_frame(self, frame: bytes) -> bytes:
        """Return the block that stores the compressed lines of `frame` in this file."""
        return frame if self.is_compressed else decompress_frame(frame)

    def append_block(self, block: bytes, *, reply_count: int, is_last: bool = False) -> None:
        self._check_version()
        self._unsynced_size_bytes += len(block)
        with self.path.open("ab") as file:
            file.write(block)
            file.flush()
            if is_last or self._unsynced_size_bytes >= _SYNC_INTERVAL_BYTES:
                os.fsync(file.fileno())
                self._unsynced_size_bytes = 0
            status = os.fstat(file.fileno())
        self._version = status.st_ino, status.st_size
        self._extend_hash(block)
        self.reply_count += reply_count

    def replace_lines(self, lines: Iterator[bytes]) -> None:
        """The copy has a fixed name, so that the next run reuses the space of a killed one's."""
        copy_path = self.get_sibling_path("sorted")
        try:
            with open(copy_path, "wb", opener=partial(os.open, mode=0o600)) as file:
                while block := take_items(lines, _FRAME_SIZE_BYTES, len, _FRAME_SIZE_BYTES):
                    data = b"\n".join([*block, b""])
                    file.write(compress_frame(data) if self.is_compressed else data)
                file.flush()
                os.fsync(file.fileno())
            self._check_version()
            copy_path.replace(self.path)
        finally:
            copy_path.unlink(missing_ok=True)
        sync_directory(self.path.parent)

    def get_sibling_path(self, purpose: str) -> Path:
        digest = sha256(os.fsencode(self.path.name)).hexdigest()
        return self.path.with_name(f".venire-{digest[:16]}.{purpose}")

    def _extend_hash(self, data: bytes) -> None:
        self._hash.update(data)
        self._hashed_size_bytes += len(data)

    def _iterate_data(self, decompressor: StreamDecompressor) -> Iterator[bytes]:
        with suppress(FileNotFoundError), self.path.open("rb") as file:
            while chunk := file.read(_READ_SIZE_BYTES):
                try:
                    yield from (
                        decompressor.decompress_chunk(chunk) if self.is_compressed else [chunk]
                    )
                except CompressionError as error:
                    raise ForeignOutputError(f"{self.name}: {error}") from error

    def _parse_truncated_id(self, line: bytes) -> str | None:
        """Return the request ID of the beginning of a single reply, or None if it is cut off."""
        if _REPLY_PREFIX.startswith(line):
            return None
        with suppress(ValueError):
            if (head := _REPLY_HEAD.match(line)) and not _starts_with_json_value(line):
                return json.loads(head[0] + b"}")["request_id"] if head[1] else None
        raise ForeignOutputError(f"the last line of {self.name} is not a reply or its beginning")

    def _read_version(self) -> tuple[int, int] | None:
        """Return the inode and the size, one of which a replacement or an append changes."""
        try:
            status = self.path.stat()
        except FileNotFoundError:
            return None
        return status.st_ino, status.st_size

    def _check_version(self) -> None:
        if self._read_version() != self._version:
            raise ForeignOutputError(f"another process has changed {self.name}")


def _is_reply(line: bytes) -> bool:
    try:
        decode_saved_reply(line)
    except VerificationError:
        return False
    return True


def _starts_with_json_value(line: bytes) -> bool:
    try:
        json.JSONDecoder().raw_decode(line.decode(errors="replace"))
    except (json.JSONDecodeError, RecursionError):
        return False
    return True
