import pytest

from tests.keys.networks import shorten_intervals, start_network


@pytest.fixture
def short_intervals(monkeypatch):
    shorten_intervals(monkeypatch)


@pytest.fixture
def network(short_intervals):
    with start_network() as network:
        yield network
