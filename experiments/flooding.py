"""A gateway that floods the log. See journal/capture-and-grinding.md.

python -m experiments.flooding [--nodes 200] [--duration 10] [--log embedded]

It appends entries of one kind as fast as the log takes them, while a client of the two other
gateways measures its latency.
"""

import asyncio
import secrets
import time
from statistics import median

import click
from msgspec.structs import replace

from experiments.hostile.cluster import create_cluster
from experiments.hostile.gateway import HOSTILE_GATEWAY_NAME, run_hostile_gateway
from venire.client import AsyncClient
from venire.protocol import bls, entries

REQUESTS_PER_SECOND = 10
CONCURRENT_APPEND_COUNT = 200


async def list_floods(gateway):
    attempt = await gateway.execute_request(gateway.create_request("flood"), is_forged=False)
    settle, payload = await gateway.build_settlement(*(await gateway.commit_attempts([attempt]))[0])

    def sign_randomly():
        return bls.sign_message(1, secrets.token_bytes(32))

    def create_settlement():
        aggregates = (sign_randomly(),)
        return replace(settle, evidence=replace(settle.evidence, aggregates=aggregates)), payload

    return {
        "invalid settlements": create_settlement,
        "invalid leaves": lambda: [entries.Leave(gateway.roster[0], sign_randomly())],
        "commits": lambda: [entries.Commit(secrets.token_bytes(32), HOSTILE_GATEWAY_NAME)],
        "syncs": lambda: [entries.Sync(secrets.token_bytes(32))],
    }


async def measure_latencies_ms(cluster, duration_s):
    urls = cluster.gateway_urls[::2]
    async with AsyncClient(
        urls, api_key=cluster.api_key, genesis_path=cluster.genesis_path
    ) as client:

        async def submit_request(index):
            await asyncio.sleep(index / REQUESTS_PER_SECOND)
            start_s = time.monotonic()
            reply = await client.infer(f"The term is {secrets.token_hex(4)} days.")
            return (
                1000 * (time.monotonic() - start_s) if reply.status == "certified" else float("inf")
            )

        return await asyncio.gather(*map(submit_request, range(duration_s * REQUESTS_PER_SECOND)))


@click.command(help=__doc__)
@click.option("--nodes", "node_count", default=200)
@click.option("--duration", "duration_s", type=click.IntRange(1, 20), default=10)
@click.option("--log", "log_backend", type=click.Choice(["embedded", "etcd"]), default="embedded")
def main(node_count, duration_s, log_backend):
    async def run_flood(gateway, name, create_record):
        async def append_records():
            while create_record and not measurement.done():
                await gateway.follower.append_entry(*create_record())

        position = gateway.ledger.position
        measurement = asyncio.create_task(
            asyncio.to_thread(asyncio.run, measure_latencies_ms(cluster, duration_s))
        )
        await asyncio.gather(*(append_records() for _ in range(CONCURRENT_APPEND_COUNT)))
        latencies_ms = await measurement
        logged = await gateway.append_entry(entries.Sync(secrets.token_bytes(32)))
        click.echo(
            f"{name}: {logged.position - position} entries; latency median "
            f"{median(latencies_ms):.0f} ms, maximum {max(latencies_ms):.0f} ms"
        )
        assert max(latencies_ms) < float("inf")

    async def run_phases(gateway):
        await asyncio.to_thread(cluster.tenants.add_first_tenant, "local", cluster.api_key)
        await run_flood(gateway, "no flood", None)
        for name, create_record in (await list_floods(gateway)).items():
            await run_flood(gateway, name, create_record)

    with create_cluster(node_count, log_backend=log_backend) as cluster:
        cluster.start_all_except(HOSTILE_GATEWAY_NAME)
        run_hostile_gateway(cluster, run_phases)


if __name__ == "__main__":
    main()
