"""The limit, the traces and the machines' times in the report."""

from collections import Counter

import pytest
from msgspec.structs import replace

from tests.bench.test_statistics import build_samples
from tests.support.traces import MODEL_ID, build_trace
from venire.cluster.bench import results
from venire.cluster.bench.limit import compute_answer_cost_s
from venire.cluster.bench.rendering import render_report
from venire.cluster.bench.report import build_report
from venire.cluster.bench.results import ExcludedSample, NodeSummary, Outcome, save_result
from venire.cluster.bench.scenarios import Workload
from venire.cluster.bench.tenants import KeySelector
from venire.cluster.bench.tracing import Quantiles, count_excluded_members, summarize_traces

UNITS = results.UnitCosts(
    dot_products_s=20e-6,
    kernel_s=30e-6,
    root_s=1e-6,
    decryption_s_per_byte=1e-9,
    transfer_s_per_byte=2e-9,
    signature_s=256e-6,
    verification_s=256e-5,
    text_size_bytes=300,
    activation_size_bytes=1000,
)
ANSWER_COST_S = (4080 + 408 + 180.2 + 360.4 + 264) * 1e-6


@pytest.mark.parametrize(
    ("span", "expected_us"), [(1, [4080, 408, 180.2, 360.4, 264]), (6, [4080, 238, 10.2, 20.4, 99])]
)
def test_span_saves_everything_but_dot_products(span, expected_us):
    costs_us = [1e6 * value for value in compute_answer_cost_s(UNITS, span).values()]
    assert costs_us == pytest.approx(expected_us)


def save_machine(directory, name, *, steal_s=0, has_costs=True, **fields):
    """The timed phase is the second one, and lasts 4 s on 2 cores."""
    times_s = {"user": 4 - steal_s, "system": 1, "iowait": 1, "idle": 2, "steal": steal_s}
    usage = results.MachineUsage(
        role_cpu_s=[{"bench": 0}] * 3,
        machine_cpu_s=[{}, {}, times_s],
        name=name,
        core_count=2,
        **fields,
    )
    save_result(directory, usage)
    if has_costs:
        save_result(
            directory, results.MachineCosts(name=name, model_id=MODEL_ID, span=1, units=UNITS)
        )


@pytest.fixture
def directory(tmp_path):
    save_result(tmp_path, build_samples([(2, 0.1, Outcome.CERTIFIED)] * 100))
    return tmp_path


def test_limit_sums_the_cores_that_were_not_stolen(directory):
    save_machine(directory, "operator", roles=("gateway",))
    save_machine(directory, "volunteer", steal_s=2, node_count=5)
    report = build_report([directory])
    limit, machines = report.phases[0].limit, report.phases[0].machines
    assert limit.rate == pytest.approx(60 * 3.5 / ANSWER_COST_S)
    assert limit.node_machine_rate == pytest.approx(60 * 1.5 / ANSWER_COST_S)
    assert limit.share_reached == pytest.approx(1500 / limit.rate)
    expected = {"computing": 0.25, "kernel": 0.125, "disk": 0.125, "stolen": 0.25, "idle": 0.25}
    assert machines[1].shares == expected
    assert "EMULATED" not in render_report(report, include_timeline=False)


@pytest.mark.parametrize(
    ("segments_per_s", "expected_rate"), [(2040, 600), (10**9, 60 * 2 / ANSWER_COST_S)]
)
def test_emulated_limit_is_named_and_bounded_by_the_cores(directory, segments_per_s, expected_rate):
    save_machine(directory, "only", emulated_segments_per_s=segments_per_s)
    report = build_report([directory])
    assert report.phases[0].limit.rate == pytest.approx(expected_rate)
    assert "EMULATED" in render_report(report, include_timeline=False)


@pytest.mark.parametrize(
    ("has_costs", "fields", "has_limit"),
    [
        (True, {}, True),
        (False, {}, False),
        (True, {"model_id": b"other"}, False),
        (True, {"committee_count": 1}, False),
    ],
)
def test_limit_needs_the_costs_of_every_machine_and_batch(directory, has_costs, fields, has_limit):
    save_machine(directory, "first")
    save_machine(directory, "second", has_costs=has_costs)
    traces = [build_trace(time_ms=2_000, **fields), build_trace(time_ms=500, model_id=b"warm-up")]
    save_result(directory, results.GatewayTraces(traces=traces, excluded_samples=[]))
    (phase,) = build_report([directory]).phases
    assert (phase.limit is not None) == has_limit
    assert phase.traces["all"].batch_count == 1


def test_slowest_tenth_is_ranked_without_the_queue():
    traces = [build_trace(check=index, queue=1000 - 2 * index) for index in range(1, 101)]
    traces[-4:] = [replace(trace, last_vote="extension", commit_count=2) for trace in traces[-4:]]
    (summary,) = summarize_traces(traces).values()
    assert summary.times_ms["check"] == Quantiles(50, 90, 99)
    assert summary.slowest_tenth.stages_ms["check"] == 95.5
    assert summary.slowest_tenth.last_vote_shares == {"slow_member": 0.6, "extension": 0.4}
    assert summary.means.repeated_commit_share == 0.04
    expected = {"signers": 30, "skipped": 2, "unused": 3, "abandoned": 0, "workers": 2}
    assert summary.means.tasks_per_committee == expected


def test_foreground_is_summarized_apart_only_beside_a_background():
    foreground, background = build_trace(), build_trace(is_background=True)
    assert list(summarize_traces([background])) == ["all"]
    summaries = summarize_traces([foreground, background])
    assert {name: item.batch_count for name, item in summaries.items()} == {
        "all": 2,
        "foreground": 1,
    }


def test_excluded_members_are_split_by_what_they_really_were():
    nodes = [
        NodeSummary(
            name=str(index),
            public_key=bytes([index]),
            strategy=strategy,
            vote_count=0,
            forgeries=set(),
            pauses_s=pauses_s,
        )
        for index, (strategy, pauses_s) in enumerate(
            [("withhold", [(0, 9)]), (None, [(1, 2)]), (None, []), (None, []), (None, [(0, 9)])]
        )
    ]
    indices = {bytes([0]): 0, bytes([1]): 9, bytes([2]): 2, bytes([3]): 3}
    bitmap = (1 << 0 | 1 << 2 | 1 << 9).to_bytes(2, "little")
    samples = [ExcludedSample(1.5, bitmap), ExcludedSample(3, bitmap)]
    assert count_excluded_members(samples, nodes, indices) == {
        "all": 3,
        "dishonest": 1,
        "honest_paused": 0.5,
        "honest_not_paused": 1.5,
    }


def test_tenants_follow_zipfs_law():
    selector = KeySelector([str(rank) for rank in range(1, 1001)])
    counts = Counter(selector.select_key(f"0a1b2c3d-{index}") for index in range(200_000))
    assert len(counts) == 1000
    for rank in (1, 2, 10):
        assert counts[str(rank)] == pytest.approx(200_000 / 7.485 / rank, rel=0.05)


def test_generators_share_the_default_rate_and_the_background():
    part = Workload(scenario="bulk").split_load(4)
    assert (part.build_phases()[-1].rate_per_minute, part.bulk_request_count) == (1500, 2500)
