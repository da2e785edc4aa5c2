"""A killed backup or restore leaves no copy of the store that erasure would miss."""

import multiprocessing
import os
import shutil
from contextlib import closing
from pathlib import Path
from unittest.mock import patch

import pytest

from tests.replica.test_backup import back_up_closed_store, config, release  # noqa: F401
from venire.deploy.errors import DeploymentError
from venire.deploy.restore import restore_replica
from venire.protocol.policy import decode_genesis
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


def test_interrupted_backup_is_visible_and_resumed_by_the_next(release, tmp_path):
    snapshot = shutil.copytree(release / "signer-backup/store", tmp_path / "snapshot")
    interrupt_call(back_up_closed_store, snapshot, tmp_path / "backups/first")
    assert list_names(tmp_path / "backups") == ["first.incomplete-backup"]
    assert back_up_closed_store(snapshot, tmp_path / "backups/second").copied_size_bytes == 0
    assert list_names(tmp_path / "backups") == ["second"]


def test_start_deletes_an_interrupted_snapshot(cluster):
    machine, directory = cluster.machines["signer-0"], cluster.directory / "signer-0-data"
    machine.process.crash()
    (directory / "snapshot.tmp").mkdir()
    cluster.start_machine(machine)
    cluster.loop.run_for(0.1)
    assert not (directory / "snapshot.tmp").exists()


@pytest.fixture
def volume(config, tmp_path):
    (tmp_path / "volume/lost+found").mkdir(parents=True)
    config.data_directory.mkdir(parents=True, exist_ok=True)
    (config.data_directory / "store").symlink_to(tmp_path / "volume")
    return tmp_path / "volume"


def read_last_round(config):
    genesis = decode_genesis(config.genesis_path.read_bytes())
    store, ledger = open_ledger(genesis, config.data_directory)
    with closing(store):
        return ledger.header.round


def test_backup_is_restored_onto_an_empty_volume(release, config, volume):
    last_round = restore_replica(config, release / "gateway-backup")
    assert (volume / "CURRENT").is_file() and (volume / "lost+found").is_dir()
    assert read_last_round(config) == last_round > 0
    with pytest.raises(DeploymentError, match="holds a store"):
        restore_replica(config, release / "gateway-backup")


@pytest.mark.parametrize("is_repeated", [False, True])
def test_interrupted_restore_onto_a_volume_is_deleted(release, config, volume, is_repeated):
    interrupt_call(restore_replica, config, release / "gateway-backup")
    last_round = restore_replica(config, release / "gateway-backup") if is_repeated else 0
    assert read_last_round(config) == last_round
    assert not (volume / "incomplete-restore").exists()


def test_link_to_a_missing_volume_is_refused(release, config, volume):
    shutil.rmtree(volume)
    with pytest.raises(DeploymentError, match="neither a directory nor a link to one"):
        restore_replica(config, release / "gateway-backup")
