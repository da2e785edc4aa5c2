"""A whole deal as one `venire infer --file` job, beside interactive requests and under faults.

    python -m benchmarks.deal DIRECTORY --records 1000000 --nodes 4000 --probe-rate 150000

The network's capacity is the best goodput of bulk calls at the probe rates, of which one should
exceed it. The job's client and a gateway are each killed once. The interactive requests belong to
the job's tenant, and last as long as the job would at 75% of that capacity. Their percentiles cover
only the job's duration. Every output is recomputed, and each result is printed once it is known.
DIRECTORY/report.txt has the stages of the batches and the CPU time of each role.
"""

import io
import itertools
import json
import math
import os
import signal
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from threading import Event

import click
import numpy as np
import zstandard

from benchmarks.file_job import VENIRE_COMMAND, measure_command, read_billed_count, run_venire
from venire.cli import _bench_options as bench_options
from venire.client.config import load_client_config
from venire.cluster.bench.answers import load_engines
from venire.cluster.bench.check import check_results
from venire.cluster.bench.concurrency import PROCESS_CONTEXT, run_threads
from venire.cluster.bench.host import HostRun
from venire.cluster.bench.load import run_load
from venire.cluster.bench.local import estimate_start_delay_s, run_benchmark
from venire.cluster.bench.rendering import render_report
from venire.cluster.bench.report import build_report
from venire.cluster.bench.results import Samples, iterate_results
from venire.cluster.bench.scenarios import Workload
from venire.cluster.bench.schedule import Schedule
from venire.cluster.bench.statistics import SampleTable
from venire.cluster.bench.texts import derive_text, load_texts
from venire.cluster.launcher import LocalCluster
from venire.model.weights import DEFAULT_MODEL_PATH
from venire.protocol.api import parse_tenant_id
from venire.protocol.certificate import decode_reply
from venire.protocol.limits import RULES_VERSION

PROBE_CALL_SIZE = 500
# An answer takes 440 to 600 bytes of output, so these are about a third and two thirds of the job.
CLIENT_KILL_BYTES_PER_RECORD = 150
GATEWAY_KILL_BYTES_PER_RECORD = 300
GATEWAY_OUTAGE_S = 2
# A checking process takes this many consecutive answers.
CHECK_BLOCK_SIZE = 1_000
MIN_EXPECTED_SHARE = 0.75
SAMPLE_INTERVAL_S = 0.05
TIMELINE_ROW_COUNT = 20


