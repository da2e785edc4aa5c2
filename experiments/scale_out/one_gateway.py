"""One production scheduler and thousands of modeled nodes, each on a real TCP connection.

    python -m benchmarks.wide_area -- python -m experiments.scale_out.one_gateway

Sockets carry padding of each message's size, and the messages themselves stay in memory. The curve
and the model are fakes, and the log has a fixed delay. It needs under one core for one gateway's
share of a large network, so it ranks variants quickly. It shows no CPU or bandwidth limit.
"""

import asyncio
import gc
import json
import resource
import socket
import time
from collections import defaultdict, deque
from functools import cache
from itertools import cycle
from random import Random
from statistics import mean

import click
import msgspec
import uvloop

from tests.support.fakes import FakeEngine, use_fake_curve
from tests.support.network import TENANT_ID, InMemoryNetwork, build_accept
from venire.gateway.scheduling import effects
from venire.gateway.scheduling.config import SchedulingConfig
from venire.node.execution import run_task
from venire.protocol import bls
from venire.protocol.evidence import Execution
from venire.protocol.messages import Claim, Vote
from venire.protocol.requests import build_activation_tree

ADDRESS = ("127.0.0.1", 20_581)
COMPRESSION_RATIO = 0.73
APPEND_TIME_S = 0.02
JOB_TIME_S = 0.004
NODE_TIME_S = 0.002
PAUSED_SHARE = 0.05
WARM_UP_S = 8
STRATEGIES = ("withhold", "delay", "forge", "forge-worker", "equivocate", "bad-signature")
# One of six gateways.
BATCH_RATES = {"batches_per_second": 27 / 6, "max_distant_batches_per_second": 80 / 6}


class Endpoint(asyncio.Protocol):
    def __init__(self):
        self.incoming = deque()
        self._received_size_bytes = 0

    def connection_made(self, transport):
        self.transport = transport

    def send_message(self, size_bytes, handle_arrival):
        self.peer.incoming.append((size_bytes, handle_arrival))
        self.transport.write(bytes(size_bytes))

    def data_received(self, data):
        self._received_size_bytes += len(data)
        while self.incoming and self.incoming[0][0] <= self._received_size_bytes:
            size_bytes, handle_arrival = self.incoming.popleft()
            self._received_size_bytes -= size_bytes
            handle_arrival()


