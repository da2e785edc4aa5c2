"""Selection of the files to review."""

import os
from pathlib import Path
from typing import NoReturn

from venire.review.document import LOCK_FILE_PREFIX


def list_files(directory: Path) -> list[Path]:
    """Return the visible files in `directory` and its subdirectories, sorted."""
    paths: list[Path] = []
    for parent, directory_names, file_names in os.walk(directory, onerror=_raise_error):
        directory_names[:] = filter(_is_visible, directory_names)
        paths += (Path(parent, name) for name in filter(_is_visible, file_names))
    return sorted(paths)


def _is_visible(name: str) -> bool:
    return not name.startswith((".", LOCK_FILE_PREFIX))


def _raise_error(error: OSError) -> NoReturn:
    raise error
