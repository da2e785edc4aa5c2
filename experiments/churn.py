"""Conflicting committees under churn, on a running cluster. See journal/capture-and-grinding.md.

python -m experiments.churn [--nodes 200] [--changes 200] [--duration 60]

While node processes join and leave, each gateway records every draw both from the pinned roster
and from the nodes connected to it. A draw conflicts if two gateways name different members.
"""

import asyncio
import json
import random
import time
from collections import Counter, deque

import click

from experiments.churn_gateway import RECORD_FILE_NAME
from experiments.hostile.cluster import create_cluster
from venire.client import AsyncClient
from venire.client.public_log import iterate_rounds
from venire.protocol.entries import Join, Leave

REQUESTS_PER_SECOND = 10


def replace_nodes(cluster, changes_per_minute, duration_s):
    names = deque(item.name for item in cluster.list_processes("node"))
    start_s = time.monotonic()
    for index in range(round(changes_per_minute * duration_s / 120)):
        time.sleep(max(start_s + index * 120 / changes_per_minute - time.monotonic(), 0))
        names.append(cluster.add_nodes(1)[0].name)
        cluster.remove(names.popleft())


async def submit_under_churn(cluster, changes_per_minute, duration_s):
    """Return the statuses of the replies, each of which the client has verified."""
    async with AsyncClient.from_config(cluster.config_path) as client:

        async def submit_request(index):
            # Regular arrivals would keep a fixed phase to the membership changes.
            await asyncio.sleep(random.uniform(0, duration_s))
            return (await client.infer(f"The term of this Agreement is {index} days.")).status

        _, *statuses = await asyncio.gather(
            asyncio.to_thread(replace_nodes, cluster, changes_per_minute, duration_s),
            *map(submit_request, range(duration_s * REQUESTS_PER_SECOND)),
        )
    return Counter(statuses)


def report_conflicts(gateways):
    paths = [gateway.data_directory / RECORD_FILE_NAME for gateway in gateways]
    views = [dict(map(json.loads, path.read_text().splitlines())) for path in paths]
    counts = Counter()
    for commitment, hashes in views[0].items():
        for design in hashes:
            counts[design] += len({view[commitment][design] for view in views}) > 1
    for design, count in counts.items():
        click.echo(f"{design}: {count} of {len(views[0])} draws conflict")
    assert counts["pinned roster"] == 0


@click.command(help=__doc__)
@click.option("--nodes", "node_count", default=200)
@click.option("--changes", "changes_per_minute", default=200, help="Joins plus leaves a minute.")
@click.option("--duration", "duration_s", default=60)
def main(node_count, changes_per_minute, duration_s):
    with create_cluster(node_count) as cluster:
        gateways = cluster.list_processes("gateway")
        cluster.start_all_except(*(gateway.name for gateway in gateways))
        for gateway in gateways:
            cluster.start_altered(gateway.name, "experiments.churn_gateway")
        cluster.wait_until_serving([item.name for item in cluster.list_processes("node")])
        cluster.tenants.add_first_tenant("local", cluster.api_key)
        start_s = time.monotonic()
        statuses = asyncio.run(submit_under_churn(cluster, changes_per_minute, duration_s))
        click.echo(f"Verified replies in {time.monotonic() - start_s:.0f} s: {dict(statuses)}")
        histories = []
        for index, gateway in enumerate(gateways):
            directory, audit_result = cluster.export_and_audit(index)
            click.echo(f"{gateway.name}: {audit_result}")
            assert "passed" in audit_result
            histories.append(list(iterate_rounds(directory)))
        difference_count = sum(len(set(rounds)) > 1 for rounds in zip(*histories, strict=False))
        change_count = sum(
            logged.is_valid and isinstance(logged.entry, Join | Leave)
            for public_round in histories[-1]
            for logged in public_round.entries
        )
        click.echo(f"Joins and leaves after the start: {change_count - node_count}")
        click.echo(f"Rounds in which the exports differ: {difference_count}")
        assert difference_count == 0
        report_conflicts(gateways)


if __name__ == "__main__":
    main()
