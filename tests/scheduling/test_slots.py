from itertools import pairwise

import pytest

from venire.gateway.scheduling.effects import AppendEntry, BatchReport

SLOT_MS = 1000 / 27


@pytest.fixture
def network(create_network):
    """A network whose last batch had four requests."""
    network = create_network()
    network.infer_many(4 * ["text"])
    return network


def create_hint(network):
    return network.scheduler.create_batch_hint(now_ms=network.now_ms)


def test_requests_of_one_slot_share_a_batch_that_starts_at_the_hinted_time(network):
    network.run_for(round(create_hint(network).delay_ms - SLOT_MS))
    network.effects.clear()
    start_time_ms, request_count = network.now_ms + create_hint(network).delay_ms, 0
    while network.now_ms < start_time_ms:
        assert network.list_effects(BatchReport) == []
        network.submit("text")
        request_count += 1
        network.run_for(1)
    assert request_count > 1
    assert [report.request_count for report in network.list_effects(BatchReport)] == [request_count]


def test_callers_that_all_await_answers_do_not_wait_for_the_end_of_a_slot(network):
    for _ in range(30):
        start_time_ms = network.now_ms
        network.infer_many(4 * ["text"])
        assert network.now_ms - start_time_ms <= 15


def test_sequential_requests_never_wait_for_a_slot(create_network):
    network = create_network()
    for _ in range(30):
        request_id = network.submit("text")
        network.run_for(1)
        assert (network.get_reply(request_id).status, create_hint(network)) == ("certified", None)


def test_idle_gateway_gives_no_hint(network):
    assert create_hint(network) is not None
    network.run_for(250)
    assert create_hint(network) is None


def test_gateway_with_distant_nodes_gives_no_hint(network):
    network.scheduler.set_round_trip(80)
    assert create_hint(network) is None


@pytest.mark.parametrize(("duration_ms", "has_hint"), [(100, True), (300, False)])
def test_slow_gateway_gives_no_hint(network, duration_ms, has_hint):
    network.effects.clear()
    network.filter_effect = lambda effect: not isinstance(effect, AppendEntry)
    network.submit("slow")
    network.run_for(duration_ms)
    network.filter_effect = lambda effect: True
    network.log.append_entry(network.list_effects(AppendEntry)[0].entry)
    network.run_until_idle()
    network.filter_effect = lambda effect: False
    for _ in range(4):
        network.submit("text")
    network.run_for(1)
    assert (create_hint(network) is not None) == has_hint


def test_gateways_own_successive_slots(cluster, clients):
    cluster.loop.run_for(2)
    delays_ms = []

    async def read_delay(process):
        delays_ms.append(cluster.gateways[process].requests.create_batch_hint().delay_ms)

    machines = cluster.list_machines("gateway")
    for index, machine in enumerate(6 * machines):
        clients.start_operation(machine, str(index), "text")
    cluster.loop.run_for(0.01)
    for machine in machines:
        machine.process.start_task(read_delay(machine.process))
    cluster.loop.run_for(0.01)
    gaps_ms = [later - earlier for earlier, later in pairwise(sorted(delays_ms))]
    assert gaps_ms == pytest.approx([SLOT_MS] * 2, abs=5)
