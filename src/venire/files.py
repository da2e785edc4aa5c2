"""Crash-safe file replacement, and typed JSON files."""

import fcntl
import hashlib
import os
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TypeVar

import msgspec

from venire.errors import VenireError

Value = TypeVar("Value")


class InvalidFileError(VenireError):
    """A file is unreadable or does not match its schema."""


def sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


@contextmanager
def lock_output(path: Path, *, is_blocking: bool = True) -> Iterator[None]:
    """Exclude other writers of `path`. Other programs may hold a lock on it or on its directory.

    Without `is_blocking`, another writer causes BlockingIOError.
    """
    digest = hashlib.sha256(os.fsencode(path.name.casefold())).hexdigest()
    lock_path = path.with_name(f".venire-{digest[:16]}.lock")
    while True:
        with lock_path.open("ab") as file:
            fcntl.flock(file, fcntl.LOCK_EX | (0 if is_blocking else fcntl.LOCK_NB))
            # The previous holder deletes its file, and a third writer may have created another.
            try:
                if not os.path.samestat(os.fstat(file.fileno()), lock_path.stat()):
                    continue
            except FileNotFoundError:
                continue
            try:
                yield
            finally:
                lock_path.unlink(missing_ok=True)
            return


def create_directory(directory: Path, *, mode: int = 0o777) -> None:
    """Durably create `directory` with `mode`, and its missing parents, unless it exists."""
    missing_directories = [path for path in (directory, *directory.parents) if not path.exists()]
    directory.mkdir(mode=mode, parents=True, exist_ok=True)
    for path in missing_directories:
        sync_directory(path.parent)


def write_file_atomically(
    path: Path, content: bytes | Iterable[bytes], *, mode: int = 0o600
) -> None:
    """Durably replace `path`. After a crash it holds either the old or the new content."""
    create_directory(path.parent)
    descriptor, temporary_name = tempfile.mkstemp(dir=path.parent, prefix=f".{path.name}.")
    temporary_path = Path(temporary_name)
    try:
        with os.fdopen(descriptor, "wb") as file:
            file.writelines([content] if isinstance(content, bytes) else content)
            file.flush()
            temporary_path.chmod(mode)
            os.fsync(descriptor)
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)
    sync_directory(path.parent)


def read_json(path: Path, value_type: type[Value]) -> Value:
    try:
        return msgspec.json.decode(path.read_text(encoding="utf-8-sig"), type=value_type)
    except OSError as error:
        raise InvalidFileError(f"cannot read {path}: {error.strerror}") from error
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise InvalidFileError(f"{path} is invalid: {error}") from error


def write_json(path: Path, value: object, *, is_public: bool = False) -> None:
    content = msgspec.json.format(msgspec.json.encode(value)) + b"\n"
    write_file_atomically(path, content, mode=0o644 if is_public else 0o600)
