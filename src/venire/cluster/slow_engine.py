"""Makes a node behave like a slower, separate machine, for benchmarks."""

import math
import time
from collections.abc import Sequence
from statistics import NormalDist
from typing import Final

from venire.model.interface import BaseEngine

SLOWDOWN_FACTOR: Final = 5
# Of the logarithm of an emulated machine's speed.
SPEED_DEVIATION: Final = 0.5
# Its multiples cover the unit interval evenly, whatever period other properties of nodes have.
_GOLDEN_RATIO: Final = (1 + 5**0.5) / 2


def compute_speed_quantile(node_index: int) -> float:
    return (node_index + 1) * _GOLDEN_RATIO % 1


def compute_emulated_speed(node_index: int) -> float:
    """Return a log-normal speed with the median 1, which is the same in every run."""
    return math.exp(NormalDist(0, SPEED_DEVIATION).inv_cdf(compute_speed_quantile(node_index)))


class SlowEngine(BaseEngine):
    """Sleeps instead of computing for longer, so that it takes no CPU time from other nodes.

    A segment lasts `segment_ms` per request, or `slowdown` times its CPU time if that is longer.
    """

    def __init__(self, engine: BaseEngine, *, segment_ms: float, slowdown: float) -> None:
        super().__init__(engine.model)
        self._engine = engine
        self._segment_ms = segment_ms
        self._slowdown = slowdown
        # The runner keeps an engine that maps segments off the event loop.
        self.footprint = engine.footprint._replace(task_bytes=engine.footprint.task_bytes or 1)

    def _run_segment(self, segment_index: int, inputs: Sequence[bytes]) -> list[bytes]:
        start_s, start_cpu_s = time.monotonic(), time.thread_time()
        outputs = self._engine.run_segment(segment_index, inputs)
        duration_s = max(
            len(inputs) * self._segment_ms / 1000,
            self._slowdown * (time.thread_time() - start_cpu_s),
        )
        time.sleep(max(start_s + duration_s - time.monotonic(), 0))
        return outputs
