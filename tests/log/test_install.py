"""Selection of etcd, among scripts that only print a version."""

from types import SimpleNamespace

import pytest

from venire.conda import InstallError
from venire.log.config import LogPeer
from venire.log.etcd import install


def write_executable(directory, version):
    directory.mkdir(exist_ok=True)
    path = directory / "etcd"
    path.write_text(f"#!/bin/sh\necho etcd Version: {version}\necho Go Version: go1.19.8\n")
    path.chmod(0o755)
    return path


@pytest.mark.parametrize(
    ("system", "conda", "data", "expected"),
    [
        ("3.5.2", "3.4.16", "", "3.4.16"),
        ("3.3.25", "3.4.16", "", "3.4.16"),
        ("3.7.0", "3.6.5", "", "3.6.5"),
        ("3.6.5-rc.1", "3.4.16", "", "3.4.16"),
        ("3.4.23", None, "3.4.16", "3.4.23"),
        ("3.4.16", "3.6.5", "", "3.6.5"),
        ("3.4.16", None, "", "3.4.16"),
        ("3.5.16", None, "3.4.16", "3.5.16"),
        ("3.6.5", "3.4.16", "3.4.16", "3.4.16"),
        ("3.6.5", "3.5.16", "3.5.16", "3.5.16"),
        ("3.6.5", None, "3.5.26", "3.6.5"),
        ("3.4.23", "3.4.16", "3.5.16", None),
        ("3.5.2", None, "", None),
    ],
)
def test_newest_safe_release_is_selected(tmp_path, monkeypatch, system, conda, data, expected):
    def install_executable(name, requirement, strategy):
        assert strategy == "highest"
        if conda is None:
            raise InstallError("conda-forge is unreachable")
        return write_executable(tmp_path / "conda", conda)

    monkeypatch.setenv("PATH", str(write_executable(tmp_path / "system", system).parent))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.setattr(install, "install_executable", install_executable)
    if expected is None:
        with pytest.raises(InstallError):
            install.find_or_install_etcd(install.parse_version(data))
    else:
        etcd = install.find_or_install_etcd(install.parse_version(data))
        assert install.format_version(etcd.version) == expected


@pytest.mark.parametrize(
    ("version", "host", "is_accepted"),
    [
        ((3, 4, 16), "127.0.0.1", True),
        ((3, 4, 21), "log.example", False),
        ((3, 4, 22), "log.example", True),
    ],
)
def test_deployed_log_requires_the_minimum_for_production(monkeypatch, version, host, is_accepted):
    etcd = install.Etcd(version, "etcd")
    monkeypatch.setattr(install, "find_or_install_etcd", lambda data_version: etcd)
    members = [LogPeer(name, f"{name}:7001", f"{name}:7002") for name in ("localhost", host)]
    config = SimpleNamespace(members=members)
    if is_accepted:
        assert install.select_member_etcd(config) == etcd
    else:
        with pytest.raises(InstallError, match=r"needs etcd 3\.4\.22 or later.* is 3\.4\.21"):
            install.select_member_etcd(config)
