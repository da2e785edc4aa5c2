"""Lets a command that root runs create files that a service's user can open."""

import os
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from venire.deploy.errors import DeploymentError
from venire.files import create_directory


def create_service_directory(directory: Path, *, mode: int = 0o777) -> None:
    """Create `directory` for the owner of its nearest ancestor that exists."""
    if not directory.exists():
        create_service_directory(directory.parent)
        create_directory(directory, mode=mode)
        transfer_to_owner([directory], directory.parent)


def transfer_to_owner(paths: Iterable[Path], directory: Path) -> None:
    """If root runs this, give those of `paths` that exist to the owner of `directory`."""
    status = directory.stat()
    if os.geteuid() == 0 != status.st_uid:
        for path in paths:
            with suppress(FileNotFoundError):
                os.chown(path, status.st_uid, status.st_gid, follow_symlinks=False)


def check_service_user(directory: Path, *names: str) -> None:
    """Raise if root would run another user's process, whose runs create `names` in `directory`.

    If all of those are missing, the owner of their nearest ancestor that exists is that user.
    """
    if os.geteuid() != 0:
        return
    paths = [path for name in names if (path := directory / name).exists()]
    for path in paths or [next(filter(Path.exists, (directory, *directory.parents)))]:
        if user_id := path.stat().st_uid:
            raise DeploymentError(
                f"{path} belongs to another user, who could not open the files that root creates; "
                f"run this command with `sudo -u '#{user_id}'`"
            )
