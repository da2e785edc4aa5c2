"""Open-loop load from several processes, each of which records its own part of the history."""

import asyncio
import math
import shutil
from collections.abc import Mapping
from dataclasses import dataclass, field
from functools import partial
from multiprocessing.synchronize import Event as ProcessEvent
from pathlib import Path
from random import expovariate
from threading import Event
from typing import Final

import uvloop

from venire.client.config import ClientConfig
from venire.cluster.bench.concurrency import PROCESS_CONTEXT, run_process, run_threads
from venire.cluster.chaos.history import GENESIS_NAME, MODEL_READINESS_PATH, Clock
from venire.cluster.chaos.recorder import Recorder
from venire.cluster.chaos.traffic import Traffic
from venire.runtime import cancel_tasks, tune_garbage_collector
from venire.service import raise_open_file_limit

# For the load processes to start before their first arrival.
START_DELAY_S: Final = 3.0
_RATE_PER_MINUTE_PER_PROCESS: Final = 15_000
_PROBE_INTERVAL_S: Final = 0.25


@dataclass(frozen=True, kw_only=True)
class LoadConfig:
    client: ClientConfig
    # Of tenants other than that of `client`.
    other_api_keys: tuple[str, ...]
    directory: Path
    clock: Clock
    # New request IDs. Reads and retries about double the number of calls.
    rate_per_minute: float
    duration_s: float = math.inf
    # Ends the load before `duration_s`.
    end_event: ProcessEvent = field(default_factory=PROCESS_CONTEXT.Event)
    # Gateways that receive reads only.
    read_only_urls: tuple[str, ...] = ()
    # The base URLs of health and readiness routes, by process name.
    probe_urls: Mapping[str, str] = field(default_factory=dict)


def record_load(config: LoadConfig, abort: Event) -> None:
    config.directory.mkdir(parents=True, exist_ok=True)
    shutil.copyfile(config.client.genesis_path, config.directory / GENESIS_NAME)
    process_count = math.ceil(config.rate_per_minute / _RATE_PER_MINUTE_PER_PROCESS)
    rate_per_s = config.rate_per_minute / 60 / process_count
    jobs = [
        partial(_run_load_process, config, rate_per_s, {} if index else config.probe_urls)
        for index in range(process_count)
    ]
    run_threads([partial(run_process, job) for job in jobs], abort)


def _run_load_process(config: LoadConfig, rate_per_s: float, probe_urls: Mapping[str, str]) -> None:
    async def record_session() -> None:
        async with Recorder(config.client, config.clock, config.directory) as recorder:
            probe_tasks = [
                asyncio.create_task(_probe_process(recorder, name, url))
                for name, url in probe_urls.items()
            ]
            await _offer_load(config, recorder, rate_per_s)
            await cancel_tasks(*probe_tasks)
            await recorder.finish_session(config.client.gateway_urls)

    raise_open_file_limit()
    tune_garbage_collector()
    uvloop.run(record_session())


async def _offer_load(config: LoadConfig, recorder: Recorder, rate_per_s: float) -> None:
    urls = config.client.gateway_urls
    traffic = Traffic(
        recorder,
        api_keys=(config.client.api_key, *config.other_api_keys),
        read_urls=urls,
        submission_urls=[url for url in urls if url not in config.read_only_urls],
    )
    scheduled_s = max(config.clock.measure_offset(), 0.0)
    async with asyncio.TaskGroup() as group:
        while scheduled_s < config.duration_s and not config.end_event.is_set():
            await asyncio.sleep(scheduled_s - config.clock.measure_offset())
            while scheduled_s <= min(config.clock.measure_offset() + 0.001, config.duration_s):
                group.create_task(traffic.handle_arrival(scheduled_s))
                scheduled_s += expovariate(rate_per_s)
    await traffic.pool.close()


async def _probe_process(recorder: Recorder, name: str, url: str) -> None:
    gateway_paths = (MODEL_READINESS_PATH, "/metrics") if name.startswith("gateway") else ()
    while True:
        for path in ("/healthz", "/readyz", *gateway_paths):
            await recorder.probe_route(name, url, path)
        await asyncio.sleep(_PROBE_INTERVAL_S)
