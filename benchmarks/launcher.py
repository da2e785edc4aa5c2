"""Times a local cluster's start, churn and stop, and measures the memory of its nodes.

Usage: python benchmarks/launcher.py NODE_COUNT
"""

import os
import statistics
import sys
import tempfile
import time
from contextlib import contextmanager

import psutil

from venire.client import Client
from venire.cluster.fork_client import SERVER_NAME
from venire.cluster.launcher import LocalCluster

CHURN_DURATION_S = 15
# Each step is one leave and one join: 2,000 changes a minute.
CHURN_INTERVAL_S = 0.06


@contextmanager
def print_duration(title):
    start_s = time.monotonic()
    yield
    print(f"{title}: {time.monotonic() - start_s:.2f} s, load average {os.getloadavg()[0]:.0f}")


def print_memory(cluster, title):
    nodes = [psutil.Process(status.pid) for status in cluster.list_processes("node")]
    sizes_mib = [node.memory_full_info().pss / 2**20 for node in nodes[:: len(nodes) // 200 + 1]]
    print(f"PSS {title}: mean {statistics.mean(sizes_mib):.2f} MiB, max {max(sizes_mib):.2f} MiB")


def run_churn(cluster):
    server = psutil.Process(cluster.processes.get_pid(SERVER_NAME))
    names = [status.name for status in cluster.list_processes("node")]
    step_count = int(CHURN_DURATION_S / CHURN_INTERVAL_S)
    start_s, start_cpu_s = time.monotonic(), time.process_time() + sum(server.cpu_times()[:2])
    for step_index in range(step_count):
        time.sleep(max(start_s + step_index * CHURN_INTERVAL_S - time.monotonic(), 0))
        cluster.remove(names[step_index])
        names.append(cluster.add_nodes(1)[0].name)
    cpu_s = time.process_time() + sum(server.cpu_times()[:2]) - start_cpu_s
    print(f"launcher and fork server CPU per change: {cpu_s / (2 * step_count) * 1000:.1f} ms")


def main():
    with tempfile.TemporaryDirectory() as directory:
        cluster = LocalCluster(directory)
        with print_duration("create"):
            cluster.create(int(sys.argv[1]), log_backend="etcd")
        try:
            with print_duration("spawn"):
                cluster.start(*(status.name for status in cluster.list_processes()))
            with print_duration("wait until all nodes serve"):
                cluster.up()
            with print_duration("status"):
                LocalCluster(directory).list_processes()
            print_memory(cluster, "when idle")
            with Client.from_config(cluster.config_path) as client:
                client.infer_many(f"Clause {index} survives termination." for index in range(5000))
            print_memory(cluster, "after 5,000 bulk requests")
            with print_duration(f"churn scheduled for {CHURN_DURATION_S} s"):
                run_churn(cluster)
        finally:
            with print_duration("down"):
                cluster.down()


if __name__ == "__main__":
    main()
