"""Real clusters on loopback."""

import contextlib

import pytest

from venire.cluster import ports
from venire.cluster.launcher import LocalCluster
from venire.runtime import tune_garbage_collector

# `make chaos` names this directory explicitly.
collect_ignore = ["faults"]
# The ports of the networks in fixtures/v2 and fixtures/v3, which their genesis files fix.
FIXTURE_FIRST_PORTS = (28928, 29056)


def pytest_configure(config):
    """Keep new clusters out of those blocks, by binding the last port, which no process needs."""
    for first_port in FIXTURE_FIRST_PORTS:
        with contextlib.suppress(OSError):  # Another test process has bound it.
            config.add_cleanup(ports.bind_port(first_port + ports.BLOCK_SIZE - 1).close)


def pytest_collection_modifyitems(items):
    """Run the users of `shared_cluster` last, so that its processes do not slow the other tests."""
    paths = {item.path for item in items if "shared_cluster" in item.fixturenames}
    items.sort(key=lambda item: item.path in paths)


def pytest_collection_finish():
    """By default, full collections take a seventh of the CPU time and pause a test for 0.4 s."""
    tune_garbage_collector()


def create_running_cluster(directory, node_count, **options):
    cluster = LocalCluster(directory)
    cluster.create(node_count, **{"epoch_duration_ms": 400, **options})
    cluster.up()
    return cluster


@pytest.fixture(scope="session")
def shared_cluster(tmp_path_factory):
    """10 honest nodes, 3 gateways and 5 signers. A test must leave all of them serving."""
    cluster = create_running_cluster(tmp_path_factory.mktemp("shared-cluster"), 10)
    yield cluster
    cluster.down()


@pytest.fixture
def start_cluster(tmp_path_factory):
    """Start a cluster for one test. The arguments are those of `LocalCluster.create`."""
    clusters = []

    def start(node_count=10, **options):
        directory = tmp_path_factory.mktemp("cluster")
        clusters.append(create_running_cluster(directory, node_count, **options))
        return clusters[-1]

    yield start
    for cluster in clusters:
        cluster.down()
