"""PID files backed by POSIX record locks.

The kernel keeps such a lock across exec, does not pass it to a forked child, and releases it at
exit. A zombie or a reused PID therefore never looks alive.
"""

import fcntl
import os
from pathlib import Path
from typing import Final

from venire.errors import VenireError

# The first byte is locked to own the file, and the second once the file holds the owner's PID.
_OWNER_OFFSET: Final = 0
_PUBLISHED_OFFSET: Final = 1


class AlreadyRunningError(VenireError):
    """Another process holds the PID file."""


def acquire_pid_file(path: Path) -> None:
    """Hold `path` until this process exits. Opening it again in this process releases it."""
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, _OWNER_OFFSET)
    except (BlockingIOError, PermissionError):
        os.close(descriptor)
        raise AlreadyRunningError(f"a process that holds {path} is already running") from None
    os.set_inheritable(descriptor, True)
    os.write(descriptor, b"%10d\n" % os.getpid())
    fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, _PUBLISHED_OFFSET)


def read_live_pid(path: Path) -> int | None:
    """Return the PID of the process that holds `path`, or None if there is none."""
    try:
        descriptor = os.open(path, os.O_RDWR)
    except FileNotFoundError:
        return None
    try:
        os.lseek(descriptor, _PUBLISHED_OFFSET, os.SEEK_SET)
        os.lockf(descriptor, os.F_TEST, 1)
    except (BlockingIOError, PermissionError):
        return int(os.pread(descriptor, 16, 0))
    finally:
        os.close(descriptor)
    return None
