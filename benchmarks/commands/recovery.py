"""Times the recovery of empty replicas from a checkpoint, and the load that a key set carries.

python -m benchmarks.commands.history DIR --extra-keys N [--strategy mixed]
python -m benchmarks.commands.recovery DIR [STEP]... [--rate N]

The history must exceed the replicas' `min_skipped_round_count`. A rate needs the node processes of
`--strategy`. `cold-load` keeps evicting the key sets' files from the page cache, which emulates
machines with less memory than the set. `scan` needs a cluster that has not run yet, and `prune`
deletes the history. `--own-cores` emulates the recovering replica's own machine.
"""

import asyncio
import json
import math
import os
import shutil
import signal
import socket
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from functools import partial
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from pathlib import Path
from tempfile import TemporaryFile
from threading import Event
from urllib.parse import urlsplit

import click
import psutil

from benchmarks.commands import timing
from benchmarks.commands.__main__ import fetch_path, measure_size_bytes, run_cluster
from benchmarks.commands.bound_keys import evict_table_files
from tests.faults.rounds import append_rounds_until_deleted, count_messages
from tests.support.waiting import wait_until
from venire.cluster.launcher import LocalCluster
from venire.config import load_config
from venire.deploy.services import create_unverified_context, is_process_ready
from venire.gateway.config import GatewayConfig
from venire.replica.config import KEYS_DIRECTORY_NAME, STORE_DIRECTORY_NAME

TIMEOUT_S = 600
# Only a recovering replica runs on these.
reserved_cores = []


def build_load_command(cluster, rate, duration_s):
    options = [f"--dir={cluster.directory}", f"--rate={rate}", f"--duration={duration_s}"]
    return [*timing.VENIRE_COMMAND, "bench", *options, "--warm-up=5", "--json"]


@contextmanager
def run_load(cluster, rate):
    if not rate:
        yield
        return
    command = build_load_command(cluster, rate, TIMEOUT_S)
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        try:
            time.sleep(8)
            yield
            assert process.poll() is None, "the load ended early"
        finally:
            process.send_signal(signal.SIGINT)


def find_child(cluster, name, child_name):
    children = psutil.Process(cluster.processes.get_pid(name)).children(recursive=True)
    return next(child for child in children if child.name() == child_name)


def time_load(cluster, rate, duration_s, *, is_cold=False):
    worker, stop_event = find_child(cluster, "signer-0", "key-set"), Event()
    start_cpu_s = sum(worker.cpu_times()[:2])
    with ThreadPoolExecutor(1) as executor:
        if is_cold:
            executor.submit(evict_table_files, cluster.directory / "data", stop_event)
        try:
            report = json.loads(
                subprocess.check_output(build_load_command(cluster, rate, duration_s))
            )
        finally:
            stop_event.set()
    click.echo(f"load of {rate} a minute, {is_cold=}: {describe_report(report)}")
    cpu_s, rss_mib = sum(worker.cpu_times()[:2]) - start_cpu_s, worker.memory_info().rss >> 20
    click.echo(f"  one key set: {cpu_s:.2f} CPU s, RSS {rss_mib} MiB")


def describe_report(report):
    requests = report["phases"][-1]["requests"]
    latencies = (
        f"{name} {requests['latency_ms'][name] or math.inf:.0f} ms" for name in ("p50", "p99")
    )
    return f"{requests['certified_per_minute']:.0f} certified a minute, {', '.join(latencies)}"


def report_disks(cluster, *arguments):
    for name in ("signer-0", "gateway-0"):
        directory = cluster.layout.get_data_directory(name)
        sizes = (
            f"{part} {measure_size_bytes(directory / part) / 1e6:.1f} MB"
            for part in (STORE_DIRECTORY_NAME, KEYS_DIRECTORY_NAME)
        )
        click.echo(f"{name}: {', '.join(sizes)}")


