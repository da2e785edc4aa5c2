"""Measure a model that exceeds a node's memory: its import, its cold tasks and a network.

Usage: python benchmarks/large_model.py DIRECTORY [import] [cold] [network]

The steps need Linux, and 6 GB in DIRECTORY on a real disk. `import` generates a random BERT
checkpoint, by default of 48 layers and 0.6 billion weights, and must run first.
"""

import argparse
import json
import os
import random
import re
import shutil
import statistics
import string
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor, wait
from contextlib import suppress
from functools import partial
from itertools import product
from pathlib import Path

import numpy as np
import psutil
import safetensors.numpy

from venire.client import Client
from venire.client.config import load_client_config
from venire.cluster.launcher import LocalCluster
from venire.model.engine import Engine
from venire.model.reference import ReferenceEngine
from venire.model.segments import SegmentCache
from venire.model.weights import load_model
from venire.node.signals import STATUS_SIGNAL
from venire.node.status import read_status

WIDTH, HIDDEN_WIDTH, VOCABULARY_SIZE = 1024, 4096, 30_522
WORDS = list(map("".join, product(string.ascii_lowercase, repeat=4)))[: VOCABULARY_SIZE - 5]
LAYER_SHAPES = {
    **{f"attention.self.{name}": (WIDTH, WIDTH) for name in ("query", "key", "value")},
    "attention.output.dense": (WIDTH, WIDTH),
    "attention.output.LayerNorm": (WIDTH,),
    "intermediate.dense": (HIDDEN_WIDTH, WIDTH),
    "output.dense": (WIDTH, HIDDEN_WIDTH),
    "output.LayerNorm": (WIDTH,),
}
EMBEDDING_SHAPES = {
    "word_embeddings": (VOCABULARY_SIZE, WIDTH),
    "position_embeddings": (512, WIDTH),
    "token_type_embeddings": (2, WIDTH),
    "LayerNorm": (WIDTH,),
}
VENIRE = [sys.executable, "-m", "venire"]


def generate_text(token_count):
    return " ".join(random.choices(WORDS, k=token_count - 2))


def write_checkpoint(directory, layer_count):
    directory.mkdir(parents=True)
    generator = np.random.default_rng(0)
    shards = {f"encoder.layer.{index}": LAYER_SHAPES for index in range(layer_count)}
    for index, (prefix, shapes) in enumerate((shards | {"embeddings": EMBEDDING_SHAPES}).items()):
        tensors = {}
        for name, shape in shapes.items():
            # With larger weights, a random network maps every text to the same embedding.
            weights = generator.standard_normal(shape, np.float32) / 200 + (len(shape) == 1)
            tensors[f"{prefix}.{name}.weight"] = weights.astype(np.float16)
            tensors[f"{prefix}.{name}.bias"] = np.zeros(shape[0], np.float16)
        safetensors.numpy.save_file(tensors, directory / f"model-{index}.safetensors")
    config = {"model_type": "bert", "num_hidden_layers": layer_count, "num_attention_heads": 16}
    (directory / "config.json").write_text(json.dumps(config))
    vocabulary = ["[PAD]", "[UNK]", "[CLS]", "[SEP]", "[MASK]", *WORDS]
    (directory / "vocab.txt").write_text("\n".join(vocabulary))


def read_peak_mb(pid):
    """Return the kernel's record of the largest resident memory, or 0 if the process has ended."""
    with suppress(OSError):
        if match := re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text()):
            return int(match[1]) * 1024 / 1e6
    return 0


def is_segment(mapping):
    """Linux names a file that has no name after its inode."""
    return re.search(r"/models/#\d+", mapping.path)


def read_idle_mb(pid):
    """Return the resident memory without any segment, even if a probe has loaded one."""
    maps = psutil.Process(pid).memory_maps()
    return sum(item.rss for item in maps if not is_segment(item)) / 1e6


