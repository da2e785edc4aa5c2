"""Collects the gateways' batch traces during a run, and summarizes those of a phase."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from statistics import fmean
from threading import Event
from typing import Final

import numpy as np
from msgspec import Struct

from venire.client.config import ClientConfig
from venire.client.endpoint import Endpoint, create_session
from venire.client.errors import GatewayError
from venire.cluster.bench.results import ExcludedSample, GatewayTraces, NodeSummary
from venire.cluster.bench.schedule import Schedule
from venire.gateway.executor.effects import STAGE_NAMES
from venire.gateway.monitoring.traces import TRACE_WINDOW_S, BatchTrace, TracePage

# A trace is lost only if two polls in a row fail.
_POLL_INTERVAL_S: Final = TRACE_WINDOW_S / 4
# A frontend may serve a page that is half a second old.
_LAST_POLL_DELAY_S: Final = 0.6


class Quantiles(Struct, frozen=True):
    p50: float
    p90: float
    p99: float


class BatchMeans(Struct, kw_only=True):
    stages_ms: dict[str, float]
    last_vote_shares: dict[str, float]
    repeated_commit_share: float
    tasks_per_committee: dict[str, float]


class TraceSummary(Struct, kw_only=True):
    """Each batch has the same weight, whatever its size."""

    batch_count: int
    # By stage, with "half_votes" and "90%_votes" from the start of "check", and with "total".
    times_ms: dict[str, Quantiles]
    means: BatchMeans
    slowest_tenth: BatchMeans  # By the time after the queue.


def record_traces(client: ClientConfig, schedule: Schedule, stop: Event) -> GatewayTraces:
    traces: dict[tuple[str, int, int], BatchTrace] = {}
    samples: dict[tuple[str, int], ExcludedSample] = {}
    end_s = schedule.duration_s + _LAST_POLL_DELAY_S

    async def poll_gateway(endpoint: Endpoint) -> None:
        while not stop.is_set() and (remaining_s := schedule.measure_delay(end_s)):
            await asyncio.sleep(min(remaining_s, _POLL_INTERVAL_S))
            with suppress(GatewayError):
                page = await endpoint.fetch_value("/v1/batches", TracePage)
                # A restarted gateway repeats its sequence numbers.
                traces.update({(endpoint.url, t.sequence, t.time_ms): t for t in page.traces})
                for newest in page.traces[:1]:
                    age_ms = (
                        newest.total_ms - newest.stages_ms["queue"] - newest.stages_ms["execute"]
                    )
                    offset_s = (newest.time_ms - age_ms) / 1000 - schedule.start_time_s
                    samples[endpoint.url, newest.time_ms] = ExcludedSample(offset_s, page.excluded)

    async def poll_gateways() -> None:
        async with create_session(
            ca_path=client.ca_path, read_timeout_s=_POLL_INTERVAL_S
        ) as session:
            await asyncio.gather(
                *(poll_gateway(Endpoint(session, url)) for url in client.gateway_urls)
            )

    asyncio.run(poll_gateways())
    return GatewayTraces(traces=list(traces.values()), excluded_samples=list(samples.values()))


def summarize_traces(traces: Sequence[BatchTrace]) -> dict[str, TraceSummary]:
    """Summarize "all" of `traces`, and the "foreground" ones too if there are others."""
    groups = {"all": traces, "foreground": [trace for trace in traces if not trace.is_background]}
    if len(groups["foreground"]) == len(traces):
        del groups["foreground"]
    return {name: _summarize_group(group) for name, group in groups.items() if group}


def _summarize_group(traces: Sequence[BatchTrace]) -> TraceSummary:
    columns = defaultdict[str, list[float]](list)
    for trace in traces:
        for stage in STAGE_NAMES:
            if stage == "check":
                columns["half_votes"].append(trace.half_votes_ms)
                columns["90%_votes"].append(trace.most_votes_ms)
            columns[stage].append(trace.stages_ms[stage])
        columns["total"].append(trace.total_ms)
    ordered = sorted(traces, key=lambda trace: trace.total_ms - trace.stages_ms["queue"])
    return TraceSummary(
        batch_count=len(traces),
        times_ms={
            name: Quantiles(*np.percentile(values, [50, 90, 99], method="inverted_cdf").tolist())
            for name, values in columns.items()
        },
        means=_compute_means(traces),
        slowest_tenth=_compute_means(ordered[9 * len(ordered) // 10 :]),
    )


def _compute_means(traces: Sequence[BatchTrace]) -> BatchMeans:
    committee_count = sum(trace.committee_count for trace in traces)
    task_counts = Counter[str]()
    for trace in traces:
        task_counts.update(
            signers=trace.signer_count,
            skipped=trace.skipped_count,
            unused=trace.unused_count,
            abandoned=trace.abandoned_count,
            workers=trace.worker_count,
        )
    return BatchMeans(
        stages_ms={name: fmean(trace.stages_ms[name] for trace in traces) for name in STAGE_NAMES},
        last_vote_shares={
            cause: count / len(traces)
            for cause, count in Counter(trace.last_vote for trace in traces).most_common()
        },
        repeated_commit_share=fmean(trace.commit_count > 1 for trace in traces),
        tasks_per_committee={name: count / committee_count for name, count in task_counts.items()},
    )


def count_excluded_members(
    samples: Sequence[ExcludedSample], nodes: Iterable[NodeSummary], indices: Mapping[bytes, int]
) -> dict[str, float]:
    """Return the means over `samples`. `indices` has each node's invite index by its public key.

    A node that replaces another at an index is of the same kind.
    """
    honest_bits = dishonest_bits = 0
    pauses = []
    for node in nodes:
        bit = 1 << indices[node.public_key] if node.public_key in indices else 0
        if node.strategy:
            dishonest_bits |= bit
        else:
            honest_bits |= bit
            pauses += [(start_s, end_s, bit) for start_s, end_s in node.pauses_s]
    counts = Counter[str]()
    for offset_s, excluded in samples:
        bits = int.from_bytes(excluded, "little")
        paused_bits = sum({bit for start_s, end_s, bit in pauses if start_s <= offset_s < end_s})
        counts.update(
            all=bits.bit_count(),
            dishonest=(bits & dishonest_bits).bit_count(),
            honest_paused=(bits & paused_bits).bit_count(),
            honest_not_paused=(bits & honest_bits & ~paused_bits).bit_count(),
        )
    return {name: count / len(samples) for name, count in counts.items()}
