"""Selection of the files to review."""

import os
from pathlib import Path
from typing import Final, NamedTuple

from venire.review.document import DOCUMENT_SUFFIXES, LOCK_FILE_PREFIX

# Such a file is probably a contract, so it fails the command instead of being skipped.
_UNSUPPORTED_SUFFIXES: Final = (".doc", ".docm", ".odt", ".pages", ".rtf", ".wpd")


class Selection(NamedTuple):
    # The directory whose tree the output directory mirrors.
    root: Path
    document_paths: list[Path]
    skipped_paths: list[Path]
    # The cause for each directory whose files are not listed.
    failures: dict[Path, str]


def select_files(source_path: Path) -> Selection:
    """Select the file at `source_path`, or the visible files under that directory."""
    if not source_path.is_dir():
        return Selection(source_path.parent, [source_path], [], {})
    selection = Selection(source_path, [], [], {})

    def record_failure(error: OSError) -> None:
        selection.failures[Path(error.filename)] = str(error)

    for parent, directory_names, file_names in os.walk(source_path, onerror=record_failure):
        directory_names[:] = filter(_is_visible, directory_names)
        for path in (Path(parent, name) for name in directory_names):
            if path.is_symlink():
                selection.failures[path] = "links to directories are not followed: review it alone"
        for path in (Path(parent, name) for name in filter(_is_visible, file_names)):
            is_document = path.suffix.lower() in DOCUMENT_SUFFIXES + _UNSUPPORTED_SUFFIXES
            (selection.document_paths if is_document else selection.skipped_paths).append(path)
    return selection


def _is_visible(name: str) -> bool:
    return not name.startswith((".", LOCK_FILE_PREFIX))
