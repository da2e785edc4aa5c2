"""Measures the gateways' CPU time per answer in the simulator, with a real RocksDB store.

python -m benchmarks.gateway_cpu [--origin light] [--calls single] [--rate 8000] [--profile NAME]

One gateway has a ledger, and one is light. Sockets, TLS, HTTP, pairings and the model are
simulated, so this ranks changes to the work per request. A gateway's time includes its frontend and
its relays.
"""

import asyncio
import cProfile
import pstats
import time
from collections import Counter
from contextlib import aclosing

import click

from tests.simulation.clients import TENANT, Clients
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.loop import CURRENT_PROCESS, _Handle
from venire.cluster.bench.texts import derive_text, generate_texts
from venire.ledger import rocks
from venire.protocol.api import Submission
from venire.protocol.limits import RULES_VERSION
from venire.runtime import tune_garbage_collector

GATEWAY_NAMES = {"ledger": "gateway-0", "light": "gateway-1"}
CALL_SIZES = {"single": 1, "bulk": 250, "atomic": 250}
RocksStore = rocks.RocksStore


class TimedContext:
    """Adds the CPU time of each callback to the total of its process."""

    cpu_times_s, profiles = Counter(), {}

    def __init__(self, context):
        self._context = context

    def __getitem__(self, variable):
        return self._context[variable]

    def run(self, callback, *arguments):
        name = self._context[CURRENT_PROCESS].name
        profile, start_s = self.profiles.get(name), time.thread_time()
        if profile:
            profile.runcall(self._context.run, callback, *arguments)
        else:
            self._context.run(callback, *arguments)
        self.cpu_times_s[name] += time.thread_time() - start_s


class RocksCluster(SimulatedCluster):
    def open_store(self, process, directory):
        if process.name == "gateway-0":
            return RocksStore(self.directory / "store")
        return super().open_store(process, directory)


async def send_call(frontend, submissions, call_type, statuses):
    chunks = frontend.submit_requests(
        TENANT,
        submissions,
        wait_ms=None,
        is_bulk=call_type == "bulk",
        is_atomic=call_type == "atomic",
    )
    async with aclosing(chunks):
        async for chunk in chunks:
            statuses.update(getattr(result, "status", str(result)) for _, result in chunk)


async def send_calls(frontend, calls, call_type, rate, statuses):
    async with asyncio.TaskGroup() as group:
        for index, submissions in enumerate(calls, start=1):
            group.create_task(send_call(frontend, submissions, call_type, statuses))
            if index * len(submissions) % 50 == 0:
                await asyncio.sleep(max(len(submissions), 50) / rate)


@click.command(help=__doc__)
@click.option("--origin", type=click.Choice(list(GATEWAY_NAMES)), default="light")
@click.option("--calls", "call_type", type=click.Choice(list(CALL_SIZES)), default="single")
@click.option("--rate", default=8000, help="Requests a second of virtual time.")
@click.option("--count", "request_count", default=16_000)
@click.option("--profile", "profiled_role", type=click.Choice(list(GATEWAY_NAMES)))
@click.option("--rules-version", default=RULES_VERSION)
def main(origin, call_type, rate, request_count, profiled_role, rules_version):
    def initialize_handle(handle, *arguments):
        initialize(handle, *arguments)
        handle.context = TimedContext(handle.context)

    texts, size, statuses = generate_texts(), CALL_SIZES[call_type], Counter()
    submissions = [
        Submission(str(item), derive_text(texts, str(item))) for item in range(request_count)
    ]
    calls = [submissions[start : start + size] for start in range(0, request_count, size)]
    tune_garbage_collector()
    with RocksCluster(
        gateway_count=1, light_gateway_count=1, epoch_duration_ms=5000, rules_version=rules_version
    ) as cluster:
        for _ in range(10):
            cluster.add_node()
        assert Clients(cluster).wait_for_service(timeout_s=30), cluster.loop.errors
        initialize, _Handle.__init__ = _Handle.__init__, initialize_handle
        if profiled_role:
            TimedContext.profiles[GATEWAY_NAMES[profiled_role]] = profile = cProfile.Profile()
        process = cluster.machines[GATEWAY_NAMES[origin]].process
        load = send_calls(cluster.frontends[process], calls, call_type, rate, statuses)
        assert cluster.loop.run_until(process.start_task(load).done, timeout_s=60)
        _Handle.__init__ = initialize
        assert statuses == {"certified": request_count}, statuses
        commit_count = cluster.archives[
            cluster.machines["gateway-0"].process
        ].follower.ledger.counters.commit_count
    click.echo(
        f"batches of {request_count / commit_count:.0f}; µs per answer: "
        + ", ".join(
            f"{role} {1e6 * TimedContext.cpu_times_s[name] / request_count:.1f}"
            for role, name in GATEWAY_NAMES.items()
        )
    )
    if profiled_role:
        pstats.Stats(profile).sort_stats("cumulative").print_stats(120)


if __name__ == "__main__":
    main()
