"""Times the rounds of five signers, etcd and the gateways' replicas, without nodes or clients.

python -m benchmarks.rounds [--rate 40] [--batch-size 12] [--duration 10]

Each gateway is only its `Follower`. It commits batches open loop and settles them with valid
signatures of a 4,000-node roster. The CPU time of that signing is excluded.
"""

import asyncio
import multiprocessing
import time
from collections import defaultdict
from contextlib import contextmanager
from itertools import count
from pathlib import Path
from random import Random
from statistics import quantiles
from tempfile import TemporaryDirectory

import click
import psutil
import uvloop
from msgspec.structs import replace

from benchmarks.commands.history import build_accept, build_settle, write_history
from venire.archive.follower import Follower
from venire.cluster.launcher import LocalCluster
from venire.config import load_config
from venire.gateway.config import GatewayConfig
from venire.protocol.entries import Commit
from venire.replica.pools import VerifierPools
from venire.runtime import cancel_tasks, tune_garbage_collector

NODE_COUNT, GATEWAY_COUNT = 4000, 3
# Between a draw and its settlement.
CHECK_DURATION_S = 0.02
# Until the verifiers have decompressed the roster's keys.
WARM_UP_S = 6.0


class BatchSource:
    def __init__(self, follower, history, factory):
        self._follower, self._history, self._factory = follower, history, factory
        self._waiters = {}
        self.durations_ms, self.signing_cpu_s = defaultdict(list), 0.0

    @contextmanager
    def _exclude_cpu_time(self):
        start_s = time.thread_time()
        yield
        self.signing_cpu_s += time.thread_time() - start_s

    async def follow_rounds(self):
        async for update in self._follower.follow_rounds():
            for key in (*update.completed.commitments, *update.completed.finished_keys):
                if waiter := self._waiters.pop(key, None):
                    waiter.set_result(update.completed.header)

    async def _time_stage(self, stage, key, *records):
        start_s = time.monotonic()
        waiter = self._waiters[key] = asyncio.get_running_loop().create_future()
        appends = asyncio.gather(*(self._follower.append_entry(*record) for record in records))
        header = await waiter
        self.durations_ms[stage].append(1000 * (time.monotonic() - start_s))
        assert all(await appends)
        return header

    async def run_batch(self, numbers):
        ledger, name = self._follower.ledger, self._follower.name
        with self._exclude_cpu_time():
            (fields, payload), settle, evidence = self._factory.prepare_batch(numbers)
            evidence = replace(evidence, excluded=self._history.excluded)
            commit = Commit(evidence.compute_commitment(), name)
            accept = build_accept(ledger, name, fields)
        header = await self._time_stage("draw", commit.commitment, (accept, payload), (commit,))
        await asyncio.sleep(CHECK_DURATION_S)
        with self._exclude_cpu_time():
            entry = build_settle(self._history.keys, ledger, header, evidence, settle[0])
        await self._time_stage("settle", entry.request_keys[0], (entry, settle[1]))
        assert ledger.requests.get_state(entry.request_keys[0]).settle_position


def run_gateway(cluster, index, history, factory, options, barrier, results):
    async def run_batches(rate, batch_size, duration_s):
        follower, random = Follower(config, pools), Random(index)
        source = BatchSource(follower, history, factory)
        tasks = (follower.append_barriers(), follower.monitor_catch_up(), source.follow_rounds())
        replica_task = asyncio.create_task(follower.run(*tasks))
        await follower.wait_until(follower.is_current)
        await asyncio.sleep(WARM_UP_S)
        await asyncio.to_thread(barrier.wait)
        start_s, offset_s = time.monotonic(), 0.0
        async with asyncio.TaskGroup() as group:
            for first in count(index * batch_size, GATEWAY_COUNT * batch_size):
                offset_s += random.uniform(0.5, 1.5) * GATEWAY_COUNT / rate
                await asyncio.sleep(start_s + min(offset_s, duration_s) - time.monotonic())
                if offset_s > duration_s:
                    break
                group.create_task(source.run_batch(range(first, first + batch_size)))
        results.put((source.durations_ms, source.signing_cpu_s))
        await asyncio.to_thread(barrier.wait)
        await cancel_tasks(replica_task)

    config = load_config(GatewayConfig, cluster.layout.get_config_path(f"gateway-{index}"))
    tune_garbage_collector()
    pools = VerifierPools(config)
    uvloop.run(run_batches(*options))


def read_cpu_times_s(roles_by_pid):
    totals_s = defaultdict(float)
    for pid, role in roles_by_pid.items():
        process = psutil.Process(pid)
        totals_s[role] += sum(process.cpu_times()[:2])
        totals_s[f"{role}/child"] += sum(sum(item.cpu_times()[:2]) for item in process.children())
    return totals_s


@click.command(help=__doc__)
@click.option("--rate", default=40.0, help="Batches a second over all gateways.")
@click.option("--batch-size", default=12)
@click.option("--duration", "duration_s", default=10.0)
def main(rate, batch_size, duration_s):
    with TemporaryDirectory() as directory:
        cluster = LocalCluster(Path(directory))
        cluster.create(0, log_backend="etcd", planned_size=NODE_COUNT)
        history, factory = write_history(
            cluster, answer_count=0, batch_size=batch_size, node_count=NODE_COUNT
        )
        history.exclude_absent_nodes()
        barrier, results = multiprocessing.Barrier(GATEWAY_COUNT + 1), multiprocessing.Queue()
        arguments = (history, factory, (rate, batch_size, duration_s), barrier, results)
        gateways = [
            multiprocessing.Process(target=run_gateway, args=(cluster, index, *arguments))
            for index in range(GATEWAY_COUNT)
        ]
        try:
            cluster.start(
                *(item.name for item in cluster.list_processes() if item.role != "gateway")
            )
            for gateway in gateways:
                gateway.start()
            barrier.wait(120)
            roles_by_pid = {item.pid: item.role for item in cluster.list_processes() if item.pid}
            roles_by_pid |= {gateway.pid: "gateway" for gateway in gateways}
            start_times_s = read_cpu_times_s(roles_by_pid)
            durations_ms, signing_times_s = zip(
                *(results.get(timeout=duration_s + 60) for _ in gateways), strict=True
            )
            end_times_s = read_cpu_times_s(roles_by_pid)
            barrier.wait()
        finally:
            for gateway in filter(multiprocessing.Process.is_alive, gateways):
                gateway.kill()
            cluster.down()
    end_times_s["gateway"] -= sum(signing_times_s)
    cores = {role: (end_times_s[role] - start_times_s[role]) / duration_s for role in end_times_s}
    for stage in ("draw", "settle"):
        values = quantiles([value for item in durations_ms for value in item[stage]], n=100)
        click.echo(f"{stage} ms: p10 {values[9]:.1f}, p50 {values[49]:.1f}, p99 {values[98]:.1f}")
    by_role = ", ".join(f"{role} {core_count:.3f}" for role, core_count in cores.items())
    click.echo(f"cores: {sum(cores.values()):.2f}; {by_role}")


if __name__ == "__main__":
    main()
