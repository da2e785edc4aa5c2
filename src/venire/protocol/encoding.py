"""Canonical, domain-separated hashing."""

from functools import cache
from hashlib import sha256
from itertools import takewhile
from typing import Annotated, Any, Final, TypeAlias

from msgspec import NODEFAULT, Meta, Struct, structs

HASH_SIZE_BYTES: Final = 32
ZERO_HASH: Final = bytes(HASH_SIZE_BYTES)

# msgspec enforces these constraints when it decodes untrusted bytes.
Hash: TypeAlias = Annotated[bytes, Meta(min_length=HASH_SIZE_BYTES, max_length=HASH_SIZE_BYTES)]
# The upper bound keeps every protocol integer exact in a JavaScript number.
Uint: TypeAlias = Annotated[int, Meta(ge=0, lt=2**53)]

Name: TypeAlias = Annotated[str, Meta(pattern=r"^[a-z0-9][a-z0-9-]{0,62}\Z")]

Field: TypeAlias = "bytes | str | int | Struct | tuple[Field, ...] | None"


class Record(Struct, frozen=True, forbid_unknown_fields=True):
    """An immutable protocol value. Field order is part of its canonical encoding.

    A released record is extended by trailing fields with defaults, and `omit_defaults=True`. Its
    hash, JSON and MessagePack then stay the same while those fields have their defaults. A field
    with a `default_factory` is never omitted.
    """


@cache
def _list_extension_defaults(record_type: type[Struct]) -> tuple[object, ...]:
    """Return the defaults of the trailing fields that may be omitted, last field first."""
    if not record_type.__struct_config__.omit_defaults:
        return ()
    defaults = (field.default for field in reversed(structs.fields(record_type)))
    return tuple(takewhile(lambda default: default is not NODEFAULT, defaults))


def list_hashed_fields(record: Struct) -> tuple[Any, ...]:
    """Return the values of `record`, less the trailing extension fields at their defaults."""
    values = structs.astuple(record)
    for default in _list_extension_defaults(type(record)):
        if values[-1] != default:
            break
        values = values[:-1]
    return values


def is_extended(value: object) -> bool:
    """Return whether `value`, or a record inside it, sets an extension field."""
    if isinstance(value, Struct):
        values = structs.astuple(value)
        defaults = _list_extension_defaults(type(value))
        return values[::-1][: len(defaults)] != defaults or is_extended(values)
    return isinstance(value, tuple) and any(
        is_extended(member) for member in value if not isinstance(member, bytes | int)
    )


def encode_fields(*fields: Field) -> bytes:
    """Concatenate `fields`, each after its 4-byte big-endian length.

    An integer is 8 big-endian bytes, a string is UTF-8, None is empty, and a tuple or struct is
    the encoding of its members.
    """
    return _encode_tuple(fields)


def _encode_tuple(fields: tuple[Field, ...]) -> bytes:
    parts: list[bytes] = []
    for field in fields:
        if isinstance(field, bytes):
            data = field
        elif isinstance(field, int):
            parts += (b"\0\0\0\x08", field.to_bytes(8))
            continue
        elif isinstance(field, tuple):
            data = _encode_long_tuple(field) if len(field) > 8 else _encode_tuple(field)
        elif isinstance(field, str):
            data = field.encode()
        elif field is None:
            data = b""
        else:
            data = _encode_tuple(list_hashed_fields(field))
        parts += (len(data).to_bytes(4), data)
    return b"".join(parts)


def _encode_long_tuple(members: tuple[Any, ...]) -> bytes:
    """Equal to `encode_fields(*members)`, with one join if the members share a length prefix."""
    types = set(map(type, members))
    if types == {int}:
        members = tuple([member.to_bytes(8) for member in members])
    elif types != {bytes} or len(set(map(len, members))) > 1:
        return encode_fields(*members)
    prefix = len(members[0]).to_bytes(4)
    return prefix + prefix.join(members)


@cache
def encode_tag(tag: str) -> bytes:
    """Return the prefix that separates the hash domain `tag` from every other domain."""
    return encode_fields("venire/1/" + tag)


def hash_fields(tag: str, *fields: Field) -> bytes:
    return sha256(encode_tag(tag) + _encode_tuple(fields)).digest()


def format_key(public_key: bytes) -> str:
    """Return a node's or an invite's key as commands, logs and the dashboard write it."""
    return public_key[:8].hex()
