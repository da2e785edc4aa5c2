"""The bytes that a request commits to and that segment 0 reads: a text, its query and options."""

import struct
from typing import Final, NamedTuple

# The marker, the flags, and the size of the query. No UTF-8 text has the marker's byte, so a text
# cannot imitate an option.
_HEADER: Final = struct.Struct(">cBH")
_MARKER: Final = b"\xff"
_HAS_QUERY: Final = 1
_TRUNCATES: Final = 2


class ModelInput(NamedTuple):
    text: str
    # The first text of a pair: a question, a search query or a premise.
    query: str | None = None
    # Whether to read only the first window of `text`.
    truncate: bool = False

    @property
    def is_plain(self) -> bool:
        return self.query is None and not self.truncate

    def encode(self) -> bytes:
        """A plain input is only its text."""
        if self.is_plain:
            return self.text.encode()
        query = (self.query or "").encode()
        flags = _HAS_QUERY * (self.query is not None) + _TRUNCATES * self.truncate
        return _HEADER.pack(_MARKER, flags, len(query)) + query + self.text.encode()


def decode_input(data: bytes, *, errors: str = "replace") -> ModelInput:
    """Invert `ModelInput.encode`. Any other bytes give some input too."""
    if len(data) < _HEADER.size or not data.startswith(_MARKER):
        return ModelInput(data.decode(errors=errors))
    _, flags, query_size = _HEADER.unpack_from(data)
    text_start = _HEADER.size + query_size
    query = data[_HEADER.size : text_start].decode(errors=errors) if flags & _HAS_QUERY else None
    return ModelInput(data[text_start:].decode(errors=errors), query, bool(flags & _TRUNCATES))
