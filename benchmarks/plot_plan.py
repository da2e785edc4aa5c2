"""Draws docs/plan.svg, or the file in its argument, from the functions behind `venire plan`."""

import sys
from pathlib import Path

from matplotlib import pyplot

from venire.analysis.plan import SECONDS_PER_YEAR, build_adaptive_design, build_fixed_design
from venire.protocol.limits import MAX_DRAWS_PER_SECOND

NODE_COUNT = 4000
MAX_PLOTTED_MISS_PROBABILITY = 1e-3

if __name__ == "__main__":
    designs = {
        "whole roster": build_adaptive_design(node_count=NODE_COUNT, dishonest_count=800),
        "hostile gateway": build_adaptive_design(node_count=NODE_COUNT // 2, dishonest_count=800),
        "planned_size 6,000": build_adaptive_design(node_count=NODE_COUNT, dishonest_count=1200),
        "63 of 108": build_fixed_design(node_count=NODE_COUNT, quorum_size=63, committee_size=108),
        "6 of 9": build_fixed_design(node_count=NODE_COUNT, quorum_size=6, committee_size=9),
    }
    pyplot.rcParams.update(
        {"svg.fonttype": "none", "svg.hashsalt": "venire", "axes.grid": True, "grid.alpha": 0.3}
    )
    figure, (risk_axes, cost_axes) = pyplot.subplots(1, 2, figsize=(10, 4.2), layout="constrained")
    for label, design in designs.items():
        draws = {
            percent: design.evaluate_draws(NODE_COUNT * percent // 100) for percent in range(101)
        }
        yearly_counts = {
            percent: draws[percent].quorum_probability * MAX_DRAWS_PER_SECOND * SECONDS_PER_YEAR
            for percent in range(10, 36)
        }
        signer_counts = {
            100 - percent: draw.mean_signer_count
            for percent, draw in draws.items()
            if draw.miss_probability <= MAX_PLOTTED_MISS_PROBABILITY
        }
        risk_axes.semilogy(*zip(*yearly_counts.items(), strict=True), label=label)
        cost_axes.plot(*zip(*signer_counts.items(), strict=True), marker="o", markevery=[0])
    risk_axes.axhline(1e-6, color="black", linestyle=":", label="one in a million years")
    risk_axes.set(
        title="Forged batches a year at the full draw budget",
        xlabel="dishonest nodes (% of 4,000)",
        ylim=(1e-14, 1e12),
    )
    cost_axes.set(
        title="Signers per segment, until 0.1% miss quorum",
        xlabel="absent nodes (% of 4,000)",
        ylim=(0, None),
    )
    figure.legend(loc="outside lower center", ncols=6, frameon=False)
    [output_path] = sys.argv[1:] or [Path(__file__).parents[1] / "docs" / "plan.svg"]
    figure.savefig(output_path, metadata={"Date": None})
