import shutil

import pytest

from venire.cluster import ports
from venire.cluster.launcher import LocalCluster


@pytest.fixture(autouse=True)
def isolate_reservations(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))


def test_reservation_ends_with_the_cluster_directory(tmp_path):
    cluster = LocalCluster(tmp_path / "cluster")
    cluster.create(3, gateway_count=1, signer_count=1)
    first_port = cluster.settings.network.first_port
    cluster.down()
    assert ports.is_block_reserved(first_port)
    shutil.rmtree(cluster.directory)
    assert not ports.is_block_reserved(first_port)


def test_stopped_cluster_keeps_its_ports(tmp_path, monkeypatch):
    stopped, other = LocalCluster(tmp_path / "stopped"), LocalCluster(tmp_path / "other")
    stopped.create(3, gateway_count=1, signer_count=1)
    blocks = [stopped.settings.network.first_port, *ports.iterate_blocks()]
    monkeypatch.setattr(ports, "iterate_blocks", lambda: iter(blocks))
    stopped.down()
    other.create(3, gateway_count=1, signer_count=1)
    try:
        stopped.start("signer-0")
        assert stopped.processes.get_pid("signer-0")
    finally:
        stopped.down()
        other.down()
