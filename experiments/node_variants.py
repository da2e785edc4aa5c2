"""Compares variants of a node's task path within one run: journal/node-cost.md.

    taskset -c 0-3 python -m experiments.node_variants --batch-size 20

It takes the options of benchmarks.node. The variants are spread over the nodes, so all of them see
the same load. Those named "no_" omit required work, to show what it costs.
"""

import ctypes
import os

from benchmarks import node as benchmark
from venire.node import hashing
from venire.node.engines import load_shipped_engine
from venire.protocol import bls

M_TRIM_THRESHOLD, M_MMAP_THRESHOLD = -1, -3
SIGNATURE = bls.sign_message(1, b"")


def retain_freed_memory():
    for parameter in (M_TRIM_THRESHOLD, M_MMAP_THRESHOLD):
        ctypes.CDLL(None).mallopt(parameter, 2**24)


VARIANTS = {
    "node": lambda: None,
    "node_again": lambda: None,
    "hashlib": lambda: setattr(hashing, "compile_hash_kernel", lambda: None),
    "retained_memory": retain_freed_memory,
    "no_square_root": lambda: setattr(bls, "uncompress_signature", lambda signature: bytes(96)),
    "no_signing": lambda: setattr(bls, "sign_message", lambda key, message: SIGNATURE),
    "no_model": lambda: setattr(load_shipped_engine()[1], "run_segment", lambda _, items: items),
}


class VariantNode(benchmark.Node):
    def handle_task(self, session, task):
        list(VARIANTS.values())[os.getpid() % len(VARIANTS)]()
        self.handle_task = super().handle_task
        self.handle_task(session, task)


def run_by_variant(network, relay_socket, urls, pids_by_role, options, run=benchmark.run_benchmark):
    groups = {
        name: [pid for pid in pids_by_role["node"] if pid % len(VARIANTS) == index]
        for index, name in enumerate(VARIANTS)
    }
    # Every node gets as many tasks, so a group's time scales with its size.
    benchmark.read_cpu_time_us = lambda pids, read=benchmark.read_cpu_time_us: (
        read(pids) * options.nodes / max(len(pids), 1)
    )
    return run(network, relay_socket, urls, groups, options)


if __name__ == "__main__":
    benchmark.Node, benchmark.run_benchmark = VariantNode, run_by_variant
    benchmark.main()
