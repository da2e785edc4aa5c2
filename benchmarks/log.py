"""Append-to-subscriber latency, CPU and failover stall of the ordered log, under open-loop load.

Run from the repository root: python -m benchmarks.log --backend etcd --fault kill-leader
"""

import asyncio
import contextlib
import hashlib
import itertools
import json
import math
import multiprocessing
import random
import signal
import struct
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from functools import cache
from pathlib import Path
from types import SimpleNamespace

import click
import psutil
import uvloop

from tests.log.harness import LogCluster
from venire.log.client import LogClient
from venire.log.etcd.channel import messages
from venire.log.interface import LogUnavailableError
from venire.protocol.entries import Accept, encode_record
from venire.protocol.limits import MAX_BATCH_SIZE
from venire.protocol.payloads import ItemizedPayload

# Each record ends with its scheduled send time on the machine's monotonic clock.
TIMESTAMP = struct.Struct("d")
# With its key, commitment and deadline, a request takes this much of an `Accept` or a `Settle`.
REQUEST_SIZE_BYTES, ITEM_SIZE_BYTES = 245, 166
END_RECORD = b"end"
FAULTS = ["none", "kill-leader", "pause-leader", "kill-follower", "pause-follower", "catch-up"]


@cache
def build_record(request_count):
    """Return an `Accept`, less the last bytes of its payload, which hold the timestamp."""
    generator = random.Random(request_count)
    items = [generator.randbytes(ITEM_SIZE_BYTES) for _ in range(request_count)]
    keys = tuple(item[:32] for item in items)
    payload = ItemizedPayload(b"", items).encode() + bytes(TIMESTAMP.size)
    accept = Accept(
        gateway="gateway-0",
        model_id=keys[0],
        request_keys=keys,
        input_commitments=keys,
        deadlines_ms=(2**40,) * request_count,
        payload_hash=keys[0],
    )
    return encode_record(accept, payload)[: -TIMESTAMP.size]


