"""Times what users wait for besides a request, through the commands and the HTTP API.

python -m benchmarks.commands startup
python -m benchmarks.commands live CONTRACTS [--nodes 200]
python -m benchmarks.commands history DIR [STEP...]

DIR comes from `benchmarks.commands.history`. `erase-small` needs its `--small-tenant`.
"""

import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from functools import partial
from http.client import HTTPConnection
from itertools import accumulate
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory
from threading import Event
from urllib.parse import urlsplit

import click
import msgspec
import psutil

from benchmarks.commands import timing
from benchmarks.commands.history import SMALL_TENANT_ID
from venire.cli.main import COMMAND_SUMMARIES
from venire.client import Client
from venire.cluster.bench.texts import generate_texts
from venire.cluster.launcher import LocalCluster
from venire.config import load_config
from venire.protocol.api import GatewayStatus
from venire.protocol.certificate import decode_reply
from venire.protocol.limits import MAX_TEXT_SIZE_BYTES
from venire.replica.maintenance import ERASURE_DEADLINE_S
from venire.signer.config import SignerConfig
from venire.tenancy.tenants import Tenant

MAX_LOOKUP_COUNT = 10_000
VERIFIED_LOOKUP_COUNT = 20


@contextmanager
def run_cluster(cluster):
    try:
        cluster.up()
        yield
    finally:
        cluster.down()


def list_pids(cluster, role=None):
    return [status.pid for status in cluster.list_processes(role)]


def fetch_path(connection, path, api_key=""):
    connection.request(
        "GET", path, headers={"Authorization": f"Bearer {api_key}"} if api_key else {}
    )
    response = connection.getresponse()
    return response.status, response.read()


def measure_size_bytes(directory):
    return sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())


def time_lookups(cluster):
    connection, api_key = HTTPConnection(urlsplit(cluster.gateway_urls[0]).netloc), cluster.api_key
    gateway, random = cluster.processes.get_status("gateway-0"), Random(0)
    status = msgspec.json.decode(fetch_path(connection, "/v1/status")[1], type=GatewayStatus)
    size_bytes, count = measure_size_bytes(gateway.data_directory), status.certified_count
    click.echo(f"store: {size_bytes / count:.0f} B for each of {count} answers")
    request_ids, lookup_count = random.sample(range(count), count), min(count, MAX_LOOKUP_COUNT)
    zipf_weights = list(accumulate(1 / rank for rank in range(1, count + 1)))
    for label, expected_status, sample in (
        ("unknown", 404, range(count, count + 100)),
        ("Zipf", 200, random.choices(request_ids, cum_weights=zipf_weights, k=lookup_count)),
        ("uniform", 200, random.choices(request_ids, k=lookup_count)),
    ):
        durations_s, bodies = [], {}
        with timing.report_times(f"{len(sample)} lookups of {label} IDs", [gateway.pid]):
            for request_id in sample:
                start_s = time.monotonic()
                status, bodies[request_id] = fetch_path(
                    connection, f"/v1/requests/{request_id}", api_key
                )
                durations_s.append(time.monotonic() - start_s)
                assert status == expected_status, bodies[request_id]
        rss_mib = psutil.Process(gateway.pid).memory_info().rss >> 20
        click.echo(f"  {timing.format_percentiles(durations_s)}, gateway RSS {rss_mib} MiB")
        if expected_status == 200:
            with Client.from_config(cluster.config_path) as client:
                for request_id in sample[:VERIFIED_LOOKUP_COUNT]:
                    assert client.get_reply(str(request_id)) == decode_reply(bodies[request_id])


def time_export(cluster):
    output_directory = cluster.directory / "export"
    shutil.rmtree(output_directory, ignore_errors=True)
    arguments = ["export", "--config", cluster.config_path, "--output", output_directory]
    for label, options in (("epochs only", ["--epochs-only"]), ("rounds", []), ("update", [])):
        with timing.report_times(f"export, {label}", list_pids(cluster, "gateway")):
            timing.run_venire(arguments + options)
        click.echo(f"  {measure_size_bytes(output_directory) / 2**20:.1f} MiB")


def time_audit(cluster):
    arguments = [cluster.directory / "export", "--genesis", cluster.genesis_path, "--processes=3"]
    with TemporaryDirectory() as state_directory:
        command = [*timing.VENIRE_COMMAND, "audit", *arguments, f"--state={state_directory}"]
        with timing.report_times("audit"):
            process = subprocess.Popen(command)
            timing.report_memory_until(lambda: process.poll() is not None, process.pid)
        assert process.returncode == 0
        with timing.report_times("second audit"):
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def time_backups(cluster):
    config_path = cluster.layout.get_config_path("gateway-0")
    with TemporaryDirectory(dir=cluster.directory) as directory, report_peer_latency(cluster):
        for name in ("first", "second"):
            with timing.report_times(f"{name} backup"):
                arguments = ["gateway", Path(directory, name), "--config", config_path]
                timing.run_venire(["admin", "backup", *arguments])


def is_ready(address):
    try:
        with closing(HTTPConnection(address)) as connection:
            return fetch_path(connection, "/readyz")[0] == 200
    except OSError:
        return False


