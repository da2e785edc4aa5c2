"""Installing programs from conda-forge into the user's cache directory."""

import fcntl
import hashlib
import logging
import os
import shutil
from pathlib import Path
from typing import Literal, TypeAlias

from venire.errors import VenireError
from venire.runtime import run_in_new_loop

logger = logging.getLogger(__name__)

Strategy: TypeAlias = Literal["lowest-direct", "highest"]


class InstallError(VenireError):
    """A program could not be installed."""


def list_installed_executables(name: str) -> list[Path]:
    completion_paths = sorted(get_cache_directory().glob(f"{name}*/installed"))
    return [path.parent / "bin" / name for path in completion_paths]


def install_executable(name: str, requirement: str, strategy: Strategy = "lowest-direct") -> Path:
    """Return the executable `name`, installing a match of `requirement` on first use."""
    cache_directory = get_cache_directory()
    cache_directory.mkdir(parents=True, exist_ok=True)
    prefix = cache_directory / f"{name}-{hashlib.sha256(requirement.encode()).hexdigest()[:8]}"
    executable_path = prefix / "bin" / name
    completion_path = prefix / "installed"
    with (cache_directory / f"{name}.lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not completion_path.exists():
            logger.info("installing %s from conda-forge", name, extra={"prefix": prefix})
            shutil.rmtree(prefix, ignore_errors=True)
            try:
                run_in_new_loop(_install_package(requirement, prefix, strategy))
            except Exception as error:  # The errors of rattler have no common base class.
                raise InstallError(
                    f"PATH has no usable {name}, and installing it from conda-forge failed: {error}"
                ) from error
            with executable_path.open("rb") as executable_file:
                os.fsync(executable_file.fileno())
            completion_path.touch()
    return executable_path


def get_cache_directory() -> Path:
    return Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "venire"


async def _install_package(requirement: str, prefix: Path, strategy: Strategy) -> None:
    import rattler

    records = await rattler.solve(
        ["conda-forge"],
        [requirement],
        strategy=strategy,
        virtual_packages=rattler.VirtualPackage.detect(),
    )
    await rattler.install(records, prefix, show_progress=False)
