import asyncio
import shutil
from contextlib import closing, nullcontext
from types import SimpleNamespace

import pytest

from tests.fixtures.archives import extract_version_1
from tests.support.disks import flip_byte
from venire.deploy.restore import restore_replica
from venire.errors import VenireError
from venire.ledger.rocks import RocksStore
from venire.protocol.policy import decode_genesis
from venire.replica.backup import BackupError, write_backup
from venire.replica.recovery import list_quarantined_stores, open_ledger

DAMAGES = {
    "flipped": flip_byte,
    "truncated": lambda path: path.write_bytes(path.read_bytes()[: path.stat().st_size // 2]),
    "deleted": lambda path: path.unlink(),
}


def back_up_closed_store(store_directory, output_directory):
    return asyncio.run(write_backup(store_directory, output_directory, nullcontext))


@pytest.fixture(scope="module")
def release(tmp_path_factory):
    return extract_version_1(tmp_path_factory.mktemp("release"))


@pytest.fixture
def config(release, tmp_path):
    genesis_path = next(release.glob("cluster/**/genesis.json"))
    return SimpleNamespace(name="a", genesis_path=genesis_path, data_directory=tmp_path / "data")


@pytest.fixture(params=[1, 3])
def backup_directory(request, release, tmp_path):
    source = shutil.copytree(release / "gateway-backup", tmp_path / "source")
    if request.param == 1:
        return source
    with closing(RocksStore(source / "store")) as store:
        asyncio.run(store.purge_in_thread())
    back_up_closed_store(source / "store", tmp_path / "backup")
    return tmp_path / "backup"


def find_largest_file(directory, pattern):
    return max(directory.glob(pattern), key=lambda path: path.stat().st_size)


def test_intact_backup_is_independent_and_restores_every_outcome(config, backup_directory):
    assert {path.stat().st_nlink for path in backup_directory.rglob("*") if path.is_file()} == {1}
    last_round = restore_replica(config, backup_directory)
    genesis = decode_genesis(config.genesis_path.read_bytes())
    store, ledger = open_ledger(genesis, config.data_directory)
    with closing(store):
        assert ledger.header.round == last_round > 0
        outcome_count = ledger.counters.certified_count + ledger.counters.refused_count
        assert len(list(ledger.tables.outcomes.scan())) == outcome_count > 0
        assert list(ledger.tables.payloads.scan())


@pytest.mark.parametrize("damage", DAMAGES)
@pytest.mark.parametrize("pattern", ["store/*.sst", "store/MANIFEST-*"])
def test_corrupt_backup_is_refused(config, backup_directory, pattern, damage):
    DAMAGES[damage](find_largest_file(backup_directory, pattern))
    with pytest.raises(VenireError, match="is corrupt"):
        restore_replica(config, backup_directory)
    assert list(config.data_directory.iterdir()) == []


@pytest.mark.parametrize("damage", DAMAGES)
@pytest.mark.parametrize("backup_directory", [3], indirect=True)
def test_backup_with_a_corrupt_payload_file_is_refused(config, backup_directory, damage):
    DAMAGES[damage](find_largest_file(backup_directory, "store/payloads/*"))
    with pytest.raises(VenireError, match="is corrupt"):
        restore_replica(config, backup_directory)
    assert list(config.data_directory.iterdir()) == []


def test_corrupt_store_yields_no_backup(release, tmp_path):
    snapshot = shutil.copytree(release / "signer-backup/store", tmp_path / "snapshot")
    flip_byte(find_largest_file(snapshot, "*.sst"))
    with pytest.raises(BackupError, match="the replica's store is corrupt"):
        back_up_closed_store(snapshot, tmp_path / "backup")
    assert list(tmp_path.iterdir()) == [snapshot]


@pytest.mark.parametrize(
    ("pattern", "damage"),
    [
        *(("*.sst", damage) for damage in DAMAGES),
        ("MANIFEST-*", "flipped"),
        ("CURRENT", "truncated"),
    ],
)
def test_store_that_is_corrupt_at_the_start_is_quarantined(release, config, pattern, damage):
    directory = shutil.copytree(release / "signer-backup/store", config.data_directory / "store")
    DAMAGES[damage](find_largest_file(directory, pattern))
    genesis = decode_genesis(config.genesis_path.read_bytes())
    store, ledger = open_ledger(genesis, config.data_directory)
    store.close()
    [quarantine] = list_quarantined_stores(config.data_directory)
    assert ledger.header.round == 0 and (quarantine / "CURRENT").exists()
