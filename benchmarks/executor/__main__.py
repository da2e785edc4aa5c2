"""Compares scheduling rules without noise: the production executor on a model of the network.

    python -m benchmarks.executor emulated stall --strategy delay

Without names, it runs every case of `cases.py`. The figures are in virtual milliseconds and repeat
exactly. They rank rules; only `venire bench` measures the product. Latencies are those of the
certified requests.
"""

import gc
import os
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace

import click

from benchmarks.executor.cases import CASES
from benchmarks.executor.nodes import STRATEGIES
from benchmarks.executor.report import run_case


@click.command(help=__doc__)
@click.argument("names", nargs=-1, type=click.Choice(CASES), metavar="[CASE]...")
@click.option("--nodes", "node_count", type=click.IntRange(5))
@click.option("--gateways", "gateway_count", type=click.IntRange(1))
@click.option("--strategy", "strategies", type=click.Choice(STRATEGIES), multiple=True)
@click.option("--rate", type=click.IntRange(1), help="Requests per minute of the first load.")
@click.option("--duration", "duration_s", type=click.IntRange(1), help="Timed seconds.")
@click.option("--seed", type=int)
@click.option("--jobs", type=click.IntRange(1), default=len(os.sched_getaffinity(0)))
def main(names, strategies, rate, jobs, **fields):
    fields = {name: value for name, value in fields.items() if value is not None}
    cases = {}
    for name in names or CASES:
        case = replace(CASES[name], **fields)
        if rate:
            case = replace(case, loads=(replace(case.loads[0], rate=rate), *case.loads[1:]))
        variants = {f"{name}, {item}": replace(case, strategy=item) for item in strategies}
        cases.update(variants or {name: case})
    with ProcessPoolExecutor(min(jobs, len(cases))) as pool:
        for text in pool.map(run_case, cases, cases.values()):
            click.echo(text)


if __name__ == "__main__":
    gc.set_threshold(100_000)
    main()
