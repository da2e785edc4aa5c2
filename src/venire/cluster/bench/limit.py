"""The highest rate that a run's machines could reach, as docs/performance.md defines it."""

from collections.abc import Mapping, Sequence
from statistics import fmean
from typing import Final

from msgspec import Struct

from venire.cluster.bench.machines import MachineReport
from venire.cluster.bench.results import MachineCosts, UnitCosts
from venire.gateway.monitoring.traces import BatchTrace
from venire.protocol.limits import MAX_BATCH_SIZE, SEGMENT_COUNT

# Of each segment: 33 checkers, the mean quorum of 4,000 nodes under the fault mix, and a worker.
EXECUTION_COUNT: Final = 34
# The gateway and five signers.
_VERIFIER_COUNT: Final = 6


class LimitReport(Struct, kw_only=True):
    """Rates are in answers per minute."""

    rate: float  # The lower of `hardware_rate` and `emulated_rate`.
    share_reached: float  # By the phase's goodput.
    hardware_rate: float
    node_machine_rate: float  # Of only the machines that ran nodes.
    emulated_rate: float | None
    usable_core_count: float
    # Means over the machines: the least CPU time per answer by its parts, and one segment of one
    # request as dot product instructions alone and in the engine.
    answer_cost_ms: dict[str, float]
    segment_cost_us: dict[str, float]


def compute_answer_cost_s(costs: UnitCosts, span: int) -> dict[str, float]:
    """The first committee receives the text, and every other one an activation."""
    committee_count = SEGMENT_COUNT // span
    size_bytes = costs.text_size_bytes + (committee_count - 1) * costs.activation_size_bytes
    signature_count = (EXECUTION_COUNT - 1) * committee_count + SEGMENT_COUNT
    batch_s = signature_count * costs.signature_s + _VERIFIER_COUNT * costs.verification_s
    return {
        "dot_products": EXECUTION_COUNT * SEGMENT_COUNT * costs.dot_products_s,
        "roots": EXECUTION_COUNT * (SEGMENT_COUNT + committee_count) * costs.root_s,
        "decryption": EXECUTION_COUNT * size_bytes * costs.decryption_s_per_byte,
        "transfer": EXECUTION_COUNT * size_bytes * costs.transfer_s_per_byte,
        "signatures": batch_s / MAX_BATCH_SIZE,
    }


def build_limit_report(
    machines: Sequence[MachineReport],
    costs: Mapping[str, MachineCosts],
    traces: Sequence[BatchTrace],
    goodput_per_minute: float,
) -> LimitReport | None:
    """`costs` is keyed by machine name. Return None if they do not describe all of `traces`."""
    measured = [costs[machine.name] for machine in machines if machine.name in costs]
    jobs = {(item.model_id, SEGMENT_COUNT // item.span) for item in measured}
    jobs |= {(trace.model_id, trace.committee_count) for trace in traces}
    if not 0 < len(measured) == len(machines) or len(jobs) > 1:
        return None
    parts_s = [compute_answer_cost_s(item.units, item.span) for item in measured]
    core_counts = [machine.core_count * (1 - machine.shares["stolen"]) for machine in machines]
    rates = [
        60 * count / sum(row.values()) for count, row in zip(core_counts, parts_s, strict=True)
    ]
    segments_per_s = sum(machine.emulated_segments_per_s for machine in machines)
    emulated_rate = 60 * segments_per_s / (EXECUTION_COUNT * SEGMENT_COUNT) or None
    limit_rate = min(sum(rates), emulated_rate or sum(rates))
    return LimitReport(
        rate=limit_rate,
        share_reached=goodput_per_minute / limit_rate,
        hardware_rate=sum(rates),
        node_machine_rate=sum(
            rate for rate, machine in zip(rates, machines, strict=True) if machine.node_count
        ),
        emulated_rate=emulated_rate,
        usable_core_count=sum(core_counts),
        answer_cost_ms={name: 1e3 * fmean(row[name] for row in parts_s) for name in parts_s[0]},
        segment_cost_us={
            "dot_products": 1e6 * fmean(item.units.dot_products_s for item in measured),
            "engine": 1e6 * fmean(item.units.kernel_s for item in measured),
        },
    )
