"""A killed backup or restore leaves no copy of the store that erasure would miss."""

import multiprocessing
import os
import shutil
from contextlib import closing
from pathlib import Path
from unittest.mock import patch

import pytest

from tests.replica.test_backup import config, release  # noqa: F401
from venire.deploy.errors import DeploymentError
from venire.deploy.restore import restore_replica
from venire.protocol.policy import decode_genesis
from venire.replica.backup import write_backup
from venire.replica.recovery import open_ledger

# ruff: noqa: F811


def exit_before_rename(function, *arguments):
    with patch.object(Path, "rename", lambda *paths: os._exit(9)):
        function(*arguments)


def interrupt_call(function, *arguments):
    context = multiprocessing.get_context("spawn")
    process = context.Process(target=exit_before_rename, args=(function, *arguments))
    process.start()
    process.join()
    assert process.exitcode == 9


def list_names(directory):
    return [path.name for path in directory.iterdir()]


@pytest.mark.parametrize("is_repeated", [False, True])
def test_interrupted_restore_is_deleted(release, config, is_repeated):
    interrupt_call(restore_replica, config, release / "gateway-backup")
    if is_repeated:
        restore_replica(config, release / "gateway-backup")
    else:
        genesis = decode_genesis(config.genesis_path.read_bytes())
        with closing(open_ledger(genesis, config.data_directory)[0]):
            pass
    assert list_names(config.data_directory) == ["store"]


def test_interrupted_backup_is_visible_and_deleted_by_the_next(release, tmp_path):
    snapshot = shutil.copytree(release / "signer-backup/store", tmp_path / "snapshot")
    interrupt_call(write_backup, snapshot, tmp_path / "backups/first")
    assert list_names(tmp_path / "backups") == ["first.incomplete-backup"]
    write_backup(snapshot, tmp_path / "backups/second")
    assert list_names(tmp_path / "backups") == ["second"]


def test_start_deletes_an_interrupted_snapshot(cluster):
    machine, directory = cluster.machines["signer-0"], cluster.directory / "signer-0-data"
    machine.process.crash()
    (directory / "snapshot.tmp").mkdir()
    cluster.start_machine(machine)
    cluster.loop.run_for(0.1)
    assert not (directory / "snapshot.tmp").exists()


@pytest.mark.xfail(strict=True, raises=DeploymentError, reason="the copy is renamed into place")
def test_backup_is_restored_onto_an_empty_volume(release, config, tmp_path):
    (volume := tmp_path / "volume").mkdir()
    config.data_directory.mkdir(parents=True, exist_ok=True)
    (config.data_directory / "store").symlink_to(volume)
    restore_replica(config, release / "gateway-backup")
    assert (volume / "CURRENT").is_file()
