"""Selection of the files to review."""

import os
from pathlib import Path
from typing import Final, NamedTuple

from venire.review.document import DOCUMENT_SUFFIXES, LOCK_FILE_PREFIX

# Such a file is probably a contract, so it fails the command instead of being skipped.
_UNSUPPORTED_SUFFIXES: Final = (".doc", ".docm", ".odt", ".pages", ".rtf", ".wpd")
# macOS stores a file's attributes under this prefix on other file systems.
_APPLE_DOUBLE_PREFIX: Final = "._"


class Selection(NamedTuple):
    # The directory whose tree the output directory mirrors.
    root: Path
    document_paths: list[Path]
    # The cause for each file or directory that is skipped.
    skipped_paths: dict[Path, str]
    # The cause for each directory whose files are not listed.
    failures: dict[Path, str]


def select_files(source_path: Path) -> Selection:
    """Select the file at `source_path`, or the files under that directory."""
    if not source_path.is_dir():
        return Selection(source_path.parent, [source_path], {}, {})
    selection = Selection(source_path, [], {}, {})

    def record_failure(error: OSError) -> None:
        selection.failures[Path(error.filename)] = str(error)

    for parent, directory_names, file_names in os.walk(source_path, onerror=record_failure):
        for path in [Path(parent, name) for name in directory_names]:
            # The texts in ".git" or ".Trash" must not reach volunteers unasked.
            if path.name.startswith("."):
                directory_names.remove(path.name)
                selection.skipped_paths[path] = "a hidden directory: review it alone"
            elif path.is_symlink():
                selection.failures[path] = "links to directories are not followed: review it alone"
        for path in (Path(parent, name) for name in file_names):
            if path.name.startswith(LOCK_FILE_PREFIX):
                continue
            if path.name.startswith(_APPLE_DOUBLE_PREFIX):
                selection.skipped_paths[path] = "macOS metadata"
            elif path.suffix.lower() in DOCUMENT_SUFFIXES + _UNSUPPORTED_SUFFIXES:
                selection.document_paths.append(path)
            else:
                selection.skipped_paths[path] = "not .txt, .docx or .pdf"
    return selection
