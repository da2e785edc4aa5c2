"""The load that one machine offers: generator processes and, in one scenario, a bulk client."""

import math
from collections.abc import Callable
from functools import partial
from pathlib import Path
from threading import Event
from typing import Final

from venire.client.config import ClientConfig
from venire.cluster.bench.bulk import submit_bulk
from venire.cluster.bench.concurrency import run_process, run_threads
from venire.cluster.bench.counters import record_counters
from venire.cluster.bench.generator import LoadConfig, generate_load
from venire.cluster.bench.results import save_result
from venire.cluster.bench.scenarios import Workload
from venire.cluster.bench.schedule import Schedule

# A fraction of what one process can offer, so that a burst of replies delays few arrivals.
_RATE_PER_MINUTE_PER_PROCESS: Final = 150_000


def run_load(
    client: ClientConfig, workload: Workload, schedule: Schedule, directory: Path, stop: Event
) -> None:
    config = LoadConfig(client=client, texts_path=workload.texts_path)
    peak_rate = max(phase.rate_per_minute for phase in schedule.phases)
    process_count = workload.process_count or math.ceil(peak_rate / _RATE_PER_MINUTE_PER_PROCESS)
    jobs = [partial(generate_load, config, schedule, 1 / process_count, directory)] * process_count
    if workload.scenario == "bulk":
        jobs.append(partial(submit_bulk, config, schedule, workload.bulk_request_count, directory))
    parts: list[Callable[[Event], None]] = [partial(run_process, job) for job in jobs]
    parts.append(lambda stop: save_result(directory, record_counters(client, schedule, stop)))
    run_threads(parts, stop)
