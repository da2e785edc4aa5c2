"""Merges the results directories of one run into its report."""

import math
import operator
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import partial
from pathlib import Path
from statistics import fmean, pstdev
from typing import TypeVar

from msgspec import Struct

from venire.cluster.bench import results
from venire.cluster.bench.counters import STAGE_PREFIX, sum_phase_counters
from venire.cluster.bench.limit import LimitReport, build_limit_report
from venire.cluster.bench.machines import MachineReport, build_machine_report, compute_cores
from venire.cluster.bench.results import BenchError, iterate_results
from venire.cluster.bench.scenarios import OVERLOAD_PHASE_NAMES
from venire.cluster.bench.schedule import Schedule
from venire.cluster.bench.statistics import SampleTable, WindowStatistics
from venire.cluster.bench.tracing import TraceSummary, count_excluded_members, summarize_traces
from venire.cluster.bench.usage import BENCH_ROLE

Number = TypeVar("Number", int, float)


class BatchStatistics(Struct, kw_only=True):
    """Means over the gateways that ran for the whole phase."""

    batch_count: int
    batches_per_second: float
    batch_size: float
    commits_per_batch: float
    asked_per_segment: float
    signers_per_segment: float
    # What gateways sent to nodes. Bytes exclude the headers of TLS and TCP.
    delivery_per_answer: dict[str, float]
    stage_latency_ms: dict[str, float]


class PhaseReport(Struct, kw_only=True):
    name: str
    requests: WindowStatistics
    timeline: list[WindowStatistics]
    slowest_window: WindowStatistics
    background: WindowStatistics | None
    # All certified answers that arrived in the phase.
    goodput_per_minute: float
    batches: BatchStatistics | None
    # By role. "network" is the sum without the benchmark, and "operator" also without nodes.
    cpu_ms_per_answer: dict[str, float]
    role_cores: dict[str, float]
    machine_cores: dict[str, float]
    machines: list[MachineReport]
    # None unless every machine has measured the model and the span of every batch.
    limit: LimitReport | None
    traces: dict[str, TraceSummary]
    # Means over samples of the gateways' commits.
    excluded_members: dict[str, float]


class BulkReport(Struct, kw_only=True):
    request_count: int
    certified_count: int
    duration_s: float
    # The open-loop requests that were scheduled while the submission ran.
    interactive: WindowStatistics
    # How long it ran after the faults and the open-loop load had ended.
    overrun_s: float


class OverloadReport(Struct, kw_only=True):
    # The answers that arrived during the overload, over those in the equally long baseline.
    goodput_ratio: float
    recovery_s: float


class NodeReport(Struct, kw_only=True):
    start_duration_s: float | None
    mean_pss_mib: float
    # Over the honest nodes that ran throughout, including the warm-up.
    min_vote_count: int
    mean_vote_count: float
    max_vote_count: int
    vote_count_deviation: float


class Report(Struct, kw_only=True):
    version: int = 1
    phases: list[PhaseReport]
    bulk: list[BulkReport]
    overload: OverloadReport | None
    retry_count: int
    nodes: NodeReport | None
    fault_counts: dict[str, int]
    mean_certificate_size_bytes: float
    check_counts: dict[str, int]
    unevicted_offenders: list[str]
    violations: list[str]
    # Why the rates and latencies do not measure the scheduled load.
    invalidity_reasons: list[str]


