"""Offers a third tenant's load beyond the capacity, and checks admission and recovery."""

import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from threading import Event
from typing import Final

from msgspec.structs import replace

from venire.client.config import ClientConfig
from venire.cluster.bench.concurrency import run_process
from venire.cluster.bench.generator import LoadConfig, generate_load
from venire.cluster.bench.results import Outcome, Samples, iterate_results
from venire.cluster.bench.schedule import Phase, Schedule
from venire.cluster.chaos.capacity import limit_capacity
from venire.cluster.chaos.history import ExpectationKind
from venire.cluster.chaos.load import START_DELAY_S
from venire.cluster.chaos.trial import Trial

_OVERLOAD_DURATION_S: Final = 20.0
_RECOVERY: Final = Phase(name="recovery", duration_s=5.0, rate_per_minute=120)
_RECOVERED: Final = Phase(name="recovered", duration_s=4.0, rate_per_minute=120, is_poisson=False)
# Of the admitted requests.
_MAX_REFUSED_SHARE: Final = 0.05


@contextmanager
def prepare_overload(trial: Trial) -> Iterator[ClientConfig]:
    """Limit the nodes to the time of two cores on any machine, and add the tenant."""
    pids = [node.pid for node in trial.cluster.list_processes("node") if node.pid]
    with limit_capacity(pids, core_count=2):
        yield replace(trial.load.client, api_key=trial.cluster.tenants.create_api_key("noisy"))


def observe_overload(
    trial: Trial,
    label: str,
    config: LoadConfig,
    rate_per_minute: float,
    *,
    expectation: ExpectationKind,
) -> None:
    """`expectation` applies to the other tenants during the overload."""
    overload = Phase(name=label, duration_s=_OVERLOAD_DURATION_S, rate_per_minute=rate_per_minute)
    schedule = Schedule(
        start_time_s=time.time() + START_DELAY_S, phases=(overload, _RECOVERY, _RECOVERED)
    )
    start_s = trial.clock.measure_offset()
    with TemporaryDirectory() as directory:
        run_process(partial(generate_load, config, schedule, 1.0, Path(directory)), Event())
        (samples,) = iterate_results([Path(directory)], Samples)
    counts, _, recovered_counts = (
        Counter(
            Outcome(outcome)
            for outcome, offset_s in zip(samples.outcomes, samples.offsets_s, strict=True)
            if first_s <= offset_s < end_s
        )
        for _, first_s, end_s in schedule.iterate_phases()
    )
    failures, summary = trial.timeline.failures, _format_counts(counts)
    trial.add_expectation(expectation, f"beside {label} ({summary})", start_s)
    admitted_count = counts.total() - counts[Outcome.REJECTED]
    if not counts[Outcome.REJECTED]:
        failures.append(f"{label} did not overload the network: {summary}")
    elif counts[Outcome.CERTIFIED] <= (1 - _MAX_REFUSED_SHARE) * admitted_count:
        failures.append(f"{label} were admitted but not certified: {summary}")

    description = f"from {_RECOVERY.duration_s:.0f} s after the overload by {label}"
    recovered_s = start_s + START_DELAY_S + overload.duration_s + _RECOVERY.duration_s
    trial.add_expectation("overload delay", description, recovered_s)
    if recovered_counts.keys() != {Outcome.CERTIFIED}:
        failures.append(f"{description}, that tenant had {_format_counts(recovered_counts)}")
    trial.wait_for_recovery()


def _format_counts(counts: Counter[Outcome]) -> str:
    return ", ".join(f"{count} {outcome.name.lower()}" for outcome, count in counts.items())
