"""Loads the archives of a local cluster of real processes.

python -m benchmarks.commands.history DIR --answers 100000 --nodes 512 --strategy withhold
python -m benchmarks.archive lookups DIR [--rate 1500 --rate 5000]
python -m benchmarks.archive bulk [--gateways 9] [--nodes 12]
"""

import asyncio
import json
import ssl
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from functools import partial
from itertools import accumulate, cycle
from math import inf
from pathlib import Path
from random import Random
from statistics import median
from tempfile import TemporaryDirectory
from uuid import uuid4

import aiohttp
import click
import psutil
import uvloop

from venire.client.config import load_client_config
from venire.cluster.bench.texts import derive_text, generate_texts
from venire.cluster.launcher import LocalCluster

PEAK_RATE = 500  # Submissions a second, and the calls that one process offers.
TIMEOUT_S = 2.0  # A later answer counts as none.
# A cancelled call closes its connection, and the handshakes would then saturate a shared machine.
CANCEL_TIMEOUT_S = 10.0
LOOKUP_CONNECTION_COUNT = 32  # Per process and gateway.
SUBMISSION_CONNECTION_COUNT = 160
CONNECT_DURATION_S = 3.0
LEDGER_GATEWAY_COUNT = 3
BULK_SIZE = 250


@contextmanager
def run_cluster(directory, **options):
    """`options` create it first."""
    cluster = LocalCluster(Path(directory))
    if options:
        cluster.create(**options)
    try:
        cluster.up()
        yield cluster
    finally:
        cluster.down()


def create_session(config, timeout_s, *, connection_count=0):
    context = ssl.create_default_context(cafile=config.ca_path)
    return aiohttp.ClientSession(
        headers={"Authorization": f"Bearer {config.api_key}"},
        connector=aiohttp.TCPConnector(limit=0, limit_per_host=connection_count, ssl=context),
        timeout=aiohttp.ClientTimeout(total=timeout_s),
    )


def create_submission(texts):
    return {"request_id": (request_id := uuid4().hex), "text": derive_text(texts, request_id)}


async def offer_load(config, rate, start_s, duration_s, answer_count):
    """Return the latencies of all calls and of each 429. 0 answers means submissions."""

    async def open_connection(url):
        async with session.get(f"{url}/healthz") as response:
            await response.read()

    async def send_call(url, due_s):
        if answer_count:
            [number] = random.choices(numbers, cum_weights=weights)
            text, call = derive_text(texts, str(number)), session.get(f"{url}/{number}")
        else:
            submission = create_submission(texts)
            text, call = submission["text"], session.post(url, json=submission)
        try:
            async with call as response:
                reply = await response.json(content_type=None)
        except (TimeoutError, aiohttp.ClientError):
            return inf
        if response.status == 429:
            rejection_times_s.append(time.monotonic() - due_s)
        if reply["status"] != "certified":
            return inf
        assert reply["text"] == text
        return latency_s if (latency_s := time.monotonic() - due_s) < TIMEOUT_S else inf

    random, texts, tasks, rejection_times_s = Random(), generate_texts(), [], []
    numbers = Random(0).sample(range(answer_count), answer_count)
    weights = list(accumulate(1 / (rank + 1) for rank in range(answer_count)))
    urls = cycle(f"{url}/v1/requests" for url in config.gateway_urls)
    count = LOOKUP_CONNECTION_COUNT if answer_count else SUBMISSION_CONNECTION_COUNT
    async with create_session(config, CANCEL_TIMEOUT_S, connection_count=count) as session:
        await asyncio.gather(*map(open_connection, list(config.gateway_urls) * count))
        due_s = start_s
        while (due_s := due_s + random.expovariate(rate)) < start_s + duration_s:
            await asyncio.sleep(due_s - time.monotonic())
            tasks.append(asyncio.create_task(send_call(next(urls), due_s)))
        return await asyncio.gather(*tasks), rejection_times_s


async def send_bulk_calls(config, url, duration_s):
    async def repeat_calls():
        answer_count = 0
        while time.monotonic() < end_s:
            body = {"requests": [create_submission(texts) for _ in range(BULK_SIZE)]}
            async with session.post(f"{url}/v1/bulk", data=json.dumps(body)) as response:
                answer_count += (await response.read()).count(b'"status":"certified"')
        return answer_count

    texts, end_s = generate_texts(), time.monotonic() + duration_s
    async with create_session(config, 60) as session:
        return sum(await asyncio.gather(*(repeat_calls() for _ in range(6))))


