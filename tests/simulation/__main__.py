"""Runs seeds of the simulator: `python -m tests.simulation --help`."""

import sys
from collections import Counter
from multiprocessing import Pool

import click

from tests.simulation.scenario import generate_scenario, generate_version_4_scenario, run_scenario


@click.command()
@click.option("--seed", "first_seed", default=0, show_default=True, help="The first seed.")
@click.option("--count", type=click.IntRange(1), default=1, help="Consecutive seeds to run.")
@click.option("--jobs", type=click.IntRange(1), default=1, help="Parallel processes.")
@click.option("--real", "is_real", is_flag=True, help="Use BLS12-381 and the shipped model.")
@click.option("--rules-4", "is_version_4", is_flag=True, help="Start under it, or upgrade to it.")
def main(first_seed, count, jobs, is_real, is_version_4):
    """Simulate a network under faults. Exit with status 1 if a guarantee is violated."""
    seeds = range(first_seed, first_seed + count)
    generate = generate_version_4_scenario if is_version_4 else generate_scenario
    scenarios = [generate(seed, is_real=is_real) for seed in seeds]
    totals, failed_seeds = Counter(), []
    with Pool(jobs) as pool:
        for result in pool.imap_unordered(run_scenario, scenarios):
            totals += result.counts
            verdict = "FAILED" if result.violations else "passed"
            click.echo(
                f"seed {result.scenario.seed} {verdict}, trace {result.trace_hash[:16]}, "
                f"recovery {result.recovery_s:.1f} s"
            )
            if result.violations:
                failed_seeds.append(result.scenario.seed)
                click.echo(f"  {result.scenario}")
            for name, messages in result.violations.items():
                click.echo(f"  {name} ({len(messages)}): {messages[0]}")
    for name, total in sorted(totals.items()):
        click.echo(f"{total:>12,} {name}")
    click.echo(f"{count} seeds, {failed_seeds=}")
    sys.exit(bool(failed_seeds))


if __name__ == "__main__":
    main()
