"""Crashes a third of the nodes, a gateway, two signers and the log's leader under load.

    python -m benchmarks.mass_failure OUTPUT_DIRECTORY --crashes 10

The exit of 1,333 processes occupies 32 cores for a second, which no crash of other machines would.
With --defer-exits, the nodes are stopped and their connections closed, and they exit 5 s later.
That needs root. The restart is spread over 14 s, since a starting node also takes a core.
"""

import asyncio
import ctypes
import math
import os
import random
import signal
import socket
from contextlib import suppress
from functools import partial
from pathlib import Path

import click

from venire.cluster.bench import host
from venire.cluster.bench.crashes import find_log_leader
from venire.cluster.bench.faults import FaultConfig
from venire.cluster.bench.local import run_benchmark
from venire.cluster.bench.results import FaultCounts, Outcome, Samples, iterate_results
from venire.cluster.bench.scenarios import Workload
from venire.cluster.dishonest import STRATEGY_NAMES
from venire.service import raise_open_file_limit

WARM_UP_S = 3
FIRST_CRASH_S = 9
PERIOD_S = 30
OUTAGE_S = 10
RESTART_DURATION_S = 14
SYS_PIDFD_GETFD = 438


def duplicate_connections(pid):
    sockets, libc = [], ctypes.CDLL(None)
    with suppress(OSError), os.fdopen(os.pidfd_open(pid), "rb", buffering=0) as process:
        for path in Path(f"/proc/{pid}/fd").iterdir():
            if path.readlink().name.startswith("socket"):
                descriptor = libc.syscall(SYS_PIDFD_GETFD, process.fileno(), int(path.name), 0)
                if descriptor < 0:
                    raise click.ClickException("--defer-exits needs the permission to use ptrace")
                sockets.append(socket.socket(fileno=descriptor))
    return [item for item in sockets if item.family == socket.AF_INET]


def choose_targets(cluster):
    def list_names(role):
        return [process.name for process in cluster.list_processes(role) if process.pid]

    node_names = list_names("node")
    return [
        asyncio.run(find_log_leader(cluster, list_names("log"))),
        random.choice(list_names("gateway")),
        *random.sample(list_names("signer"), 2),
        *random.sample(node_names, len(node_names) // 3),
    ]


def run_crashes(offsets_s, defers_exits, cluster, faults, monitor, schedule, stop):
    def wait_until(offset_s):
        stop.wait(schedule.measure_delay(offset_s))

    cluster.switch_path.touch()
    for offset_s in offsets_s:
        wait_until(offset_s - 3)
        names = choose_targets(cluster)
        pids = {name: pid for name in names if (pid := cluster.processes.get_pid(name))}
        connections = {
            name: duplicate_connections(pid)
            for name, pid in pids.items()
            if defers_exits and name.startswith("node")
        }
        wait_until(offset_s)
        for name, pid in pids.items():
            with suppress(OSError):
                os.kill(pid, signal.SIGSTOP if name in connections else signal.SIGKILL)
                for connection in connections.get(name, ()):
                    with connection:
                        connection.shutdown(socket.SHUT_RDWR)
        for index, name in enumerate(connections):
            wait_until(offset_s + OUTAGE_S / 2 * (1 + index / len(connections)))
            cluster.processes.send_signal(name, signal.SIGKILL)
        for index in range(0, len(names), 20) if offset_s < offsets_s[-1] else ():
            wait_until(offset_s + OUTAGE_S + 0.5 + RESTART_DURATION_S * index / len(names))
            chunk = names[index : index + 20]
            cluster.start(*[name for name in chunk if not cluster.processes.is_removed(name)])
    return FaultCounts(counts={})


def describe_crash(requests, offset_s):
    """`requests` holds each one's scheduled offset, and its latency or infinity.

    A crash can begin seconds late, so the stall is the longest one that starts in its window.
    """
    stall_s, first_answer_s = 0.0, math.inf
    for start, latency in sorted(requests, reverse=True):
        first_answer_s = min(first_answer_s, start + latency)
        if 0 <= start - offset_s < OUTAGE_S:
            stall_s = max(stall_s, first_answer_s - start)
    latencies_s = sorted(
        latency for start, latency in requests if -1 <= start - offset_s < OUTAGE_S
    )
    return (
        f"crash at {offset_s} s: resumes after {stall_s:.2f} s, "
        f"p99 {latencies_s[int(0.99 * len(latencies_s))]:.2f} s, "
        f"{latencies_s.count(math.inf)} of {len(latencies_s)} not certified"
    )


@click.command(help=__doc__, context_settings={"show_default": True})
@click.argument("output_directory", type=Path)
@click.option("--nodes", "node_count", type=click.IntRange(10), default=4_000)
@click.option("--rate", type=click.IntRange(60), default=30_000, help="Requests per minute.")
@click.option("--strategy", type=click.Choice(STRATEGY_NAMES), default="mixed")
@click.option("--crashes", "crash_count", type=click.IntRange(1), default=1)
@click.option("--defer-exits", "defers_exits", is_flag=True)
def main(output_directory, node_count, rate, strategy, crash_count, defers_exits):
    raise_open_file_limit()
    offsets_s = [FIRST_CRASH_S + PERIOD_S * index for index in range(crash_count)]
    host.crash_nodes = partial(run_crashes, offsets_s, defers_exits)
    workload = Workload(
        scenario="crashes",
        rates_per_minute=(rate,),
        warm_up_s=WARM_UP_S,
        duration_s=offsets_s[-1] + OUTAGE_S - WARM_UP_S,
    )
    options = {"log_backend": "etcd", "dishonest_share": 0.2, "strategy": strategy}
    run_benchmark(
        workload,
        FaultConfig(),
        cluster_options={"node_count": node_count, **options},
        output_directory=output_directory,
    )
    requests = [
        (start_s, latency_s if outcome == Outcome.CERTIFIED else math.inf)
        for samples in iterate_results([output_directory], Samples)
        for start_s, latency_s, outcome in zip(
            samples.offsets_s, samples.latencies_s, samples.outcomes, strict=True
        )
    ]
    for offset_s in offsets_s:
        click.echo(describe_crash(requests, offset_s))
    click.echo(f"`venire bench report {output_directory}` has the check of the answers")


if __name__ == "__main__":
    main()
