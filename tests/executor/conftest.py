import pytest

from tests.executor.timed_network import TimedNetwork
from tests.simulation.fixtures import clients, cluster  # noqa: F401
from tests.support.fakes import FakeEngine, use_fake_curve
from tests.support.network import InMemoryNetwork


@pytest.fixture
def create_network():
    with use_fake_curve():
        yield lambda node_count=20, rules_version=2, **options: InMemoryNetwork(
            node_count=node_count, engine=FakeEngine(), rules_version=rules_version, **options
        )


@pytest.fixture
def create_timed_network():
    with use_fake_curve():
        yield TimedNetwork
