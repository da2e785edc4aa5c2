"""Draws docs/latency.svg, or the file in its argument, from a piped `venire bench --json`."""

import json
import sys
from pathlib import Path

from matplotlib import pyplot

if __name__ == "__main__":
    windows = [phase["requests"] for phase in json.load(sys.stdin)["phases"]]
    pyplot.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "venire"})
    figure, axes = pyplot.subplots(figsize=(7, 3.6), layout="constrained")
    rates = [window["offered_per_minute"] / 1000 for window in windows]
    for percentile in ("p99", "p50"):
        # An infinite latency is null, which leaves a gap.
        latencies_ms = [window["latency_ms"][percentile] for window in windows]
        axes.plot(rates, latencies_ms, marker="o", label=percentile)
    axes.set(xlabel="Thousand requests a minute", ylabel="Latency (ms)", xlim=0, ylim=0)
    axes.grid(alpha=0.3)
    axes.legend()
    [output_path] = sys.argv[1:] or [Path(__file__).parents[1] / "docs" / "latency.svg"]
    figure.savefig(output_path, metadata={"Date": None})