def run_coroutine(function, *arguments):
    return uvloop.run(function(*arguments))


def describe_latencies(futures):
    values = sorted(value for future in futures for value in future.result()[0])
    rejections = sorted(value for future in futures for value in future.result()[1])
    p50_ms, p99_ms = (1000 * values[int(share * len(values))] for share in (0.5, 0.99))
    share = sum(value < inf for value in values) / len(values)
    text = f"{share:.1%} answered, p50 {p50_ms:.0f} ms, p99 {p99_ms:.0f} ms"
    if rejections:
        text += f", {len(rejections) / len(values):.1%} 429 in {1000 * median(rejections):.0f} ms"
    return text


def list_archives(cluster):
    statuses = cluster.list_processes("gateway")[:LEDGER_GATEWAY_COUNT]
    children = (child for item in statuses for child in psutil.Process(item.pid).children())
    return [child for child in children if child.name() == "archive"]


def read_loop_time_s(cluster):
    """Return the mean CPU time of the archives' main threads."""
    archives = list_archives(cluster)
    threads = (item for archive in archives for item in archive.threads() if item.id == archive.pid)
    return sum(item.user_time + item.system_time for item in threads) / LEDGER_GATEWAY_COUNT


@click.group(help=__doc__)
def main():
    pass


@main.command("lookups")
@click.argument("directory")
@click.option("--answers", "answer_count", default=100_000, help="As in the history.")
@click.option("--rate", "rates", multiple=True, default=[1500, 5000], help="Lookups a second.")
@click.option("--submissions", "submission_rate", default=PEAK_RATE, help="Submissions a second.")
@click.option("--duration", "duration_s", default=10.0)
def measure_lookups(directory, answer_count, rates, submission_rate, duration_s):
    """Offer Zipf-distributed lookups beside the peak, both open loop."""
    with (
        run_cluster(directory) as cluster,
        ProcessPoolExecutor(max(rates) // PEAK_RATE + 2) as pool,
    ):
        start_load = partial(
            pool.submit, run_coroutine, offer_load, load_client_config(cluster.config_path)
        )
        start_load(submission_rate, time.monotonic() + CONNECT_DURATION_S, 3, 0).result()
        for rate in rates:
            count, period = (
                -(-rate // PEAK_RATE),
                (time.monotonic() + CONNECT_DURATION_S, duration_s),
            )
            submissions = start_load(submission_rate, *period, 0)
            lookups = [start_load(rate / count, *period, answer_count) for _ in range(count)]
            time.sleep(CONNECT_DURATION_S)
            start_s = read_loop_time_s(cluster)
            click.echo(
                f"{rate} lookups a second: {describe_latencies(lookups)}; "
                f"submissions: {describe_latencies([submissions])}; "
                f"loop {(read_loop_time_s(cluster) - start_s) / duration_s:.2f} cores"
            )


@main.command("bulk")
@click.option("--gateways", "gateway_count", type=click.IntRange(6), default=9)
@click.option("--nodes", "node_count", default=12)
@click.option("--duration", "duration_s", default=15.0)
def measure_bulk(gateway_count, node_count, duration_s):
    """Send bulk calls to the light gateways, closed loop, and time the archives' loops."""
    options = {
        "node_count": node_count,
        "gateway_count": gateway_count,
        "segments_per_committee": 6,
    }
    with (
        TemporaryDirectory() as directory,
        run_cluster(directory, log_backend="etcd", **options) as cluster,
        ProcessPoolExecutor(gateway_count) as pool,
    ):
        config = load_client_config(cluster.config_path)
        for seconds in (3, duration_s):  # The first pass is the warm-up.
            start_s, start_cpu_s = time.monotonic(), read_loop_time_s(cluster)
            futures = [
                pool.submit(run_coroutine, send_bulk_calls, config, url, seconds)
                for url in config.gateway_urls[LEDGER_GATEWAY_COUNT:]
            ]
            answer_count = sum(future.result() for future in futures)
        cpu_s, elapsed_s = read_loop_time_s(cluster) - start_cpu_s, time.monotonic() - start_s
    click.echo(
        f"{60 * answer_count / elapsed_s:.0f} answers a minute; an archive's loop: "
        f"{cpu_s / elapsed_s:.2f} cores, {1e6 * cpu_s / answer_count:.1f} µs per answer"
    )


if __name__ == "__main__":
    main()
