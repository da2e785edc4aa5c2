"""Reads saved replies: JSON Lines, a JSON array, or concatenated and indented JSON objects.

A saved reply may have the member `fields`, which is the submitter's own and is not certified.
"""

import codecs
import json
import re
from collections import deque
from collections.abc import Iterable, Iterator
from functools import partial
from itertools import chain
from typing import BinaryIO, Final, Protocol, TypeAlias

import msgspec

from venire.client.compression import ZSTANDARD_MAGIC, CompressionError, StreamDecompressor
from venire.protocol.certificate import Reply, decode_reply
from venire.protocol.errors import VerificationError
from venire.protocol.strict_json import check_unique_names, decode_strict_json

# A line number, and that line's bytes, a parsed JSON value or a syntax error.
Document: TypeAlias = tuple[int, object]

MAX_FIELDS_SIZE_BYTES: Final = 16 * 1024 * 1024
MAX_LINE_SIZE_BYTES: Final = 2 * MAX_FIELDS_SIZE_BYTES
_READ_SIZE_BYTES: Final = 256 * 1024
_FIELDS_NAME: Final = b'"fields"'
# Longer than a reply whose text is all escapes, however it is indented.
_MAX_REPLY_LENGTH: Final = 1024 * 1024
_SEPARATOR: Final = re.compile(r"[ \t\r\n]+|[,\[\]\ufeff]")
# Outside arrays, commas may only separate two objects on one line.
_INLINE_SEPARATORS: Final = re.compile(r"[ \t,]*(?=\{)")
# After malformed JSON, reading resumes at the next line that starts with an object.
_NEXT_OBJECT: Final = "\n{"
_UNDECODED_BYTE: Final = re.compile(r"[\udc80-\udcff]")


class _ReplyWithFields(Reply, frozen=True, kw_only=True):
    fields: msgspec.Raw = msgspec.Raw()


class _TextSource(Protocol):
    def read(self, size: int, /) -> str: ...


class _ChunkReader:
    """Decodes chunks of UTF-8. A `read` may return more than `size` characters."""

    def __init__(self, chunks: Iterable[bytes]) -> None:
        self._texts = codecs.iterdecode(chunks, "utf-8", "surrogateescape")

    def read(self, size: int, /) -> str:
        parts, length = [], 0
        while length < size and (text := next(self._texts, "")):
            parts.append(text)
            length += len(text)
        return "".join(parts)


class _ArraySyntax:
    """Checks the brackets and commas around the replies, up to the file's first syntax error."""

    def __init__(self) -> None:
        self.depth = 0
        self.has_failed = False
        self._previous_token = ""

    def check_token(self, token: str) -> VerificationError | None:
        """`token` is a separator, the first character of a value, or "" at the end of the file."""
        if self.has_failed or token.isspace():
            return None
        is_after_value = self._previous_token not in ("[", ",")
        if token in ("", "\ufeff"):
            is_valid = self.depth == 0
        elif token == ",":
            is_valid = self.depth > 0 and is_after_value
        elif token == "]":
            is_valid = self.depth > 0 and self._previous_token != ","
        else:
            is_valid = self.depth == 0 or not is_after_value
        self.depth += (token == "[") - (token == "]")
        self._previous_token, self.has_failed = token, not is_valid
        if is_valid:
            return None
        cause = f"unexpected {token!a}" if token else "the file ends inside an array"
        return VerificationError(f"malformed JSON: {cause}")


def encode_saved_reply(reply: Reply, fields: bytes) -> bytes:
    """`fields` is a JSON object, or empty."""
    line = msgspec.json.encode(reply)
    return line[:-1] + _format_line_end(fields) if fields else line


def decode_saved_reply(line: bytes) -> tuple[Reply, bytes]:
    """Return the unverified reply and its `fields`."""
    if _FIELDS_NAME not in line:
        return decode_reply(line), b""
    try:
        members = msgspec.structs.asdict(decode_strict_json(line, type=_ReplyWithFields))
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise VerificationError(f"malformed reply: {error}") from error
    fields = bytes(members.pop("fields"))
    return Reply(**members), fields


def replace_fields(line: bytes, fields: bytes) -> bytes:
    is_current = line.endswith(_format_line_end(fields)) if fields else _FIELDS_NAME not in line
    return line if is_current else encode_saved_reply(decode_saved_reply(line)[0], fields)


def _format_line_end(fields: bytes) -> bytes:
    return b"," + _FIELDS_NAME + b":" + fields + b"}"


