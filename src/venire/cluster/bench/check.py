"""Runs every check on one results directory, in parallel, against freshly exported logs."""

import asyncio
import os
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from pathlib import Path
from typing import Final

from venire.client.config import ClientConfig
from venire.client.errors import GatewayError
from venire.client.export import export_public_log
from venire.client.public_log import load_verifier
from venire.cluster.bench import results
from venire.cluster.bench.answers import AnswerChecker, AnswerFindings, load_engines
from venire.cluster.bench.concurrency import PROCESS_CONTEXT
from venire.cluster.bench.public_log import (
    LogSummary,
    check_log_agreement,
    check_sanctions,
    summarize_export,
)
from venire.cluster.bench.results import BenchError, CheckResult, NodeActivity
from venire.protocol.api import parse_tenant_id

_MAX_LISTED_REPLY_VIOLATION_COUNT: Final = 10
# Starting a process costs about as much as checking this many seconds of replies.
_REPLY_DIRECTORIES_PER_PROCESS: Final = 4


def _export_log(client: ClientConfig, url: str, log_directory: Path) -> LogSummary:
    asyncio.run(export_public_log(url, log_directory, ca_path=client.ca_path))
    return summarize_export(log_directory)


@cache
def _load_checker(
    log_directory: Path, genesis_path: Path, tenant_ids: frozenset[bytes], *model_paths: Path
) -> AnswerChecker:
    engines = load_engines(model_paths)
    return AnswerChecker(load_verifier(log_directory, genesis_path), engines, tenant_ids)


def _check_replies(
    load_checker: Callable[[], AnswerChecker], reply_directory: Path
) -> AnswerFindings:
    files = results.iterate_results([reply_directory], results.Replies)
    return load_checker().check_replies(item for replies in files for item in replies.items)


def check_results(
    client: ClientConfig,
    directory: Path,
    model_paths: Sequence[Path],
    *,
    other_api_keys: Sequence[str] = (),
) -> CheckResult:
    """Check the replies and the nodes that `directory` describes, and save the result there."""
    reply_directories = results.list_reply_directories(directory)
    log_directories = {
        url: directory / "logs" / str(index) for index, url in enumerate(client.gateway_urls)
    }
    process_count = min(
        len(os.sched_getaffinity(0)), 1 + len(reply_directories) // _REPLY_DIRECTORIES_PER_PROCESS
    )
    with ProcessPoolExecutor(process_count, PROCESS_CONTEXT) as executor:
        exports = {
            url: executor.submit(_export_log, client, url, log_directory)
            for url, log_directory in log_directories.items()
        }
        logs, errors = {}, []
        for url, export in exports.items():
            try:
                logs[url] = export.result()
            except GatewayError as error:
                errors.append(str(error))
        if not logs:
            raise BenchError(f"no gateway exported the public log: {'; '.join(errors)}")
        longest_url = max(logs, key=lambda url: len(logs[url].round_hashes))
        load_checker = partial(
            _load_checker,
            log_directories[longest_url],
            client.genesis_path,
            frozenset(map(parse_tenant_id, filter(None, (client.api_key, *other_api_keys)))),
            *model_paths,
        )
        findings = list(executor.map(partial(_check_replies, load_checker), reply_directories))

    activities = results.iterate_results([directory], NodeActivity)
    nodes = [node for activity in activities for node in activity.nodes]
    sanctions = check_sanctions(nodes, logs[longest_url])
    counts = Counter(sanctions.counts)
    counts.update(exported_logs=len(logs), unavailable_logs=len(errors))
    for finding in findings:
        counts.update(finding.counts)
    violations = [violation for finding in findings for violation in finding.violations]
    last_round = max((finding.last_round for finding in findings), default=0)
    indices = logs[longest_url].invite_indices
    result = CheckResult(
        counts=dict(counts),
        violations=violations[:_MAX_LISTED_REPLY_VIOLATION_COUNT]
        + check_log_agreement(logs, last_round=last_round)
        + sanctions.violations,
        unevicted_names=sanctions.unevicted_names,
        invite_indices={
            key: indices[key] for key in indices.keys() & {node.public_key for node in nodes}
        },
    )
    results.save_result(directory, result, file_stem="all")
    return result