class Deal:
    def __init__(self, directory, job_directory, record_count, texts_path):
        self.record_count = record_count
        self.texts = load_texts(texts_path)
        self.input_path = job_directory / "clauses.jsonl"
        self.output_path = job_directory / "answers.jsonl.zst"
        self.log_directory = directory / "log"
        # Seconds since the job's start: of each event, and with each sample of the output's size.
        self.event_times_s, self.output_samples = {}, []
        self._start_time_s = None

    def write_input(self):
        with self.input_path.open("w") as file:
            for index in range(self.record_count):
                print(json.dumps({"text": derive_text(self.texts, str(index))}), file=file)

    def run_job(self, cluster, stop):
        """Return the seconds from the first client's start to the second one's end."""
        arguments = ["infer", "--config", cluster.config_path]
        arguments += ["--file", self.input_path, "--output", self.output_path]
        self._start_time_s = time.monotonic()
        with subprocess.Popen([*VENIRE_COMMAND, *arguments]) as job:
            while job.poll() is None and not self._has_output(CLIENT_KILL_BYTES_PER_RECORD):
                self._sample_output("first answer", 0)
            job.kill()
        assert job.returncode == -signal.SIGKILL, f"the first client ended with {job.returncode}"
        self._record_event("client killed")

        def resume_job(_):
            measure_command("resumed job", self.record_count, *arguments)
            self._record_event("end")

        def watch_output(stop):
            first_size = self._read_output_size()
            while "end" not in self.event_times_s and not stop.is_set():
                self._sample_output("first answer after the kill", first_size)

        run_threads([resume_job, watch_output, partial(self._restart_gateway, cluster)], stop)
        return self.event_times_s["end"]

    def print_timeline(self, capacity, latencies):
        """Print the share of `capacity` and the interactive p99 of equal intervals of the job."""
        times_s, sizes = zip(*self.output_samples, strict=True)
        bounds_s = np.linspace(0, self.event_times_s["end"], TIMELINE_ROW_COUNT + 1)
        counts = np.interp(bounds_s, times_s, sizes) / sizes[-1] * self.record_count
        shares = 60 * np.diff(counts) / np.diff(bounds_s) / capacity
        windows = map(latencies.summarize_window, bounds_s, bounds_s[1:])
        click.echo(", ".join(f"{name} at {s:.0f} s" for name, s in self.event_times_s.items()))
        click.echo(f"% of the capacity per {bounds_s[1]:.0f} s: {format_row(100 * shares)}")
        click.echo(f"their p99 ms: {format_row(window.latency_ms.p99 for window in windows)}")

    def count_right_answers(self, tenant_id, process_count, process_index):
        """`venire verify` has checked the certificates, and that they certify these outputs."""
        engines, right_count = load_engines([DEFAULT_MODEL_PATH]), 0
        with io.BufferedReader(zstandard.open(self.output_path, "rb"), 2**20) as file:
            blocks = iter(lambda: list(itertools.islice(file, CHECK_BLOCK_SIZE)), [])
            for block_index, lines in enumerate(blocks):
                if block_index % process_count == process_index:
                    replies = list(map(decode_reply, lines))
                    indices = itertools.count(block_index * CHECK_BLOCK_SIZE)
                    texts = [derive_text(self.texts, str(next(indices))) for _ in replies]
                    [model_id] = {reply.certificate.evidence.model_id for reply in replies}
                    outputs = engines[model_id].compute_outputs(texts)
                    right_count += sum(
                        (reply.certificate.tenant_id, reply.text, reply.output)
                        == (tenant_id, text, output)
                        for reply, text, output in zip(replies, texts, outputs, strict=True)
                    )
        return right_count

    def _read_output_size(self):
        return self.output_path.stat().st_size if self.output_path.exists() else 0

    def _has_output(self, bytes_per_record):
        return self._read_output_size() >= bytes_per_record * self.record_count

    def _record_event(self, name):
        self.event_times_s.setdefault(name, time.monotonic() - self._start_time_s)

    def _sample_output(self, event_name, first_size):
        time.sleep(SAMPLE_INTERVAL_S)
        size = self._read_output_size()
        self.output_samples.append((time.monotonic() - self._start_time_s, size))
        if size > first_size:
            self._record_event(event_name)

    def _restart_gateway(self, cluster, stop):
        while not self._has_output(GATEWAY_KILL_BYTES_PER_RECORD):
            if stop.wait(SAMPLE_INTERVAL_S):
                return
        name = cluster.list_processes("gateway")[0].name
        cluster.stop(name, signal_number=signal.SIGKILL)
        self._record_event("gateway killed")
        time.sleep(GATEWAY_OUTAGE_S)
        cluster.start(name)


def format_row(values):
    return " ".join(f"{value:.0f}" for value in values)


def measure_capacity(cluster, faults, workload):
    """Return the answers per minute."""
    report = run_benchmark(
        workload, faults, cluster_directory=cluster.directory, cluster_options={}
    )
    assert not report.violations, report.violations
    for phase in report.phases:
        offered = phase.requests.offered_per_minute
        click.echo(f"probe: {phase.goodput_per_minute:,.0f} of {offered:,.0f} a minute")
    return max(phase.goodput_per_minute for phase in report.phases)


def run_beside_interactive_load(deal, cluster, faults, workload, directory):
    """Return the job's seconds."""
    client = load_client_config(cluster.config_path)
    host_run = HostRun(cluster, faults, scenario=workload.scenario)
    start_time_s = time.time() + estimate_start_delay_s(workload)
    schedule = Schedule(start_time_s=start_time_s, phases=workload.build_phases())

    def run_job(stop):
        stop.wait(schedule.measure_delay(0))
        return deal.run_job(cluster, stop)

    parts = [
        run_job,
        partial(run_load, client, workload, schedule, directory),
        partial(host_run.run, schedule, directory),
    ]
    return run_threads(parts, Event())[0]


def print_job_results(deal, duration_s, capacity, directory):
    latencies = SampleTable(list(iterate_results([directory], Samples)))
    deal.print_timeline(capacity, latencies)
    rate, window = 60 * deal.record_count / duration_s, latencies.summarize_window(0, duration_s)
    click.echo(
        f"job: {deal.record_count:,} in {duration_s:.0f} s with both kills, {rate:,.0f} a minute, "
        f"{rate / capacity:.0%} of the capacity of {capacity:,.0f}, "
        f"{deal.output_path.stat().st_size / deal.record_count:.0f} bytes an answer\n"
        f"beside it: {window.offered_per_minute:,.0f} a minute, {window.certified_share:.3%} "
        f"certified, p50 {window.latency_ms.p50:.0f} and p99 {window.latency_ms.p99:.0f} ms"
    )


