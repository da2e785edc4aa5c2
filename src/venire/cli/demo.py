"""`venire demo`."""

import click

from venire.cli._signals import interrupt_on_termination


@click.command()
@click.option("--nodes", "node_count", type=click.IntRange(5, 4_000), default=50)
def command(node_count: int) -> None:
    """Run a local network with dishonest nodes, and verify its answers offline."""
    from venire.cluster.demo import run_demo

    interrupt_on_termination()
    run_demo(node_count, click.echo)
