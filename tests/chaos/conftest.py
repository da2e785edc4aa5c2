import pytest

from tests.chaos.histories import REQUEST_ID, TEXT, HistoryBuilder
from tests.support.network import InMemoryNetwork


@pytest.fixture(scope="package")
def network():
    network = InMemoryNetwork(node_count=10)
    network.infer(TEXT, REQUEST_ID)
    return network


@pytest.fixture(scope="package")
def answer(network):
    return network.get_reply(REQUEST_ID)


@pytest.fixture(scope="package")
def refusal():
    """From a fork with the same keys, so it verifies like `answer`."""
    return InMemoryNetwork(node_count=10).refuse(TEXT, REQUEST_ID)


@pytest.fixture
def history(network):
    return HistoryBuilder(network)
