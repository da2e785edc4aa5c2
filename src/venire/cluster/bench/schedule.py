"""The phases of a run and the arrival times of its requests."""

import time
from collections.abc import Iterator
from random import Random

from msgspec import Struct


class Phase(Struct, frozen=True, kw_only=True):
    name: str
    duration_s: float
    rate_per_minute: float
    is_timed: bool = True
    # Evenly spaced arrivals keep requests from overlapping.
    is_poisson: bool = True


class Schedule(Struct, frozen=True, kw_only=True):
    """Every other time in the results is an offset in seconds from `start_time_s`."""

    start_time_s: float  # Unix time.
    phases: tuple[Phase, ...]

    @property
    def duration_s(self) -> float:
        return sum(phase.duration_s for phase in self.phases)

    def iterate_phases(self) -> Iterator[tuple[Phase, float, float]]:
        """Yield each phase with its start and end offsets."""
        start_s = 0.0
        for phase in self.phases:
            yield phase, start_s, start_s + phase.duration_s
            start_s += phase.duration_s

    def list_boundaries(self) -> list[float]:
        """Return offsets such that phase i lasts from boundary i to boundary i + 1."""
        return [0.0, *(end_s for _, _, end_s in self.iterate_phases())]

    def compute_timed_offset(self, fraction: float) -> float:
        """Return the offset at `fraction` of the first timed phase."""
        return next(
            start_s + fraction * phase.duration_s
            for phase, start_s, _ in self.iterate_phases()
            if phase.is_timed
        )

    def measure_offset(self) -> float:
        return time.time() - self.start_time_s

    def measure_delay(self, offset_s: float) -> float:
        return max(offset_s - self.measure_offset(), 0.0)

    def generate_arrivals(self, random: Random, *, rate_share: float = 1.0) -> list[float]:
        """Return ascending offsets. Independent Poisson shares add up to one Poisson process."""
        arrivals = []
        for phase, offset_s, end_s in self.iterate_phases():
            rate = phase.rate_per_minute / 60 * rate_share
            while rate:
                offset_s += random.expovariate(rate) if phase.is_poisson else 1 / rate
                if offset_s >= end_s:
                    break
                arrivals.append(offset_s)
        return arrivals
