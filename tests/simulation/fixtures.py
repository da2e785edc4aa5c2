"""A serving simulated cluster, for tests that script one scenario."""

import pytest

from tests.simulation.clients import Clients
from tests.simulation.cluster import SimulatedCluster
from venire.protocol.limits import RULES_VERSION


@pytest.fixture
def cluster(request):
    """The test fails if production code raises an exception that the test does not consume.

    An indirect parameter selects the rules version.
    """
    with SimulatedCluster(rules_version=getattr(request, "param", RULES_VERSION)) as cluster:
        for _ in range(10):
            cluster.add_node()
        cluster.loop.run_for(0)
        cluster.loop.run_until(lambda: cluster.read_header().roster_size == 10, timeout_s=30)
        assert cluster.read_header().roster_size == 10, cluster.loop.errors
        yield cluster
        assert cluster.loop.errors == []


@pytest.fixture
def clients(cluster):
    clients = Clients(cluster)
    assert clients.wait_for_service(timeout_s=10)
    return clients
