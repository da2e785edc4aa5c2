"""Locating the etcd executable."""

import shutil
from pathlib import Path
from typing import Final

from venire.conda import install_executable

# The lowest match is installed, because the tests run on 3.4. Early 3.5 releases can lose writes in
# a crash, and later series remove flags that the launcher passes.
ETCD_REQUIREMENT: Final = "etcd >=3.4.16,<3.5|>=3.5.7,<3.7"


def find_or_install_etcd() -> Path:
    """Return the etcd on PATH, or else install conda-forge's into the user's cache directory."""
    return Path(shutil.which("etcd") or install_executable("etcd", ETCD_REQUIREMENT))