def build_report(directories: Sequence[Path]) -> Report:
    all_samples = list(iterate_results(directories, results.Samples))
    samples = [part for part in all_samples if not part.is_background]
    background = [part for part in all_samples if part.is_background]
    if not samples:
        raise BenchError("the directories hold no samples of a load generator")
    if (
        len({(part.schedule.start_time_s, *part.schedule.list_boundaries()) for part in samples})
        > 1
    ):
        raise BenchError("the directories hold runs with different start times or durations")
    table = SampleTable(samples)
    submissions = list(iterate_results(directories, results.BulkResult))
    checks = list(iterate_results(directories, results.CheckResult))
    activities = list(iterate_results(directories, results.NodeActivity))
    phases = _build_phase_reports(
        directories,
        samples[0].schedule,
        table,
        SampleTable(background) if background else None,
        submissions,
        partial(
            count_excluded_members,
            nodes=[node for activity in activities for node in activity.nodes],
            indices={key: index for check in checks for key, index in check.invite_indices.items()},
        ),
    )
    check_counts = Counter(_sum_by_key(check.counts for check in checks))
    violations = [violation for check in checks for violation in check.violations]
    reply_count = sum(submission.request_count for submission in submissions) + sum(
        part.outcomes.count(outcome)
        for part in all_samples
        for outcome in (results.Outcome.CERTIFIED, results.Outcome.REFUSED)
    )
    checked_count = sum(
        check_counts[name] for name in ("verified_answers", "verified_refusals", "wrong_replies")
    )
    if checked_count < reply_count:
        violations.append(f"only {checked_count} of {reply_count} replies have been checked")
    certificate_bytes = check_counts.pop("certificate_bytes", 0)
    faults = iterate_results(directories, results.FaultCounts)
    bursts = [part for part in background if _is_burst(part) and part.offsets_s]
    return Report(
        phases=phases,
        bulk=[
            BulkReport(
                request_count=bulk.request_count,
                certified_count=bulk.certified_count,
                duration_s=bulk.duration_s,
                interactive=table.summarize_window(bulk.start_s, bulk.start_s + bulk.duration_s),
                overrun_s=max(bulk.start_s + bulk.duration_s - samples[0].schedule.duration_s, 0),
            )
            for bulk in submissions + ([_summarize_burst(bursts)] if bursts else [])
        ],
        overload=_build_overload_report(phases, table),
        retry_count=sum(part.retry_count for part in samples),
        nodes=_build_node_report(activities),
        fault_counts=_sum_by_key(part.counts for part in faults),
        mean_certificate_size_bytes=certificate_bytes / max(check_counts["verified_answers"], 1),
        check_counts=dict(check_counts),
        unevicted_offenders=[name for check in checks for name in check.unevicted_names],
        violations=violations,
        invalidity_reasons=_list_invalidity_reasons(all_samples),
    )


def _is_burst(part: results.Samples) -> bool:
    return part.schedule.phases[-1].name == "burst" and part.is_background


def _summarize_burst(parts: Sequence[results.Samples]) -> results.BulkResult:
    start_s = min(part.offsets_s[0] for part in parts)
    end_s = max(max(map(operator.add, part.offsets_s, part.latencies_s)) for part in parts)
    return results.BulkResult(
        request_count=sum(len(part.outcomes) for part in parts),
        certified_count=sum(part.outcomes.count(results.Outcome.CERTIFIED) for part in parts),
        start_s=start_s,
        duration_s=end_s - start_s,
    )


def _list_invalidity_reasons(samples: Sequence[results.Samples]) -> list[str]:
    """A burst is exempt, because opening its connections is part of the time that it measures."""
    reasons = []
    for label, is_background in (("timed", False), ("background", True)):
        parts = [part for part in samples if part.is_background == is_background]
        if not parts or _is_burst(parts[0]):
            continue
        table = SampleTable(parts)
        for phase, start_s, end_s in parts[0].schedule.iterate_phases():
            if phase.is_timed and (reason := table.describe_lag(start_s, end_s)):
                reasons.append(f"{label} load of phase {phase.name}: {reason}")
    return reasons


def _sum_by_key(mappings: Iterable[Mapping[str, Number]]) -> dict[str, Number]:
    totals: dict[str, Number] = {}
    for mapping in mappings:
        for key, value in mapping.items():
            totals[key] = totals.get(key, 0) + value
    return totals


def _compute_cores(
    series: Iterable[list[dict[str, float]]], phase_index: int, duration_s: float
) -> dict[str, float]:
    """Return the mean cores used in one phase, from each machine's cumulative CPU times."""
    return _sum_by_key(compute_cores(snapshots, phase_index, duration_s) for snapshots in series)


