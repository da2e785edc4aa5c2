"""The workloads that the benchmark can run."""

from dataclasses import dataclass
from pathlib import Path
from typing import Final

from msgspec.structs import replace

from venire.cluster.bench.results import BenchError
from venire.cluster.bench.schedule import Phase

# The default rate per minute and duration in seconds of each scenario.
SCENARIO_DEFAULTS: Final = {
    "steady": (30_000, 60),
    "idle": (120, 30),
    "failover": (30_000, 60),
    "bulk": (6_000, 30),
    "overload": (30_000, 20),
}
OVERLOAD_PHASE_NAMES: Final = ("baseline", "overload", "recovery")
_OVERLOAD_RATE_FACTORS: Final = (1, 10, 1)


@dataclass(frozen=True, kw_only=True)
class Workload:
    scenario: str = "steady"
    rates_per_minute: tuple[float, ...] = ()
    duration_s: float | None = None
    warm_up_s: float = 10.0
    texts_path: Path | None = None
    bulk_request_count: int = 10_000
    process_count: int | None = None

    def build_phases(self) -> tuple[Phase, ...]:
        default_rate, default_duration_s = SCENARIO_DEFAULTS[self.scenario]
        if len(self.rates_per_minute) > 1 and self.scenario != "steady":
            raise BenchError(f"scenario {self.scenario!r} takes one rate; 'steady' takes several")
        phases = []
        for rate in self.rates_per_minute or [default_rate]:
            phase = Phase(
                name=self.scenario,
                duration_s=self.duration_s or default_duration_s,
                rate_per_minute=rate,
                is_poisson=self.scenario != "idle",
            )
            phases.append(replace(phase, name="warm-up", duration_s=self.warm_up_s, is_timed=False))
            if self.scenario == "overload":
                phases += [
                    replace(phase, name=name, rate_per_minute=factor * rate)
                    for name, factor in zip(
                        OVERLOAD_PHASE_NAMES, _OVERLOAD_RATE_FACTORS, strict=True
                    )
                ]
            else:
                phases.append(phase)
        return tuple(phases)
