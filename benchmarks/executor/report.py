"""Runs one case, and describes its result in a few lines."""

import math
from collections import defaultdict
from statistics import mean

from benchmarks.executor.cases import MODELS
from benchmarks.executor.network import ModeledNetwork
from benchmarks.executor.nodes import compute_answer_cost_ms
from venire.gateway.executor.effects import STAGE_NAMES

_WINDOW_MS = 5_000
_DRAIN_TIMEOUT_MS = 20_000
_MAX_REJECTION_TIME_MS = 200


def _compute_quantile(values, share):
    return sorted(values)[int(share * len(values))] if values else math.nan


def _count_honest_excluded(network):
    """Return how many honest, running members the first gateway excludes as failed."""
    detector, model_id = network.gateways[0].executor.detector, next(iter(network.models))
    return sum(
        not detector.is_in_eligible_set(detector.get_record(key), model_id)
        for key, node in network.nodes.items()
        if not (node.is_dishonest or node.is_killed or node.resume_time_ms > network.clock.now_ms)
    )


def _compute_limit(network, model):
    """Return the answers a minute if the honest, running nodes did only the necessary work."""
    case, cost_ms = network.case, compute_answer_cost_ms(model)
    speed = case.core_count * sum(machine.speed for machine in network.machines)
    if not network.machines:
        nodes = [node for node in network.nodes.values() if not node.is_dishonest]
        speed = (1 - case.paused_share) * sum(node.machine.speed for node in nodes)
    return 60_000 * speed / cost_ms


def _describe_load(network, load):
    start_ms, end_ms = network.start_ms, min(network.end_ms, network.start_ms + 1000 * load.end_s)
    results = network.clients.results[load.label]
    answer_count = sum(
        start_ms <= end < end_ms and is_certified for _, end, is_certified in results
    )
    rate = 60_000 * answer_count / (end_ms - start_ms)
    results = [result for result in results if result[0] >= start_ms]
    windows, failure_times_ms = defaultdict(list), []
    for start, end, is_certified in results:
        index = (start - start_ms) // _WINDOW_MS
        (windows[index] if is_certified else failure_times_ms).append(end - start)
    latencies_ms = [latency for window in windows.values() for latency in window]
    window_text = " ".join(
        f"{_compute_quantile(windows[key], 0.99):.0f}" for key in sorted(windows)
    )
    text = (
        f"  {load.label}: {len(latencies_ms) / max(len(results), 1):.2%} certified, {rate:.0f}/min "
        f"({rate / _compute_limit(network, MODELS[load.model]):.0%} of the limit), "
        f"p50 {_compute_quantile(latencies_ms, 0.5):.0f}, "
        f"p99 {_compute_quantile(latencies_ms, 0.99):.0f} (per 5 s: {window_text})"
    )
    if failure_times_ms:
        late_count = sum(time_ms > _MAX_REJECTION_TIME_MS for time_ms in failure_times_ms)
        text += f", {late_count} of {len(failure_times_ms)} rejections late"
    return text


def run_case(name, case):
    network, excluded_counts = ModeledNetwork(case), []
    clock = network.clock
    clock.run_until(network.start_ms)
    network.counts.clear()
    for time_ms in range(round(network.end_ms), round(network.start_ms), -1000)[::-1]:
        clock.run_until(time_ms)
        excluded_counts.append(_count_honest_excluded(network))
    counts = network.counts.copy()
    while network.clients.count_open_requests() and (
        clock.now_ms < network.end_ms + _DRAIN_TIMEOUT_MS
    ):
        clock.run_until(clock.now_ms + 500)
    batch_count, committee_count = counts["batches"] or math.nan, counts["committees"] or math.nan
    stages = " ".join(f"{stage} {counts[stage] / batch_count:.0f}" for stage in STAGE_NAMES)
    summary = (
        f"{name}: {batch_count / case.duration_s:.0f} batches/s of "
        f"{counts['requests'] / batch_count:.1f}; per committee "
        + ", ".join(
            f"{counts[key] / committee_count:.1f} {key}"
            for key in ("asked", "executions", "signers")
        )
        + f"; {mean(excluded_counts):.0f} honest excluded; {stages}"
    )
    return "\n".join([summary, *(_describe_load(network, load) for load in case.loads)])
