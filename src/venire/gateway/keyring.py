"""The secret that all gateways share: it derives salts and encrypts the log's payloads."""

import hmac
import secrets
from collections.abc import Callable, Sequence
from typing import Final

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from venire.errors import VenireError
from venire.protocol.encoding import encode_tag

SECRET_SIZE_BYTES: Final = 32
_PAYLOAD_VERSION: Final = b"\x01"
_PREFIX_SIZE_BYTES: Final = len(_PAYLOAD_VERSION) + 32
# Each payload has its own key, derived from its random prefix, so a constant nonce is safe.
_NONCE: Final = bytes(12)
_ITEMS_DECODER: Final = msgspec.msgpack.Decoder(list[bytes])


class UnreadablePayloadError(VenireError):
    """A payload was not encrypted with this gateway's secret."""


class Keyring:
    def __init__(
        self, secret: bytes, generate_bytes: Callable[[int], bytes] = secrets.token_bytes
    ) -> None:
        self.generate_bytes = generate_bytes
        self._salt_key = hmac.digest(secret, encode_tag("salt"), "sha256")
        self._payload_key = hmac.digest(secret, encode_tag("payload"), "sha256")

    def derive_salt(self, *, request_key: bytes, text: bytes) -> bytes:
        return hmac.digest(self._salt_key, request_key + text, "sha256")

    def encrypt_items(self, items: Sequence[bytes]) -> bytes:
        plaintext = msgspec.msgpack.encode(items)
        prefix = _PAYLOAD_VERSION + self.generate_bytes(32)
        return prefix + self._create_cipher(prefix).encrypt(_NONCE, plaintext, None)

    def decrypt_items(self, payload: bytes) -> list[bytes]:
        prefix, ciphertext = payload[:_PREFIX_SIZE_BYTES], payload[_PREFIX_SIZE_BYTES:]
        try:
            return _ITEMS_DECODER.decode(
                self._create_cipher(prefix).decrypt(_NONCE, ciphertext, None)
            )
        except (InvalidTag, msgspec.DecodeError) as error:
            raise UnreadablePayloadError(
                "cannot decrypt a log payload; every gateway needs the same secret file"
            ) from error

    def _create_cipher(self, prefix: bytes) -> AESGCM:
        return AESGCM(hmac.digest(self._payload_key, prefix, "sha256"))