class Experiment:
    def __init__(self, node_count, scheduling, claim_ratio):
        self._network = InMemoryNetwork(
            node_count=node_count, engine=FakeEngine(), scheduling=scheduling, gateway_count=1
        )
        self._network.log.round_listeners.append(self._record_outcomes)
        self._claim_ratio = claim_ratio
        self._loop = asyncio.get_running_loop()
        self._random = Random()
        self._endpoints = {}
        self._resume_times_s = defaultdict(float)
        self._strategies = {}
        self._arrival_times_s = {}
        self._latencies_ms = defaultdict(lambda: float("inf"))
        self._reports = []
        self.timer_intervals_ms = []

    async def connect_nodes(self, congestion_control):
        def create_socket():
            new_socket = socket.socket()
            new_socket.setblocking(False)
            new_socket.setsockopt(socket.SOL_TCP, socket.TCP_CONGESTION, congestion_control)
            return new_socket

        def accept_endpoint():
            accepted.append(Endpoint())
            return accepted[-1]

        async def connect_node():
            await asyncio.sleep(self._random.random())
            await self._loop.sock_connect(node_socket := create_socket(), ADDRESS)
            return (await self._loop.create_connection(Endpoint, sock=node_socket))[1]

        nodes, accepted = self._network.nodes, []
        (server_socket := create_socket()).bind(ADDRESS)
        await self._loop.create_server(accept_endpoint, sock=server_socket, backlog=4096)
        dialed = await asyncio.gather(*(connect_node() for _ in nodes))
        while len(accepted) < len(nodes):
            await asyncio.sleep(0.1)
        by_address = {item.transport.get_extra_info("peername")[1]: item for item in accepted}
        for node, remote in zip(nodes, dialed, strict=True):
            local = by_address[remote.transport.get_extra_info("sockname")[1]]
            local.peer, remote.peer, self._endpoints[node.public_key] = remote, local, local

    async def apply_load(self, *, rate, duration_s, faulty_share, is_mixed):
        network, random = self._network, self._random
        network.scheduler.set_round_trip(80)
        self._start_s = time.monotonic()
        arrival_s = tick_s = 0.0
        while (now_s := self._read_clock_s()) < WARM_UP_S + duration_s + 4:
            if now_s >= tick_s:
                tick_s += 0.2
                network.log.advance_time(200)
                paused_count = sum(time_s > now_s for time_s in self._resume_times_s.values())
                missing_count = int(PAUSED_SHARE * len(network.nodes)) - paused_count
                for node in random.sample(network.nodes, missing_count):
                    if self._resume_times_s[node.public_key] <= now_s:
                        self._resume_times_s[node.public_key] = now_s + random.uniform(1, 10)
            if now_s > WARM_UP_S + 4 and not self._strategies:
                keys = list(self._endpoints)[: int(faulty_share * len(network.nodes))]
                self._strategies = dict(zip(keys, cycle(STRATEGIES if is_mixed else ["withhold"])))
            while arrival_s < min(now_s, WARM_UP_S + duration_s):
                request = network.create_request("x" * 330, str(arrival_s))
                self._arrival_times_s[request.key] = arrival_s
                arrival_s += random.expovariate(rate / 60)
                if network.scheduler.has_capacity(TENANT_ID, is_bulk=False, now_ms=network.now_ms):
                    network.log.apply_entry(*build_accept([request], network.keyring))
                    network.scheduler.add_request(request, now_ms=network.now_ms)
            network.scheduler.handle_timer(now_ms=network.now_ms)
            self._perform_effects()
            await asyncio.sleep(0.003)
            self.timer_intervals_ms.append(1000 * (self._read_clock_s() - now_s))

    def print_interval(self, start_s, end_s):
        latencies_ms = sorted(
            self._latencies_ms[key]
            for key, time_s in self._arrival_times_s.items()
            if start_s <= time_s < end_s
        )
        row = {f"p{p}": latencies_ms[len(latencies_ms) * p // 100] for p in (50, 90, 99)}
        if samples := [sample for sample in self._reports if start_s <= sample[0] < end_s]:
            reports = [sample[2] for sample in samples]
            for name in ("queue", "execute", "check"):
                row[name] = mean(report.stage_durations_ms[name] for report in reports)
            row["size"] = mean(report.request_count for report in reports)
            row["asked"] = mean(mean(report.asked_counts) for report in reports)
            row["signers"] = mean(mean(report.signer_counts) for report in reports)
            row["roster"] = samples[-1][1]
        values = " ".join(f"{name} {value:.0f}" for name, value in row.items())
        click.echo(f"{start_s}-{end_s} s: {values}")

    def count_honest_suspensions(self):
        members = self._network.ledger.membership.members
        return sum(members[key].suspension_count for key in members.keys() - self._strategies)

    def _read_clock_s(self):
        now_s = time.monotonic() - self._start_s
        self._network.now_ms = 1000 * (1 + now_s)
        return now_s

    def _record_outcomes(self, completed, signature):
        for key in completed.finished_keys:
            self._latencies_ms[key] = 1000 * (self._read_clock_s() - self._arrival_times_s[key])

    def _run_step(self, function, *arguments):
        self._read_clock_s()
        function(*arguments, now_ms=self._network.now_ms)
        self._perform_effects()

    def _apply_entry(self, effect, *, now_ms):
        self._network.log.apply_entry(effect.entry, effect.payload)

    def _perform_effects(self):
        scheduler = self._network.scheduler
        for effect in scheduler.take_effects():
            match effect:
                case effects.SendTask():
                    self._send_task(effect.task, effect.public_keys)
                case effects.RunJob():
                    arguments = (
                        scheduler.handle_job_result,
                        effect,
                        effect.function(*effect.arguments),
                    )
                    self._loop.call_later(JOB_TIME_S, self._run_step, *arguments)
                case effects.AppendEntry():
                    self._loop.call_later(APPEND_TIME_S, self._run_step, self._apply_entry, effect)
                case effects.BatchReport():
                    roster_size = self._network.ledger.header.roster_size
                    self._reports.append((self._read_clock_s(), roster_size, effect))

    def _send_task(self, task, public_keys):
        network = self._network
        input_root, outputs = run_task(network.engine, task)

        @cache
        def prepare_result(is_forged):
            result = bytes([outputs[0] ^ is_forged]) + outputs[1:]
            root = build_activation_tree(keyed_salts=task.keyed_salts, activations=result).root
            execution = Execution(
                model_id=task.model_id,
                segment_index=task.segment_index,
                input_root=input_root,
                output_root=root,
            )
            return result, root, execution.compute_message(network.keys.network_id, task.draw)

        def send_reply(key, is_forged, is_invalid):
            result, root, message = prepare_result(is_forged)
            signature = bls.sign_message(network.keys.nodes[key].secret_key + is_invalid, message)
            reply = Vote(task.task_id, root, bls.uncompress_signature(signature))
            size_bytes = 180
            if task.draw is None:
                reply = Claim(task.task_id, result, signature, input_root)
                size_bytes += int(self._claim_ratio * len(result))
            self._endpoints[key].peer.send_message(
                size_bytes, lambda: self._run_step(network.scheduler.handle_reply, key, reply)
            )

        def receive_task(key):
            strategy = self._strategies.get(key)
            delay_s = max(self._resume_times_s[key] - self._read_clock_s(), NODE_TIME_S)
            if strategy == "delay":
                is_target = not task.draw or task.draw.commitment[0] % 6 == task.segment_index
                delay_s += 0.37 if is_target else 0.012
            elif strategy == "bad-signature":
                delay_s = 0
            forgery_flags = {
                "withhold": [],
                "forge": [True],
                "forge-worker": [task.draw is None],
                "equivocate": [task.task_id % 2 == 0, task.task_id % 2 == 1],
            }
            for is_forged in forgery_flags.get(strategy, [False]):
                self._loop.call_later(
                    delay_s, send_reply, key, is_forged, strategy == "bad-signature"
                )

        input_size_bytes = len(
            task.inputs if isinstance(task.inputs, bytes) else b"".join(task.inputs)
        )
        size_bytes = 250 + 66 * len(task.keyed_salts) + int(COMPRESSION_RATIO * input_size_bytes)
        for key in public_keys:
            self._endpoints[key].send_message(size_bytes, lambda key=key: receive_task(key))


@click.command(help=__doc__)
@click.option("--nodes", "node_count", default=4000)
@click.option("--rate", default=5000, help="Requests per minute.")
@click.option("--duration", "duration_s", default=30)
@click.option("--congestion-control", default="cubic")
@click.option("--claim-ratio", default=COMPRESSION_RATIO, help="1 for uncompressed claims.")
@click.option("--mixed", "is_mixed", is_flag=True, help="Faulty nodes follow all six strategies.")
@click.option("--faulty-share", default=0.0, help="These nodes stop replying at second 12.")
@click.option("--scheduling", default="{}", help="Settings, as JSON.")
def main(node_count, congestion_control, claim_ratio, scheduling, **load):
    async def run_experiment():
        config = msgspec.convert(BATCH_RATES | json.loads(scheduling), SchedulingConfig)
        experiment = Experiment(node_count, config, claim_ratio)
        await experiment.connect_nodes(congestion_control.encode())
        await experiment.apply_load(**load)
        end_s = WARM_UP_S + load["duration_s"]
        for start_s in range(WARM_UP_S, end_s, 2) if load["faulty_share"] else ():
            experiment.print_interval(start_s, start_s + 2)
        experiment.print_interval(WARM_UP_S, end_s)
        click.echo(f"honest suspensions: {experiment.count_honest_suspensions()}")
        intervals_ms = experiment.timer_intervals_ms
        click.echo(f"timer interval ms: mean {mean(intervals_ms):.1f}, max {max(intervals_ms):.0f}")

    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    gc.disable()
    with use_fake_curve():
        uvloop.run(run_experiment())


if __name__ == "__main__":
    main()
