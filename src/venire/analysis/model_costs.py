"""Measures what one request of a model costs on this machine."""

import multiprocessing
import time
from collections.abc import Sequence
from multiprocessing.connection import Connection
from statistics import fmean, median
from typing import Final

import msgspec
import zstandard

from venire.analysis.sizing import ModelCosts
from venire.client.workers import count_usable_cores
from venire.errors import VenireError
from venire.model.engine import Engine
from venire.protocol import bls
from venire.protocol.inputs import ModelInput
from venire.protocol.limits import SEGMENT_COUNT
from venire.protocol.output import build_output

_SAMPLE_SIZE: Final = 32
_MIN_DURATION_S: Final = 3
_SIGNATURE_COUNT: Final = 100
# For a model that needs one.
_QUERY: Final = "Which state's law governs the agreement?"


def measure_model_costs(engine: Engine, texts: Sequence[str]) -> ModelCosts:
    """Run evenly spaced quantiles of the lengths of `texts`. This forks."""
    manifest, ordered = engine.model.manifest, sorted(texts, key=len)
    query = _QUERY if manifest.find_input_error(ModelInput("")) else None
    indices = [(2 * rank + 1) * len(ordered) // (2 * _SAMPLE_SIZE) for rank in range(_SAMPLE_SIZE)]
    sample = [ordered[index] for index in indices]
    inputs = [ModelInput(text, query).encode() for text in sample]

    results = _run_model(engine, inputs)
    outputs = (build_output(manifest, *pair) for pair in zip(results, sample, strict=True))
    activations = b"".join(engine.run_segment(0, inputs))
    single_cpu_s, batched_cpu_s, signature_cpu_s = _time_on_all_cores(engine, inputs)
    return ModelCosts(
        single_cpu_s=single_cpu_s,
        batched_cpu_s=batched_cpu_s,
        segment_macs=fmean(map(manifest.estimate_input_macs, inputs)),
        text_size_bytes=fmean(map(len, inputs)),
        activation_size_bytes=len(zstandard.compress(activations, 1)) / len(inputs),
        output_size_bytes=fmean(map(len, results)),
        json_size_bytes=fmean(len(msgspec.json.encode(output)) for output in outputs),
        signature_cpu_s=signature_cpu_s,
        is_threaded=engine.footprint.task_bytes > 0,
    )


def _run_model(engine: Engine, values: Sequence[bytes]) -> Sequence[bytes]:
    for segment_index in range(SEGMENT_COUNT):
        values = engine.run_segment(segment_index, values)
    return values


def _time_on_all_cores(engine: Engine, inputs: Sequence[bytes]) -> list[float]:
    """Return the means of `_time_operations`. Alone, a core is up to 1.7 times as fast."""
    context = multiprocessing.get_context("fork")
    connections = []
    for _ in range(count_usable_cores()):
        receiver, sender = context.Pipe(duplex=False)
        with sender:
            arguments = engine, inputs, sender
            context.Process(target=_time_operations, args=arguments, daemon=True).start()
        connections.append(receiver)
    try:
        return list(map(fmean, zip(*(item.recv() for item in connections), strict=True)))
    except EOFError:
        raise VenireError("a process that was timing the model has ended unexpectedly") from None
    finally:
        for connection in connections:
            connection.close()


def _time_operations(engine: Engine, inputs: Sequence[bytes], sender: Connection) -> None:
    """Send the CPU seconds of a request alone, of one in a batch, and of a signature."""

    def measure_cpu_s(batches: Sequence[Sequence[bytes]]) -> float:
        start_s = time.process_time()
        for batch in batches:
            _run_model(engine, batch)
        return (time.process_time() - start_s) / len(inputs)

    passes, end_time_s = list[tuple[float, ...]](), time.monotonic() + _MIN_DURATION_S
    while not passes or time.monotonic() < end_time_s:
        signature_cpu_s = median(_measure_signature_cpu_s() for _ in range(_SIGNATURE_COUNT))
        single_cpu_s = measure_cpu_s([[item] for item in inputs])
        passes.append((single_cpu_s, measure_cpu_s([inputs]), signature_cpu_s))
    sender.send(list(map(median, zip(*passes, strict=True))))


def _measure_signature_cpu_s() -> float:
    secret_key, start_s = bls.generate_secret_key(), time.process_time()
    bls.sign_message(secret_key, bytes(32))
    return time.process_time() - start_s
