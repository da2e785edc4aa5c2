"""A slow or paused pool. The times are virtual, so they do not depend on the machine."""

import pytest

from tests.executor.stalls import LoadedCluster, count_certified
from tests.simulation.checks import list_reachable_objects
from venire.feed.errors import OverloadedError, UnavailableError
from venire.gateway.executor.effects import AppendEntry
from venire.gateway.executor.request import Request
from venire.protocol.entries import Commit


def test_starved_pool_keeps_certifying_a_share_of_its_load():
    with LoadedCluster(node_count=10) as cluster:
        with cluster.starve_nodes(task_time_s=0.1):
            cluster.apply_load(duration_s=10, requests_per_second=25)
            operations = cluster.apply_load(duration_s=8, requests_per_second=25)
            cluster.apply_load(duration_s=10, requests_per_second=25)
        assert count_certified(operations) > len(operations) / 4
        cluster.apply_load(duration_s=5)
        assert cluster.list_eligible_counts() == [10] * 3


@pytest.mark.parametrize("paused_count", [12, 20])
def test_pause_of_most_nodes_costs_only_its_duration(paused_count):
    with LoadedCluster(node_count=20) as cluster:
        for process in cluster.nodes[:paused_count]:
            process.is_paused = True
        operations = cluster.apply_load(duration_s=5)
        for process in cluster.nodes:
            process.resume()
        cluster.apply_load(duration_s=0.5)
        # The first gateway to notice refers its clients to the others, and they retry.
        gateway, start_operation = cluster.machines["gateway-0"], cluster.clients.start_operation
        assert sum(item.error is UnavailableError for item in operations) <= 3
        operations = [
            start_operation(gateway, item.request_id, item.text)
            if item.error is UnavailableError
            else item
            for item in operations
        ]
        cluster.apply_load(duration_s=0.5)
        assert count_certified(operations) == len(operations)
        assert cluster.list_eligible_counts() == [20] * 3


def test_burst_that_misses_its_deadlines_gets_429_and_can_retry_its_ids():
    with LoadedCluster(node_count=10) as cluster:
        gateway, clients = cluster.machines["gateway-0"], cluster.clients
        with cluster.starve_nodes(task_time_s=0.1):
            operations = [
                clients.start_operation(gateway, f"burst-{index}", "text", deadline_ms=1_000)
                for index in range(300)
            ]
            cluster.loop.run_for(15)
        shed = [item for item in operations if item.error is OverloadedError]
        assert len(shed) == 300 and any(item.end_s - item.start_s > 0.5 for item in shed)
        retries = [clients.start_operation(gateway, item.request_id, "other") for item in shed[:5]]
        clients.wait_for_results(retries)
        assert count_certified(retries) == 5 and cluster.loop.errors == []


def test_idle_gateways_notice_that_every_node_pauses_and_resumes():
    with LoadedCluster(node_count=60) as cluster:
        drivers = [gateway.driver for gateway in cluster.gateways.values()]
        for is_paused in (False, True, False):
            for process in cluster.nodes:
                process.resume()
                process.is_paused = is_paused
            cluster.loop.run_for(5)
            assert {driver.can_serve(cluster.keys.model_id) for driver in drivers} == {
                not is_paused
            }


def settle_with_delays(network, *, claim_delay_ms, vote_delay_ms):
    def delay_reply(node, task):
        due_time_ms = network.now_ms + (vote_delay_ms if task.draw else claim_delay_ms)
        tasks.setdefault(due_time_ms, []).append((node, task))
        return []

    tasks = {}
    network.set_behavior(network.nodes, delay_reply)
    request_id = network.submit("text")
    while network.executor.scheduler.requests:
        network.run_for(5)
        for node, task in tasks.pop(network.now_ms, ()):
            [reply] = network.compute_reply(node, task)
            network.send_reply(node.public_key, reply)
    network.assert_certified([network.get_reply(request_id)])


def test_slow_batch_is_not_abandoned_while_replies_arrive(create_network):
    network = create_network()
    settle_with_delays(network, claim_delay_ms=800, vote_delay_ms=1_500)
    assert sum(isinstance(item.entry, Commit) for item in network.list_effects(AppendEntry)) == 1


@pytest.mark.parametrize(("reply_delay_ms", "expected_timeout_ms"), [(5, 3_000), (250, 7_000)])
def test_stall_timeout_follows_the_batch_duration(
    create_network, reply_delay_ms, expected_timeout_ms
):
    network = create_network()
    settle_with_delays(network, claim_delay_ms=reply_delay_ms, vote_delay_ms=reply_delay_ms)
    network.filter_effect = lambda effect: False
    network.submit("text")
    network.run_for(5)
    stall_time_ms = network.now_ms + expected_timeout_ms
    assert not network.executor.is_stalled(now_ms=stall_time_ms - 200)
    assert network.executor.is_stalled(now_ms=stall_time_ms + 200)


def test_idle_gateway_runs_a_request_with_less_time_than_the_last_batch_took(create_network):
    network = create_network()
    settle_with_delays(network, claim_delay_ms=400, vote_delay_ms=400)
    network.behaviors.clear()
    request_id = network.submit("text", deadline_ms=500)
    network.run_until_idle()
    network.assert_certified([network.get_reply(request_id)])


def test_pause_of_the_gateway_does_not_prolong_the_life_of_an_ended_batch(create_network):
    def answer_first_stage_after_a_pause(node, task):
        if task.segment_index:
            return []
        network.now_ms += 20_000
        return network.compute_reply(node, task)

    network = create_network()
    network.set_behavior(network.nodes, answer_first_stage_after_a_pause)
    network.submit("text")
    network.run_for(10)
    network.executor.scheduler.remove_requests(list(network.executor.scheduler.requests))
    network.run_for(11_000)
    assert not any(isinstance(item, Request) for item in list_reachable_objects(network.executor))