async def run_client(config, tls, options, start_s, seed):
    log = LogClient(config, tls)
    generator = random.Random(seed)
    latencies_s = []
    digest = hashlib.sha256()

    async def append_record(data):
        try:
            await log.append(data)
        except LogUnavailableError:
            latencies_s.extend([math.inf] * options.clients)

    async def append_records():
        scheduled_s = start_s
        min_size, max_size = options.sizes
        while scheduled_s < start_s + options.duration:
            await asyncio.sleep(max(0, scheduled_s - time.monotonic()))
            size_bytes = int(min_size * (max_size / min_size) ** generator.random())
            # uvloop's timers can fire up to 1 ms early.
            timestamp = TIMESTAMP.pack(min(scheduled_s, time.monotonic()))
            request_count = min(max(size_bytes // REQUEST_SIZE_BYTES, 1), MAX_BATCH_SIZE)
            tasks.create_task(append_record(build_record(request_count) + timestamp))
            scheduled_s += generator.expovariate(options.rate / options.clients)

    async def receive_records():
        async for records in log.subscribe(0):
            for record in records:
                if record.data == END_RECORD:
                    return
                timestamp = record.data[-TIMESTAMP.size :]
                latencies_s.append(time.monotonic() - TIMESTAMP.unpack(timestamp)[0])
                digest.update(timestamp)

    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(receive_records())
        tasks.create_task(append_records())
        await asyncio.sleep(start_s - time.monotonic())
        start_cpu_s = time.process_time()
    cpu_s = time.process_time() - start_cpu_s
    await log.close()
    return latencies_s, cpu_s, digest.digest()


def run_client_process(*arguments):
    return uvloop.run(run_client(*arguments))


async def trim_periodically(log, interval_s):
    while True:
        position = await log.get_end_position()
        await asyncio.sleep(interval_s)
        await log.trim(position)


async def measure_catch_up(log):
    end_position = await log.get_end_position()
    start_s = time.monotonic()
    async with contextlib.aclosing(log.subscribe(0)) as batches:
        while (await anext(batches))[-1].position < end_position:
            pass
    return {"catch_up_records": end_position, "catch_up_s": round(time.monotonic() - start_s, 2)}


async def inject_fault(cluster, fault):
    if fault == "none":
        return {}
    if fault == "catch-up":
        return await measure_catch_up(cluster.log)
    action, role = fault.split("-")
    index = (await cluster.find_leader() + (role == "follower")) % len(cluster.indices)
    cluster.signal_members(signal.SIGKILL if action == "kill" else signal.SIGSTOP, index)
    await asyncio.sleep(2)
    if action == "kill":
        cluster.start_members(index)
    else:
        cluster.signal_members(signal.SIGCONT, index)
    return {}


def read_cpu_times_s(cluster):
    """Return the CPU time of each member's first process, and of its monitor."""
    members = [psutil.Process(process.pid) for process in cluster.processes.values()]
    monitors = [child for member in members for child in member.children()]
    return {
        name: {process.pid: sum(process.cpu_times()[:2]) for process in processes}
        for name, processes in (("member_cores", members), ("monitor_cores", monitors))
    }


def compute_core_counts(start_times_s, end_times_s, duration_s):
    """A process that was killed is not counted."""
    return {
        name: round(
            sum(time_s - start_times_s[name].get(pid, 0) for pid, time_s in times_s.items())
            / duration_s,
            3,
        )
        for name, times_s in end_times_s.items()
    }


async def describe_members(cluster):
    members = [psutil.Process(process.pid) for process in cluster.processes.values()]
    paths = cluster.configs[0].data_directory.rglob("*")
    report = {
        "member_rss_mib": [member.memory_info().rss >> 20 for member in members],
        # The rest is the mapped database, which the kernel can reclaim.
        "member_heap_mib": [
            member.memory_info().rss - member.memory_info().shared >> 20 for member in members
        ],
        "disk_mib": sum(path.stat().st_size for path in paths) >> 20,
    }
    if cluster.backend == "etcd":
        report["raft_term"] = (await cluster.call_member(0, messages.StatusRequest())).raftTerm
    return report


async def run_benchmark(directory, options):
    member_options = {"election_timeout_ms": options.election_ms} if options.election_ms else {}
    async with LogCluster(directory, options.backend, **member_options) as cluster:
        with ProcessPoolExecutor(options.clients, multiprocessing.get_context("spawn")) as pool:
            start_s = time.monotonic() + 4
            config = cluster.get_client_config(max_concurrent_writes=options.writes)
            arguments = (config, cluster.client_tls, options, start_s)
            clients = [
                asyncio.wrap_future(pool.submit(run_client_process, *arguments, seed))
                for seed in range(options.clients)
            ]
            trimmer = asyncio.create_task(
                trim_periodically(cluster.signer_log, options.trim_interval)
            )
            if options.fault == "catch-up":
                trimmer.cancel()
            await asyncio.sleep(start_s - time.monotonic())
            start_times_s = read_cpu_times_s(cluster)
            await asyncio.sleep(start_s + options.duration / 2 - time.monotonic())
            report = await inject_fault(cluster, options.fault)
            await asyncio.sleep(start_s + options.duration - time.monotonic())
            report |= compute_core_counts(
                start_times_s, read_cpu_times_s(cluster), options.duration
            )
            await asyncio.sleep(2)
            await cluster.log.append(END_RECORD)
            latencies, cpu_times_s, digests = zip(*await asyncio.gather(*clients), strict=True)
            trimmer.cancel()
        report |= await describe_members(cluster)
    if len(set(digests)) != 1:
        raise click.ClickException("the subscribers received different sequences")
    latencies_s = sorted(itertools.chain(*latencies))
    quantiles = {"p50_ms": 0.5, "p99_ms": 0.99, "max_ms": 1}
    return {
        name: round(1000 * latencies_s[int(quantile * (len(latencies_s) - 1))], 1)
        for name, quantile in quantiles.items()
    } | {
        "failed_share": round(latencies_s.count(math.inf) / len(latencies_s), 4),
        "client_cores": round(sum(cpu_times_s) / options.clients / options.duration, 3),
        "load_average": round(psutil.getloadavg()[0]),
        **report,
    }


@click.command(context_settings={"show_default": True})
@click.option("--backend", type=click.Choice(["etcd", "embedded"]), default="etcd")
@click.option("--clients", default=10, help="Processes that each append and subscribe.")
@click.option("--rate", default=400.0, help="Appends per second, in total.")
@click.option(
    "--sizes", type=(int, int), default=(200, 61440), help="Bounds of the log-uniform record size."
)
@click.option("--duration", default=15.0, help="Seconds of load.")
@click.option("--trim-interval", default=5.0, help="Seconds between trims.")
@click.option("--writes", default=2, help="Concurrent etcd writes per client.")
@click.option("--election-ms", type=int, help="etcd's election timeout.")
@click.option("--fault", type=click.Choice(FAULTS), default="none", help="Injected at half time.")
def main(**arguments):
    """Print one JSON line. An append that fails counts as infinite latency."""
    options = SimpleNamespace(**arguments)
    if options.backend == "embedded" and options.fault not in ("none", "catch-up"):
        raise click.UsageError(f"--fault {options.fault} requires --backend etcd")
    with tempfile.TemporaryDirectory() as directory:
        click.echo(json.dumps(uvloop.run(run_benchmark(Path(directory), options))))


if __name__ == "__main__":
    main()
