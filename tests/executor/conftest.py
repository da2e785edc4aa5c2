import pytest

from tests.executor.timed_network import TimedNetwork
from tests.simulation.fixtures import clients, cluster  # noqa: F401
from tests.support.fakes import FakeEngine, use_fake_curve
from tests.support.network import InMemoryNetwork


@pytest.fixture
def create_network():
    with use_fake_curve():
        yield lambda node_count=20, **options: InMemoryNetwork(
            node_count=node_count, engine=FakeEngine(), **options
        )


@pytest.fixture
def create_timed_network():
    with use_fake_curve():
        yield TimedNetwork
