"""The JSON files that deployment steps keep and exchange."""

from pathlib import Path
from typing import TypeVar

import msgspec

from venire.errors import VenireError
from venire.files import write_file_atomically

Value = TypeVar("Value")


class DeploymentError(VenireError):
    """A deployment step cannot proceed."""


def read_json(path: Path, value_type: type[Value]) -> Value:
    try:
        return msgspec.json.decode(path.read_text(encoding="utf-8-sig"), type=value_type)
    except OSError as error:
        raise DeploymentError(f"cannot read {path}: {error.strerror}") from error
    except (UnicodeDecodeError, msgspec.DecodeError) as error:
        raise DeploymentError(f"{path} is invalid: {error}") from error


def write_json(path: Path, value: object, *, is_public: bool = False) -> None:
    content = msgspec.json.format(msgspec.json.encode(value)) + b"\n"
    write_file_atomically(path, content, mode=0o644 if is_public else 0o600)
