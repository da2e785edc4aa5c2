"""The cost of a task in multiply-accumulates (MACs), the unit in which nodes state their speed."""

from collections.abc import Sequence
from itertools import accumulate
from typing import Final

from venire.protocol.manifest import ModelManifest
from venire.protocol.messages import Task

# Decoding a task, and signing and sending its reply. It does not depend on the model.
TASK_OVERHEAD_MS: Final = 0.5
# Splitting a text into features or tokens takes as long as this many MACs for each byte.
_MACS_PER_TEXT_BYTE: Final = 2_000


def list_cumulative_macs(manifest: ModelManifest, task: Task) -> Sequence[int]:
    """Return the cost of the first 0, 1, 2 and so on executions of a task with valid inputs.

    An execution is one segment of one request. They are ordered by segment, and then by request.
    """
    sizes, profile = task.list_input_sizes(), manifest.profile
    segment_count = task.segment_index + task.segment_count - task.input_segment_index
    has_texts = task.input_segment_index == 0
    if profile is None:
        cost = manifest.compute_max_segment_macs(0)
        if not has_texts:
            return range(0, cost * len(sizes) * segment_count + 1, cost)
        costs = [cost] * len(sizes)
    elif len(task.segment_macs) == len(sizes):
        costs = list(task.segment_macs)
    elif has_texts:
        costs = list(map(manifest.estimate_segment_macs, sizes))
    else:
        costs = list(map(manifest.estimate_activation_macs, sizes))
    byte_macs = _MACS_PER_TEXT_BYTE * has_texts
    first_costs = [cost + byte_macs * size for cost, size in zip(costs, sizes, strict=True)]
    return list(accumulate(first_costs + costs * (segment_count - 1), initial=0))
