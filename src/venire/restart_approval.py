"""Lets a log member or signer start once without the confirmation of the other members."""

from pathlib import Path
from typing import Final

from venire.files import sync_directory, write_file_atomically

_FILE_NAME: Final = "restart-approval"


def write_restart_approval(directory: Path) -> None:
    write_file_atomically(directory / _FILE_NAME, b"")


def has_restart_approval(directory: Path) -> bool:
    return (directory / _FILE_NAME).exists()


def consume_restart_approval(directory: Path) -> bool:
    try:
        (directory / _FILE_NAME).unlink()
    except FileNotFoundError:
        return False
    sync_directory(directory)
    return True
