"""Times a sample task, from which a node has its first estimate of a model's speed."""

import time
from typing import Final, NamedTuple

from venire.model.interface import BaseEngine
from venire.node.execution import run_task
from venire.protocol.messages import Task
from venire.protocol.task_cost import list_cumulative_macs

# A typical clause.
_TEXT_SIZE_BYTES: Final = 400
# The sample has 1 to this many requests, and costs at most about a millisecond if it has several.
_MAX_REQUEST_COUNT: Final = 16
_MAX_SAMPLE_MACS: Final = 200_000_000
# The first run may read the segment from the disk.
_RUN_COUNT: Final = 3


class SpeedSample(NamedTuple):
    macs: int
    execution_count: int
    duration_ms: float


# By model ID. Forked nodes share their parent's.
_SAMPLES: Final[dict[bytes, SpeedSample]] = {}


def measure_speed(engine: BaseEngine) -> SpeedSample:
    """Run the sample once per model. It takes CPU time, which a busy machine does not inflate."""
    model_id, manifest = engine.model.model_id, engine.model.manifest
    if model_id in _SAMPLES:
        return _SAMPLES[model_id]
    request_macs = max(manifest.estimate_segment_macs(_TEXT_SIZE_BYTES), 1)
    request_count = min(max(_MAX_SAMPLE_MACS // request_macs, 1), _MAX_REQUEST_COUNT)
    task = Task(
        task_id=0,
        sent_ms=0.0,
        ttl_ms=0,
        model_id=model_id,
        segment_index=1,
        input_segment_index=1,
        draw=None,
        keyed_salts=(bytes(64),) * request_count,
        inputs=(bytes(manifest.estimate_activation_size(_TEXT_SIZE_BYTES)),) * request_count,
    )
    durations_ns = []
    for _ in range(_RUN_COUNT):
        start_ns = time.thread_time_ns()
        run_task(engine, task)
        durations_ns.append(max(time.thread_time_ns() - start_ns, 1))
    macs = max(list_cumulative_macs(manifest, task)[-1], 1)
    _SAMPLES[model_id] = SpeedSample(macs, request_count, min(durations_ns) / 1e6)
    return _SAMPLES[model_id]