def check_billing(deal, billed_count, report):
    """An interactive request that ended in an error or a timeout may or may not be bound."""
    counts = report.check_counts
    known_count = counts["verified_answers"] + counts.get("verified_refusals", 0)
    outcomes = report.phases[0].requests.outcome_counts
    unknown_count = outcomes["timeout"] + outcomes["error"]
    click.echo(
        f"billed: {billed_count:,} for {deal.record_count:,} clauses and {known_count:,} "
        f"interactive requests, with {unknown_count:,} of unknown outcome"
    )
    assert 0 <= billed_count - deal.record_count - known_count <= unknown_count


@click.command(help=__doc__)
@click.argument("directory", type=click.Path(file_okay=False, resolve_path=True, path_type=Path))
@click.option(
    "--job-directory",
    type=click.Path(file_okay=False, resolve_path=True, path_type=Path),
    help="For the input, its copy and the output: 1 kB a record. The default is DIRECTORY.",
)
@click.option("--records", "record_count", default=1_000_000)
@click.option(
    "--max-job-duration",
    "max_duration_s",
    default=math.inf,
    help="Lower --records to what the probed capacity certifies in this many seconds.",
)
@click.option("--nodes", "node_count", default=200)
@click.option("--probe-rate", "probe_rates", type=float, multiple=True, required=True)
@click.option("--probe-duration", "probe_duration_s", default=20.0)
@click.option("--interactive-rate", default=6_000.0)
@click.option("--dishonest", "dishonest_share", default=0.2)
@click.option("--strategy", default="withhold")
@click.option("--rules-version", default=RULES_VERSION)
@bench_options.add_texts_option
@bench_options.add_fault_options
def main(
    directory, record_count, probe_rates, probe_duration_s, interactive_rate, texts_path, **options
):
    probe = Workload(
        rates_per_minute=probe_rates,
        duration_s=probe_duration_s,
        warm_up_s=probe_duration_s / 2,
        call_size=PROBE_CALL_SIZE,
        texts_path=texts_path,
    )
    faults, max_duration_s = (
        bench_options.pop_fault_config(options, probe),
        options.pop("max_duration_s"),
    )
    directory.mkdir(parents=True)
    if job_directory := options.pop("job_directory"):
        job_directory.mkdir(parents=True)
    cluster, results_directory = LocalCluster(directory / "cluster"), directory / "interactive"
    cluster.create(log_backend="etcd", starts_honest=True, is_https=True, **options)
    client = load_client_config(cluster.config_path)
    try:
        cluster.up()
        capacity = measure_capacity(cluster, faults, probe)
        assert capacity, "no answer arrived during a probe: raise --probe-duration"
        record_count = int(min(record_count, max_duration_s * capacity / 60))
        deal = Deal(directory, job_directory or directory, record_count, texts_path)
        deal.write_input()
        workload = Workload(
            rates_per_minute=(interactive_rate,),
            duration_s=60 * record_count / capacity / MIN_EXPECTED_SHARE,
            warm_up_s=0,
            texts_path=texts_path,
        )
        first_count = read_billed_count(client)
        duration_s = run_beside_interactive_load(deal, cluster, faults, workload, results_directory)
        print_job_results(deal, duration_s, capacity, results_directory)
        check_results(client, results_directory, [DEFAULT_MODEL_PATH])
        report = build_report([results_directory])
        (directory / "report.txt").write_text(render_report(report, include_timeline=False))
        assert not report.violations, report.violations
        check_billing(deal, read_billed_count(client) - first_count, report)
        options = ["--url", client.gateway_urls[-1], "--ca", client.ca_path]
        run_venire("export", *options, "--output", deal.log_directory)
    finally:
        cluster.down()
    options = ["--log", deal.log_directory, "--genesis", client.genesis_path]
    measure_command("verify", record_count, "verify", deal.output_path, *options)
    process_count = min(len(os.sched_getaffinity(0)), 1 + record_count // 10_000)
    with ProcessPoolExecutor(process_count, PROCESS_CONTEXT) as executor:
        tenant_id = parse_tenant_id(client.api_key)
        count_answers = partial(deal.count_right_answers, tenant_id, process_count)
        right_count = sum(executor.map(count_answers, range(process_count)))
    click.echo(f"recomputed: {right_count:,} of {record_count:,} are right")
    assert right_count == record_count


if __name__ == "__main__":
    main()
