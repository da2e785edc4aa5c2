"""Runs every checker on a saved history, without the network."""

import os
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from concurrent.futures import Executor, ProcessPoolExecutor
from functools import cache, partial
from pathlib import Path
from typing import Final

from venire.client.public_log import load_verifier
from venire.cluster.bench.answers import load_engines
from venire.cluster.bench.concurrency import PROCESS_CONTEXT
from venire.cluster.bench.public_log import check_log_agreement, check_sanctions, summarize_export
from venire.cluster.bench.results import NodeActivity, iterate_results
from venire.cluster.chaos import history, public_log
from venire.cluster.chaos.expectations import EXPECTATION_CHECKERS, Observations
from venire.cluster.chaos.history import Call, ChaosError, Chunk, Session, Timeline
from venire.cluster.chaos.promises import REQUEST_CHECKERS, RequestHistory
from venire.cluster.chaos.replies import BodySummary, summarize_body
from venire.cluster.chaos.report import Report
from venire.cluster.chaos.resources import ResourceSamples, check_growth, compute_peaks
from venire.model.weights import DEFAULT_MODEL_PATH

# Starting a process costs about as much as checking this much history.
_SIZE_BYTES_PER_PROCESS: Final = 8 * 1024 * 1024


def check_history(directory: Path, model_paths: Sequence[Path] = ()) -> Report:
    log_directories = public_log.list_log_directories(directory)
    sessions = {session.id_prefix: session for session in iterate_results([directory], Session)}
    if not sessions or not log_directories:
        raise ChaosError(f"{directory} lacks a finished recording or an exported log")
    genesis_path = directory / history.GENESIS_NAME
    size_bytes = sum(path.stat().st_size for path in directory.glob("calls/*/*"))
    process_count = min(len(os.sched_getaffinity(0)), 1 + size_bytes // _SIZE_BYTES_PER_PROCESS)
    with ProcessPoolExecutor(process_count, PROCESS_CONTEXT) as executor:
        summaries = executor.map(summarize_export, log_directories)
        logs = dict(zip(map(str, log_directories), summaries, strict=True))
        log_directory = Path(max(logs, key=lambda name: len(logs[name].round_hashes)))
        bound_keys = executor.submit(public_log.collect_bound_keys, log_directory)
        paths = (log_directory, genesis_path, DEFAULT_MODEL_PATH, *model_paths)
        observed = _load_observations(executor, directory, sessions, paths)

    checkers = dict(REQUEST_CHECKERS)
    if (keys := bound_keys.result()) is not None:
        checkers["durability"] = partial(public_log.check_durability, bound_keys=keys)
    if hashes := public_log.collect_hashes(directory / public_log.ANONYMOUS_LOG_NAME):
        checkers["key privacy"] = partial(public_log.check_key_privacy, public_hashes=hashes)
    violations = {
        name: [
            f"request_id={request.calls[0].request_id!r}: {violation}"
            for request in observed.requests
            for violation in check_request(request)
        ]
        for name, check_request in checkers.items()
    }
    violations["P5 audit"] = list(
        public_log.check_audit(log_directory, genesis_path, process_count=process_count)
    )
    last_round = max((body.round for body in observed.requests[0].bodies.values()), default=0)
    violations["log agreement"] = check_log_agreement(logs, last_round=last_round)
    violations["log agreement"] += public_log.read_lag_errors(directory)
    tenant_ids = {request.calls[0].tenant_id for request in observed.requests}
    violations["log privacy"] = list(
        public_log.check_privacy(log_directory, [*map(str.encode, sessions), *tenant_ids])
    )
    report = Report(counts=_count_observations(observed), violations=violations)
    report.counts["exported logs"] = len(logs)
    report.add_latencies(observed.operations)
    for activity in iterate_results([directory], NodeActivity):
        violations["sanctions"] = check_sanctions(
            activity.nodes, logs[str(log_directory)]
        ).violations
    for samples in iterate_results([directory], ResourceSamples):
        report.peak_sizes_bytes = compute_peaks(samples)
        if samples.is_long_run():
            violations["resource growth"] = list(check_growth(samples))
    for timeline in iterate_results([directory], Timeline):
        report.counts["faults"] = len(timeline.faults)
        violations["recovery"] = timeline.failures
        for window in timeline.expectations:
            report.add_verdict(window, EXPECTATION_CHECKERS[window.kind](observed, window))
    return report


@cache
def _load_summarizer(
    log_directory: Path, genesis_path: Path, *model_paths: Path
) -> Callable[[bytes], BodySummary]:
    verifier = load_verifier(log_directory, genesis_path)
    return partial(summarize_body, verifier=verifier, engines=load_engines(model_paths))


def _summarize_chunks(
    paths: Sequence[Path], chunk_directory: Path
) -> tuple[list[Chunk], dict[bytes, BodySummary]]:
    summarize = _load_summarizer(*paths)
    chunks, summaries = list(iterate_results([chunk_directory], Chunk)), {}
    for chunk in chunks:
        summaries.update({body_hash: summarize(body) for body_hash, body in chunk.bodies.items()})
        chunk.bodies.clear()
    return chunks, summaries


def _load_observations(
    executor: Executor, directory: Path, sessions: dict[str, Session], paths: Sequence[Path]
) -> Observations:
    calls: dict[tuple[bytes, str], list[Call]] = defaultdict(list)
    bodies, operations, probes = {}, [], []
    chunk_directories = history.list_chunk_directories(directory)
    for chunks, summaries in executor.map(partial(_summarize_chunks, paths), chunk_directories):
        bodies.update(summaries)
        for chunk in chunks:
            operations.extend(chunk.operations)
            probes.extend(chunk.probes)
            for call in chunk.calls:
                calls[call.tenant_id, call.request_id].append(call)
    if not calls:
        raise ChaosError(f"{directory} holds no call")
    requests = []
    for (_, request_id), request_calls in calls.items():
        session = sessions.get(request_id.partition("/")[0])
        if session is None:
            raise ChaosError(f"the load process that submitted {request_id=} did not finish")
        requests.append(RequestHistory(request_calls, bodies, session))
    return Observations(requests, operations, probes)


def _count_observations(observed: Observations) -> dict[str, int]:
    requests = observed.requests
    outcomes = Counter(status for request in requests for status in request.collect_outcomes())
    statuses = Counter(call.status for request in requests for call in request.calls)
    return {
        "request IDs": len(requests),
        "acknowledged": sum(request.is_acknowledged() for request in requests),
        "certified": outcomes["certified"],
        "refused": outcomes["refused"],
        "calls": statuses.total(),
        "without response": statuses.pop(history.NO_RESPONSE, 0),
        **{f"HTTP {status}": count for status, count in sorted(statuses.items())},
    }
