import pytest

from venire.cluster import ports
from venire.cluster.launcher import LocalCluster
from venire.cluster.layout import ClusterError


@pytest.mark.xfail(strict=True, raises=ClusterError, reason="only a process reserves a port block")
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
