import msgspec
import pytest

from tests.support.network import InMemoryNetwork


@pytest.fixture(scope="module")
def network():
    return InMemoryNetwork(node_count=5)


@pytest.fixture(scope="module")
def genesis_path(network, tmp_path_factory):
    path = tmp_path_factory.mktemp("genesis") / "genesis.json"
    path.write_bytes(msgspec.json.encode(network.genesis))
    return path