def split_documents(file: BinaryIO) -> Iterator[Document]:
    """Like `iterate_documents` for a plain or Zstandard file, but JSON Lines remain unparsed.

    From the first line that does not look like one object, this process parses the rest.
    """
    line_number, line_start, chunks = 1, bytearray(), _read_chunks(file)
    lines: deque[bytes] = deque()
    try:
        while not lines and len(line_start) <= MAX_LINE_SIZE_BYTES:
            if (chunk := next(chunks, None)) is None:
                break
            lines.extend(split_lines(line_start, chunk))
            while lines and _is_blank_or_object(lines[0]):
                if (line := lines.popleft()).startswith(b"{"):
                    yield line_number, line
                line_number += 1
        rest = b"\n".join([*lines, line_start])
        yield from parse_documents(chain([rest], chunks), line_number)
    except CompressionError as error:
        yield line_number, VerificationError(str(error))


def split_lines(line_start: bytearray, chunk: bytes) -> list[bytes]:
    """Return the lines that `chunk` completes. `line_start` holds the incomplete one."""
    *lines, rest = chunk.split(b"\n")
    if lines:
        lines[0] = bytes(line_start) + lines[0]
        line_start.clear()
    line_start += rest
    return lines


def _is_blank_or_object(line: bytes) -> bool:
    return line in (b"", b"\r") or (line.startswith(b"{") and line.endswith((b"}", b"}\r")))


def parse_documents(chunks: Iterable[bytes], first_line_number: int) -> Iterator[Document]:
    for line_number, document in iterate_documents(_ChunkReader(chunks)):
        yield first_line_number + line_number - 1, document


def _read_chunks(file: BinaryIO) -> Iterator[bytes]:
    first_chunk = file.read(_READ_SIZE_BYTES)
    chunks = iter(partial(file.read, _READ_SIZE_BYTES), b"")
    if not first_chunk.startswith(ZSTANDARD_MAGIC):
        yield from chain([first_chunk.removeprefix(codecs.BOM_UTF8)], chunks)
        return
    decompressor = StreamDecompressor()
    for chunk in chain([first_chunk], chunks):
        yield from decompressor.decompress_chunk(chunk)
    if decompressor.is_inside_frame():
        raise CompressionError("the file is truncated inside a Zstandard frame")


def iterate_documents(file: _TextSource) -> Iterator[Document]:
    """Yield the line number and the JSON value or VerificationError of each reply.

    `file` must be opened with errors="surrogateescape". The memory use is constant.
    """
    decoder = json.JSONDecoder(object_pairs_hook=_build_object)
    buffer, offset, line_number, has_more, is_skipping = "", 0, 1, True, False
    syntax = _ArraySyntax()
    while has_more or offset < len(buffer):
        if has_more and len(buffer) - offset < _MAX_REPLY_LENGTH:
            chunk = file.read(_MAX_REPLY_LENGTH)
            buffer, offset, has_more = buffer[offset:] + chunk, 0, bool(chunk)
            continue
        if is_skipping:
            end = buffer.find(_NEXT_OBJECT, offset)
            if is_skipping := end < 0:
                end = len(buffer) - 1 if has_more else len(buffer)
        elif separator := _SEPARATOR.match(buffer, offset):
            end = separator.end()
            if syntax_error := syntax.check_token(buffer[offset]):
                yield line_number, syntax_error
        else:
            try:
                document, end = decoder.raw_decode(buffer, offset)
            except (ValueError, RecursionError) as error:
                cause = error.msg if isinstance(error, json.JSONDecodeError) else error
                document = VerificationError(f"malformed JSON: {cause}")
                end, is_skipping, syntax.has_failed = offset + 1, True, True
            if syntax_error := syntax.check_token(buffer[offset]):
                yield line_number, syntax_error
            if _UNDECODED_BYTE.search(buffer, offset, end):
                document = VerificationError("the text is not UTF-8; save it with that encoding")
            yield line_number, document
            if syntax.depth == 0 and (separators := _INLINE_SEPARATORS.match(buffer, end)):
                end = separators.end()
        line_number += buffer.count("\n", offset, end)
        offset = end
    if syntax_error := syntax.check_token(""):
        yield line_number, syntax_error


def convert_reply(document: object) -> Reply:
    """Convert a parsed value. Its `fields` are ignored."""
    if isinstance(document, dict):
        document = {name: value for name, value in document.items() if name != "fields"}
    try:
        reply = msgspec.convert(document, Reply)
        # `json` lets unpaired surrogates through.
        (reply.request_id + reply.text + (reply.query or "")).encode()
    except (msgspec.ValidationError, UnicodeError) as error:
        raise VerificationError(f"malformed reply: {error}") from error
    return reply


def _build_object(members: list[tuple[str, object]]) -> dict[str, object]:
    check_unique_names(members)
    return dict(members)
