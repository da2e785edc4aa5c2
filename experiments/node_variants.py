"""Compares variants of a node's task path within one run: journal/node-cost.md.

    taskset -c 0-3 python -m experiments.node_variants --batch-size 20

It takes the options of benchmarks.node. The variants are spread over the nodes, so all of them see
the same load. Those named "no_" omit required work, to show what it costs.
"""

import ctypes
import os

from benchmarks import node as benchmark
from venire.node import execution, hashing
from venire.node.engines import load_shipped_engine
from venire.node.session import Session
from venire.protocol import bls
from venire.protocol.messages import Task
from venire.protocol.packing import PackedBytes
from venire.transport.messaging import encode_message

M_TRIM_THRESHOLD, M_MMAP_THRESHOLD = -1, -3
SIGNATURE = bls.sign_message(1, b"")


def retain_freed_memory():
    for parameter in (M_TRIM_THRESHOLD, M_MMAP_THRESHOLD):
        ctypes.CDLL(None).mallopt(parameter, 2**24)


def split_activations():
    """Use an object per activation instead of one buffer."""
    engine = load_shipped_engine()[1]
    engine.run_segment = lambda *arguments, run=engine.run_segment: list(run(*arguments))
    execution.decompress_inputs = lambda task, run=execution.decompress_inputs: list(run(task))


def skip_decompression():
    execution.decompress_inputs = lambda task, run=execution.decompress_inputs: (
        PackedBytes(bytes(sum(task.input_sizes)), task.input_sizes[0])
        if task.segment_index
        else run(task)
    )


def handle_without_checks(session, message, handle_message=Session.handle_message):
    if type(message) is not Task:
        return handle_message(session, message)
    node, task = session._handler, message
    reply = node.sign_result(task, execution.run_task(node.engines[task.model_id], task))
    return session.transport.write(encode_message(reply))


VARIANTS = {
    "node": lambda: None,
    "node_again": lambda: None,
    "hashlib": lambda: setattr(hashing, "compile_hash_kernel", lambda: None),
    "retained_memory": retain_freed_memory,
    "split_activations": split_activations,
    "no_decompression": skip_decompression,
    "no_dispatch": lambda: setattr(Session, "handle_message", handle_without_checks),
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
