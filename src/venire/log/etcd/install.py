"""Locating the etcd executable."""

import asyncio
import fcntl
import logging
import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Final

from venire.log.interface import LogError

logger = logging.getLogger(__name__)

# The release series that the tests and the launcher's flags were checked against.
ETCD_REQUIREMENT: Final = "etcd >=3.4.16,<3.5"


class EtcdInstallError(LogError):
    """etcd is not on PATH and could not be installed."""


def find_or_install_etcd() -> Path:
    """Return the etcd on PATH, or else install conda-forge's into the user's cache directory."""
    if executable := shutil.which("etcd"):
        return Path(executable)
    cache_directory = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "venire"
    cache_directory.mkdir(parents=True, exist_ok=True)
    prefix = cache_directory / "etcd"
    completion_path = prefix / "installed"
    with (cache_directory / "etcd.lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not completion_path.exists():
            logger.info("installing etcd from conda-forge", extra={"prefix": prefix})
            shutil.rmtree(prefix, ignore_errors=True)
            # The calling thread may already run an event loop.
            with ThreadPoolExecutor(1) as executor:
                error = executor.submit(asyncio.run, _install_etcd(prefix)).exception()
            if error is not None:
                raise EtcdInstallError(
                    f"etcd is not on PATH, and installing it from conda-forge failed: {error}"
                ) from error
            os.sync()
            completion_path.touch()
    return prefix / "bin" / "etcd"


async def _install_etcd(prefix: Path) -> None:
    import rattler

    records = await rattler.solve(
        ["conda-forge"], [ETCD_REQUIREMENT], virtual_packages=rattler.VirtualPackage.detect()
    )
    await rattler.install(records, prefix, show_progress=False)
