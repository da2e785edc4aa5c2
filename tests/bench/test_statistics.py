import math
from random import Random

import numpy as np
import pytest

from venire.cluster.bench import results
from venire.cluster.bench.rendering import render_report
from venire.cluster.bench.report import build_report
from venire.cluster.bench.results import BenchError, Outcome, save_result
from venire.cluster.bench.scenarios import Workload
from venire.cluster.bench.schedule import Schedule
from venire.cluster.bench.statistics import Percentiles, SampleTable, compute_percentiles
from venire.cluster.bench.texts import derive_text, generate_texts, load_texts
from venire.protocol.limits import MAX_TEXT_SIZE_BYTES


def build_schedule(scenario="steady", *, rate=60, start_time_s=0):
    workload = Workload(scenario=scenario, rates_per_minute=(rate,), duration_s=4, warm_up_s=1)
    return Schedule(start_time_s=start_time_s, phases=workload.build_phases())


def build_samples(rows, schedule=None):
    offsets_s, latencies_s, outcomes = map(list, zip(*rows, strict=True))
    return results.Samples(
        schedule=schedule or build_schedule(),
        offsets_s=offsets_s,
        lags_s=[0.001] * len(rows),
        latencies_s=latencies_s,
        outcomes=bytes(outcomes),
        retry_count=0,
    )


def test_percentiles_use_the_nearest_rank():
    assert compute_percentiles(range(2000, 0, -1)) == Percentiles(1000, 1980, 1998, 2000)
    assert compute_percentiles([3, 1, 2]) == Percentiles(2, 3, 3, 3)


@pytest.mark.parametrize("outcome", sorted(set(Outcome) - {Outcome.CERTIFIED}))
def test_a_fast_failure_has_infinite_latency(outcome):
    rows = [(1.5, 0.1, Outcome.CERTIFIED)] * 98 + [(1.5, 0.001, outcome)] * 2
    window = SampleTable([build_samples(rows)]).summarize_window(1, 3)
    assert window.latency_ms == Percentiles(100, math.inf, math.inf, math.inf)
    assert window.certified_share == 0.98
    assert (window.offered_per_minute, window.certified_per_minute) == (3000, 2940)


def test_goodput_counts_answers_when_they_arrive():
    table = SampleTable([build_samples([(1.5, 2.0, Outcome.CERTIFIED)])])
    assert list(map(table.count_answers, table.build_timeline(1, 4))) == [0, 0, 1]


def test_merged_arrivals_are_poisson():
    schedule = build_schedule(rate=240_000)
    shares = [schedule.generate_arrivals(Random(seed), rate_share=0.25) for seed in range(4)]
    gaps_s = np.diff(np.sort(np.concatenate(shares)))
    assert (gaps_s.mean(), gaps_s.std()) == pytest.approx((1 / 4000, 1 / 4000), rel=0.03)


def test_texts_are_distinct_and_have_the_lengths_of_real_clauses():
    texts = generate_texts()
    assert np.percentile(list(map(len, texts)), [50, 90]) == pytest.approx([267, 633], rel=0.05)
    assert len({derive_text(texts[:3], f"id-{index}") for index in range(1000)}) == 1000
    assert len(derive_text(["é" * 32_768], "id").encode()) == MAX_TEXT_SIZE_BYTES - 1


def test_texts_file_may_have_a_bom_and_crlf(tmp_path):
    path = tmp_path / "texts.jsonl"
    path.write_bytes(b'\xef\xbb\xbf{"text": "a"}\r\n\r\n{"text": "b", "label": "c"}\r\n')
    assert load_texts(path) == ["a", "b"]


def test_report_merges_machines_and_excludes_the_warm_up(tmp_path):
    directories = [tmp_path / "first", tmp_path / "second"]
    for directory, latency_s in zip(directories, (0.1, 0.3), strict=True):
        rows = [(0.5, 9.0, Outcome.TIMEOUT), (4.5, latency_s, Outcome.CERTIFIED)]
        save_result(directory, build_samples(rows))
        usage = results.MachineUsage(
            role_cpu_s=[{"node": time_s, "bench": time_s / 2} for time_s in (5, 7, 9)],
            machine_cpu_s=[{"idle": time_s} for time_s in (0, 1, 5)],
        )
        save_result(directory, usage)
    check = results.CheckResult(counts={"verified_answers": 1}, violations=[], unevicted_names=[])
    save_result(directories[0], check)
    assert build_report(directories).violations == ["only 1 of 2 replies have been checked"]

    save_result(directories[1], check)
    report = build_report(directories)
    (phase,) = report.phases
    assert report.violations == []
    assert phase.requests.latency_ms == Percentiles(100, 300, 300, 300)
    assert [row.request_count for row in phase.timeline] == [0, 0, 0, 2]
    assert phase.cpu_ms_per_answer == {"node": 2000, "bench": 1000, "network": 2000, "operator": 0}
    assert phase.machine_cores == {"idle": 2}


def test_report_rejects_results_of_different_runs(tmp_path):
    for start_time_s in (0, 100):
        schedule = build_schedule(start_time_s=start_time_s)
        save_result(tmp_path, build_samples([(2, 0.1, Outcome.CERTIFIED)], schedule))
    with pytest.raises(BenchError, match="different start times"):
        build_report([tmp_path])


@pytest.mark.parametrize(
    ("failure_offset_s", "expected_recovery_s"), [(8.5, 0), (10.5, 2), (12.5, math.inf)]
)
def test_overload_recovery_ends_after_the_last_failure(
    tmp_path, failure_offset_s, expected_recovery_s
):
    rows = [(second + 0.1, 0.1, Outcome.CERTIFIED) for second in range(13) if second != 6]
    rows.append((failure_offset_s, 0.0, Outcome.REJECTED))
    save_result(tmp_path, build_samples(rows, build_schedule("overload")))
    overload = build_report([tmp_path]).overload
    assert (overload.goodput_ratio, overload.recovery_s) == (0.75, expected_recovery_s)


@pytest.mark.parametrize("is_background", [False, True])
@pytest.mark.parametrize(
    ("offset_s", "loop_lag_s", "lag_s", "expected_reason"),
    [
        (2, 0.04, 0.9, None),
        (0.5, 5, 5, None),
        (2, 0.06, 0.06, "the generator's lag has a p99 of 60 ms"),
        (2, 0.001, 1.2, "the wait for a connection has a p99 of 1200 ms"),
    ],
)
def test_run_is_invalid_if_a_timed_phase_lags(
    tmp_path, is_background, offset_s, loop_lag_s, lag_s, expected_reason
):
    save_result(tmp_path, build_samples([(2, 0.1, Outcome.REJECTED)]))
    samples = build_samples([(offset_s, 6, Outcome.REJECTED)])
    samples.loop_lags_s, samples.lags_s = [loop_lag_s], [lag_s]
    samples.is_background = is_background
    save_result(tmp_path, samples)
    report = build_report([tmp_path])
    assert len(report.invalidity_reasons) == bool(expected_reason)
    last_line = render_report(report, include_timeline=False).splitlines()[-1]
    assert ("INVALID RUN" in last_line) == bool(expected_reason)
    assert (expected_reason or "passed") in last_line