def measure_import(model_path, arguments):
    source = arguments.directory / "checkpoint"
    write_checkpoint(source, arguments.layers)
    start_s, peak_mb = time.monotonic(), 0
    process = subprocess.Popen([*VENIRE, "model", "import", source, "--output", model_path])
    while process.poll() is None:
        peak_mb = max(peak_mb, read_peak_mb(process.pid))
        time.sleep(0.1)
    print(f"import: {time.monotonic() - start_s:.0f} s, peak memory {peak_mb:.0f} MB")
    shutil.rmtree(source)


def measure_ms(function, *arguments):
    start_s = time.perf_counter()
    function(*arguments)
    return (time.perf_counter() - start_s) * 1000


def measure_cold_tasks(model_path, arguments):
    cache = SegmentCache()
    engine = Engine(load_model(model_path), cache=cache, temporary_directory=arguments.directory)
    buffer = bytearray(1 << 20)
    network = engine._network

    def evict_segment(descriptors):
        cache.release_segments()
        for descriptor in descriptors:
            os.fsync(descriptor)
            os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)

    def read_segment(descriptors):
        for descriptor in descriptors:
            offset = 0
            while size := os.preadv(descriptor, [buffer], offset):
                offset += size

    print("tokens  read ms  warm ms  cached ms  cold ms  cold / (read + warm): median, worst")
    for token_count in (8, 75, 512):
        rows = []
        for _ in range(arguments.repeats):
            inputs = [generate_text(token_count).encode()]
            for index, segment in enumerate(network._segments):
                descriptors = [segment.descriptor]
                if index == 0:
                    descriptors.append(network._weights.tensors["words"].descriptor)
                evict_segment(descriptors)
                read_ms = measure_ms(read_segment, descriptors)
                evict_segment(descriptors)
                start_bytes = psutil.Process().io_counters().read_bytes
                cold_ms = measure_ms(engine.run_segment, index, inputs)
                read_bytes = psutil.Process().io_counters().read_bytes - start_bytes
                assert read_bytes >= segment.size_bytes, "the segment did not come from a disk"
                cache.release_segments()
                cached_ms = measure_ms(engine.run_segment, index, inputs)
                warm_ms = measure_ms(engine.run_segment, index, inputs)
                rows.append((read_ms, warm_ms, cached_ms, cold_ms, cold_ms / (read_ms + warm_ms)))
                inputs = engine.run_segment(index, inputs)
        *times, ratio = map(statistics.median, zip(*rows, strict=True))
        worst_ratio = max(row[-1] for row in rows)
        print(
            f"{token_count:6}", *(f"{ms:8.1f}" for ms in times), f"{ratio:6.2f} {worst_ratio:.2f}"
        )


def compute_reference_output(model_path, text):
    return ReferenceEngine(load_model(model_path)).compute_outputs([text])[0]


def start_volunteer(cluster, directory, memory_limit):
    """Start a node that shares nothing with the cluster's nodes, and downloads the model."""
    options = ["--operator", cluster.layout.operator_directory, "--config", cluster.config_path]
    invite = subprocess.check_output([*VENIRE, "admin", "invite", "issue", *options], text=True)
    options = ["--dir", directory, "--invite", invite.strip(), "--memory-limit", memory_limit]
    return subprocess.Popen([*VENIRE, "node", *options], stderr=subprocess.DEVNULL)


def read_report(pid, data_directory):
    os.kill(pid, STATUS_SIGNAL)
    time.sleep(0.05)
    return read_status(data_directory)


def wait_for_download(pid):
    while not any(map(is_segment, psutil.Process(pid).memory_maps())):
        time.sleep(1)
    # The known-answer check follows.
    while psutil.Process(pid).cpu_percent(2) > 5:
        pass