@contextmanager
def report_peer_latency(cluster):
    """Look up one answer every 5 ms on a gateway that may be serving transfers."""

    def time_lookups_until_stopped():
        durations_s = []
        with closing(HTTPConnection(urlsplit(cluster.gateway_urls[0]).netloc)) as connection:
            while not stop_event.wait(0.005):
                start_s = time.monotonic()
                assert fetch_path(connection, "/v1/requests/0", api_key)[0] == 200
                durations_s.append(time.monotonic() - start_s)
        return durations_s

    stop_event, api_key = Event(), cluster.api_key
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(time_lookups_until_stopped)
        try:
            yield
        finally:
            stop_event.set()
    click.echo(f"  lookups on gateway-0: {timing.format_percentiles(future.result())}")


def time_restarts(cluster, *, is_disk_lost):
    signer_config = load_config(SignerConfig, cluster.layout.get_config_path("signer-4"))
    for name, address in (
        ("gateway-2", urlsplit(cluster.gateway_urls[2]).netloc),
        ("signer-4", signer_config.monitoring_address),
    ):
        cluster.stop(name, signal_number=signal.SIGKILL)
        if is_disk_lost:
            shutil.rmtree(cluster.layout.get_data_directory(name))
        start_s = time.monotonic()
        cluster.start(name)
        pid = cluster.processes.get_pid(name)
        with report_peer_latency(cluster):
            timing.report_memory_until(partial(is_ready, address), pid)
        click.echo(
            f"{name} ready, {is_disk_lost=}: {time.monotonic() - start_s:.2f} s, "
            f"{timing.read_tree_cpu_s([pid]):.2f} CPU s"
        )


def time_small_erasure(cluster):
    """The archives first get the time to build their index."""
    cluster.tenants._edit_tenants(lambda items: items.append(Tenant("small", SMALL_TENANT_ID, [])))
    time.sleep(ERASURE_DEADLINE_S / 2)
    with timing.report_times("erase the small tenant", list_pids(cluster)):
        erase_tenant(cluster, "small")


def erase_tenant(cluster, name):
    options = ["--config", cluster.config_path, "--operator", cluster.layout.operator_directory]
    timing.run_venire(["admin", "erase", name, *options])


def time_erasure(cluster):
    directory = cluster.layout.get_data_directory("gateway-0")
    click.echo(f"before erasure: {measure_size_bytes(directory) / 1e6:.1f} MB")
    with timing.report_times("erase the tenant", list_pids(cluster)):
        erase_tenant(cluster, cluster.tenants.list_tenants()[0].name)
    time.sleep(ERASURE_DEADLINE_S / 2)
    click.echo(f"after erasure: {measure_size_bytes(directory) / 1e6:.1f} MB")


ONLINE_STEPS = {
    "lookups": time_lookups,
    "export": time_export,
    "backup": time_backups,
    "restart": partial(time_restarts, is_disk_lost=False),
    "catch-up": partial(time_restarts, is_disk_lost=True),
}
# Irreversible, so they run only if they are named.
ERASURE_STEPS = {"erase-small": time_small_erasure, "erase": time_erasure}


@click.group(help=__doc__)
def main():
    pass


@main.command("history")
@click.argument("directory", type=Path)
@click.argument("step_names", nargs=-1, type=click.Choice([*ONLINE_STEPS, "audit", *ERASURE_STEPS]))
def time_history(directory, step_names):
    cluster, step_names = LocalCluster(directory), step_names or [*ONLINE_STEPS, "audit"]
    if steps := [ONLINE_STEPS[name] for name in step_names if name in ONLINE_STEPS]:
        with run_cluster(cluster):
            for run_step in steps:
                run_step(cluster)
    if "audit" in step_names:
        time_audit(cluster)
    for name in filter(step_names.__contains__, ERASURE_STEPS):
        with run_cluster(cluster):
            ERASURE_STEPS[name](cluster)


@main.command("startup")
def time_startup():
    for arguments in (["--help"], *([name, "--help"] for name in COMMAND_SUMMARIES)):
        timing.report_median_times(" ".join(arguments), timing.run_venire, [arguments] * 3)


@main.command("live")
@click.argument("contract_directory", type=Path)
@click.option("--nodes", "node_count", default=200)
def time_live_cluster(contract_directory, node_count):
    clauses = generate_texts()[:500]
    long_texts = [" ".join(clauses[index:])[:MAX_TEXT_SIZE_BYTES] for index in range(120)]
    with TemporaryDirectory() as directory:
        cluster = LocalCluster(directory)
        cluster.create(node_count)
        config = f"--config={cluster.config_path}"
        with run_cluster(cluster), Client.from_config(cluster.config_path) as client:
            pids = list_pids(cluster)
            for label, texts in (("clause", clauses), ("64 KiB text", long_texts)):
                with timing.report_times("  all 20", pids):
                    timing.report_median_times(f"Client.infer, {label}", client.infer, texts[:20])
                with timing.report_times(f"Client.infer_many, 100 x {label}", pids):
                    assert all(reply.output for reply in client.infer_many(texts[20:120]))
            for arguments in (["status", config], ["infer", config, clauses[0]]):
                timing.report_median_times(
                    f"venire {arguments[0]}", timing.run_venire, [arguments] * 5
                )
            for path in sorted(contract_directory.glob("*.txt")):
                with timing.report_times(f"venire review {path.name}", pids):
                    timing.run_venire(["review", config, f"--output={directory}/review", path])


if __name__ == "__main__":
    main()
