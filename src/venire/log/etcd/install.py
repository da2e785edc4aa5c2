"""Selection of an etcd executable that is safe for a member's data."""

import logging
import re
import shutil
import subprocess
from pathlib import Path
from typing import Final, NamedTuple, TypeAlias

from venire.conda import InstallError, install_executable, list_installed_executables
from venire.log.config import LogMemberConfig
from venire.protocol.api import is_loopback_host
from venire.transport.dialing import parse_address

logger = logging.getLogger(__name__)

Version: TypeAlias = tuple[int, int, int]

# The first supported release of each series, from etcd's change logs:
# - 3.4 before 3.4.8 can corrupt its data. 3.4.16 is the oldest release that the tests run on.
# - 3.5 before 3.5.6 can lose writes or change revisions in a crash.
# - 3.6 before 3.6.4 can fail to start after a learner's promotion.
# - 3.7 lacks a flag that the launcher passes.
_MIN_VERSIONS: Final[tuple[Version, ...]] = ((3, 4, 16), (3, 5, 6), (3, 6, 4))
# etcd's own minimum for production.
_MIN_PRODUCTION_VERSION: Final = (3, 4, 22)
# An older 3.5 can leave removed or unpromoted members in the store from which 3.6 reads them.
_MIN_VERSION_BEFORE_3_6: Final = (3, 5, 26)


class Etcd(NamedTuple):
    version: Version
    path: Path


def parse_version(text: str) -> Version | None:
    """Return the first release number in `text`. A pre-release has none."""
    match = re.search(r"(\d+)\.(\d+)\.(\d+)(-?)", text)
    return (int(match[1]), int(match[2]), int(match[3])) if match and not match[4] else None


def format_version(version: Version) -> str:
    return ".".join(map(str, version))


def find_or_install_etcd(data_version: Version | None = None) -> Etcd:
    """Return the newest safe etcd on PATH or in the user's cache, or install conda-forge's.

    `data_version` is the release that last ran on the member's data or that its cluster runs.
    """
    paths = [*_list_system_paths(), *list_installed_executables("etcd")]
    candidates = [etcd for path in paths if (etcd := _check_executable(path, data_version))]
    if not candidates or max(candidates).version < _MIN_PRODUCTION_VERSION:
        try:
            candidates.append(_install_etcd(data_version))
        except InstallError as error:
            if not candidates:
                raise
            logger.warning("cannot install a newer etcd: %s", error)
    return max(candidates)


def select_member_etcd(config: LogMemberConfig, data_version: Version | None = None) -> Etcd:
    """Like `find_or_install_etcd`, but only a log on loopback may run below etcd's own minimum."""
    etcd = find_or_install_etcd(data_version)
    hosts = (parse_address(member.peer_address)[0] for member in config.members)
    if etcd.version < _MIN_PRODUCTION_VERSION and not all(map(is_loopback_host, hosts)):
        raise InstallError(
            f"a deployed log needs etcd {format_version(_MIN_PRODUCTION_VERSION)} or later, but "
            f"the newest usable one is {format_version(etcd.version)}; put a newer etcd on PATH, "
            "such as that of Debian's etcd-server package"
        )
    return etcd


def guess_unrecorded_version() -> Version:
    """Version 0.1 recorded no release. It ran the etcd on PATH, or else 3.4.16."""
    return next(filter(None, map(_read_version, _list_system_paths())), _MIN_VERSIONS[0])


def _list_system_paths() -> list[Path]:
    return [Path(path)] if (path := shutil.which("etcd")) else []


def _install_etcd(data_version: Version | None) -> Etcd:
    """Install the newest supported release, or else the newest in the series of `data_version`."""
    own_series = [item for item in _MIN_VERSIONS if data_version and item[:2] == data_version[:2]]
    for versions in filter(None, (_MIN_VERSIONS, own_series)):
        ranges = (f">={format_version(item)},<{item[0]}.{item[1] + 1}.0a0" for item in versions)
        path = install_executable("etcd", f"etcd {'|'.join(ranges)}", strategy="highest")
        if etcd := _check_executable(path, data_version):
            return etcd
    raise InstallError(f"neither PATH nor conda-forge has an etcd that is safe for {data_version=}")


def _read_version(path: Path) -> Version | None:
    try:
        output = subprocess.run([path, "--version"], capture_output=True, timeout=60, check=True)
    except (OSError, subprocess.SubprocessError):
        return None
    return parse_version(output.stdout.decode(errors="replace"))


def _check_executable(path: Path, data_version: Version | None) -> Etcd | None:
    version = _read_version(path)
    if version is None:
        cause = "it reports no release number"
    elif not any(version[:2] == item[:2] and version >= item for item in _MIN_VERSIONS):
        supported = ", ".join(map(format_version, _MIN_VERSIONS))
        cause = f"it is {format_version(version)}, and the supported series start at {supported}"
    elif data_version and not _can_follow(version, data_version):
        cause = f"{format_version(version)} cannot follow {format_version(data_version)}"
    else:
        return Etcd(version, path)
    logger.warning("ignoring %s: %s", path, cause)
    return None


def _can_follow(version: Version, data_version: Version) -> bool:
    """etcd upgrades by one series at a time, and never downgrades to an earlier one."""
    if version[:2] == (3, 6) and data_version < _MIN_VERSION_BEFORE_3_6:
        return False
    return version[1] - data_version[1] in (0, 1)
