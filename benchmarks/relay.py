"""One relay's cost per handshake, connection and vote, with stub nodes and a stub gateway.

Run from the repository root: python -m benchmarks.relay --nodes 3334
"""

import asyncio
import json
import random
import tempfile
import time
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import click
import psutil
import uvloop

from tests.support.fakes import FAKE_MANIFEST
from tests.support.keys import NetworkKeys
from tests.support.ports import allocate_address
from venire.gateway.delivery.links import RelayConnection, deliver_message
from venire.gateway.delivery.relay import fork_relays
from venire.node.limits import UsageMeter
from venire.node.session import Session
from venire.node.status import StatusReport
from venire.protocol import bls, messages
from venire.replica.processes import fork_child
from venire.runtime import cancel_tasks, tune_garbage_collector
from venire.service import raise_open_file_limit
from venire.transport.authority import create_authority, issue_tls_files
from venire.transport.compression import compress_inputs
from venire.transport.dialing import maintain_connection
from venire.transport.tls import create_client_context

GATEWAY_NAME = "gateway-0"
COMMITTEE_SIZE = 35
INPUT_SIZE_BYTES = 1600
VOTE_SPREAD_MS = 20
PHASE_DURATION_S = 5
STORM_TIMEOUT_S = 30


class StubNode:
    def __init__(self, keys):
        self.meter = UsageMeter(StatusReport())
        self.revocations = SimpleNamespace(admit_connection=lambda connection: None)
        self._network_id = keys.network_id
        self._keys = keys.create_node(secret_key=bls.generate_secret_key())

    def handle_message(self, session, message):
        if isinstance(message, messages.Challenge):
            challenge = message.compute_message(self._network_id, GATEWAY_NAME)
            signature = bls.sign_message(self._keys.secret_key, challenge)
            session.send_message(messages.Hello(self._keys.join, signature, messages.LINK_VERSION))
        else:
            delay_us = 1000 * random.randrange(VOTE_SPREAD_MS)
            # The task ID is the send time. The reported latency excludes this delay.
            task_id = message.task_id
            vote = messages.Vote(task_id + delay_us, bytes(32), bytes(96))
            asyncio.get_running_loop().call_later(delay_us / 1e6, session.send_message, vote)

    def handle_close(self, session):
        pass


def run_nodes(config, keys, node_count, parent_socket):
    async def serve():
        dialers = [
            asyncio.create_task(
                maintain_connection(
                    config.node_listen_address,
                    partial(Session, GATEWAY_NAME, node),
                    ssl_context=context,
                    server_hostname="gateway.venire",
                    min_backoff_s=0.5,
                    max_backoff_s=4.0,
                    connect_timeout_s=20.0,
                )
            )
            for node in nodes
        ]
        await asyncio.to_thread(parent_socket.recv, 1)
        await cancel_tasks(*dialers)

    context = create_client_context(config.tls)
    nodes = [StubNode(keys) for _ in range(node_count)]
    parent_socket.send(b"r")
    parent_socket.recv(1)
    uvloop.run(serve())


class StubGateway:
    def __init__(self):
        self.links = []
        self.latencies_ms = []
        self.wakeup_count = 0

    def handle_events(self, events):
        self.wakeup_count += 1
        for link, message in events:
            if isinstance(message, messages.Vote):
                self.latencies_ms.append(time.monotonic_ns() / 1e6 - message.task_id / 1e3)
            elif message is None:
                self.links.remove(link)
            else:
                self.links.append(link)

    async def send_tasks(self, votes_per_second, batch_size):
        scheduled_s = time.monotonic()
        while True:
            scheduled_s += random.expovariate(votes_per_second / COMMITTEE_SIZE)
            await asyncio.sleep(scheduled_s - time.monotonic())
            request_count = min(256, 1 + int(random.expovariate(1 / batch_size)))
            task = messages.Task(
                task_id=time.monotonic_ns() // 1000,
                sent_ms=0,
                ttl_ms=0,
                model_id=bytes(32),
                segment_index=1,
                draw=None,
                keyed_salts=(bytes(64),),
                inputs=tuple(random.randbytes(INPUT_SIZE_BYTES) for _ in range(request_count)),
            )
            if len(self.links) >= COMMITTEE_SIZE:
                deliver_message(compress_inputs(task), random.sample(self.links, COMMITTEE_SIZE))

    def take_latency_quantiles(self):
        values, self.latencies_ms = sorted(self.latencies_ms), []
        return [round(values[int(quantile * len(values))], 1) for quantile in (0.5, 0.99)]


