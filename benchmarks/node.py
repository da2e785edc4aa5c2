"""The CPU time per checker task of forked nodes and of a relay, with a stub executor.

Run from the repository root: taskset -c 0-3 python -m benchmarks.node

Hundreds of nodes share each core, so every task starts with cold processor caches.
"""

import asyncio
import json
import os
import random
import signal
import tempfile
import time
from functools import partial
from itertools import cycle, islice
from pathlib import Path
from types import SimpleNamespace

import click
import psutil
import uvloop
from msgspec.structs import replace

from tests.delivery.harness import Network, wait_until
from venire.cluster.forked_node import prepare_parent
from venire.cluster.layout import Layout
from venire.gateway.delivery.relay import fork_relays
from venire.node.engines import load_shipped_engine
from venire.node.main import run_node
from venire.node.node import Node
from venire.replica.processes import fork_child
from venire.runtime import cancel_tasks

COMMITTEE_SIZE = 35
WORDS = b"the supplier shall maintain insurance under this agreement for three years".split()


def read_cpu_time_us(pids):
    return sum(int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) for pid in pids) / 1000


async def send_tasks(network, options, duration_s):
    """Return the number of votes."""
    engine = load_shipped_engine()[1]
    inputs = [[b" ".join(random.choices(WORDS, k=90)) for _ in range(options.batch_size)]]
    for segment_index in range(5):
        inputs.append(engine.run_segment(segment_index, inputs[-1]))
    public_keys, scheduled_s = cycle(list(network.links)), time.monotonic()
    network.replies.clear()
    for index in range(round(duration_s * options.rate / COMMITTEE_SIZE)):
        scheduled_s += COMMITTEE_SIZE / options.rate
        await asyncio.sleep(scheduled_s - time.monotonic())
        task = network.build_task(
            text_size=0,
            segment_index=index % 6,
            input_segment_index=index % 6,
            keyed_salts=tuple(random.randbytes(64) for _ in range(options.batch_size)),
            inputs=tuple(inputs[index % 6]),
        )
        network.replies[task.task_id] = []
        network.sender.send_task(task, islice(public_keys, COMMITTEE_SIZE))
    await wait_until(lambda: min(map(len, network.replies.values())) == COMMITTEE_SIZE)
    return len(network.replies) * COMMITTEE_SIZE


async def run_benchmark(network, relay_socket, cache_urls, pids_by_role, options):
    network.start_sender(relay_socket)
    links = network.links.values()
    await wait_until(lambda: sum(bool(link.model_ids) for link in links) == options.nodes)
    await network.list_caches(cache_urls)
    await send_tasks(network, options, options.duration)
    start_times_us = {role: read_cpu_time_us(pids) for role, pids in pids_by_role.items()}
    vote_count = await send_tasks(network, options, options.duration)
    report = {
        f"{role}_us_per_task": round(
            (read_cpu_time_us(pids) - start_times_us[role]) / vote_count, 1
        )
        for role, pids in pids_by_role.items()
    }
    memory = psutil.Process().children()[-1].memory_full_info()
    await cancel_tasks(*network.tasks.values())
    return report | {"node_private_mib": round(memory.uss / 2**20, 1)}


@click.command(context_settings={"show_default": True})
@click.option("--nodes", default=480)
@click.option("--caches", default=0, help="Nodes through which all tasks are sent.")
@click.option("--rate", default=2000, help="Tasks per second, summed over the nodes.")
@click.option("--batch-size", default=20, help="Requests per task.")
@click.option("--duration", default=4.0, help="Seconds of warm-up, and of measurement.")
def main(**arguments):
    """Print one JSON line."""
    options = SimpleNamespace(**arguments)
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        network = Network(Path(directory), load_shipped_engine()[1].model.manifest)
        [relay_socket] = fork_relays(network.config, network_id=network.keys.network_id)
        relay_pids = [child.pid for child in psutil.Process().children()]
        configs = [
            network.create_node_config(is_cache=index < options.caches)
            for index in range(options.nodes)
        ]
        prepare_parent(Layout(Path(directory)), is_dishonest=False)
        try:
            for config in configs:
                fork_child(partial(serve_node, config), name="node")
            node_pids = [child.pid for child in psutil.Process().children()]
            node_pids.remove(*relay_pids)
            pids_by_role = {"node": node_pids, "relay": relay_pids, "gateway": [os.getpid()]}
            urls = [f"http://{config.cache_listen_address}" for config in configs[: options.caches]]
            report = uvloop.run(run_benchmark(network, relay_socket, urls, pids_by_role, options))
        finally:
            for child in psutil.Process().children():
                child.send_signal(signal.SIGKILL)
    click.echo(json.dumps(report))


def serve_node(config, parent_socket):
    run_node(Node(replace(config, niceness=10)), name="node")


if __name__ == "__main__":
    main()
