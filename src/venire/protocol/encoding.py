"""Canonical, domain-separated hashing."""

from hashlib import sha256
from typing import Annotated, Final, TypeAlias

from msgspec import Meta

HASH_SIZE_BYTES: Final = 32
ZERO_HASH: Final = bytes(HASH_SIZE_BYTES)

# msgspec enforces these constraints when it decodes untrusted bytes.
Hash: TypeAlias = Annotated[bytes, Meta(min_length=HASH_SIZE_BYTES, max_length=HASH_SIZE_BYTES)]
# The upper bound keeps every protocol integer exact in a JavaScript number.
Uint: TypeAlias = Annotated[int, Meta(ge=0, lt=2**53)]

Field: TypeAlias = bytes | str | int


def encode_fields(*fields: Field) -> bytes:
    """Concatenate `fields`, each after its 4-byte big-endian length.

    An integer is 8 big-endian bytes and a string is UTF-8.
    """
    parts = []
    for field in fields:
        if isinstance(field, int):
            field = field.to_bytes(8)
        elif isinstance(field, str):
            field = field.encode()
        parts.append(len(field).to_bytes(4))
        parts.append(field)
    return b"".join(parts)


def encode_tag(tag: str) -> bytes:
    """Return the prefix that separates the hash domain `tag` from every other domain."""
    return encode_fields("venire/1/" + tag)


def hash_fields(tag: str, *fields: Field) -> bytes:
    return sha256(encode_tag(tag) + encode_fields(*fields)).digest()
