"""When a gateway that has just started becomes ready."""

from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from venire.gateway.monitoring import health
from venire.gateway.monitoring.warm_up import WARM_UP_ERROR


@pytest.fixture
def find_error(monkeypatch):
    """Returns the readiness error of a gateway that can form quorums of its 1,000 members."""
    store, driver = MagicMock(), MagicMock()
    store.get_epoch.return_value = SimpleNamespace(
        policy=SimpleNamespace(rules_version=3),
        manifests={b"model": None},
        roster=range(1_000),
        reference_size=1_000,
    )
    driver.is_stalled.return_value = False
    store.is_current.return_value = False
    state = health.Health(store, driver)
    store.is_current.return_value = True

    def update_state(time_s, connected_count, serving_peers=("other",)):
        monkeypatch.setattr(health, "read_clock_ms", lambda: 1000 * time_s)
        driver.count_members_by_state.return_value = {"offline": 1_000 - connected_count}
        store.list_serving_peers.return_value = serving_peers
        state.update(beacon_pools=[], pools=[], relays=[], frontends=[])
        assert state.find_admission_error(b"model") == state.find_readiness_error()
        return state.find_readiness_error()

    return update_state


def test_gateway_is_ready_once_most_of_the_roster_has_connected(find_error):
    for time_s, connected_count in enumerate(range(300, 900, 50)):
        assert find_error(time_s, connected_count) == WARM_UP_ERROR
    assert find_error(12, 900) is None
    assert find_error(13, 400) is None


def test_absent_or_trickling_nodes_delay_the_gateway_by_2_s(find_error):
    assert find_error(0, 500) == find_error(1.9, 510) == WARM_UP_ERROR
    assert find_error(2, 520) is None


def test_gateway_serves_at_once_and_for_good_without_a_serving_peer(find_error):
    assert find_error(0, 300) == WARM_UP_ERROR
    assert find_error(0.1, 310, serving_peers=()) is None
    assert find_error(0.2, 400) is None
