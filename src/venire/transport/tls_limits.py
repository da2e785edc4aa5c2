"""Bounds what an unfinished TLS handshake holds at a server.

OpenSSL allocates the size that a ClientHello declares, up to 128 KiB, on reading its first bytes,
and has no setting that lowers this.
"""

import ssl
from hashlib import sha256
from typing import Final

# A ClientHello with post-quantum key shares has about 2 KiB.
MAX_HANDSHAKE_SIZE_BYTES: Final = 8 * 1024
# RFC 8446, sections 4.1.3 and 5.1.
_RETRY_RANDOM: Final = sha256(b"HelloRetryRequest").digest()
_HANDSHAKE_RECORD_TYPE: Final = 22
_RECORD_HEADER_SIZE_BYTES: Final = 5
_MESSAGE_HEADER_SIZE_BYTES: Final = 4


class HandshakeLimit:
    def __init__(self) -> None:
        self._input_size_bytes = 0
        self._partial_record = b""
        self._messages = b""
        self._hello_count = 1

    def check_step(self, received: bytes, sent: bytes) -> None:
        """Raise SSLError if a step that did not complete the handshake exceeded the limit."""
        self._input_size_bytes += len(received)
        if self._input_size_bytes > MAX_HANDSHAKE_SIZE_BYTES:
            raise ssl.SSLError(f"the handshake exceeds {MAX_HANDSHAKE_SIZE_BYTES=}")
        self._add_records(self._partial_record + received)
        self._hello_count += _RETRY_RANDOM in sent
        offset = 0
        for _ in range(self._hello_count):
            size_bytes = int.from_bytes(self._messages[offset:][1:_MESSAGE_HEADER_SIZE_BYTES])
            if size_bytes > MAX_HANDSHAKE_SIZE_BYTES:
                raise ssl.SSLError(f"a ClientHello exceeds {MAX_HANDSHAKE_SIZE_BYTES=}")
            offset += _MESSAGE_HEADER_SIZE_BYTES + size_bytes

    def _add_records(self, data: bytes) -> None:
        header_size = _RECORD_HEADER_SIZE_BYTES
        while len(data) >= (end := header_size + int.from_bytes(data[3:header_size])):
            if data[0] == _HANDSHAKE_RECORD_TYPE:
                self._messages += data[header_size:end]
            data = data[end:]
        self._partial_record = data
