from random import Random

import pytest

from venire.gateway.scheduling.effects import AppendEntry, BatchReport, SendTask
from venire.gateway.scheduling.nodes import NodePool
from venire.protocol.entries import ReportAbsence


@pytest.mark.parametrize(("late_count", "expected_count"), [(20, 80), (40, 100)])
def test_lateness_of_more_nodes_than_can_be_dishonest_is_ignored(late_count, expected_count):
    pool, keys = NodePool(Random(0)), tuple(bytes([index]) for index in range(100))
    pool.set_roster(keys, 0)
    for key in keys:
        pool.set_models(key, [b"model"], 0)
    for key in 2 * keys[:late_count]:
        pool.get_record(key, 0).record_failure(0)
    pool.reset_common_penalties()
    assert sum(pool.get_record(key, 0).is_reliable(b"model") for key in keys) == expected_count


def test_backlog_is_not_spent_on_requests_about_to_expire(create_network):
    network = create_network()
    network.scheduler.set_round_trip(80)
    network.submit("expiring", deadline_ms=1_000)
    for index in range(100):
        network.submit(f"clause {index}", deadline_ms=10_000)
    network.run_for(200)
    texts = network.list_effects(SendTask)[0].task.inputs
    assert texts[0] == b"clause 0"


def test_request_about_to_expire_runs_without_a_backlog(create_network):
    network = create_network()
    network.scheduler.set_round_trip(80)
    network.submit("expiring", deadline_ms=1_000)
    network.run_for(200)
    assert network.list_effects(SendTask)[0].task.inputs == (b"expiring",)


def test_gateway_that_was_cut_off_lets_nodes_reconnect_before_reporting_them(create_network):
    def list_reported_keys():
        entries = [effect.entry for effect in network.list_effects(AppendEntry)]
        reports = [entry for entry in entries if isinstance(entry, ReportAbsence)]
        return {key for report in reports for key in report.public_keys}

    network = create_network()
    keys = {node.join.public_key for node in network.nodes[:5]}
    for key in keys:
        network.scheduler.set_node_models(key, (), now_ms=network.now_ms)
    network.now_ms += 40_000
    network.run_for(20_000)
    assert list_reported_keys() == set()
    network.run_for(10_000)
    assert list_reported_keys() == keys


@pytest.mark.parametrize(
    ("round_trip_ms", "request_count", "expected_sizes"),
    [(0, 15, [15]), (80, 15, [11, 4]), (80, 25, [25])],
)
def test_distant_batch_fits_the_initial_tcp_window_unless_there_is_a_backlog(
    create_network, round_trip_ms, request_count, expected_sizes
):
    network = create_network()
    network.scheduler.set_round_trip(round_trip_ms)
    network.infer_many([str(index) for index in range(request_count)])
    assert [report.request_count for report in network.list_effects(BatchReport)] == expected_sizes


def test_two_lost_claims_and_five_lost_votes_per_segment_cause_no_further_task(create_network):
    def drop_first_recipients(effect):
        if isinstance(effect, SendTask):
            del effect.public_keys[: 5 if effect.task.draw else 2]
        return True

    network = create_network(200)
    network.scheduler.set_round_trip(80)
    network.filter_effect = drop_first_recipients
    network.assert_certified([network.infer("text")])
    assert len(network.list_effects(SendTask)) == 12
