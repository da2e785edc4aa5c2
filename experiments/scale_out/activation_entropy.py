"""Measures how far the inputs of each segment compress: activation_entropy.py TEXTS.jsonl."""

import json
import lzma
import sys
import time
from functools import partial
from pathlib import Path

import numpy as np
import zstandard

from venire.model.engine import Engine
from venire.model.weights import ACTIVATION_SIZE_BYTES, load_model
from venire.protocol.limits import SEGMENT_COUNT
from venire.protocol.packing import PackedBytes
from venire.runtime import split_chunks

_BATCH_SIZE = 16
_CODECS = {
    "zstd-1": partial(zstandard.compress, level=1),
    "zstd-19": partial(zstandard.compress, level=19),
    "lzma": lzma.compress,
}


def compute_entropy_bits(values: np.ndarray) -> float:
    probabilities = np.unique(values, return_counts=True)[1] / values.size
    return float(-probabilities @ np.log2(probabilities))


def describe_codecs(batches: list[bytes]) -> str:
    descriptions = []
    for name, compress in _CODECS.items():
        start_s = time.process_time()
        ratio = sum(len(compress(batch)) for batch in batches) / sum(map(len, batches))
        duration_us = (time.process_time() - start_s) / len(batches) * 1e6
        descriptions.append(f"{name} {ratio:.1%} in {duration_us:.0f} µs")
    return ", ".join(descriptions)


def main() -> None:
    texts = [
        json.loads(line)["text"].encode() for line in Path(sys.argv[1]).read_bytes().splitlines()
    ]
    np.random.default_rng(0).shuffle(texts)
    text_batches = list(split_chunks(texts[:2048], _BATCH_SIZE))
    print(f"segment 0: {describe_codecs(list(map(b''.join, text_batches)))}")
    engine = Engine(load_model())
    batches = [b"".join(engine.run_segment(0, texts)) for texts in text_batches]
    for segment_index in range(1, SEGMENT_COUNT):
        values = np.frombuffer(b"".join(batches), np.uint8).reshape(-1, ACTIVATION_SIZE_BYTES)
        position_entropy_bits = np.mean([compute_entropy_bits(column) for column in values.T])
        print(
            f"segment {segment_index}: {describe_codecs(batches)}; "
            f"{compute_entropy_bits(values):.2f} bits a byte, "
            f"{position_entropy_bits:.2f} given its position"
        )
        batches = [
            b"".join(engine.run_segment(segment_index, PackedBytes(batch, ACTIVATION_SIZE_BYTES)))
            for batch in batches
        ]


if __name__ == "__main__":
    main()