async def run_benchmark(relay, relay_socket, node_sockets, options):
    def read_cpu_s():
        return sum(relay.cpu_times()[:2])

    def measure_connection_kib(processes):
        size_bytes = sum(child.memory_info().rss - base_rss_bytes[child] for child in processes)
        return round(size_bytes / 1024 / options.nodes, 1)

    gateway, report = StubGateway(), {}
    connection = asyncio.create_task(RelayConnection(gateway).run(relay_socket))
    await asyncio.sleep(0.5)
    base_rss_bytes = {child: child.memory_info().rss for child in psutil.Process().children()}
    start_s, cpu_s = time.monotonic(), read_cpu_s()
    sender = asyncio.create_task(gateway.send_tasks(options.rate, options.batch_size))
    for node_socket in node_sockets:
        node_socket.send(b"s")
    while len(gateway.links) < options.nodes:
        if time.monotonic() > start_s + STORM_TIMEOUT_S:
            raise click.ClickException(f"only {len(gateway.links)} nodes connected in time")
        await asyncio.sleep(0.02)
    report["storm_s"] = round(time.monotonic() - start_s, 1)
    storm_cpu_s, storm_vote_count = read_cpu_s() - cpu_s, len(gateway.latencies_ms)
    await asyncio.sleep(1)
    report["storm_vote_p50_p99_ms"] = gateway.take_latency_quantiles()

    cpu_s, gateway_cpu_s, gateway.wakeup_count = read_cpu_s(), time.process_time(), 0
    await asyncio.sleep(PHASE_DURATION_S)
    vote_count = len(gateway.latencies_ms)
    vote_cpu_s = (read_cpu_s() - cpu_s) / vote_count
    handshake_cpu_s = (storm_cpu_s - storm_vote_count * vote_cpu_s) / options.nodes
    report |= {
        "handshake_cpu_ms": round(1e3 * handshake_cpu_s, 2),
        "vote_cpu_us": round(1e6 * vote_cpu_s, 1),
        "gateway_vote_cpu_us": round(1e6 * (time.process_time() - gateway_cpu_s) / vote_count, 1),
        "wakeups_per_vote": round(gateway.wakeup_count / vote_count, 2),
        "vote_p50_p99_ms": gateway.take_latency_quantiles(),
        "connection_kib": measure_connection_kib([relay]),
        "node_connection_kib": measure_connection_kib(base_rss_bytes.keys() - {relay}),
    }
    await cancel_tasks(sender)
    cpu_s = read_cpu_s()
    await asyncio.sleep(1)
    report["idle_cores"] = round(read_cpu_s() - cpu_s, 2)
    await cancel_tasks(connection)
    return report


@click.command(context_settings={"show_default": True})
@click.option("--nodes", default=3334, help="Connections, which all open at once.")
@click.option("--processes", default=6, help="Processes that share the nodes.")
@click.option("--rate", default=3000, help="Tasks and votes per second.")
@click.option("--batch-size", default=20, help="Mean requests per task, exponentially distributed.")
def main(**arguments):
    """Print one JSON line."""
    options = SimpleNamespace(**arguments)
    keys = NetworkKeys(FAKE_MANIFEST, planned_size=options.nodes)
    raise_open_file_limit()
    tune_garbage_collector()
    with tempfile.TemporaryDirectory() as directory:
        config = SimpleNamespace(
            name=GATEWAY_NAME,
            node_listen_address=allocate_address(),
            relay_count=1,
            has_ledger=True,
            tls=issue_tls_files(
                create_authority(), Path(directory), role="gateway", name=GATEWAY_NAME
            ),
        )
        [relay_socket] = fork_relays(config, network_id=keys.network_id)
        [relay] = psutil.Process().children()
        node_counts = [
            len(range(index, options.nodes, options.processes))
            for index in range(options.processes)
        ]
        node_sockets = [
            fork_child(partial(run_nodes, config, keys, count), name="nodes")
            for count in node_counts
        ]
        for node_socket in node_sockets:
            node_socket.recv(1)
        click.echo(
            json.dumps(uvloop.run(run_benchmark(relay, relay_socket, node_sockets, options)))
        )


if __name__ == "__main__":
    main()
