"""Accumulates the reports of settled batches."""

from bisect import bisect_left
from typing import Final

from venire.gateway.executor.effects import STAGE_NAMES, BatchReport
from venire.protocol.api import BatchCounters, DurationHistogram

_BOUNDS_MS: Final = (1, 2, 5, 10, 15, 20, 30, 50, 75, 100, 150, 200, 300, 500, 1000, 2000, 10_000)


class BatchStatistics:
    def __init__(self) -> None:
        self.counters = BatchCounters()
        self.stage_durations = {
            stage: DurationHistogram(bounds_ms=_BOUNDS_MS, counts=[0] * (len(_BOUNDS_MS) + 1))
            for stage in (*STAGE_NAMES, "total")
        }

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
