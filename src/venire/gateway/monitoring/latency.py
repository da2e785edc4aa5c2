"""Derives recent latencies from batch traces, and explains those that are far above normal."""

import time
from bisect import bisect_left
from collections import defaultdict, deque
from collections.abc import Iterable, Sequence
from itertools import accumulate
from operator import add
from statistics import fmean
from typing import Final

from venire.gateway.driver import EntryLog
from venire.gateway.executor.effects import STAGE_NAMES
from venire.gateway.monitoring.overview import Latency
from venire.gateway.monitoring.traces import MAX_TRACE_COUNT, BatchTrace
from venire.protocol.entries import Entry

RECENT_WINDOW_S: Final = 30
# A request is slow above this multiple of the normal p99. Load alone can cause that factor, so
# it must also miss the latency target.
_SLOW_FACTOR: Final = 4
_LATENCY_TARGET_MS: Final = 1_000
# Fewer are what one paused node or one election causes at a low rate.
_MIN_SLOW_BATCH_COUNT: Final = 3
_AWAITED_ROLES: Final = {
    "queue": "capacity, which earlier batches use",
    "execute": "nodes",
    "check": "nodes",
    "verify": "this gateway's verifier processes",
}


class TimedLog:
    """Times the appends, which tell whether a slow round waits for the log or for the signers."""

    def __init__(self, log: EntryLog) -> None:
        self._log = log
        # The end time and the duration of each. A batch has two.
        self._appends_s = deque[tuple[float, float]](maxlen=2 * MAX_TRACE_COUNT)

    async def append_entry(self, entry: Entry, payload: bytes = b"") -> bool:
        start_s = time.monotonic()
        is_confirmed = await self._log.append_entry(entry, payload)
        self._appends_s.append((end_s := time.monotonic(), end_s - start_s))
        return is_confirmed

    def list_recent_durations_ms(self) -> list[float]:
        start_s = time.monotonic() - RECENT_WINDOW_S
        return [1000 * duration_s for end_s, duration_s in self._appends_s if end_s > start_s]


def compute_latency(traces: Sequence[BatchTrace], stage: str = "total") -> Latency:
    """Each request counts once. For the p99, it has queued as long as the oldest of its batch."""
    counts = [trace.request_count for trace in traces]
    times_ms = [trace.total_ms if stage == "total" else trace.stages_ms[stage] for trace in traces]
    p50_ms, p99_ms = _compute_quantiles(times_ms, counts)
    if stage in ("queue", "total"):
        extras_ms = [trace.max_queue_ms - trace.stages_ms["queue"] for trace in traces]
        p99_ms = _compute_quantiles(list(map(add, times_ms, extras_ms)), counts)[1]
    return Latency(mean_ms=round(fmean(times_ms, counts), 1), p50_ms=p50_ms, p99_ms=p99_ms)


def _compute_quantiles(values: Sequence[float], counts: Sequence[int]) -> list[float]:
    """Return the p50 and the p99."""
    order = sorted(range(len(values)), key=values.__getitem__)
    totals = list(accumulate(map(counts.__getitem__, order)))
    ranks = (bisect_left(totals, share * totals[-1]) for share in (0.5, 0.99))
    return [round(values[order[rank]], 1) for rank in ranks]


def group_traces(traces: Iterable[BatchTrace]) -> dict[tuple[bytes, bool], list[BatchTrace]]:
    """The keys are the model ID and `is_background`."""
    groups = defaultdict[tuple[bytes, bool], list[BatchTrace]](list)
    for trace in traces:
        groups[trace.model_id, trace.is_background].append(trace)
    return groups


def compute_slow_threshold_ms(normal_p99_ms: float) -> float:
    return max(_SLOW_FACTOR * normal_p99_ms, _LATENCY_TARGET_MS)


def explain_slow_batches(
    traces: Sequence[BatchTrace], *, normal_p99_ms: float, log: TimedLog
) -> str | None:
    """Name the longest stage and what it waits for, if over 1% of the requests are slow."""
    threshold_ms = compute_slow_threshold_ms(normal_p99_ms)
    slow = [trace for trace in traces if trace.total_ms > threshold_ms]
    slow_count, count = (sum(trace.request_count for trace in group) for group in (slow, traces))
    if len(slow) < _MIN_SLOW_BATCH_COUNT or 100 * slow_count <= count:
        return None
    means_ms = {stage: fmean(trace.stages_ms[stage] for trace in slow) for stage in STAGE_NAMES}
    # If the batches themselves are slow, the queue is a symptom.
    if sum(means_ms.values()) - means_ms["queue"] > _SLOW_FACTOR / 2 * normal_p99_ms:
        del means_ms["queue"]
    stage = max(means_ms, key=means_ms.__getitem__)
    if not (role := _AWAITED_ROLES.get(stage)):
        # Each slow batch has made an append in that stage.
        longest_ms = sorted(log.list_recent_durations_ms())[-len(slow) :]
        is_log_slow = 2 * sum(longest_ms) > len(slow) * means_ms[stage]
        role = "the log members" if is_log_slow else "the signers"
    return f"the stage {stage} takes {means_ms[stage]:,.0f} ms, and waits for {role}"