def move_to_reserved_cores(cluster, name):
    with suppress(psutil.Error, ProcessLookupError):
        root = psutil.Process(cluster.processes.get_pid(name))
        for process in (root, *root.children(recursive=True)) if reserved_cores else ():
            for thread in process.threads():
                os.sched_setaffinity(thread.id, reserved_cores)


def replace_disk(cluster, name, is_ready):
    """Return the start time, once the replica is ready again."""
    cluster.stop(name, signal_number=signal.SIGKILL)
    shutil.rmtree(cluster.layout.get_data_directory(name))
    start_s = time.monotonic()
    cluster.start(name)
    move_to_reserved_cores(cluster, name)
    while not is_ready():
        assert time.monotonic() - start_s < TIMEOUT_S, f"{name} is not ready"
        time.sleep(0.05)
    click.echo(f"empty {name} is ready: {time.monotonic() - start_s:.1f} s")
    return start_s


def time_signer(cluster, rate, duration_s):
    config_path = cluster.layout.get_config_path("signer-4")
    with run_load(cluster, rate):
        replace_disk(cluster, "signer-4", partial(is_process_ready, "signer", config_path))


def fetch_status(cluster, path):
    url, connect = urlsplit(cluster.gateway_urls[2]), HTTPConnection
    if url.scheme == "https":
        connect = partial(HTTPSConnection, context=create_unverified_context())
    try:
        with closing(connect(url.netloc)) as connection:
            return fetch_path(connection, path, cluster.api_key)[0]
    except (OSError, HTTPException):
        return "no connection"


def read_cpu_s(processes):
    return sum(sum(process.cpu_times()[:2]) for process in processes)


def find_archive_processes(cluster):
    """Return the receiving archive, its verifiers, and a sending archive."""
    receiver = find_child(cluster, "gateway-2", "archive")
    sender = find_child(cluster, "gateway-0", "archive")
    verifiers = [child for child in receiver.children() if child.name() == "verifier"]
    return [receiver], verifiers, [sender]


def time_archive(cluster, rate, duration_s):
    def wait_for_message(message):
        """Return its time. A gateway serves through another archive until its own is current."""
        nonlocal log_size
        while (offset := log_path.read_text().find(message, log_size)) < 0:
            assert time.monotonic() - start_s < TIMEOUT_S, statuses
            with suppress(psutil.Error):
                cpu_samples_s.append([read_cpu_s(group) for group in process_groups])
            statuses[fetch_status(cluster, "/v1/requests/0")] += 1
            time.sleep(0.1)
        click.echo(f"  its archive logs {message}: {time.monotonic() - start_s:.1f} s")
        log_size = offset + len(message)
        return time.monotonic()

    statuses, log_path = Counter(), cluster.layout.get_log_path("gateway-2")
    cpu_samples_s, process_groups = [], []
    with run_load(cluster, rate):
        log_size = len(log_path.read_text())
        start_s = replace_disk(
            cluster, "gateway-2", lambda: fetch_status(cluster, "/readyz") == 200
        )
        wait_for_message('"caught up"')
        first_s = wait_for_message('"backfilling"')
        process_groups += find_archive_processes(cluster)
        cpu_samples_s.clear()
        backfill_duration_s = wait_for_message("the backfill is complete") - first_s
        cpu_s = [f"{max(values) - values[0]:.1f}" for values in zip(*cpu_samples_s, strict=True)]
        wait_for_message('"caught up"')
    click.echo(f"  statuses of an old ID meanwhile: {dict(statuses)}")
    assert statuses.keys() <= {200, 503, "no connection"}
    directory = cluster.layout.get_data_directory("gateway-2")
    size_bytes = measure_size_bytes(directory / STORE_DIRECTORY_NAME)
    click.echo(
        f"  backfill: {size_bytes / 1e6:.0f} MB at {size_bytes / 1e6 / backfill_duration_s:.0f} "
        f"MB/s; the disk: {measure_disk_mb_s(directory, size_bytes):.0f} MB/s\n"
        f"  CPU s of the receiver, its verifiers and one sender: {', '.join(cpu_s)}"
    )


