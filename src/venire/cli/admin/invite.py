"""`venire admin invite`."""

from typing import TYPE_CHECKING, TextIO

import click

from venire.cli._types import parse_duration_s
from venire.cli.admin import _options
from venire.protocol.encoding import format_key
from venire.protocol.invitation import InvalidInvitationError, decode_invitation

if TYPE_CHECKING:
    from venire.deploy.changes import Administrator


@click.group("invite")
def command() -> None:
    """Issue, reissue and revoke the invites with which volunteers join."""


_add_validity = click.option(
    "--valid-for",
    "validity_s",
    type=parse_duration_s,
    default="7d",
    metavar="DURATION",
    help="The time within which a node must first join.",
)


@command.command("issue")
@click.option("--count", type=click.IntRange(1, 100_000), default=1)
@_add_validity
@_options.pass_locked_administrator
def print_invites(administrator: "Administrator", count: int, validity_s: int) -> None:
    """Print secret invites, one per line. Keep each in order to revoke or reissue it.

    Every valid invite counts toward the reference size, and answers need half that many members.
    Invites that would stop the answers are refused.
    """
    with administrator.issue_invites(count, validity_s=validity_s) as issued_invites:
        for invite in issued_invites:
            click.echo(invite)


@command.command("reissue")
@click.argument("invites", nargs=-1, required=True, metavar="INVITE...")
@_add_validity
@_options.pass_locked_administrator
def reissue_invites(
    administrator: "Administrator", invites: tuple[str, ...], validity_s: int
) -> None:
    """End abandoned invites, and print one for a new holder in place of each.

    The reference size stays the same, so you vouch again that at most a fifth of the valid
    invites are dishonest.
    """
    with administrator.issue_invites(
        len(invites), validity_s=validity_s, replaced_invites=invites
    ) as issued_invites:
        for invite in issued_invites:
            click.echo(invite)


@command.command("revoke")
@click.argument("invite")
@_options.pass_administrator
def revoke_invite(administrator: "Administrator", invite: str) -> None:
    """Invalidate an invite, and remove the node that joined with it.

    INVITE may also be its key in base64, as the public log writes it.
    """
    administrator.revoke_invite(invite)
    click.echo("The invite is revoked.")


@command.command("identify")
@click.argument("file", type=click.File(encoding="utf-8-sig", errors="replace"))
def print_invite_keys(file: TextIO) -> None:
    """Print the key of the invite on each line of FILE, as the dashboard and the logs write it."""
    for line_number, line in enumerate(file, 1):
        if line.strip():
            try:
                invite_key = decode_invitation(line).invite.invite_key
            except InvalidInvitationError as error:
                raise click.ClickException(f"line {line_number}: {error}") from error
            click.echo(f"{format_key(invite_key)}  line {line_number}")
