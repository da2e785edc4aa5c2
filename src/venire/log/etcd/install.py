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

# The lowest match is installed, because the tests run on 3.4. Early 3.5 releases can lose writes in
# a crash, and later series remove flags that the launcher passes.
ETCD_REQUIREMENT: Final = "etcd >=3.4.16,<3.5|>=3.5.7,<3.7"


class EtcdInstallError(LogError):
    """etcd is not on PATH and could not be installed."""


def find_or_install_etcd() -> Path:
    """Return the etcd on PATH, or else install conda-forge's into the user's cache directory."""
    if executable := shutil.which("etcd"):
        return Path(executable)
    cache_directory = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "venire"
    cache_directory.mkdir(parents=True, exist_ok=True)
    prefix = cache_directory / "etcd"
    executable_path = prefix / "bin" / "etcd"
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
            with executable_path.open("rb") as executable_file:
                os.fsync(executable_file.fileno())
            completion_path.touch()
    return executable_path


async def _install_etcd(prefix: Path) -> None:
    import rattler

    records = await rattler.solve(
        ["conda-forge"],
        [ETCD_REQUIREMENT],
        strategy="lowest-direct",
        virtual_packages=rattler.VirtualPackage.detect(),
    )
    await rattler.install(records, prefix, show_progress=False)
