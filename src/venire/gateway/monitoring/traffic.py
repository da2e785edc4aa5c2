"""Keeps the history of request rates and latency, by sampling cumulative counters."""

import asyncio
import math
import time
from collections import deque
from collections.abc import Iterable, Sequence
from operator import sub
from pathlib import Path
from statistics import median
from typing import Final, NamedTuple

import msgspec
from msgspec.structs import replace

from venire.gateway.monitoring.batches import BatchStatistics
from venire.gateway.monitoring.history_file import HistoryFile
from venire.gateway.monitoring.latency import (
    compute_latency,
    compute_slow_threshold_ms,
    group_traces,
)
from venire.gateway.monitoring.overview import (
    HISTORY_SAMPLE_COUNT,
    SAMPLE_INTERVAL_S,
    Traffic,
)
from venire.gateway.monitoring.response_counts import ResponseCounts
from venire.gateway.source.rounds import RemoteStore
from venire.protocol.encoding import format_key

MAX_WINDOW_S: Final = 60
# The fewest samples whose median ignores an outlier.
_MIN_NORMAL_SAMPLE_COUNT: Final = 3


class _Snapshot(NamedTuple):
    time_s: float
    outcome_counts: tuple[int, int] | None
    rejection_counts: dict[int, int]
    is_restored: bool = False  # From before a restart, so only `outcome_counts` was measured.


class TrafficHistory:
    def __init__(
        self,
        store: RemoteStore,
        statistics: BatchStatistics,
        response_counts: ResponseCounts,
        data_directory: Path,
    ) -> None:
        self._store = store
        self._statistics = statistics
        self._response_counts = response_counts
        self._file = HistoryFile(data_directory)
        self._snapshots = deque[_Snapshot](maxlen=MAX_WINDOW_S // SAMPLE_INTERVAL_S + 1)
        self._encoded_samples = deque[bytes](maxlen=HISTORY_SAMPLE_COUNT)
        self._normal_p99s_ms = deque[dict[str, float]](maxlen=HISTORY_SAMPLE_COUNT)
        start = self._take_snapshot()
        for sample in self._file.read_samples():
            age_s = time.time() - sample.time_ms / 1000
            if 0 <= age_s < HISTORY_SAMPLE_COUNT * SAMPLE_INTERVAL_S:
                self._add_sample(sample)
                # Only the network's totals continue across a restart.
                self._snapshots.append(
                    start._replace(
                        time_s=start.time_s - age_s,
                        outcome_counts=sample.outcome_counts,
                        is_restored=True,
                    )
                )
        self._snapshots.append(start)

    async def run(self) -> None:
        while True:
            await asyncio.sleep(SAMPLE_INTERVAL_S)
            self.record_sample()
            await asyncio.to_thread(self._file.store_last_sample, list(self._encoded_samples))

    def record_sample(self) -> None:
        previous, latest = self._snapshots[-1], self._take_snapshot()
        self._snapshots.append(latest)
        sample = self._add_latencies(_compute_traffic([previous, latest]), ["total"])
        p99s_ms, traces = {}, self._statistics.list_traces(sample.duration_ms / 1000)
        for (model_id, is_background), group in group_traces(traces).items():
            p99_ms, normal_ms = compute_latency(group).p99_ms, self.compute_normal_p99_ms(model_id)
            threshold_ms = compute_slow_threshold_ms(normal_ms or math.inf)
            if p99_ms and p99_ms <= threshold_ms and not is_background:
                p99s_ms[format_key(model_id)] = p99_ms
        self._add_sample(replace(sample, normal_p99s_ms=p99s_ms))

    def compute_normal_p99_ms(self, model_id: bytes) -> float | None:
        """Slow samples are omitted, so a slowdown becomes normal only after a whole hour."""
        key = format_key(model_id)
        p99s_ms = [sample[key] for sample in self._normal_p99s_ms if key in sample]
        return median(p99s_ms) if len(p99s_ms) >= _MIN_NORMAL_SAMPLE_COUNT else None

    def check_catch_up(self) -> None:
        """End an interval of catch-up at once, so that the outcomes after it are all counted."""
        if self._snapshots[-1].outcome_counts is None and self._store.get_outcome_counts():
            self.record_sample()

    def encode_samples(self) -> bytes:
        return b"[%s]\n" % b",".join(self._encoded_samples)

    def compute_recent_traffic(self, window_s: int, stages: Iterable[str] = ()) -> Traffic:
        """The window ends now and starts at a sample, so it can be one interval longer."""
        latest = self._take_snapshot()
        start_s = latest.time_s - window_s - SAMPLE_INTERVAL_S
        snapshots = [item for item in (*self._snapshots, latest) if item.time_s > start_s]
        return self._add_latencies(_compute_traffic(snapshots), stages)

    def _add_sample(self, sample: Traffic) -> None:
        self._encoded_samples.append(msgspec.json.encode(sample))
        self._normal_p99s_ms.append(sample.normal_p99s_ms)

    def _add_latencies(self, traffic: Traffic, stages: Iterable[str]) -> Traffic:
        traces = self._statistics.list_traces(traffic.duration_ms / 1000)
        latencies = {stage: compute_latency(traces, stage) for stage in stages if traces}
        return replace(traffic, latencies=latencies)

    def _take_snapshot(self) -> _Snapshot:
        return _Snapshot(
            time.monotonic(),
            self._store.get_outcome_counts(),
            self._response_counts.get_rejection_totals(),
        )


def _compute_traffic(snapshots: Sequence[_Snapshot]) -> Traffic:
    first, last = next(item for item in snapshots if not item.is_restored), snapshots[-1]
    duration_s = last.time_s - first.time_s
    # Between two readings of a current ledger, every new outcome belongs to that time.
    readings = [(item.time_s, *item.outcome_counts) for item in snapshots if item.outcome_counts]
    certified = refused = outcome_duration_ms = None
    if len(readings) > 1 and last.outcome_counts:
        elapsed_s, *increases = map(sub, readings[-1], readings[0])
        certified, refused = (_compute_rate(increase, elapsed_s) for increase in increases)
        outcome_duration_ms = int(elapsed_s * 1000)
    overloaded, unavailable = (
        _compute_rate(last.rejection_counts[status] - first.rejection_counts[status], duration_s)
        for status in (429, 503)
    )
    return Traffic(
        time_ms=int(time.time() * 1000),
        duration_ms=int(duration_s * 1000),
        certified=certified,
        refused=refused,
        outcome_duration_ms=outcome_duration_ms,
        outcome_counts=last.outcome_counts,
        overloaded=overloaded,
        unavailable=unavailable,
        latencies={},
    )


def _compute_rate(increase: int, duration_s: float) -> int:
    """Round up, so that one request shows. A count can fall when a light gateway changes source."""
    return math.ceil(60 * max(increase, 0) / max(duration_s, 1))
