"""Runs `venire bench` on one design: `python -m experiments.alternatives.run TRIAL...`.

A trial is `RATE:STRATEGY[:KEY=VALUE]...`, with the keys of `reconfiguration.TrialConfig`. All
trials share one etcd cluster under the standard fault mix. Consecutive trials of one rate and
strategy run in random order. A strategy that gets its nodes banned or evicted must come last.
"""

import json
import os
import random
import sys
from itertools import groupby
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory

import click
import msgspec

from experiments.alternatives.designs import DESIGN_VARIABLE, DESIGNS, replace_attribute
from experiments.alternatives.offline_verification import measure_verification
from experiments.alternatives.reconfiguration import TrialConfig
from experiments.alternatives.trials import SETTINGS_VARIABLE, parse_trial
from venire.cluster.bench.faults import FaultConfig, FaultMix
from venire.cluster.bench.local import run_benchmark
from venire.cluster.bench.scenarios import Workload
from venire.files import write_file_atomically

# The previous trial's unanswered tasks time out before the gateways forget penalties.
RESET_DELAY_S = 0.7
COLUMNS = (
    "trial certified/min share p50 p99 median-1s-p99 | queue execute draw check verify settle | "
    "size commits asked signers | CPU ms: all node gateway/verifier signer/verifier"
)


class TrialFaultMix(FaultMix):
    trials = ()

    def _run_switch(self, schedule, stop):
        """`delay` is measured in its steady state. Other strategies start in each timed phase."""
        switch_path, boundaries_s = self._cluster.switch_path, schedule.list_boundaries()
        for index, trial in enumerate(self.trials):
            warm_up_s, start_s, end_s = boundaries_s[2 * index : 2 * index + 3]
            is_reset = trial.strategy != "delay"
            stop.wait(schedule.measure_delay(warm_up_s))
            if is_reset:
                switch_path.unlink(missing_ok=True)
                stop.wait(RESET_DELAY_S)
            update = {"index": index, "settings": trial.settings, "is_reset": is_reset}
            write_file_atomically(Path(os.environ[SETTINGS_VARIABLE]), json.dumps(update).encode())
            if is_reset:
                stop.wait(schedule.measure_delay(start_s + (end_s - start_s) / 10))
            write_file_atomically(switch_path, trial.strategy.encode())


def shuffle_trials(trials):
    order = []
    for _, group in groupby(
        range(len(trials)), lambda index: (trials[index].rate_per_minute, trials[index].strategy)
    ):
        indices = list(group)
        order += random.sample(indices, len(indices))
    return order


def format_phase(phase):
    requests, batches, cpu_ms = phase.requests, phase.batches, phase.cpu_ms_per_answer
    typical_p99_ms = median(second.latency_ms.p99 for second in phase.timeline)
    columns = [
        f"{requests.certified_per_minute:.0f} {100 * requests.certified_share:.5g}% "
        f"{requests.latency_ms.p50:.0f} {requests.latency_ms.p99:.0f} {typical_p99_ms:.0f}"
    ]
    if batches:
        columns += [
            " ".join(f"{value:.0f}" for value in batches.stage_latency_ms.values()),
            f"{batches.batch_size:.0f} {batches.commits_per_batch:.3g} "
            f"{batches.asked_per_segment:.0f} {batches.signers_per_segment:.0f}",
        ]
    roles = ("network", "node", "gateway/verifier", "signer/verifier")
    return "|".join([*columns, " ".join(f"{cpu_ms[role]:.1f}" for role in roles)])


def restart_patched(design):
    """A design must replace record types before any module that embeds them is imported."""
    package_directory = Path(__file__).resolve().parent
    paths = [package_directory / "startup", package_directory.parents[1], os.getenv("PYTHONPATH")]
    os.environ["PYTHONPATH"] = os.pathsep.join(map(str, filter(None, paths)))
    os.environ[DESIGN_VARIABLE] = design
    os.execv(sys.executable, [sys.executable, *sys.orig_argv[1:]])


@click.command(help=__doc__, epilog=f"Output columns: {COLUMNS}")
@click.option("--design", type=click.Choice(DESIGNS), default="product")
@click.option("--nodes", "node_count", default=4000)
@click.option("--duration", "duration_s", default=15.0)
@click.option("--warm-up", "warm_up_s", default=3.0)
@click.option("--texts", "texts_path", type=click.Path(exists=True, path_type=Path))
@click.option("--set", "gateway_overrides", multiple=True)
@click.option("--set-signer", "signer_overrides", multiple=True)
@click.option("--output", "output_directory", type=click.Path(path_type=Path))
@click.argument("trials", nargs=-1, required=True, type=parse_trial)
def run_trials(design, duration_s, warm_up_s, texts_path, output_directory, trials, **options):
    if DESIGN_VARIABLE not in os.environ:
        restart_patched(design)
    for trial in trials:
        msgspec.convert(trial.settings, TrialConfig, strict=False)
    order = shuffle_trials(trials)
    TrialFaultMix.trials = [trials[index] for index in order]
    replace_attribute("venire.cluster.bench.host", "FaultMix", TrialFaultMix)
    workload = Workload(
        rates_per_minute=tuple(trial.rate_per_minute for trial in TrialFaultMix.trials),
        duration_s=duration_s,
        warm_up_s=warm_up_s,
        texts_path=texts_path,
    )
    with TemporaryDirectory(prefix="venire-alternatives-") as directory:
        os.environ[SETTINGS_VARIABLE] = f"{directory}/settings.json"
        output_directory = output_directory or Path(directory, "results")
        report = run_benchmark(
            workload,
            FaultConfig(),
            cluster_options={"log_backend": "etcd", "dishonest_share": 0.2, **options},
            output_directory=output_directory,
        )
        for index in range(len(trials)):
            click.echo(f"{index} {format_phase(report.phases[order.index(index)])}")
        single_ms, bulk_rate = measure_verification(output_directory)
    click.echo(
        f"{design}: order {','.join(map(str, order))}; "
        f"verified {report.check_counts.get('verified_answers', 0)}; "
        f"certificate {report.mean_certificate_size_bytes:.0f} B; "
        f"verification {single_ms:.1f} ms, {bulk_rate:.0f}/s"
    )
    if report.violations:
        raise click.ClickException(f"{len(report.violations)} violations: {report.violations[0]}")


if __name__ == "__main__":
    run_trials()
