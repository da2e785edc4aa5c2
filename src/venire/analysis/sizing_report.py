"""The output of `venire plan --model`."""

from collections.abc import Iterator
from typing import Final

from venire.analysis.sizing import ModelCosts, Sizing, Workload, estimate_sizing
from venire.protocol.limits import MAX_COMMITS_PER_SECOND

_SPANS: Final = (6, 3, 2, 1)
_YEAR_S: Final = 365 * 86_400
_COLUMNS: Final = ("machines", "cores", "uplink Mbit/s", "memory GB", "disk GB")


def format_sizing(costs: ModelCosts, workload: Workload) -> Iterator[str]:
    direct_core_count = workload.requests_per_s * costs.batched_cpu_s
    yield (
        f"A request of {costs.text_size_bytes:,.0f} bytes takes {1e3 * costs.batched_cpu_s:,.2f} "
        "CPU ms on this machine, with all cores busy.\n"
        f"Running {60 * workload.requests_per_s:,.0f} a minute directly "
        f"takes {direct_core_count:,.2f} cores."
    )
    for span in _SPANS:
        yield from _format_span(estimate_sizing(costs, workload, span), direct_core_count, workload)
    yield (
        "\nThese are means, in cores like this machine's and without caches. Provide twice the "
        "cores and the\nuplink, for bursts and faults. The disk is that at the retention's end."
    )


def _format_span(sizing: Sizing, direct_core_count: float, workload: Workload) -> Iterator[str]:
    yield f"\nSpan {sizing.span}, in batches of {sizing.batch_size:,.0f}"
    if workload.requests_per_s / sizing.batch_size > MAX_COMMITS_PER_SECOND:
        yield f"  It exceeds the draw budget of {MAX_COMMITS_PER_SECOND} batches a second."
        return
    yield f"  {'each':<8}" + "".join(f"{name:>15}" for name in _COLUMNS)
    for name, count, core_count, uplink, memory, disk in sizing.roles:
        cells = f"{core_count:,.2f}", f"{8 * uplink / 1e6:,.1f}", f"{memory / 1e9:,.2f}"
        yield f"  {name:<8}" + "".join(
            f"{cell:>15}" for cell in (count, *cells, f"{disk / 1e9:,.1f}")
        )
    yield (
        f"  After the retention, the disk of a gateway or a signer grows by "
        f"{sizing.kept_bytes_per_s * _YEAR_S / 1e9:,.0f} GB a year."
    )
    yield f"  The {workload.node_count:,} volunteers use {sizing.volunteer_core_count:,.2f} cores."
    verdict = "cheaper" if sizing.operator_core_count < direct_core_count else "not cheaper"
    yield (
        f"  The operator uses {sizing.operator_core_count:,.2f} cores, so the network is {verdict} "
        "than running the model directly."
    )
