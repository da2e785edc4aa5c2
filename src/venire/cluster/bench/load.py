"""The load that one machine offers: the timed requests, and whatever runs beside them."""

import math
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from pathlib import Path
from threading import Event
from typing import Final

import msgspec

from venire.client.config import ClientConfig
from venire.cluster.bench.bulk import START_FRACTION, submit_bulk
from venire.cluster.bench.bulk_generator import BulkLoadGenerator
from venire.cluster.bench.concurrency import run_process, run_threads
from venire.cluster.bench.counters import record_counters
from venire.cluster.bench.generator import (
    LoadConfig,
    LoadGenerator,
    generate_id_prefix,
    generate_load,
)
from venire.cluster.bench.polling import poll_requests
from venire.cluster.bench.results import save_result
from venire.cluster.bench.scenarios import Workload
from venire.cluster.bench.schedule import Phase, Schedule
from venire.cluster.bench.tenants import NO_TENANT_KEYS, TenantKeys
from venire.cluster.bench.tracing import record_traces
from venire.protocol.limits import DEFAULT_DEADLINE_MS

# If every request lasts until its timeout, a process then stays below 20,000 open files.
_RATE_PER_MINUTE_PER_PROCESS: Final = 90_000
_BURST_DURATION_S: Final = 0.1
_BURST_PROCESS_COUNT: Final = 4


def run_load(
    client: ClientConfig,
    workload: Workload,
    schedule: Schedule,
    directory: Path,
    stop: Event,
    *,
    keys: TenantKeys = NO_TENANT_KEYS,
    records_gateways: bool = True,
) -> None:
    config = LoadConfig(
        client=client,
        api_keys=keys.timed,
        call_size=workload.call_size,
        texts_path=workload.texts_path,
        connection_count=workload.count_connections(is_background=False),
    )
    configs = _split_load(config, schedule, workload.process_count)
    jobs = _list_generator_jobs(configs, schedule, directory)
    if workload.polls_per_minute:
        jobs.append(partial(poll_requests, configs, schedule, workload.polls_per_minute, directory))
    if keys.background:
        client_as_other = msgspec.structs.replace(client, api_key=keys.background)
        config = replace(config, client=client_as_other, api_keys=())
    jobs += _list_background_jobs(config, workload, schedule, directory)
    parts: list[Callable[[Event], None]] = [partial(run_process, job) for job in jobs]
    if records_gateways:
        parts.append(lambda stop: save_result(directory, record_counters(client, schedule, stop)))
        parts.append(lambda stop: save_result(directory, record_traces(client, schedule, stop)))
    run_threads(parts, stop)


def _split_load(
    config: LoadConfig, schedule: Schedule, process_count: int | None
) -> list[LoadConfig]:
    peak_rate = max(phase.rate_per_minute for phase in schedule.phases)
    process_count = process_count or math.ceil(peak_rate / _RATE_PER_MINUTE_PER_PROCESS)
    return [replace(config, id_prefix=generate_id_prefix()) for _ in range(process_count)]


def _list_generator_jobs(
    configs: list[LoadConfig], schedule: Schedule, directory: Path
) -> list[Callable[[], None]]:
    generator_type = BulkLoadGenerator if configs[0].call_size else LoadGenerator
    return [
        partial(generate_load, config, schedule, 1 / len(configs), directory, generator_type)
        for config in configs
    ]


def _list_background_jobs(
    config: LoadConfig, workload: Workload, schedule: Schedule, directory: Path
) -> list[Callable[[], None]]:
    extra_timeout_ms = (workload.background_deadline_ms or 0) - DEFAULT_DEADLINE_MS
    config = replace(
        config,
        is_background=True,
        call_size=0,
        connection_count=workload.count_connections(is_background=True),
        text_size_bytes=workload.background_text_size_bytes,
        deadline_ms=workload.background_deadline_ms,
        request_timeout_s=config.request_timeout_s
        + min(max(extra_timeout_ms / 1000, 0), schedule.duration_s),
    )
    process_count = None
    if workload.scenario == "bulk":
        return [partial(submit_bulk, config, schedule, workload.bulk_request_count, directory)]
    if workload.scenario == "burst":
        start_s = schedule.compute_timed_offset(START_FRACTION)
        rate = 60 * workload.bulk_request_count / _BURST_DURATION_S
        phases = [
            Phase(name="delay", duration_s=start_s, rate_per_minute=0),
            Phase(
                name="burst", duration_s=_BURST_DURATION_S, rate_per_minute=rate, is_poisson=False
            ),
        ]
        process_count = _BURST_PROCESS_COUNT
    elif workload.scenario == "noisy-tenant":
        rate = workload.background_rate_per_minute
        phases = [
            msgspec.structs.replace(phase, rate_per_minute=rate * (phase.name == "overload"))
            for phase in schedule.phases
        ]
    else:
        return []
    schedule = Schedule(start_time_s=schedule.start_time_s, phases=tuple(phases))
    return _list_generator_jobs(_split_load(config, schedule, process_count), schedule, directory)