def measure_network(model_path, arguments):
    directory = arguments.directory / "network"
    cluster, volunteers = LocalCluster(directory / "cluster"), []
    # With the volunteer, 12 of the 60 nodes that serve the model are dishonest.
    cluster.create(
        59,
        dishonest_share=12 / 59,
        planned_size=61,
        model_paths=[model_path],
        segments_per_committee=1,
        node_memory_limit=arguments.memory_limit,
    )
    texts = [generate_text(random.randint(8, 142)) for _ in range(arguments.requests - 1)]
    texts.append(generate_text(512))
    try:
        cluster.up(timeout_s=600)
        for name, limit in (("volunteer", arguments.memory_limit), ("small", "50MB")):
            volunteers.append(start_volunteer(cluster, directory / name, limit))
        volunteer_pid, small_pid = (process.pid for process in volunteers)
        wait_for_download(volunteer_pid)
        print("at 50 MB:", *read_report(small_pid, directory / "small/data").model_errors)
        print(f"memory of a node without the model: {read_idle_mb(small_pid):.0f} MB")
        nodes = {status.pid: status for status in cluster.list_processes("node")}
        idle_mb = {pid: read_idle_mb(pid) for pid in [*nodes, volunteer_pid]}
        config = load_client_config(cluster.config_path)

        def submit_text(text):
            with Client(config.gateway_urls, config.api_key, config.genesis_path) as client:
                start_s = time.monotonic()
                return client.infer(text, deadline_ms=120_000), time.monotonic() - start_s

        growths_mb = {}
        with ThreadPoolExecutor(arguments.concurrency) as executor:
            futures = [executor.submit(submit_text, text) for text in texts]
            while True:
                is_finished = not wait(futures, timeout=0.2).not_done
                for pid, idle in idle_mb.items():
                    if peak_mb := read_peak_mb(pid):
                        growths_mb[pid] = peak_mb - idle
                if is_finished:
                    break
        replies, latencies_s = zip(*(future.result() for future in futures), strict=True)
        honest_reports = [
            read_report(pid, node.data_directory)
            for pid, node in nodes.items()
            if not node.strategy
        ] + [read_report(volunteer_pid, directory / "volunteer/data")]
        gateway_peak_mb = max(
            read_peak_mb(process.pid)
            for status in cluster.list_processes("gateway")
            for parent in [psutil.Process(status.pid)]
            for process in [parent, *parent.children(recursive=True)]
        )
    finally:
        for process in volunteers:
            process.terminate()
        cluster.down()
    shutil.rmtree(directory)

    quarter_mb = model_path.stat().st_size / 4e6
    print(f"a quarter of the model: {quarter_mb:.0f} MB; gateway peak: {gateway_peak_mb:.0f} MB")
    for name, pids in (("forked nodes", nodes), ("volunteer", [volunteer_pid])):
        idle, growth = (max(values[pid] for pid in pids) for values in (idle_mb, growths_mb))
        print(f"{name}: idle at most {idle:.0f} MB, peak at most {growth:.0f} MB above idle")
    vote_counts = [report.vote_count for report in honest_reports]
    statuses = Counter(report.status for report in honest_reports)
    print(f"honest nodes: {dict(statuses)}, {min(vote_counts)} to {max(vote_counts)} votes each")
    print(f"latency: median {statistics.median(latencies_s):.1f} s, worst {max(latencies_s):.1f} s")
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        expected = list(executor.map(partial(compute_reference_output, model_path), texts))
    equal_count = sum(reply.output == item for reply, item in zip(replies, expected, strict=True))
    print(
        f"{dict(Counter(reply.status for reply in replies))}; {equal_count} equal the reference, "
        f"which gives {len(set(expected))} distinct outputs"
    )
    if equal_count < len(texts) or max(growths_mb.values()) > quarter_mb:
        sys.exit("an answer is wrong or missing, or a node used too much memory")


def main():
    steps = {"import": measure_import, "cold": measure_cold_tasks, "network": measure_network}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("steps", nargs="*", help="By default, all three.")
    parser.add_argument("--layers", type=int, default=48)
    parser.add_argument("--memory-limit", default="200MB")
    parser.add_argument("--requests", type=int, default=30)
    parser.add_argument("--concurrency", type=int, default=2)
    parser.add_argument("--repeats", type=int, default=5)
    arguments = parser.parse_args()
    for name in arguments.steps or steps:
        steps[name](arguments.directory / "large.model", arguments)


if __name__ == "__main__":
    main()
