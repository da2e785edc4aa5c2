"""Runs etcd as a child of the launcher, before the launcher becomes etcd itself."""

import asyncio
import contextlib
import re
from collections.abc import AsyncIterator, Sequence
from typing import Any, Final

from venire.log.etcd.command import build_environment

# Runs its arguments and kills them if standard input closes without a line: the launcher has died.
_SUPERVISOR_SCRIPT: Final = 'exec 3<&0; (read -r _ <&3 || kill -KILL $$) 2>&- & exec "$@"'
MAX_LINE_SIZE_BYTES: Final = 1 << 20
# A line of output that ends etcd.
FAILURE_PATTERN: Final = re.compile(rb'"level":"(fatal|panic)"|^panic|^fatal')
# These failures do not show that the data is damaged.
TRANSIENT_FAILURE_PATTERN: Final = re.compile(
    rb"no space left|disk quota|out of memory|cannot allocate memory|too many open files"
    rb"|permission denied|read-only file system|newosproc|resource temporarily unavailable"
)


@contextlib.asynccontextmanager
async def run_child_etcd(
    command: Sequence[str], **options: Any
) -> AsyncIterator[asyncio.subprocess.Process]:
    """The child has exited when the block ends. `options` are those of `subprocess.Popen`."""
    child = await asyncio.create_subprocess_exec(
        *("/bin/sh", "-c", _SUPERVISOR_SCRIPT, "etcd-child", *command),
        stdin=asyncio.subprocess.PIPE,
        env=build_environment(),
        **options,
    )
    try:
        yield child
    finally:
        assert child.stdin is not None
        if not child.stdin.is_closing():
            child.stdin.write(b"\n")
        with contextlib.suppress(ProcessLookupError):
            child.terminate()
        await child.wait()
