"""Measures what one request of a model costs on this machine."""

import time
from collections.abc import Sequence
from statistics import fmean, median
from typing import Final

import msgspec
import zstandard

from venire.analysis.sizing import ModelCosts
from venire.model.engine import Engine
from venire.protocol import bls
from venire.protocol.inputs import ModelInput
from venire.protocol.limits import SEGMENT_COUNT
from venire.protocol.output import build_output

_SAMPLE_SIZE: Final = 32
_PASS_COUNT: Final = 3
_SIGNATURE_COUNT: Final = 200
# For a model that needs one.
_QUERY: Final = "Which state's law governs the agreement?"


def measure_model_costs(engine: Engine, texts: Sequence[str]) -> ModelCosts:
    """Run evenly spaced quantiles of the lengths of `texts`."""
    manifest, ordered = engine.model.manifest, sorted(texts, key=len)
    query = _QUERY if manifest.find_input_error(ModelInput("")) else None
    indices = [(2 * rank + 1) * len(ordered) // (2 * _SAMPLE_SIZE) for rank in range(_SAMPLE_SIZE)]
    sample = [ordered[index] for index in indices]
    inputs = [ModelInput(text, query).encode() for text in sample]

    def run_model(values: Sequence[bytes]) -> Sequence[bytes]:
        for segment_index in range(SEGMENT_COUNT):
            values = engine.run_segment(segment_index, values)
        return values

    def measure_cpu_s(batches: Sequence[Sequence[bytes]]) -> float:
        start_s = time.process_time()
        for batch in batches:
            run_model(batch)
        return (time.process_time() - start_s) / len(inputs)

    results = run_model(inputs)
    outputs = (build_output(manifest, *pair) for pair in zip(results, sample, strict=True))
    activations = b"".join(engine.run_segment(0, inputs))
    return ModelCosts(
        single_cpu_s=median(measure_cpu_s([[item] for item in inputs]) for _ in range(_PASS_COUNT)),
        batched_cpu_s=median(measure_cpu_s([inputs]) for _ in range(_PASS_COUNT)),
        segment_macs=fmean(map(manifest.estimate_input_macs, inputs)),
        text_size_bytes=fmean(map(len, inputs)),
        activation_size_bytes=len(zstandard.compress(activations, 1)) / len(inputs),
        output_size_bytes=fmean(map(len, results)),
        json_size_bytes=fmean(len(msgspec.json.encode(output)) for output in outputs),
        signature_cpu_s=median(_measure_signature_cpu_s() for _ in range(_SIGNATURE_COUNT)),
    )


def _measure_signature_cpu_s() -> float:
    secret_key, start_s = bls.generate_secret_key(), time.process_time()
    bls.sign_message(secret_key, bytes(32))
    return time.process_time() - start_s
