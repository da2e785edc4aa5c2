"""The workloads that the benchmark can run."""

import dataclasses
import math
from pathlib import Path
from typing import Final

from msgspec.structs import replace

from venire.cluster.bench.results import BenchError
from venire.cluster.bench.schedule import Phase
from venire.protocol.limits import DEFAULT_DEADLINE_MS

# The default rate per minute and duration in seconds of each scenario.
SCENARIO_DEFAULTS: Final = {
    "steady": (30_000, 60),
    "idle": (120, 30),
    "failover": (30_000, 60),
    "bulk": (6_000, 30),
    "overload": (30_000, 20),
    "step": (30_000, 30),
    "crashes": (30_000, 90),
    "burst": (6_000, 30),
    "noisy-tenant": (6_000, 20),
}
OVERLOAD_PHASE_NAMES: Final = ("baseline", "overload", "recovery")
_RATE_FACTORS: Final = {"overload": (1, 10, 1), "noisy-tenant": (1, 1, 1)}
# How long a request is expected to hold its connection, below and above the network's capacity.
# In an overload, most wait for their deadline.
_WAIT_S: Final = 1
_OVERLOAD_WAIT_S: Final = DEFAULT_DEADLINE_MS / 1000
# Three gateways let about 72,000 calls of one tenant wait, and reject any further one at once.
_MAX_DEFAULT_CONNECTION_COUNT: Final = 75_000


@dataclasses.dataclass(frozen=True, kw_only=True)
class Workload:
    scenario: str = "steady"
    rates_per_minute: tuple[float, ...] = ()
    duration_s: float | None = None
    warm_up_s: float = 10.0
    texts_path: Path | None = None
    bulk_request_count: int = 10_000
    process_count: int | None = None
    connection_count: int | None = None
    polls_per_minute: float = 0
    # Unless 0, the timed load consists of calls to /v1/bulk with this many items.
    call_size: int = 0
    # Of the timed load. The limit is each tenant's, in requests per minute.
    tenant_count: int = 1
    tenant_rate_limit: int | None = None
    # Of the load beside the timed one, in the scenarios bulk, burst and noisy-tenant.
    is_other_tenant: bool = False
    background_rate_per_minute: float = 1_000_000
    background_text_size_bytes: int | None = None
    background_deadline_ms: int | None = None

    def split_load(self, part_count: int) -> "Workload":
        """Return what each of `part_count` load generators offers."""
        rates = self.rates_per_minute or SCENARIO_DEFAULTS[self.scenario][:1]
        return dataclasses.replace(
            self,
            rates_per_minute=tuple(rate / part_count for rate in rates),
            bulk_request_count=math.ceil(self.bulk_request_count / part_count),
            connection_count=self.connection_count and self.connection_count // part_count,
            polls_per_minute=self.polls_per_minute / part_count,
            background_rate_per_minute=self.background_rate_per_minute / part_count,
        )

    def count_connections(self, *, is_background: bool) -> int:
        """Return how many connections a load opens in advance, like a long-running service."""
        if self.scenario != "noisy-tenant" if is_background else self.call_size:
            return 0
        is_overload = is_background or self.scenario == "overload"
        if self.connection_count is not None and (is_overload or self.scenario != "noisy-tenant"):
            return self.connection_count
        if self.scenario == "step":
            return 0
        rate = max(phase.rate_per_minute for phase in self.build_phases())
        rate = self.background_rate_per_minute if is_background else rate
        wait_s = _OVERLOAD_WAIT_S if is_overload else _WAIT_S
        return min(round(rate / 60 * wait_s), _MAX_DEFAULT_CONNECTION_COUNT)

    def build_phases(self) -> tuple[Phase, ...]:
        default_rate, default_duration_s = SCENARIO_DEFAULTS[self.scenario]
        if len(self.rates_per_minute) > 1 and self.scenario != "steady":
            raise BenchError(f"scenario {self.scenario!r} takes one rate; 'steady' takes several")
        if self.call_size and self.polls_per_minute:
            raise BenchError("--polls reads single requests, so it cannot be used with --call-size")
        phases = []
        for rate in self.rates_per_minute or [default_rate]:
            phase = Phase(
                name=self.scenario,
                duration_s=self.duration_s or default_duration_s,
                rate_per_minute=rate,
                is_poisson=self.scenario != "idle",
            )
            warm_up_s = 0 if self.scenario == "step" else self.warm_up_s
            phases.append(replace(phase, name="warm-up", duration_s=warm_up_s, is_timed=False))
            if factors := _RATE_FACTORS.get(self.scenario):
                phases += [
                    replace(phase, name=name, rate_per_minute=factor * rate)
                    for name, factor in zip(OVERLOAD_PHASE_NAMES, factors, strict=True)
                ]
            else:
                phases.append(phase)
        return tuple(phases)
