"""The report as text."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from statistics import fmean

from venire.cluster.bench.limit import LimitReport
from venire.cluster.bench.machines import MachineReport
from venire.cluster.bench.report import NodeReport, PhaseReport, Report
from venire.cluster.bench.statistics import Percentiles
from venire.cluster.bench.tracing import BatchMeans, TraceSummary


def render_report(report: Report, *, include_timeline: bool) -> str:
    sections = [
        (f"Phase {phase.name}, {phase.requests.duration_s:g} s", _describe_phase(phase))
        for phase in report.phases
    ]
    sections.append(("Run", _describe_run(report)))
    if include_timeline:
        sections.insert(0, ("Timeline", _describe_timeline(report)))
    return "\n\n".join(
        "\n".join([title, *(f"  {label:<19} {value}" for label, value in rows)])
        for title, rows in sections
    )


def _format_percentiles(values: Percentiles) -> str:
    return (
        f"p50 {values.p50:.1f}, p99 {values.p99:.1f}, "
        f"p99.9 {values.p99_9:.1f}, max {values.max:.1f}"
    )


def _format_mapping(values: Mapping[str, float], number_format: str) -> str:
    return ", ".join(
        f"{name.replace('_', ' ')} {value:{number_format}}" for name, value in values.items()
    )


def _describe_timeline(report: Report) -> Iterator[tuple[str, str]]:
    yield "second", "".join(f"{name:>10}" for name in ("requests", "certified", "p50 ms", "p99 ms"))
    for phase in report.phases:
        for row in phase.timeline:
            latency = row.latency_ms
            values = (row.request_count, row.outcome_counts["certified"], latency.p50, latency.p99)
            yield f"{row.start_s:g}", "".join(f"{value:>10.0f}" for value in values)


def _describe_phase(phase: PhaseReport) -> Iterator[tuple[str, str]]:
    requests = phase.requests
    rates = {"offered": requests.offered_per_minute, "certified": requests.certified_per_minute}
    yield "rate per minute", f"{_format_mapping(rates, ',.0f')} ({requests.certified_share:.4%})"
    yield "outcomes", _format_mapping(requests.outcome_counts, ",")
    yield "latency ms", _format_percentiles(requests.latency_ms)
    slowest = sorted(phase.timeline, key=lambda row: -row.latency_ms.p99)[:4]
    yield (
        "worst 1 s p99 ms",
        ", ".join(f"{row.latency_ms.p99:.0f} at {row.start_s:g} s" for row in slowest),
    )
    window = phase.slowest_window
    yield (
        f"worst {window.duration_s:g} s p99 ms",
        f"{window.latency_ms.p99:.0f} at {window.start_s:g} s",
    )
    if phase.background and phase.background.request_count:
        yield "background", _format_mapping(phase.background.outcome_counts, ",")
        yield "background delay ms", _format_percentiles(phase.background.send_delay_ms)
        yield "goodput per minute", f"{phase.goodput_per_minute:,.0f}"
    yield "generator lag ms", _format_percentiles(requests.generator_lag_ms)
    yield "send delay ms", _format_percentiles(requests.send_delay_ms)
    if phase.limit:
        yield from _describe_limit(phase.limit, phase.goodput_per_minute)
    if batches := phase.batches:
        yield (
            "batches",
            f"{batches.batches_per_second:.1f} per second, size {batches.batch_size:.1f}, "
            f"commits {batches.commits_per_batch:.3f}",
        )
        yield (
            "per segment",
            f"asked {batches.asked_per_segment:.1f}, signers {batches.signers_per_segment:.1f}",
        )
        yield "egress per answer", _format_mapping(batches.delivery_per_answer, ",.2f")
    for name, summary in phase.traces.items():
        yield from _describe_traces("batch" if name == "all" else name, summary)
    if phase.traces and batches and phase.traces["all"].batch_count < 0.95 * batches.batch_count:
        yield "INCOMPLETE TRACES", f"the gateways settled {batches.batch_count:,} batches"
    if phase.excluded_members:
        yield "excluded members", _format_mapping(phase.excluded_members, ",.0f")
    if phase.role_cores:
        yield "CPU ms per answer", _format_mapping(phase.cpu_ms_per_answer, ".2f")
        yield "cores by role", _format_mapping(phase.role_cores, ".2f")
        busy_cores = phase.machine_cores["user"] + phase.machine_cores["system"]
        yield "machine cores", _format_mapping({"busy": busy_cores} | phase.machine_cores, ".2f")
        yield from _describe_machines(phase.machines)


def _describe_limit(limit: LimitReport, goodput_per_minute: float) -> Iterator[tuple[str, str]]:
    text = f"{limit.rate:,.0f}, reached {limit.share_reached:.1%} ({goodput_per_minute:,.0f})"
    if limit.emulated_rate:
        text += f"; EMULATED pool {limit.emulated_rate:,.0f}, real cores {limit.hardware_rate:,.0f}"
    elif limit.node_machine_rate < limit.hardware_rate:
        text += f"; machines with nodes {limit.node_machine_rate:,.0f}"
    yield "limit per minute", f"{text}; usable cores {limit.usable_core_count:.1f}"
    costs_ms = limit.answer_cost_ms | {"total": sum(limit.answer_cost_ms.values())}
    yield "least ms per answer", _format_mapping(costs_ms, ".2f")
    yield "µs per segment", _format_mapping(limit.segment_cost_us, ",.1f")


def _format_columns(values: Iterable[object], cell_format: str = "") -> str:
    return "".join(f"{format(value, cell_format).replace('_', ' '):>11}" for value in values)


def _describe_traces(name: str, summary: TraceSummary) -> Iterator[tuple[str, str]]:
    yield f"{name} ms", _format_columns(summary.times_ms)
    for rank in ("p50", "p90", "p99"):
        values = (getattr(quantiles, rank) for quantiles in summary.times_ms.values())
        yield f"  {rank}", _format_columns(values, ",.0f")
    yield from _describe_means(f"  {summary.batch_count:,} batches", summary.means)
    yield from _describe_means("  slowest tenth", summary.slowest_tenth)


def _describe_means(label: str, means: BatchMeans) -> Iterator[tuple[str, str]]:
    yield label, f"mean ms: {_format_mapping(means.stages_ms, ',.0f')}"
    yield (
        "    last vote",
        f"{_format_mapping(means.last_vote_shares, '.0%')}; "
        f"committed again {means.repeated_commit_share:.0%}",
    )
    tasks = means.tasks_per_committee | {"total": sum(means.tasks_per_committee.values())}
    yield "    per committee", _format_mapping(tasks, ".1f")


def _describe_machines(machines: Sequence[MachineReport]) -> Iterator[tuple[str, str]]:
    """Each group of machines with equal roles has a row of means, followed by its members."""
    groups = defaultdict[tuple[str, ...], list[MachineReport]](list)
    for machine in machines:
        groups[machine.roles + ("node",) * bool(machine.node_count)].append(machine)
    titles = (*machines[0].shares, "µs/segment", "votes/node")
    yield "machines, %", _format_columns(titles) + "  cores of main processes"
    for roles, group in groups.items():
        if len(machines) > 1:
            yield f"  mean of {len(group)}", f"{_format_means(group)}  {', '.join(roles)}"
        for machine in group:
            cores = {role: count for role, count in machine.role_cores.items() if role in roles}
            suffix = f" ({machine.node_count} nodes)" if machine.node_count else ""
            yield (
                f"    {machine.name[:15]}",
                f"{_format_means([machine])}  {_format_mapping(cores, '.2f')}{suffix}",
            )


def _format_means(machines: Sequence[MachineReport]) -> str:
    rows = [
        (
            *(100 * share for share in item.shares.values()),
            item.segment_cost_us or math.nan,
            item.mean_vote_count,
        )
        for item in machines
    ]
    return _format_columns(map(fmean, zip(*rows, strict=True)), ",.0f")


def _describe_nodes(nodes: NodeReport) -> Iterator[tuple[str, str]]:
    if nodes.start_duration_s is not None:
        yield "cluster start", f"{nodes.start_duration_s:.1f} s"
    yield "PSS per node", f"{nodes.mean_pss_mib:.1f} MiB"
    yield (
        "honest node votes",
        f"min {nodes.min_vote_count}, mean {nodes.mean_vote_count:.0f}, "
        f"max {nodes.max_vote_count}, standard deviation {nodes.vote_count_deviation:.1f}",
    )


def _describe_run(report: Report) -> Iterator[tuple[str, str]]:
    for bulk in report.bulk:
        counts_text = f"{bulk.certified_count:,} of {bulk.request_count:,}"
        yield "bulk", f"{counts_text} certified and verified in {bulk.duration_s:.1f} s"
        yield "interactive ms", _format_percentiles(bulk.interactive.latency_ms)
        if bulk.overrun_s:
            yield "bulk overrun", f"{bulk.overrun_s:.1f} s without faults or load; raise --duration"
    if overload := report.overload:
        yield "overload goodput", f"{overload.goodput_ratio:.0%} of the baseline's"
        yield "overload delay", f"{overload.recovery_s:g} s"
    yield "faults", _format_mapping(report.fault_counts, ",") or "none"
    yield "failover attempts", f"{report.retry_count:,}"
    counts = Counter(report.check_counts)
    if report.nodes:
        yield from _describe_nodes(report.nodes)
        by_kind = {kind: counts[f"{kind}_evicted"] for kind in ("honest", "dishonest")}
        yield "evicted", f"{_format_mapping(by_kind, ',')} of {counts['dishonest_nodes']:,}"
        yield (
            "offenders",
            f"{counts['offenders']:,} contradicted a settled quorum, "
            f"{counts['offenders_evicted']:,} of them evicted",
        )
    if report.unevicted_offenders:
        yield "not evicted", ", ".join(report.unevicted_offenders)
    yield "certificate size", f"{report.mean_certificate_size_bytes:,.0f} bytes of JSON"
    names = ("verified_answers", "verified_refusals", "wrong_replies")
    yield "replies", _format_mapping({name: counts[name] for name in names}, ",")
    yield (
        "gateway logs",
        f"compared {counts['exported_logs']}, unavailable {counts['unavailable_logs']}",
    )
    for violation in report.violations:
        yield "VIOLATION", violation
    yield "checks", "FAILED" if report.violations else "passed"
    for reason in report.invalidity_reasons:
        yield "INVALID RUN", reason
