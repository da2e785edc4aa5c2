"""JSON without repeated member names, of which another reader might show the unverified value."""

import json
from collections import Counter
from typing import TypeVar

import msgspec

Value = TypeVar("Value")


def decode_strict_json(data: bytes | str, *, type: type[Value]) -> Value:
    """Like `msgspec.json.decode`, but a repeated name also raises `msgspec.DecodeError`."""
    value = msgspec.json.decode(data, type=type)
    if msgspec.json.encode(value) == data:  # That has no repeated name, and takes a tenth as long.
        return value
    try:
        # msgspec has no such option. The hook returns None, so this pass retains no object.
        json.loads(data, object_pairs_hook=check_unique_names)
    except ValueError as error:
        raise msgspec.DecodeError(str(error)) from error
    return value


def check_unique_names(members: list[tuple[str, object]]) -> None:
    if len(dict(members)) != len(members):
        [(name, _)] = Counter(name for name, _ in members).most_common(1)
        raise ValueError(f"an object has two members with the same name, {name!a:.40}")
