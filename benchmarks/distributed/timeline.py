"""Prints a finished run second by second: python -m benchmarks.distributed.timeline DIR."""

import json
import sys
from pathlib import Path


def format_gateway(row: dict[str, float]) -> str:
    readiness = "ready" if row.get("is_ready") else "-"
    return (
        f"{readiness:>5} {row.get('serving_node_count', 0):5} "
        f"{row.get('gateway', 0):4.1f} {row.get('gateway/relay', 0):4.1f} {row['sent_mbit']:4.0f}"
    )


def main() -> None:
    directory = Path(sys.argv[1])
    timelines = [json.loads(path.read_text()) for path in sorted(directory.glob("load-0/*.json"))]
    gateway_timelines = [rows for rows in timelines if "gateway" in rows[0]]
    print("second requests certified p50_ms p99_ms | each gateway: nodes, cores, relay cores, Mbit")
    for phase in json.loads((directory / "report.json").read_text())["phases"]:
        for window in phase["timeline"]:
            second = int(window["start_s"])
            p50, p99 = (window["latency_ms"][name] or float("inf") for name in ("p50", "p99"))
            print(
                f"{second:6} {window['request_count']:8} {window['outcome_counts']['certified']:9} "
                f"{p50:6.0f} {p99:6.0f}",
                *(format_gateway(rows[second]) for rows in gateway_timelines),
                sep=" | ",
            )


if __name__ == "__main__":
    main()
