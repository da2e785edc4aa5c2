"""Two ledger gateways and two light ones share what they see fail, in the simulator."""

import pytest
from msgspec.structs import replace

from tests.executor.stalls import LoadedCluster, count_certified
from venire.gateway.failure_reports import FailureReport
from venire.protocol.committee import encode_bitmap

NODE_COUNT = 20


@pytest.fixture
def cluster():
    with LoadedCluster(node_count=NODE_COUNT, gateway_count=2, light_gateway_count=2) as cluster:
        yield cluster
        assert cluster.loop.errors == []


def list_detectors(cluster):
    return [
        cluster.gateways[machine.process].driver.executor.detector
        for machine in cluster.list_machines("gateway")
    ]


def list_excluded_counts(cluster):
    bitmaps = [item.encode_excluded(cluster.keys.model_id) for item in list_detectors(cluster)]
    return [int.from_bytes(bitmap).bit_count() for bitmap in bitmaps]


def forge_reports(cluster, members):
    cluster.loop.intercept_messages(
        FailureReport,
        lambda source, _, report: [
            replace(report, members=members) if source.name == "gateway-0" else report
        ],
    )


def test_idle_gateways_divide_the_pings_and_all_exclude_a_paused_node(cluster):
    cluster.nodes[0].is_paused = True
    cluster.loop.run_for(3.5)
    assert list_excluded_counts(cluster) == [1] * 4
    assert set(cluster.list_eligible_counts()) == {NODE_COUNT - 1, NODE_COUNT}
    cluster.nodes[0].resume()
    cluster.loop.run_for(0.5)
    assert list_excluded_counts(cluster) == [0] * 4


def test_report_of_a_light_gateway_is_not_forwarded_and_expires(cluster):
    reporter, detector = cluster.list_machines("gateway")[-1], list_detectors(cluster)[-1]
    public_key = cluster.list_machines("node")[0].node_keys.public_key
    now_s = cluster.loop.now_s + reporter.process.clock_offset_s
    detector.quarantine_node(detector.get_record(public_key), 1000 * now_s)
    cluster.loop.run_for(0.5)
    assert list_excluded_counts(cluster) == [1] * 4
    reporter.process.is_paused = True
    cluster.loop.run_for(2.3)
    assert list_excluded_counts(cluster) == [0, 0, 0, 1]
    assert {item.get_record(public_key).penalty for item in list_detectors(cluster)} == {0}


@pytest.mark.parametrize(
    ("members", "expected_count"),
    [
        (encode_bitmap(range(8)), 8),
        (encode_bitmap(range(9)), 0),
        (encode_bitmap(range(NODE_COUNT, 100_000)), 0),
    ],
    ids=["two_fifths", "more", "unknown_indices"],
)
def test_hostile_reporter_excludes_at_most_two_fifths(cluster, members, expected_count):
    forge_reports(cluster, members)
    cluster.loop.run_for(0.5)
    assert list_excluded_counts(cluster) == [0, *[expected_count] * 3]
    operations = cluster.apply_load(duration_s=1)
    cluster.loop.run_for(1)
    assert count_certified(operations) == len(operations)


def test_reported_members_return_when_the_others_fail(cluster):
    forge_reports(cluster, encode_bitmap(range(8)))
    roster = cluster.archives[cluster.machines["gateway-0"].process].follower.get_epoch().roster
    for machine in cluster.list_machines("node"):
        machine.process.is_paused = machine.node_keys.public_key in roster[8:17]
    operations = cluster.apply_load(duration_s=2)
    cluster.loop.run_for(6)
    assert count_certified(operations) == len(operations)
    assert list_excluded_counts(cluster) == [9] * 4


def test_gateway_that_is_cut_off_from_the_nodes_excludes_nobody_elsewhere(cluster):
    names = [machine.name for machine in cluster.list_machines("node")]
    cluster.loop.block_links([(name, "gateway-0") for name in names])
    cluster.loop.run_for(5)
    assert list_excluded_counts(cluster) == [NODE_COUNT, 0, 0, 0]


def test_suspicions_of_an_overload_end_with_it(cluster):
    with cluster.starve_nodes(task_time_s=0.02):
        operations = cluster.apply_load(duration_s=4, requests_per_second=100)
    cluster.loop.run_for(5)
    assert count_certified(operations) == len(operations)
    assert list_excluded_counts(cluster) == [0] * 4
