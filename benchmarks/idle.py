"""Measures the operator's cores without requests, and the latency of a lone request.

venire cluster up --dir DIR --nodes 512 --log etcd --detach
python benchmarks/idle.py DIR

It also runs with release 0.4.0.
"""

import asyncio
import ssl
import time
from collections import Counter
from itertools import cycle, islice
from pathlib import Path
from statistics import quantiles
from uuid import uuid4

import aiohttp
import click
import psutil

from venire.client.config import load_client_config
from venire.cluster.launcher import LocalCluster

TEXT = "Supplier shall maintain general liability insurance. " * 6
WARM_UP_REQUEST_COUNT = 30
PAUSE_S = 0.05


def read_cpu_times_s(cluster):
    totals_s = Counter()
    for status in cluster.list_processes():
        if status.role != "node":
            parent = psutil.Process(status.pid)
            for process in (parent, *parent.children(recursive=True)):
                totals_s[status.role] += sum(process.cpu_times()[:2])
    return totals_s


async def time_requests(config, request_count):
    latencies_ms = []
    async with aiohttp.ClientSession(
        headers={"Authorization": f"Bearer {config.api_key}"},
        connector=aiohttp.TCPConnector(ssl=ssl.create_default_context(cafile=config.ca_path)),
    ) as session:
        for url in islice(cycle(config.gateway_urls), request_count):
            await asyncio.sleep(PAUSE_S)
            request_id, start_s = uuid4().hex, time.monotonic()
            body = {"request_id": request_id, "text": TEXT + request_id}
            async with session.post(f"{url}/v1/requests", json=body) as response:
                assert (await response.json())["status"] == "certified"
            latencies_ms.append(1000 * (time.monotonic() - start_s))
    return latencies_ms


@click.command(help=__doc__)
@click.argument("directory", type=Path)
@click.option("--duration", "duration_s", default=8.0, help="Seconds without requests.")
@click.option("--requests", "request_count", default=60)
def main(directory, duration_s, request_count):
    cluster = LocalCluster(directory)
    config = load_client_config(cluster.config_path)
    latencies_ms = asyncio.run(time_requests(config, WARM_UP_REQUEST_COUNT + request_count))
    values = quantiles(latencies_ms[WARM_UP_REQUEST_COUNT:], n=10)
    click.echo(f"lone request ms: p10 {values[0]:.1f}, p50 {values[4]:.1f}, p90 {values[8]:.1f}")
    time.sleep(1)
    start_times_s = read_cpu_times_s(cluster)
    time.sleep(duration_s)
    times_s = read_cpu_times_s(cluster) - start_times_s
    by_role = ", ".join(f"{role} {time_s / duration_s:.3f}" for role, time_s in times_s.items())
    click.echo(f"idle cores: {times_s.total() / duration_s:.3f}; {by_role}")


if __name__ == "__main__":
    main()