def limit_archive_links(cluster, link_mbit_s):
    """Let the two sending archives share one emulated link. This changes the loopback device."""
    if socket.if_nameindex() != [(1, "lo")]:
        raise click.UsageError("--link-mbit-s needs a network namespace of its own: unshare --net")
    commands = [
        "link set lo up",
        "qdisc add dev lo root handle 1: htb",
        f"class add dev lo parent 1: classid 1:2 htb rate {link_mbit_s}mbit burst 512k cburst 512k"
        " quantum 65536",
    ]
    for name in ("gateway-0", "gateway-1"):
        config = load_config(GatewayConfig, cluster.layout.get_config_path(name))
        port = config.peer_listen_address.rpartition(":")[2]
        commands.append(f"filter add dev lo parent 1: u32 match ip sport {port} 0xffff flowid 1:2")
    for command in commands:
        subprocess.run(["ip" if command.startswith("link") else "tc", *command.split()], check=True)


def measure_disk_mb_s(directory, size_bytes):
    block, start_s = os.urandom(2**24), time.monotonic()
    with TemporaryFile(dir=directory) as file:
        while file.tell() < size_bytes:
            file.write(block)
        os.fsync(file.fileno())
        return file.tell() / 1e6 / (time.monotonic() - start_s)


def time_scan(cluster, rate, duration_s):
    start_s = time.monotonic()
    with run_load(cluster, rate):
        while not count_messages(cluster, "gateway-0", "finished a pass of the checksum scan"):
            time.sleep(0.5)
    click.echo(f"a pass of the checksum scan: {time.monotonic() - start_s:.0f} s")


def time_pruning(cluster, rate, duration_s):
    """Rounds are deleted only after the next checkpoint, to which barriers advance the log."""
    report_disks(cluster)
    options = [f"--config={cluster.config_path}", f"--operator={cluster.layout.operator_directory}"]
    command = [*timing.VENIRE_COMMAND, "admin", "policy", "prune", "--older-than=0s", *options]
    # The archives first count the usage of a generated history.
    wait_until(lambda: not subprocess.run(command).returncode, timeout_s=TIMEOUT_S)
    start_s = time.monotonic()
    with run_load(cluster, rate):
        asyncio.run(append_rounds_until_deleted(cluster, ["gateway-0"]))
    click.echo(f"the pruned rounds are deleted: {time.monotonic() - start_s:.0f} s")
    time.sleep(duration_s)  # A purge deletes the payloads' files.
    report_disks(cluster)


STEPS = {
    "load": time_load,
    "cold-load": partial(time_load, is_cold=True),
    "signer": time_signer,
    "archive": time_archive,
    "disk": report_disks,
    "scan": time_scan,
    "prune": time_pruning,
}


@click.command(help=__doc__)
@click.argument("directory", type=Path)
@click.argument("step_names", nargs=-1, type=click.Choice(list(STEPS)))
@click.option("--rate", default=0, help="Requests per minute, also beside each recovery.")
@click.option("--duration", "duration_s", default=20, help="Seconds of each timed load.")
@click.option("--own-cores", "own_core_count", default=0, help="Of each recovering replica.")
@click.option("--link-mbit-s", default=0, help="Limits a backfill, under `unshare --net`.")
def main(directory, step_names, rate, duration_s, own_core_count, link_mbit_s):
    cores = sorted(os.sched_getaffinity(0))
    reserved_cores.extend(cores[:own_core_count])
    os.sched_setaffinity(0, cores[own_core_count:])
    cluster = LocalCluster(directory)
    if link_mbit_s:
        limit_archive_links(cluster, link_mbit_s)
    with run_cluster(cluster):
        for name in step_names or ("signer", "archive", "disk"):
            STEPS[name](cluster, rate, duration_s)


if __name__ == "__main__":
    main()
