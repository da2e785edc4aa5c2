"""`venire admin invite`."""

from typing import TYPE_CHECKING

import click

from venire.cli.admin import _options
from venire.deploy.invites import issue_invites

if TYPE_CHECKING:
    from venire.deploy.changes import Administrator


@click.group("invite")
def command() -> None:
    """Issue and revoke the invites with which volunteers join."""


@command.command("issue")
@click.option("--count", type=click.IntRange(1, 100_000), default=1)
@click.option(
    "--valid-for",
    "validity_s",
    type=_options.parse_duration_s,
    default="7d",
    metavar="DURATION",
    help="The time within which a node must join.",
)
@_options.pass_administrator
def print_invites(administrator: "Administrator", count: int, validity_s: int) -> None:
    """Print secret single-use invites, one per line. Keep each in order to revoke it."""
    policy = administrator.network.fetch_policy()
    invites = issue_invites(administrator.operator, policy, count=count, validity_s=validity_s)
    click.echo("\n".join(invites))


@command.command("revoke")
@click.argument("invite")
@_options.pass_administrator
def revoke_invite(administrator: "Administrator", invite: str) -> None:
    """Invalidate an invite, and remove the node that joined with it."""
    administrator.revoke_invite(invite)
    click.echo("The invite is revoked.")
