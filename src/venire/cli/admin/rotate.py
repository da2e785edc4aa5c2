"""`venire admin rotate`."""

from typing import TYPE_CHECKING

import click

from venire.cli.admin import _options
from venire.deploy import rotation
from venire.deploy.operator import OperatorDirectory
from venire.protocol.policy import Policy

if TYPE_CHECKING:
    from venire.deploy.changes import Administrator


@click.group("rotate")
def command() -> None:
    """Replace a secret of a running network. Back up the operator's directory afterwards."""


@command.command("operator-key")
@_options.pass_locked_administrator
def rotate_operator_key(administrator: "Administrator") -> Policy:
    """Replace the key that signs policies and invites. Repeat the command if it is interrupted."""
    policy = rotation.rotate_operator_key(administrator)
    click.echo("If the whole directory leaked, continue with `venire admin rotate ca`.")
    return policy


@command.command("ca")
@_options.add_operator_option
def rotate_authority(operator: OperatorDirectory) -> None:
    """Replace the certificate authority. Every process then needs a certificate and a restart."""
    _options.lock_directory(operator)
    operator.replace_authority()
    click.echo(
        "Created a new CA. The previous one stays trusted, and other commands cannot connect, "
        "until `venire deploy apply` has renewed and restarted every process. Without an "
        "inventory, use `venire admin certificate`.\n"
        f"Then send {operator.ca_path} to each client. Nodes learn it from the gateways."
    )


@command.command("gateway-secret")
@_options.pass_locked_administrator
def rotate_gateway_secret(administrator: "Administrator") -> Policy:
    """Encrypt new texts and outputs with a new secret. Old answers stay readable."""
    return rotation.rotate_gateway_secret(administrator)
