"""`venire log`."""

from pathlib import Path

import click

from venire.cli._options import add_config_options


@click.command()
@add_config_options
@click.option(
    "--trust-data",
    is_flag=True,
    help="Start from the data directory even if it is a copy. Use it once, to restore or move a "
    "whole log: acknowledged records that the copy lacks are lost.",
)
def command(config_path: Path, overrides: tuple[str, ...], trust_data: bool) -> None:
    """Run a member of the ordered log.

    The first start of an etcd log waits for all of its members. A member whose data directory is
    empty or an old copy waits for a quorum of the others and catches up before it votes.
    """
    from venire.config import load_config
    from venire.log.config import LogMemberConfig
    from venire.log.member import run_member

    run_member(load_config(LogMemberConfig, config_path, overrides), trust_data=trust_data)
