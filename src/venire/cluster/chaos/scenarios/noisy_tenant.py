"""A third tenant overloads the network, with large texts and then with short deadlines.

Its excess must be rejected with 429 instead of refused, and the other tenants must be served.
"""

import os
import time
from collections import Counter
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from threading import Event
from typing import Final

from msgspec.structs import replace

from venire.cluster.bench.concurrency import run_process
from venire.cluster.bench.generator import LoadConfig, generate_load
from venire.cluster.bench.results import Outcome, Samples, iterate_results
from venire.cluster.bench.schedule import Phase, Schedule
from venire.cluster.chaos.load import START_DELAY_S
from venire.cluster.chaos.trial import Trial
from venire.gateway.tenants import create_api_key
from venire.protocol.limits import MAX_TEXT_SIZE_BYTES

_DURATION_S: Final = 20.0
# Of the admitted requests.
_MAX_REFUSED_SHARE: Final = 0.05


def run_scenario(trial: Trial) -> None:
    # With all nodes on two cores, these rates exceed the capacity of any machine.
    cores = sorted(os.sched_getaffinity(0))[-2:]
    for node in trial.cluster.list_processes("node"):
        if node.pid:
            os.sched_setaffinity(node.pid, cores)
    api_key = create_api_key(trial.cluster.layout.tenants_path, "noisy")
    build_config = partial(LoadConfig, client=replace(trial.load.client, api_key=api_key))
    _overload(trial, "large texts", build_config(text_size_bytes=MAX_TEXT_SIZE_BYTES), 6_000)
    _overload(trial, "short deadlines", build_config(deadline_ms=2_000), 90_000)


def _overload(trial: Trial, label: str, config: LoadConfig, rate_per_minute: float) -> None:
    phase = Phase(name=label, duration_s=_DURATION_S, rate_per_minute=rate_per_minute)
    schedule = Schedule(start_time_s=time.time() + START_DELAY_S, phases=(phase,))
    start_s = trial.clock.measure_offset()
    with TemporaryDirectory() as directory:
        run_process(partial(generate_load, config, schedule, 1.0, Path(directory)), Event())
        (samples,) = iterate_results([Path(directory)], Samples)
    counts = Counter(map(Outcome, samples.outcomes))
    summary = ", ".join(f"{count} {outcome.name.lower()}" for outcome, count in counts.items())
    trial.add_expectation("service", f"beside {label} ({summary})", start_s)
    admitted_count = counts.total() - counts[Outcome.REJECTED]
    if not counts[Outcome.REJECTED]:
        trial.timeline.failures.append(f"{label} did not overload the network: {summary}")
    elif counts[Outcome.CERTIFIED] <= (1 - _MAX_REFUSED_SHARE) * admitted_count:
        trial.timeline.failures.append(f"{label} were admitted but not certified: {summary}")
    trial.wait_for_recovery()
