"""Time the engine's segments with hot and cold CPU caches, against the instruction roofline.

Usage: python benchmarks/engine.py TEXTS.jsonl

Numba's target selects the back end, for example NUMBA_CPU_NAME=haswell NUMBA_CPU_FEATURES=+avx2.
"""

import argparse
import itertools
import statistics
import time
from pathlib import Path

import numpy as np

from venire.cluster.bench.roofline import compile_dot_products
from venire.model.architecture import LAYERS_PER_SEGMENT, MACS_PER_LAYER
from venire.model.datasets import TextRecord, read_records
from venire.model.engine import Engine
from venire.model.known_answers import check_known_answers
from venire.model.weights import load_model

BATCH_SIZES = (1, 8, 64)
SEGMENT_INDICES = (0, 1, 5)
# Larger than the last-level cache, so that reading it evicts code, weights and TLB entries.
EVICTION_SIZE_BYTES = 128 << 20


def measure_median_us(function, create_arguments, repeat_count, eviction_buffer=None):
    durations = []
    for _ in range(repeat_count):
        if eviction_buffer is not None:
            eviction_buffer.max()
        # A node has just received its input, so that alone is in the cache.
        arguments = create_arguments()
        start = time.perf_counter()
        function(*arguments)
        durations.append(time.perf_counter() - start)
    return statistics.median(durations) * 1e6


def measure_peak_macs_per_s(backend_type, repeat_count):
    """Return the rate of the back end's dot product instructions on register operands."""
    run_dot_products = compile_dot_products(backend_type)
    return run_dot_products() / measure_median_us(run_dot_products, tuple, repeat_count) * 1e6


def measure_segment_us(engine, texts, segment_index, batch_size, repeat_count, eviction_buffer):
    def select_texts():
        return [bytes(bytearray(text)) for text in itertools.islice(texts, batch_size)]

    activations = list(map(bytearray, engine.run_segment(0, select_texts())))

    def create_arguments():
        return segment_index, list(map(bytes, activations)) if segment_index else select_texts()

    return (
        measure_median_us(engine.run_segment, create_arguments, repeat_count, eviction_buffer)
        / batch_size
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("texts_path", type=Path)
    parser.add_argument("--repeat-count", type=int, default=101)
    arguments = parser.parse_args()
    texts = itertools.cycle(
        [record.text.encode() for record in read_records(arguments.texts_path, TextRecord)]
    )
    start = time.perf_counter()
    engine = Engine(load_model())
    check_known_answers(engine)
    print(f"{engine.backend.name}: load, compile and self-test {time.perf_counter() - start:.2f} s")
    peak_rate = measure_peak_macs_per_s(engine.backend, arguments.repeat_count)
    print(f"dot products alone {LAYERS_PER_SEGMENT * MACS_PER_LAYER / peak_rate * 1e6:.1f} us")
    print(f"median us per request at batch sizes {BATCH_SIZES}")
    for cache_state, buffer in (("hot", None), ("cold", np.ones(EVICTION_SIZE_BYTES, np.uint8))):
        for segment_index in SEGMENT_INDICES:
            durations = [
                measure_segment_us(
                    engine, texts, segment_index, size, arguments.repeat_count, buffer
                )
                for size in BATCH_SIZES
            ]
            print(
                f"{cache_state:4} segment {segment_index}",
                *(f"{value:7.1f}" for value in durations),
            )


if __name__ == "__main__":
    main()
