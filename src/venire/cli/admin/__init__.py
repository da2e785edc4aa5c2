"""`venire admin`."""

import click

from venire.cli.admin import dkg


@click.group(commands=[dkg.command])
def command() -> None:
    """Set up and change a deployed network."""
