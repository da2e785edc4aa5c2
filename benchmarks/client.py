"""Open-loop load through the verifying Python client, on a running network."""

import asyncio
import math
import secrets
import time
from random import Random

import click

from venire.client import AsyncClient
from venire.client.errors import GatewayError
from venire.cluster.bench.schedule import Phase, Schedule
from venire.cluster.bench.statistics import compute_percentiles
from venire.cluster.bench.texts import derive_text, generate_texts


async def measure_latencies_ms(config_path, phase):
    texts, latencies_ms = generate_texts(), []
    async with AsyncClient.from_config(config_path) as client, asyncio.TaskGroup() as group:
        schedule = Schedule(start_time_s=time.time(), phases=(phase,))

        async def submit_request(offset_s):
            try:
                reply = await client.infer(derive_text(texts, secrets.token_hex(8)))
            except GatewayError:
                reply = None
            latency_ms = 1000 * (schedule.measure_offset() - offset_s)
            latencies_ms.append(latency_ms if reply and reply.output else math.inf)

        for offset_s in schedule.generate_arrivals(Random()):
            if delay_s := schedule.measure_delay(offset_s):
                await asyncio.sleep(delay_s)
            group.create_task(submit_request(offset_s))
    return latencies_ms


@click.command(help=__doc__)
@click.argument("config_path", type=click.Path(exists=True))
@click.option("--rate", "rate_per_minute", default=30_000.0)
@click.option("--duration", "duration_s", default=30.0)
def main(config_path, **options):
    phase, start_cpu_s = Phase(name="client", **options), time.process_time()
    latencies_ms = asyncio.run(measure_latencies_ms(config_path, phase))
    core_count = (time.process_time() - start_cpu_s) / phase.duration_s
    percentiles = compute_percentiles(latencies_ms)
    click.echo(
        f"{len(latencies_ms) - latencies_ms.count(math.inf):,} of {len(latencies_ms):,} verified, "
        f"p50 {percentiles.p50:.0f} ms, p99 {percentiles.p99:.0f} ms, {core_count:.2f} cores"
    )


if __name__ == "__main__":
    main()
