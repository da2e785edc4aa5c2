"""The result of checking one history."""

import math
from collections.abc import Sequence
from typing import Final

from msgspec import Struct

from venire.cluster.chaos.expectations import Verdict
from venire.cluster.chaos.history import Expectation, Operation

_MAX_LISTED_VIOLATION_COUNT: Final = 5
_QUANTILES: Final = {"p50": 0.5, "p99": 0.99, "max": 1.0}


class Report(Struct, kw_only=True):
    counts: dict[str, int]
    # By checker, including those that found none.
    violations: dict[str, list[str]]
    latencies_s: dict[str, float] = {}
    measurements: list[str] = []
    # In each third of the run.
    peak_sizes_bytes: dict[str, list[int]] = {}

    def count_violations(self) -> int:
        return sum(map(len, self.violations.values()))

    def add_latencies(self, operations: Sequence[Operation]) -> None:
        values_s = sorted(
            item.end_s - item.start_s if item.is_certified else math.inf for item in operations
        )
        self.counts["timed requests"] = len(values_s)
        self.counts["timed requests not certified"] = values_s.count(math.inf)
        for name, quantile in _QUANTILES.items() if values_s else ():
            self.latencies_s[name] = values_s[math.ceil(quantile * len(values_s)) - 1]

    def add_verdict(self, window: Expectation, verdict: Verdict) -> None:
        line = f"{window.start_s:7.1f} s  {window.description}: {verdict.measurement}"
        self.measurements.append(f"{window.kind:<10} {line}")
        self.violations.setdefault(window.kind, []).extend([] if verdict.is_met else [line.strip()])


def render_report(report: Report) -> str:
    lines = [
        ", ".join(f"{count:,} {name}" for name, count in report.counts.items()),
        ", ".join(f"{name} {value_s:.3f} s" for name, value_s in report.latencies_s.items()),
        *report.measurements,
    ]
    for name, sizes_bytes in report.peak_sizes_bytes.items():
        peaks = ", ".join(f"{size_bytes / 2**20:.1f}" for size_bytes in sizes_bytes)
        lines.append(f"{name}: {peaks} MiB at most in each third of the run")
    passed_names = [name for name, violations in report.violations.items() if not violations]
    lines.append(f"Passed: {', '.join(passed_names)}")
    for name, violations in report.violations.items():
        if violations:
            lines.append(f"VIOLATED: {name} ({len(violations):,})")
            lines += [f"  {violation}" for violation in violations[:_MAX_LISTED_VIOLATION_COUNT]]
    return "\n".join([*lines, f"Violations: {report.count_violations():,}"])
