"""A whole deal as one `venire infer --file` job, beside interactive requests and under faults.

    python -m benchmarks.deal DIRECTORY --records 1000000 --nodes 4000 --probe-rate 150000

The network's capacity is the best goodput of bulk calls at the probe rates, of which one should
exceed it. The job's client and a gateway are each killed once. The interactive requests belong to
the job's tenant, and last as long as the job would at that capacity. Every answer is recomputed.
"""

import json
import os
import signal
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from threading import Event

import click
import zstandard

from benchmarks.file_job import VENIRE_COMMAND, measure_command, read_billed_count, run_venire
from venire.cli import _bench_options as bench_options
from venire.client.config import load_client_config
from venire.client.public_log import load_verifier
from venire.cluster.bench.answers import AnswerChecker, load_engines
from venire.cluster.bench.check import check_results
from venire.cluster.bench.concurrency import PROCESS_CONTEXT, run_threads
from venire.cluster.bench.host import HostRun
from venire.cluster.bench.load import run_load
from venire.cluster.bench.local import estimate_start_delay_s, run_benchmark
from venire.cluster.bench.rendering import render_report
from venire.cluster.bench.report import build_report
from venire.cluster.bench.scenarios import Workload
from venire.cluster.bench.schedule import Schedule
from venire.cluster.bench.texts import derive_text, load_texts
from venire.cluster.launcher import LocalCluster
from venire.model.weights import DEFAULT_MODEL_PATH
from venire.protocol.api import parse_tenant_id
from venire.protocol.limits import RULES_VERSION

PROBE_CALL_SIZE = 500
# An answer takes 440 to 600 bytes of output, so these are about a third and two thirds of the job.
CLIENT_KILL_BYTES_PER_RECORD = 150
GATEWAY_KILL_BYTES_PER_RECORD = 300
GATEWAY_OUTAGE_S = 2
# A checking process takes this many consecutive answers, which share their batches.
CHECK_BLOCK_SIZE = 10_000


class Deal:
    def __init__(self, directory, job_directory, record_count, texts_path):
        self.record_count = record_count
        self.texts = load_texts(texts_path)
        self.cluster_directory = directory / "cluster"
        self.input_path = job_directory / "clauses.jsonl"
        self.output_path = job_directory / "answers.jsonl.zst"
        self.log_directory = directory / "log"

    def write_input(self):
        with self.input_path.open("w") as file:
            for index in range(self.record_count):
                print(json.dumps({"text": derive_text(self.texts, str(index))}), file=file)

    def run_job(self, cluster, stop):
        """Return the seconds from the first client's start to the second one's end."""
        arguments = ["infer", "--config", cluster.config_path]
        arguments += ["--file", self.input_path, "--output", self.output_path]
        start_time_s = time.monotonic()
        with subprocess.Popen([*VENIRE_COMMAND, *arguments]) as job:
            self._report_first_answer("first client", stop, job)
            while job.poll() is None and not self._has_output(CLIENT_KILL_BYTES_PER_RECORD):
                time.sleep(0.05)
            job.kill()
        assert job.returncode == -signal.SIGKILL, f"the first client ended with {job.returncode}"

        def resume_job(_):
            measure_command("resumed job", self.record_count, *arguments)
            return time.monotonic() - start_time_s

        watch_output = partial(self._report_first_answer, "resumed client")
        parts = [resume_job, watch_output, partial(self._restart_gateway, cluster)]
        return run_threads(parts, stop)[0]

    def count_right_answers(self, client, process_count, process_index):
        checker = AnswerChecker(
            load_verifier(self.log_directory, client.genesis_path),
            load_engines([DEFAULT_MODEL_PATH]),
            {parse_tenant_id(client.api_key)},
        )
        with zstandard.open(self.output_path, "rt", newline="\n") as file:
            findings = checker.check_replies(
                (json.loads(line)["request_id"], derive_text(self.texts, str(index)), line.encode())
                for index, line in enumerate(file)
                if index // CHECK_BLOCK_SIZE % process_count == process_index
            )
        assert not findings.violations, findings.violations[:10]
        return findings.counts["verified_answers"]

    def _read_output_size(self):
        return self.output_path.stat().st_size if self.output_path.exists() else 0

    def _has_output(self, bytes_per_record):
        return self._read_output_size() >= bytes_per_record * self.record_count

    def _report_first_answer(self, label, stop, job=None):
        start_time_s, first_size = time.monotonic(), self._read_output_size()
        while self._read_output_size() <= first_size:
            if stop.wait(0.05) or (job and job.poll() is not None):
                return
        click.echo(f"{label}: first answer saved after {time.monotonic() - start_time_s:.1f} s")

    def _restart_gateway(self, cluster, stop):
        while not self._has_output(GATEWAY_KILL_BYTES_PER_RECORD):
            if stop.wait(0.05):
                return
        name = cluster.list_processes("gateway")[0].name
        cluster.stop(name, signal_number=signal.SIGKILL)
        time.sleep(GATEWAY_OUTAGE_S)
        cluster.start(name)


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
    """Return the job's seconds, and the report of the interactive requests."""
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
    duration_s = run_threads(parts, Event())[0]
    check_results(client, directory, [DEFAULT_MODEL_PATH])
    return duration_s, build_report([directory])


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
    faults = bench_options.pop_fault_config(options, probe)
    directory.mkdir(parents=True)
    if job_directory := options.pop("job_directory"):
        job_directory.mkdir(parents=True)
    deal = Deal(directory, job_directory or directory, record_count, texts_path)
    deal.write_input()
    cluster = LocalCluster(deal.cluster_directory)
    cluster.create(log_backend="etcd", starts_honest=True, is_https=True, **options)
    client = load_client_config(cluster.config_path)
    try:
        cluster.up()
        capacity = measure_capacity(cluster, faults, probe)
        assert capacity, "no answer arrived during a probe: raise --probe-duration"
        workload = Workload(
            rates_per_minute=(interactive_rate,),
            duration_s=60 * record_count / capacity,
            warm_up_s=0,
            texts_path=texts_path,
        )
        first_count = read_billed_count(client)
        duration_s, report = run_beside_interactive_load(
            deal, cluster, faults, workload, directory / "interactive"
        )
        billed_count = read_billed_count(client) - first_count
        options = ["--url", client.gateway_urls[-1], "--ca", client.ca_path]
        run_venire("export", *options, "--output", deal.log_directory)
    finally:
        cluster.down()
    click.echo(render_report(report, include_timeline=False))
    assert not report.violations
    rate = 60 * record_count / duration_s
    click.echo(
        f"job: {duration_s:.0f} s with both kills, {rate:,.0f} a minute, {rate / capacity:.0%} of "
        f"the capacity, {deal.output_path.stat().st_size / record_count:.0f} bytes an answer"
    )
    check_billing(deal, billed_count, report)
    options = ["--log", deal.log_directory, "--genesis", client.genesis_path]
    measure_command("verify", record_count, "verify", deal.output_path, *options)
    process_count = min(len(os.sched_getaffinity(0)), 1 + record_count // CHECK_BLOCK_SIZE)
    with ProcessPoolExecutor(process_count, PROCESS_CONTEXT) as executor:
        count_answers = partial(deal.count_right_answers, client, process_count)
        right_count = sum(executor.map(count_answers, range(process_count)))
    click.echo(f"recomputed: {right_count:,} of {record_count:,} are right")
    assert right_count == record_count


if __name__ == "__main__":
    main()
