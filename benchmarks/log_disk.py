"""Disk and memory use of an etcd member over time, under a synthetic writer that also trims.

Run from the repository root: python -m benchmarks.log_disk --rate 1.5 --trim-outage 60 120
"""

import asyncio
import json
import random
import tempfile
import time
from collections import deque
from pathlib import Path

import click
import psutil
import uvloop

from tests.log.harness import LogCluster

APPENDS_PER_SECOND = 100
SAMPLE_INTERVAL_S = 5
TRIM_DELAY_S = 20


def measure_size_mib(directory):
    return sum(path.stat().st_size for path in directory.iterdir()) >> 20


async def append_for_interval(log, record):
    """Return the longest latency of one sample interval of open-loop appends."""

    async def append_record(scheduled_s):
        await asyncio.sleep(scheduled_s - time.monotonic())
        await log.append(record)
        return time.monotonic() - scheduled_s

    start_s, indices = time.monotonic(), range(SAMPLE_INTERVAL_S * APPENDS_PER_SECOND)
    appends = [append_record(start_s + index / APPENDS_PER_SECOND) for index in indices]
    return max(await asyncio.gather(*appends))


async def run_benchmark(directory, rate, duration, trim_outage):
    record = random.randbytes(int(rate * 2**20 / APPENDS_PER_SECOND))
    positions = deque([0], maxlen=1 + TRIM_DELAY_S // SAMPLE_INTERVAL_S)
    async with LogCluster(directory, "etcd") as cluster:
        member_directory = cluster.configs[0].data_directory / "member"
        for time_s in range(SAMPLE_INTERVAL_S, duration + 1, SAMPLE_INTERVAL_S):
            latency_s = await append_for_interval(cluster.log, record)
            positions.append(await cluster.log.get_end_position())
            if positions[0] and not trim_outage[0] <= time_s < trim_outage[1]:
                await cluster.signer_log.trim(positions[0])
            memory = psutil.Process(cluster.processes[0].pid).memory_info()
            sample = {
                "time_s": time_s,
                "wal_mib": measure_size_mib(member_directory / "wal"),
                "database_mib": measure_size_mib(member_directory / "snap"),
                "rss_mib": memory.rss >> 20,
                "heap_mib": memory.rss - memory.shared >> 20,
                "max_append_ms": round(1000 * latency_s),
            }
            click.echo(json.dumps(sample))


@click.command(context_settings={"show_default": True})
@click.option("--rate", default=1.5, help="MiB appended per second.")
@click.option("--duration", default=300, help="Seconds of load.")
@click.option(
    "--trim-outage",
    type=(int, int),
    default=(0, 0),
    help="Start and end of a period without trims.",
)
def main(**options):
    """Print one JSON line per sample."""
    with tempfile.TemporaryDirectory() as directory:
        uvloop.run(run_benchmark(Path(directory), **options))


if __name__ == "__main__":
    main()
