"""Canonical, domain-separated hashing."""

from functools import cache
from hashlib import sha256
from typing import Annotated, Final, TypeAlias

from msgspec import Meta, Struct
from msgspec.structs import astuple

HASH_SIZE_BYTES: Final = 32
ZERO_HASH: Final = bytes(HASH_SIZE_BYTES)

# msgspec enforces these constraints when it decodes untrusted bytes.
Hash: TypeAlias = Annotated[bytes, Meta(min_length=HASH_SIZE_BYTES, max_length=HASH_SIZE_BYTES)]
# The upper bound keeps every protocol integer exact in a JavaScript number.
Uint: TypeAlias = Annotated[int, Meta(ge=0, lt=2**53)]

Name: TypeAlias = Annotated[str, Meta(pattern=r"^[a-z0-9][a-z0-9-]{0,62}\Z")]

Field: TypeAlias = "bytes | str | int | Struct | tuple[Field, ...] | None"


class Record(Struct, frozen=True, forbid_unknown_fields=True):
    """An immutable protocol value. Field order is part of its canonical encoding."""


def encode_fields(*fields: Field) -> bytes:
    """Concatenate `fields`, each after its 4-byte big-endian length.

    An integer is 8 big-endian bytes, a string is UTF-8, None is empty, and a tuple or struct is
    the encoding of its members.
    """
    parts = []
    for field in fields:
        if isinstance(field, bytes):
            data = field
        elif isinstance(field, int):
            data = field.to_bytes(8)
        elif isinstance(field, str):
            data = field.encode()
        elif field is None:
            data = b""
        else:
            data = encode_fields(*(field if isinstance(field, tuple) else astuple(field)))
        parts.append(len(data).to_bytes(4))
        parts.append(data)
    return b"".join(parts)


@cache
def encode_tag(tag: str) -> bytes:
    """Return the prefix that separates the hash domain `tag` from every other domain."""
    return encode_fields("venire/1/" + tag)


def hash_fields(tag: str, *fields: Field) -> bytes:
    return sha256(encode_tag(tag) + encode_fields(*fields)).digest()
