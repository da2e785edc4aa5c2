"""How each machine spent its time in one phase."""

from typing import Final

from msgspec import Struct

from venire.cluster.bench.results import MachineCosts, MachineUsage

# By the keys of `MachineUsage.machine_cpu_s`.
_STATE_NAMES: Final = {
    "user": "computing",
    "system": "kernel",
    "iowait": "disk",
    "steal": "stolen",
    "idle": "idle",
}


class MachineReport(Struct, kw_only=True):
    name: str
    roles: tuple[str, ...]  # Except "node".
    node_count: int
    mean_vote_count: float  # Of the honest nodes, over the whole run.
    segment_cost_us: float | None  # In the engine, with all cores busy.
    core_count: int
    emulated_segments_per_s: float
    shares: dict[str, float]  # Of the cores' time. They sum to 1.
    role_cores: dict[str, float]


def compute_cores(
    snapshots: list[dict[str, float]], phase_index: int, duration_s: float
) -> dict[str, float]:
    """Return the mean cores used in one phase, from cumulative CPU times."""
    before, after = snapshots[phase_index : phase_index + 2]
    return {key: (after[key] - before.get(key, 0)) / duration_s for key in sorted(after)}


def build_machine_report(
    usage: MachineUsage, costs: MachineCosts | None, phase_index: int, duration_s: float
) -> MachineReport:
    cores = compute_cores(usage.machine_cpu_s, phase_index, duration_s)
    total = sum(cores.values())
    return MachineReport(
        name=usage.name,
        roles=usage.roles,
        node_count=usage.node_count,
        mean_vote_count=usage.mean_vote_count,
        segment_cost_us=1e6 * costs.units.kernel_s if costs else None,
        core_count=usage.core_count,
        emulated_segments_per_s=usage.emulated_segments_per_s,
        shares={name: cores.get(key, 0) / total for key, name in _STATE_NAMES.items()},
        role_cores=compute_cores(usage.role_cpu_s, phase_index, duration_s),
    )
