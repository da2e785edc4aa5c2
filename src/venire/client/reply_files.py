"""Reads saved replies: JSON Lines, a JSON array, or concatenated and indented JSON objects."""

import json
import re
from collections.abc import Iterator
from typing import Final, TextIO

import msgspec

from venire.protocol.certificate import Reply
from venire.protocol.errors import VerificationError
from venire.protocol.strict_json import check_unique_names

# Longer than a reply whose text is all escapes, however it is indented.
_MAX_REPLY_LENGTH: Final = 1024 * 1024
_SEPARATOR: Final = re.compile(r"[ \t\r\n]+|[,\[\]\ufeff]")
# Outside arrays, commas may only separate two objects on one line.
_INLINE_SEPARATORS: Final = re.compile(r"[ \t,]*(?=\{)")
# After malformed JSON, reading resumes at the next line that starts with an object.
_NEXT_OBJECT: Final = "\n{"
_UNDECODED_BYTE: Final = re.compile(r"[\udc80-\udcff]")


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


def iterate_documents(file: TextIO) -> Iterator[tuple[int, object]]:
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
    try:
        reply = msgspec.convert(document, Reply)
        (reply.request_id + reply.text).encode()  # `json` lets unpaired surrogates through.
    except (msgspec.ValidationError, UnicodeError) as error:
        raise VerificationError(f"malformed reply: {error}") from error
    return reply


def _build_object(members: list[tuple[str, object]]) -> dict[str, object]:
    check_unique_names(members)
    return dict(members)
