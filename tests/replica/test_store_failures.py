"""Failures of a store that leave its data intact."""

import resource
import shutil
from contextlib import closing
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock, patch

import pytest

from tests.support.disks import read_all_files
from venire.ledger.rocks import RocksStore
from venire.ledger.store_errors import DiskFullError, IncompletePurgeError, StoreError
from venire.replica import recovery
from venire.replica.messages import Response, TakeSnapshot


def request_snapshot(cluster):
    address = cluster.keys.genesis.policy.gateways[0].peer_address
    connection = cluster.connect(cluster.create_process("gateway-0", "gateway"), address, Response)
    connection.send_message(TakeSnapshot())
    cluster.loop.run_for(0.5)
    return connection


def test_failed_snapshot_ends_only_the_backup(cluster):
    machine = cluster.machines["gateway-0"]
    machine.store.purge_in_thread = Mock(side_effect=StoreError("failed"))
    connection = request_snapshot(cluster)
    assert (connection.is_open, connection.messages) == (False, [])
    assert machine.process.is_alive


def test_snapshot_delays_purges_for_a_bounded_time(cluster):
    machine = cluster.machines["gateway-0"]
    machine.store.purge_in_thread = purge = AsyncMock()
    erasures = cluster.archives[machine.process].follower.ledger.erasures
    connection = request_snapshot(cluster)
    erasures.needs_purge = True
    purge.reset_mock()
    cluster.loop.run_for(19)
    assert not purge.called
    cluster.loop.run_for(2)
    assert purge.called and connection.is_open


async def test_purge_succeeds_when_it_is_repeated_after_a_failed_compaction(tmp_path):
    with closing(RocksStore(tmp_path)) as store:
        store.write({b"y1": b"erased text", b"y2": b"kept"})
        store._compact_payloads(b"y")
        store.write({b"y1": None})
        family = Mock(wraps=store._families["payloads"], compact_range=Mock())
        database = Mock(wraps=store._database, property_int_value=Mock(side_effect=[0, 1]))
        with (
            patch.dict(store._families, payloads=family),
            patch.object(store, "_database", database),
            pytest.raises(IncompletePurgeError, match="a compaction failed"),
        ):
            await store.purge_in_thread()
        assert b"erased text" in read_all_files(tmp_path)
        await store.purge_in_thread()
        assert b"erased text" not in read_all_files(tmp_path) and store.get(b"y2") == b"kept"


def test_purge_fails_if_a_compaction_has_no_effect(tmp_path):
    """The limit on file sizes admits the flush, but not the compaction."""
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    with pytest.raises(StoreError, match="File too large"), closing(RocksStore(tmp_path)) as store:
        store.write({b"y1": b"text", b"y2": bytes(9 * 2**20)})
        store._compact_payloads(b"y")
        store.write({b"y1": None})
        resource.setrlimit(resource.RLIMIT_FSIZE, (8 * 2**20, limits[1]))
        try:
            with pytest.raises(IncompletePurgeError):
                store._compact_payloads(b"y")
        finally:
            resource.setrlimit(resource.RLIMIT_FSIZE, limits)


@pytest.mark.parametrize("has_backup", [False, True])
def test_incomplete_purge_is_repeated_until_it_succeeds(cluster, has_backup):
    machine = cluster.machines["gateway-0"]
    machine.store.purge_in_thread = purge = AsyncMock(
        side_effect=[IncompletePurgeError("failed")] * 2 + [None]
    )
    cluster.archives[machine.process].follower.ledger.erasures.needs_purge = True
    if has_backup:
        request_snapshot(cluster)
    cluster.loop.run_for(55)
    assert purge.await_count == 3


@pytest.mark.parametrize(("free_bytes", "restart_count"), [(4096, 0), (2**30, 1)])
def test_replica_restarts_if_a_full_disk_has_space_again(
    cluster, monkeypatch, free_bytes, restart_count
):
    monkeypatch.setattr(recovery, "restart_process", restart_process := Mock())
    monkeypatch.setattr(shutil, "disk_usage", lambda path: SimpleNamespace(free=free_bytes))
    store = cluster.machines["signer-0"].store
    store.write = store.close = Mock(side_effect=DiskFullError("failed"))
    cluster.loop.run_for(1)
    assert restart_process.call_count == restart_count
    assert "DiskFullError" in cluster.loop.errors.pop()
