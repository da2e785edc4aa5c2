"""Failures of a store that leave its data intact."""

import shutil
from contextlib import closing
from random import Random
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock, patch

import pytest

from venire.ledger.rocks import DiskFullError, IncompletePurgeError, RocksStore, StoreError
from venire.replica import recovery
from venire.replica.messages import Response, TakeSnapshot


def request_snapshot(cluster):
    address = cluster.keys.genesis.policy.gateways[0].peer_address
    connection = cluster.connect(cluster.create_process("gateway-0", "gateway"), address, Response)
    connection.send_message(TakeSnapshot())
    cluster.loop.run_for(0.5)
    return connection


@pytest.mark.parametrize("failed_step", ["purge_in_thread", "create_snapshot"])
def test_failed_snapshot_ends_only_the_backup(cluster, failed_step):
    machine = cluster.machines["gateway-0"]
    machine.store.create_snapshot = Mock()
    setattr(machine.store, failed_step, Mock(side_effect=StoreError("failed")))
    connection = request_snapshot(cluster)
    assert (connection.is_open, connection.messages) == (False, [])
    assert machine.process.is_alive


async def test_purge_fails_if_a_compaction_has_no_effect(tmp_path):
    with closing(RocksStore(tmp_path)) as store:
        for value in (Random(0).randbytes(64), b"other"):
            await store.purge_in_thread()
            store.write({b"y1": value})
        with patch.object(store, "_get_family"), pytest.raises(IncompletePurgeError):
            await store.purge_in_thread()
        await store.purge_in_thread()


@pytest.mark.parametrize("has_backup", [False, True])
def test_incomplete_purge_is_repeated_until_it_succeeds(cluster, has_backup):
    machine = cluster.machines["gateway-0"]
    machine.store.purge_in_thread = purge = AsyncMock(
        side_effect=[IncompletePurgeError("failed")] * 2 + [None]
    )
    cluster.gateways[machine.process].follower.ledger.erasures.needs_purge = True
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
