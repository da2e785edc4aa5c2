"""Makes a node behave like a slower, separate machine, for benchmarks."""

import math
from dataclasses import dataclass
from statistics import NormalDist
from typing import Final

from venire.node.machine import Machine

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


@dataclass(frozen=True, kw_only=True)
class SlowMachine(Machine):
    """Its node waits instead of computing for longer, so it takes no CPU time from other nodes.

    A segment lasts `segment_ms` per request, or `slowdown` times its CPU time if that is longer.
    """

    segment_ms: float
    slowdown: float

    @property
    def step_ms(self) -> float:
        """Each step wakes a process with cold CPU caches, so most tasks take a single one."""
        return max(32 * self.segment_ms, super().step_ms)

    def compute_duration_ms(self, cpu_time_ms: float, execution_count: int) -> float:
        return max(execution_count * self.segment_ms, self.slowdown * cpu_time_ms)
