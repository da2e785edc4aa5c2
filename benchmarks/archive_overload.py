"""Overloads a local cluster with bulk calls while its archives have a fraction of a core.

python -m benchmarks.archive_overload [--rate 4000 --rate 16000 --rate 4000] [--share 0.2]

The load is open loop, and goes to the light gateways. An item that gets 5xx goes to the next one.
"""

import asyncio
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack, suppress
from itertools import count
from random import Random
from tempfile import TemporaryDirectory

import aiohttp
import click
import msgspec

from benchmarks.archive import (
    BULK_SIZE,
    LEDGER_GATEWAY_COUNT,
    create_session,
    create_submission,
    list_archives,
    read_loop_time_s,
    run_cluster,
    run_coroutine,
)
from venire.client.config import load_client_config
from venire.cluster.bench.texts import generate_texts

GENERATOR_COUNT = 2
ROW_INTERVAL_S = 5
BACKOFF_S = 0.2
PERIOD_S = 0.01
COLUMNS = ("offered", "certified", "refused", 429, "retried", "timeout")


class Line(msgspec.Struct):
    request_id: str
    status: str | int


async def offer_load(config, rates, *options):
    """Return the counts by row and column, and the latencies of the certified items by row."""

    def count_items(column, item_count):
        counts[int((time.monotonic() - start_s) / ROW_INTERVAL_S), column] += item_count

    async def stream_items(url, items):
        body, rest = msgspec.json.encode({"requests": list(items.values())}), b""
        async with session.post(f"{url}/v1/bulk", data=body) as response:
            if response.status == 429:
                count_items(429, len(items))
                items.clear()
            while response.ok and (chunk := await response.content.readany()):
                lines, _, rest = (rest + chunk).rpartition(b"\n")
                for line in decoder.decode_lines(lines):
                    if line.status in COLUMNS:
                        count_items(line.status, 1)
                        del items[line.request_id]

    async def send_call(due_s):
        submissions = [create_submission(texts) for _ in range(BULK_SIZE)]
        items = {item["request_id"]: item | {"deadline_ms": deadline_ms} for item in submissions}
        count_items("offered", BULK_SIZE)
        with suppress(TimeoutError):
            async with asyncio.timeout(deadline_ms / 1000 + 3):
                for index in count(random.randrange(len(urls))):
                    with suppress(aiohttp.ClientError):
                        await stream_items(urls[index % len(urls)], items)
                    if not items:
                        break
                    count_items("retried", len(items))
                    await asyncio.sleep(BACKOFF_S)
        count_items("timeout", len(items))
        latencies_s.append((int((due_s - start_s) / ROW_INTERVAL_S), time.monotonic() - due_s))

    start_s, duration_s, deadline_ms = options
    random, texts, counts, latencies_s = Random(), generate_texts(), Counter(), []
    urls, decoder = config.gateway_urls[LEDGER_GATEWAY_COUNT:], msgspec.json.Decoder(Line)
    async with create_session(config, None) as session, asyncio.TaskGroup() as tasks:
        for index, rate in enumerate(rates):
            due_s = start_s + index * duration_s
            end_s, call_rate = due_s + duration_s, rate / GENERATOR_COUNT / BULK_SIZE
            while (due_s := due_s + random.expovariate(call_rate)) < end_s:
                await asyncio.sleep(due_s - time.monotonic())
                tasks.create_task(send_call(due_s))
    return counts, latencies_s


def limit_archives(archives, share, futures):
    """Let `archives` run for `share` of each period, until `futures` are done."""
    while share < 1 and not all(future.done() for future in futures):
        for archive in archives:
            archive.suspend()
        time.sleep((1 - share) * PERIOD_S)
        for archive in archives:
            archive.resume()
        time.sleep(share * PERIOD_S)


@click.command(help=__doc__)
@click.option("--gateways", "gateway_count", type=click.IntRange(6), default=7)
@click.option("--nodes", "node_count", default=12)
@click.option("--rate", "rates", multiple=True, default=[16_000], help="Items a second, in turn.")
@click.option("--duration", "duration_s", default=30.0, help="Seconds per rate.")
@click.option("--deadline-ms", default=30_000)
@click.option("--share", default=0.2, help="Of the time, for which the archives may run.")
def main(gateway_count, node_count, rates, duration_s, deadline_ms, share):
    options = {"gateway_count": gateway_count, "segments_per_committee": 6, "log_backend": "etcd"}
    with ExitStack() as stack:
        directory = stack.enter_context(TemporaryDirectory())
        cluster = stack.enter_context(run_cluster(directory, node_count=node_count, **options))
        pool = stack.enter_context(ProcessPoolExecutor(GENERATOR_COUNT))
        config, start_s = load_client_config(cluster.config_path), time.monotonic() + 1
        arguments = offer_load, config, rates, start_s, duration_s, deadline_ms
        futures = [pool.submit(run_coroutine, *arguments) for _ in range(GENERATOR_COUNT)]
        limiter = stack.enter_context(ThreadPoolExecutor(1))
        limiter.submit(limit_archives, list_archives(cluster), share, futures)
        loop_times_s = [read_loop_time_s(cluster)]
        while not all(future.done() for future in futures):
            time.sleep(max(start_s + len(loop_times_s) * ROW_INTERVAL_S - time.monotonic(), 0))
            loop_times_s.append(read_loop_time_s(cluster))
    counts = sum((future.result()[0] for future in futures), Counter())
    latencies_s = [pair for future in futures for pair in future.result()[1]]
    click.echo("".join(f"{name:>10}" for name in ("second", *COLUMNS, "archive", "slowest s")))
    for row in range(len(loop_times_s) - 1):
        rates_text = "".join(f"{counts[row, name] / ROW_INTERVAL_S:10.0f}" for name in COLUMNS)
        core_count = (loop_times_s[row + 1] - loop_times_s[row]) / ROW_INTERVAL_S
        latency_s = max((value for index, value in latencies_s if index == row), default=0)
        click.echo(f"{row * ROW_INTERVAL_S:10}{rates_text}{core_count:10.2f}{latency_s:10.1f}")


if __name__ == "__main__":
    main()
