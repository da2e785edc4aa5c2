"""Hard cases of `benchmarks.executor` on small pools. The times are virtual, and repeat exactly."""

from dataclasses import replace
from itertools import chain
from statistics import median

import pytest

from benchmarks.executor.cases import CASES, Load
from benchmarks.executor.machines import DedicatedMachine
from benchmarks.executor.network import ModeledNetwork

# Separate machines of unequal speed, whose model costs 400 times what its manifest says.
VOLUNTEERS = replace(CASES["emulated"], node_count=300, gateway_count=1, warm_up_s=3, duration_s=8)


def run_case(case):
    """Return the network, and each load's latencies in order of start, None for a failure."""
    network = ModeledNetwork(case)
    network.clock.run_until(network.end_ms + 10_000)
    return network, {
        label: [end - start if is_certified else None for start, end, is_certified in sorted(items)]
        for label, items in network.clients.results.items()
    }


@pytest.mark.parametrize(
    "strategy", ["withhold", "acknowledge-only", "postpone", "decline", "claim-fastest"]
)
def test_unequal_pool_certifies_a_heavy_model_whose_cost_it_must_learn(strategy):
    load = Load("heavy", 2_000, model="emulated")
    _, results = run_case(replace(VOLUNTEERS, loads=(load,), strategy=strategy))
    assert None not in results["heavy"]
    assert max(results["heavy"]) < 5_000


def test_fastest_nodes_cannot_hold_both_workers_of_a_span():
    case = replace(CASES["peak"], node_count=200, gateway_count=1, warm_up_s=1, duration_s=6)
    _, results = run_case(replace(case, loads=(Load("short", 6_000),), strategy="capture-workers"))
    assert None not in results["short"]
    assert median(results["short"][-200:]) < 100


def test_backlog_of_a_heavy_model_and_short_clauses_of_one_tenant_both_progress():
    loads = (Load("heavy", 9_000, model="heavy"), Load("short", 600, tenant="heavy"))
    network, results = run_case(replace(VOLUNTEERS, loads=loads))
    assert network.counts["asked"] < 45 * network.counts["committees"]
    assert None in results["heavy"] and None not in results["short"]
    assert sum(latency is not None for latency in results["heavy"]) > 400


def test_backlog_of_a_stall_drains_beside_another_tenant():
    case = replace(CASES["stall"], node_count=100, duration_s=24)
    _, results = run_case(case)
    assert None not in results["large"]
    assert max(results["large"][-2_000:]) < 1_000


@pytest.mark.parametrize("strategy", ["mixed", "postpone"])
def test_peak_is_certified_after_a_stall_in_which_a_third_of_the_nodes_crash(strategy):
    case = replace(CASES["mass-failure"], node_count=1_000, duration_s=9, strategy=strategy)
    _, results = run_case(case)
    assert None not in results["interactive"]


def test_overloaded_flow_is_rejected_on_arrival():
    network, _ = run_case(replace(CASES["noisy-tenant"], duration_s=10))
    waits_ms = [
        end - start
        for start, end, is_certified in network.clients.results["noisy"]
        if not is_certified and start > network.start_ms + 3_000
    ]
    assert waits_ms.count(0) > 0.9 * len(waits_ms) > 1_000


def test_overload_is_recognized_before_a_deadline_is_missed():
    load = Load("noisy", 200_000, start_s=0)
    network, _ = run_case(
        replace(CASES["noisy-tenant"], node_count=50, loads=(load,), duration_s=6)
    )
    results = network.clients.results["noisy"]
    late_results = [item for item in results if item[0] > network.start_ms + 4_000]
    waits_ms = [end - start for start, end, is_certified in late_results if not is_certified]
    assert waits_ms.count(0) > len(late_results) / 2


def test_delay_of_the_log_does_not_close_the_window():
    case = replace(CASES["peak"], node_count=100, gateway_count=1, log_delay_ms=900, duration_s=8)
    _, results = run_case(replace(case, loads=(Load("steady", 20_000),)))
    assert None not in results["steady"]


def test_backlog_keeps_most_of_its_rate_and_delays_interactive_requests_little():
    backlog, quiet = CASES["small-pool-beside-interactive"].loads
    backlog = replace(backlog, concurrency=4_000)
    case = replace(CASES["small-pool-backlog"], slowdown=5, warm_up_s=4, duration_s=5)
    counts = []
    for loads in [(backlog,), (backlog, quiet)]:
        network = ModeledNetwork(replace(case, loads=loads))
        network.clock.run_until(network.end_ms)
        results = network.clients.results
        counts.append(sum(end > network.start_ms for _, end, _ in chain(*results.values())))
    assert counts[1] > 0.75 * counts[0]
    assert max(end - start for start, end, _ in results["quiet"] if start > network.start_ms) < 800


def test_interactive_requests_overtake_the_full_batches_of_a_backlog():
    backlog, quiet = CASES["small-pool-beside-interactive"].loads
    loads = replace(backlog, concurrency=4_000), replace(quiet, start_s=0)
    case = replace(CASES["small-pool-backlog"], slowdown=3, warm_up_s=1, duration_s=2)
    network = ModeledNetwork(replace(case, loads=loads))
    network.clock.run_until(network.end_ms)
    latencies_ms = [end - start for start, end, _ in network.clients.results["quiet"]]
    assert len(latencies_ms) > 150 and max(latencies_ms) < 600


def test_batch_that_never_settles_does_not_open_the_window():
    case = replace(CASES["peak"], node_count=30, gateway_count=1, strategy="none", paused_share=0)
    network = ModeledNetwork(replace(case, loads=(Load("steady", 6_000, timeout_ms=2_000),)))
    for node in network.nodes.values():
        node.machine = DedicatedMachine(network.clock, 0.001)
    network.clock.run_until(8_000)
    window = network.gateways[0].executor.scheduler.window
    assert not any(is_certified for *_, is_certified in network.clients.results["steady"])
    assert window.size_ms < window.initial_size_ms


def test_stall_of_the_log_changes_neither_the_window_nor_the_load():
    case = replace(CASES["peak"], node_count=50, gateway_count=1, strategy="none", paused_share=0)
    network = ModeledNetwork(replace(case, loads=(Load("steady", 6_000),), warm_up_s=0, stall_s=3))
    scheduler = network.gateways[0].executor.scheduler
    network.clock.run_until(4_900)
    size_ms, stalled_plans = scheduler.window.size_ms, set(scheduler.plans)
    while stalled_plans.intersection(scheduler.plans):
        network.clock.run_until(network.clock.now_ms + 10)
    assert stalled_plans and scheduler.window.size_ms >= size_ms and scheduler.delays.load < 0.25


def test_batches_of_a_heavy_model_grow_while_the_log_is_the_limit():
    load = Load("heavy", 1_500, model="emulated")
    case = replace(VOLUNTEERS, loads=(load,), strategy="none", commit_ms=220, duration_s=10)
    _, results = run_case(case)
    assert None not in results["heavy"]
    assert max(results["heavy"]) < 5_000
