"""Accumulates the reports of settled batches, and keeps a trace of each recent one."""

import time
from bisect import bisect_left
from collections import deque
from itertools import takewhile
from typing import Final

import msgspec

from venire.gateway.executor.effects import STAGE_NAMES, BatchReport
from venire.gateway.monitoring.traces import MAX_TRACE_COUNT, TRACE_WINDOW_S, BatchTrace, TracePage
from venire.protocol.api import BatchCounters, DurationHistogram

_BOUNDS_MS: Final = (
    *(1, 2, 5, 10, 15, 20, 30, 50, 75, 100, 150, 200, 300, 500),
    *(1_000, 2_000, 3_000, 5_000, 10_000),
)


class BatchStatistics:
    def __init__(self) -> None:
        self.counters = BatchCounters()
        self.stage_durations = {
            stage: DurationHistogram(bounds_ms=_BOUNDS_MS, counts=[0] * (len(_BOUNDS_MS) + 1))
            for stage in (*STAGE_NAMES, "total")
        }
        # With the monotonic time of each.
        self._traces = deque[tuple[float, BatchTrace]](maxlen=MAX_TRACE_COUNT)
        self._excluded = b""

    def record_batch(self, report: BatchReport) -> None:
        counters = self.counters
        counters.batches += 1
        counters.commits += report.commit_count
        counters.requests += report.request_count
        counters.segments += len(report.signer_counts)
        counters.asked += sum(report.asked_counts)
        counters.signers += sum(report.signer_counts)
        durations_ms = report.stage_durations_ms
        for stage, duration_ms in (*durations_ms.items(), ("total", sum(durations_ms.values()))):
            histogram = self.stage_durations[stage]
            histogram.counts[bisect_left(_BOUNDS_MS, duration_ms)] += report.request_count
            histogram.sum_ms += duration_ms * report.request_count
        self.add_trace(_build_trace(report, sequence=counters.batches))
        self._excluded = report.excluded

    def add_trace(self, trace: BatchTrace) -> None:
        self._traces.append((time.monotonic(), trace))

    def list_traces(self, window_s: float) -> list[BatchTrace]:
        """Return those of the last `window_s`, newest first. At most MAX_TRACE_COUNT are kept."""
        start_s = time.monotonic() - window_s
        recent = takewhile(lambda item: item[0] > start_s, reversed(self._traces))
        return [trace for _, trace in recent]

    def encode_page(self) -> bytes:
        page = TracePage(traces=self.list_traces(TRACE_WINDOW_S), excluded=self._excluded)
        return msgspec.json.encode(page) + b"\n"


def _build_trace(report: BatchReport, *, sequence: int) -> BatchTrace:
    times_ms = sorted(report.vote_times_ms)
    signer_count, skipped_count = sum(report.signer_counts), sum(report.skipped_counts)
    return BatchTrace(
        sequence=sequence,
        time_ms=int(1000 * time.time()),
        model_id=report.model_id,
        is_background=report.is_background,
        request_count=report.request_count,
        commit_count=report.commit_count,
        stages_ms={stage: round(value, 1) for stage, value in report.stage_durations_ms.items()},
        total_ms=round(sum(report.stage_durations_ms.values()), 1),
        max_queue_ms=round(report.max_queue_ms, 1),
        half_votes_ms=round(times_ms[(len(times_ms) - 1) // 2], 1),
        most_votes_ms=round(times_ms[(9 * len(times_ms) - 1) // 10], 1),
        last_vote=report.last_vote,
        committee_count=len(report.signer_counts),
        signer_count=signer_count,
        skipped_count=skipped_count,
        unused_count=sum(report.asked_counts) - signer_count - skipped_count,
        abandoned_count=report.abandoned_task_count,
        worker_count=report.worker_task_count,
        excluded_count=int.from_bytes(report.excluded).bit_count(),
    )
