"""Recovery of a corrupt store that is a symbolic link or a mount point."""

import asyncio
import errno
import shutil
from contextlib import closing
from pathlib import Path

import pytest

from tests.fixtures.archives import extract_version_1
from venire.ledger.rocks import RocksStore
from venire.protocol.policy import decode_genesis
from venire.replica import recovery


@pytest.fixture(scope="module")
def release(tmp_path_factory):
    return extract_version_1(tmp_path_factory.mktemp("release"))


@pytest.fixture
def genesis(release):
    return decode_genesis(next(release.glob("cluster/**/genesis.json")).read_bytes())


@pytest.fixture(params=[False, True], ids=["payload_rows", "payload_files"])
def volume(request, release, tmp_path):
    directory = shutil.copytree(release / "signer-backup/store", tmp_path / "volume")
    if request.param:
        with closing(RocksStore(directory)) as store:
            asyncio.run(store.purge_in_thread())
        assert list(directory.glob("payloads/*"))
    (directory / "CURRENT").write_bytes(b"MANI")
    (directory / "notes.log").write_bytes(b"other")
    (tmp_path / "data").mkdir()
    (tmp_path / "data/store").symlink_to(directory)
    return directory


def read_tables(*directories):
    return {
        path.name: path.read_bytes()
        for directory in directories
        for pattern in ("*.sst", "payloads/*")
        for path in directory.glob(pattern)
    }


def read_last_round(genesis, data_directory):
    store, ledger = recovery.open_ledger(genesis, data_directory)
    with closing(store):
        return ledger.header.round


@pytest.mark.parametrize("is_mount", [False, True])
def test_corrupt_store_is_quarantined_on_its_volume(
    genesis, volume, tmp_path, monkeypatch, is_mount
):
    data_directory, tables = tmp_path / "data", read_tables(volume)
    if is_mount:
        (data_directory / "store").unlink()
        volume = volume.rename(data_directory / "store")
        monkeypatch.setattr(Path, "is_mount", lambda path: path == volume)
    for _ in range(2):
        assert read_last_round(genesis, data_directory) == 0
    [quarantine] = recovery.list_quarantined_stores(data_directory)
    assert quarantine.resolve().parent == volume and read_tables(quarantine) == tables
    assert (volume / "CURRENT").exists() and (volume / "notes.log").exists()


@pytest.mark.parametrize("moved_count", range(8))
def test_interrupted_quarantine_is_completed(genesis, volume, tmp_path, monkeypatch, moved_count):
    def rename_path(path, target):
        if len(moved_paths) == moved_count:
            raise InterruptedError
        moved_paths.append(path.replace(target))

    data_directory, tables, moved_paths = tmp_path / "data", read_tables(volume), []
    with monkeypatch.context() as patch, pytest.raises(InterruptedError):
        patch.setattr(Path, "rename", rename_path)
        read_last_round(genesis, data_directory)
    assert read_last_round(genesis, data_directory) == 0
    assert read_tables(*recovery.list_quarantined_stores(data_directory)) == tables


def test_light_gateway_deletes_the_quarantine_on_the_volume(genesis, volume, tmp_path):
    read_last_round(genesis, tmp_path / "data")
    for directory in recovery.list_stores(tmp_path / "data"):
        recovery.delete_store(directory)
    assert [path.name for path in volume.iterdir()] == ["notes.log"]


def test_light_gateway_deletes_only_the_store_files_of_a_mount_point(
    genesis, volume, tmp_path, monkeypatch
):
    def remove_directory(path):
        raise OSError(errno.EBUSY if path == volume else errno.ENOTEMPTY, "rmdir failed")

    read_last_round(genesis, tmp_path / "data")
    (tmp_path / "data/store").unlink()
    volume = volume.rename(tmp_path / "data/store")
    (volume / "lost+found").mkdir()
    monkeypatch.setattr(Path, "rmdir", remove_directory)
    for _ in range(2):
        for directory in recovery.list_stores(tmp_path / "data"):
            recovery.delete_store(directory)
        assert {path.name for path in volume.glob("*")} == {"lost+found", "notes.log"}


def test_corrupt_store_on_a_bind_mount_is_quarantined(genesis, volume, tmp_path, monkeypatch):
    """`Path.is_mount` is false for a bind mount within one file system."""

    def replace_path(path, target):
        if path == volume:
            raise OSError(errno.EBUSY, "Device or resource busy")
        return path.rename(target)

    data_directory, tables = tmp_path / "data", read_tables(volume)
    (data_directory / "store").unlink()
    volume = volume.rename(data_directory / "store")
    monkeypatch.setattr(Path, "replace", replace_path)
    assert read_last_round(genesis, data_directory) == 0
    [quarantine] = recovery.list_quarantined_stores(data_directory)
    assert quarantine.parent == volume and read_tables(quarantine) == tables