def _build_phase_reports(
    directories: Sequence[Path],
    schedule: Schedule,
    table: SampleTable,
    background: SampleTable | None,
    submissions: Sequence[results.BulkResult],
    count_excluded: Callable[[list[results.ExcludedSample]], dict[str, float]],
) -> list[PhaseReport]:
    usages = sorted(
        iterate_results(directories, results.MachineUsage), key=lambda usage: usage.name
    )
    costs = {item.name: item for item in iterate_results(directories, results.MachineCosts)}
    # Every load machine records the same gateways.
    counters = next(iterate_results(directories, results.GatewayCounters), None)
    no_traces = results.GatewayTraces(traces=[], excluded_samples=[])
    recorded = next(iterate_results(directories, results.GatewayTraces), no_traces)
    if any(len(usage.role_cpu_s) != len(schedule.phases) + 1 for usage in usages):
        raise BenchError("the faults and the load ran with different numbers of phases")
    reports = []
    for index, (phase, start_s, end_s) in enumerate(schedule.iterate_phases()):
        if not phase.is_timed:
            continue
        requests = table.summarize_window(start_s, end_s)
        answer_count = table.count_answers(requests) + sum(
            bulk.certified_count * min((end_s - bulk.start_s) / bulk.duration_s, 1)
            for bulk in submissions
        )
        answer_count += background.count_answers(requests) if background else 0
        cores = _compute_cores((usage.role_cpu_s for usage in usages), index, phase.duration_s)
        if cores:
            cores["network"] = sum(cores.values()) - cores[BENCH_ROLE]
            cores["operator"] = cores["network"] - cores.get("node", 0)
        totals = sum_phase_counters(counters, index) if counters else {}
        machines = [
            build_machine_report(usage, costs.get(usage.name), index, phase.duration_s)
            for usage in usages
        ]
        goodput_per_minute = 60 * answer_count / phase.duration_s
        traces = [
            trace
            for trace in recorded.traces
            if start_s <= trace.time_ms / 1000 - schedule.start_time_s < end_s
        ]
        report = PhaseReport(
            name=phase.name,
            requests=requests,
            timeline=table.build_timeline(start_s, end_s),
            slowest_window=table.find_slowest_window(start_s, end_s),
            background=background.summarize_window(start_s, end_s) if background else None,
            goodput_per_minute=goodput_per_minute,
            batches=_build_batch_statistics(totals, phase.duration_s) if totals else None,
            cpu_ms_per_answer={
                role: 1000 * core_count * phase.duration_s / max(answer_count, 1)
                for role, core_count in cores.items()
            },
            role_cores=cores,
            machine_cores=_compute_cores(
                (usage.machine_cpu_s for usage in usages), index, phase.duration_s
            ),
            machines=machines,
            limit=build_limit_report(machines, costs, traces, goodput_per_minute),
            traces=summarize_traces(traces),
            excluded_members=count_excluded(
                [item for item in recorded.excluded_samples if start_s <= item.offset_s < end_s]
            ),
        )
        reports.append(report)
    return reports


def _build_batch_statistics(totals: Mapping[str, float], duration_s: float) -> BatchStatistics:
    return BatchStatistics(
        batch_count=int(totals["batches"]),
        batches_per_second=totals["batches"] / duration_s,
        batch_size=totals["requests"] / totals["batches"],
        commits_per_batch=totals["commits"] / totals["batches"],
        asked_per_segment=totals["asked"] / totals["segments"],
        signers_per_segment=totals["signers"] / totals["segments"],
        delivery_per_answer={
            name: totals.get(name, 0) / totals["requests"]
            for name in (
                "sent_bytes",
                "direct_tasks",
                "cached_tasks",
                "cache_misses",
                "fallback_tasks",
            )
        },
        stage_latency_ms={
            name.removeprefix(STAGE_PREFIX): total_ms / totals["requests"]
            for name, total_ms in totals.items()
            if name.startswith(STAGE_PREFIX)
        },
    )


def _build_overload_report(phases: list[PhaseReport], table: SampleTable) -> OverloadReport | None:
    if tuple(phase.name for phase in phases) != OVERLOAD_PHASE_NAMES:
        return None
    baseline, overload, recovery = phases[0], phases[1], phases[2].requests
    return OverloadReport(
        goodput_ratio=overload.goodput_per_minute / (baseline.goodput_per_minute or math.inf),
        recovery_s=table.measure_recovery_s(
            recovery.start_s, recovery.start_s + recovery.duration_s
        ),
    )


def _build_node_report(activities: Sequence[results.NodeActivity]) -> NodeReport | None:
    if not any(activity.nodes for activity in activities):
        return None
    vote_counts = [count for item in activities for count in item.list_honest_vote_counts()] or [0]
    pss_sizes_bytes = [size for activity in activities for size in activity.pss_sizes_bytes] or [0]
    return NodeReport(
        start_duration_s=activities[0].start_duration_s,
        mean_pss_mib=fmean(pss_sizes_bytes) / 2**20,
        min_vote_count=min(vote_counts),
        mean_vote_count=fmean(vote_counts),
        max_vote_count=max(vote_counts),
        vote_count_deviation=pstdev(vote_counts),
    )
