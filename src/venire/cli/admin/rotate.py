"""`venire admin rotate`."""

from typing import TYPE_CHECKING

import click

from venire.cli.admin import _options
from venire.deploy import rotation
from venire.protocol.policy import Policy

if TYPE_CHECKING:
    from venire.deploy.changes import Administrator


@click.group("rotate")
def command() -> None:
    """Replace a secret of a running network. Back up the operator's directory afterwards."""


@command.command("operator-key")
@_options.pass_administrator
def rotate_operator_key(administrator: "Administrator") -> Policy:
    """Replace the key that signs policies and invites. Repeat the command if it is interrupted."""
    return rotation.rotate_operator_key(administrator)


@command.command("gateway-secret")
@_options.pass_administrator
def rotate_gateway_secret(administrator: "Administrator") -> Policy:
    """Encrypt new texts and outputs with a new secret. Old answers stay readable."""
    return rotation.rotate_gateway_secret(administrator)
