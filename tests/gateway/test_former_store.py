"""The store that a light gateway had as a ledger gateway, in the simulator."""

import asyncio
from contextlib import closing

import pytest

from tests.gateway.test_tenant_directory import start_network
from venire.ledger.rocks import RocksStore
from venire.ledger.store import PAYLOAD_PREFIX
from venire.replica import recovery


async def call_inline(function, *arguments):
    return function(*arguments)


@pytest.mark.parametrize("is_signers", [False, True])
def test_light_gateway_deletes_its_former_store_once_it_has_a_lease(monkeypatch, is_signers):
    monkeypatch.setattr(asyncio, "to_thread", call_inline)
    with start_network() as (cluster, _):
        *ledger_machines, light_machine = machines = cluster.list_machines("gateway")
        data_directory = cluster.directory / f"{light_machine.name}-data"
        paths = [data_directory / name / "000009.sst" for name in ("store", "corrupt-store-1")]
        for path in paths:
            path.parent.mkdir(parents=True)
            path.write_bytes(b"text")
        if is_signers:
            (data_directory / "signer-0.headers-v1").touch()
        for machine in machines:
            machine.process.crash()
        cluster.loop.run_for(0.1)
        cluster.start_machine(light_machine)
        cluster.loop.run_for(5)
        assert all(path.exists() for path in paths)
        for machine in ledger_machines:
            cluster.start_machine(machine)
        cluster.loop.run_for(10)
        assert [path.parent.exists() for path in paths] == [is_signers] * 2


def test_store_behind_a_symbolic_link_is_deleted_without_its_neighbors(tmp_path):
    volume, link = tmp_path / "volume", tmp_path / "store"
    volume.mkdir()
    link.symlink_to(volume)
    (volume / "notes.txt").write_bytes(b"other")
    with closing(RocksStore(link)) as store:
        store.write({PAYLOAD_PREFIX + bytes(8): b"text"})
        store.stage_rows({PAYLOAD_PREFIX + bytes(8): b"text"})
    [directory] = recovery.list_stores(tmp_path)
    recovery.delete_store(directory)
    assert recovery.list_stores(tmp_path) == []
    assert [path.name for path in volume.iterdir()] == ["notes.txt"]
