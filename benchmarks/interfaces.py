"""Closed-loop throughput and CPU time of each interface.

The pool is small, so that the gateways and not the nodes are the limit.
"""

import asyncio
import json
import ssl
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple
from uuid import uuid4

import aiohttp
import click
import numpy as np
import psutil
import uvloop
from tritonclient import http as triton

from venire.client import AsyncClient
from venire.cluster.launcher import LocalCluster
from venire.protocol.api import MAX_BULK_BODY_SIZE_BYTES

CLAUSE = "Supplier shall maintain general liability insurance during the term. " * 5
BATCH_SIZE = 128
# By workload: the calls in flight per gateway.
CONCURRENCIES = {
    "requests": 256,
    "infer": 256,
    "bulk": 4,
    "infer_many": 1,
    "triton": 4,
    "polls": 64,
    "rejections": 16,
}


class Target(NamedTuple):
    url: str
    config_path: Path
    headers: dict[str, str]
    ca_path: str | None
    end_time_s: float
    text_size_bytes: int

    def limit_batch_size(self, size):
        return min(size, MAX_BULK_BODY_SIZE_BYTES // (self.text_size_bytes + 100))


def create_submission(target, **fields):
    text = uuid4().hex + CLAUSE * (target.text_size_bytes // len(CLAUSE) + 1)
    return {"request_id": uuid4().hex, "text": text[: target.text_size_bytes], **fields}


async def send_calls(workload, target, session):
    counts, polled = Counter(), create_submission(target)
    if workload == "polls":
        await (await session.post("/v1/requests", json=polled)).read()
    while time.monotonic() < target.end_time_s:
        if workload == "polls":
            call = session.get(f"/v1/requests/{polled['request_id']}")
        elif workload == "requests":
            call = session.post("/v1/requests", json=create_submission(target))
        else:
            size, deadline_ms = (BATCH_SIZE, 600_000) if workload == "bulk" else (1000, 1000)
            items = [
                create_submission(target, deadline_ms=deadline_ms)
                for _ in range(target.limit_batch_size(size))
            ]
            call = session.post("/v1/bulk", json={"requests": items})
        body = await (await call).read()
        counts["certified"] += body.count(b'"status":"certified"')
        counts["rejected"] += body.count(b'"status":429')
        counts["total"] += body.count(b"\n")
    return counts


async def call_client(workload, target):
    """The Python client verifies each answer, and chooses among all gateways."""

    async def send_texts():
        while time.monotonic() < target.end_time_s:
            if workload == "infer":
                replies = [await client.infer(create_submission(target)["text"])]
            else:
                texts = [create_submission(target)["text"] for _ in range(4 * BATCH_SIZE)]
                replies = await client.infer_many(texts)
            counts.update([reply.status for reply in replies], total=len(replies))

    counts = Counter()
    async with AsyncClient.from_config(target.config_path) as client:
        await asyncio.gather(*(send_texts() for _ in range(CONCURRENCIES[workload])))
    return counts


def send_tensors(target, _):
    context, counts = ssl.create_default_context(cafile=target.ca_path), Counter()
    size = target.limit_batch_size(BATCH_SIZE)
    options = {"ssl": bool(target.ca_path), "ssl_context_factory": lambda: context}
    with triton.InferenceServerClient(target.url.split("//")[1], **options) as client:
        while time.monotonic() < target.end_time_s:
            texts = np.array([create_submission(target)["text"] for _ in range(size)], object)
            tensor = triton.InferInput("text", [size], "BYTES").set_data_from_numpy(texts)
            result = client.infer("venire", [tensor], headers=dict(target.headers))
            counts.update(certified=len(result.as_numpy("reply")), total=size)
    return counts


def generate_load(workload, target):
    async def run_callers():
        connector = aiohttp.TCPConnector(
            limit=0, ssl=ssl.create_default_context(cafile=target.ca_path)
        )
        async with aiohttp.ClientSession(
            target.url, headers=target.headers, connector=connector
        ) as session:
            return await asyncio.gather(*(send_calls(workload, target, session) for _ in indices))

    indices = range(CONCURRENCIES[workload])
    if workload.startswith("infer"):
        return uvloop.run(call_client(workload, target))
    if workload != "triton":
        return sum(uvloop.run(run_callers()), Counter())
    with ThreadPoolExecutor(len(indices)) as executor:
        return sum(executor.map(partial(send_tensors, target), indices), Counter())


def read_cpu_times_s(cluster):
    """Return the CPU time of the gateways' main threads, their frontends, nodes and callers."""
    gateways = [psutil.Process(process.pid) for process in cluster.list_processes("gateway")]
    threads = [thread for item in gateways for thread in item.threads() if thread.id == item.pid]
    frontends = [
        child for item in gateways for child in item.children() if child.name() == "frontend"
    ]
    return np.array(
        [
            sum(thread.user_time + thread.system_time for thread in threads),
            sum(sum(child.cpu_times()[:2]) for child in frontends),
            sum(
                sum(psutil.Process(item.pid).cpu_times()[:2])
                for item in cluster.list_processes("node")
            ),
            sum(psutil.Process().cpu_times()[2:4]),
        ]
    )


def measure_workload(cluster, workload, duration_s, text_size_bytes):
    ca_path = json.loads(cluster.config_path.read_text()).get("ca_path")
    ca_path = ca_path and str(cluster.config_path.parent / ca_path)
    headers = {"Authorization": f"Bearer {cluster.api_key}"}
    start_time_s, start_cpu_times_s = time.monotonic(), read_cpu_times_s(cluster)
    targets = [
        Target(
            url, cluster.config_path, headers, ca_path, start_time_s + duration_s, text_size_bytes
        )
        for url in cluster.gateway_urls
    ]
    with ProcessPoolExecutor(len(targets)) as executor:
        counts = sum(executor.map(partial(generate_load, workload), targets), Counter())
    elapsed_s = time.monotonic() - start_time_s
    times_us = (read_cpu_times_s(cluster) - start_cpu_times_s) * 1e6 / counts["total"]
    rates = "".join(
        f"{counts[name] / elapsed_s:12.0f}" for name in ("certified", "rejected", "total")
    )
    click.echo(f"{workload:10}{rates}" + "".join(f"{time_us:12.0f}" for time_us in times_us))


@click.command()
@click.argument("workloads", nargs=-1, type=click.Choice(list(CONCURRENCIES)))
@click.option("--duration", "duration_s", default=10.0, show_default=True)
@click.option("--text-size", "text_size_bytes", default=377, show_default=True)
@click.option("--gateways", "gateway_count", default=3, show_default=True)
@click.option("--light-gateways", "light_gateway_count", type=int)
@click.option("--nodes", "node_count", default=10, show_default=True)
@click.option("--rules-version", type=int)
@click.option("--https/--http", "is_https", default=True)
def main(workloads, duration_s, text_size_bytes, node_count, is_https, **options):
    """Print results per second, and CPU microseconds per result summed over each role."""
    options = {name: value for name, value in options.items() if value is not None}
    with TemporaryDirectory() as directory:
        cluster = LocalCluster(Path(directory))
        cluster.create(node_count, **options, **({"is_https": True} if is_https else {}))
        try:
            cluster.up()
            columns = (
                "certified/s",
                "429/s",
                "total/s",
                "main µs",
                "frontend µs",
                "nodes µs",
                "caller µs",
            )
            click.echo(" " * 10 + "".join(f"{column:>12}" for column in columns))
            for workload in workloads or CONCURRENCIES:
                measure_workload(cluster, workload, duration_s, text_size_bytes)
        finally:
            cluster.down()


if __name__ == "__main__":
    main()
