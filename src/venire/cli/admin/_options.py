"""Parameter types and options that the admin commands share."""

import re
from collections.abc import Callable
from functools import partial, wraps
from pathlib import Path
from typing import Any, Final

import click

from venire.cli._client_options import add_gateway_options
from venire.cli._types import DIRECTORY
from venire.deploy.ceremony import Ceremony
from venire.deploy.operator import OperatorDirectory
from venire.protocol.policy import Policy
from venire.transport.authority import DNS_LABEL_PATTERN
from venire.transport.dialing import parse_address

add_operator_option = click.option(
    "--operator",
    required=True,
    type=DIRECTORY,
    envvar="VENIRE_OPERATOR",
    show_envvar=True,
    callback=lambda context, parameter, directory: OperatorDirectory(directory),
    help="The directory of `venire admin init`.",
)
add_ceremony_option = click.option(
    "--ceremony",
    required=True,
    type=DIRECTORY,
    callback=lambda context, parameter, directory: Ceremony(directory),
    help="The directory of the ceremony's public files.",
)


def lock_directory(operator: OperatorDirectory) -> None:
    """Exclude the other commands that write to the operator's directory, until this one ends."""
    click.get_current_context().with_resource(operator.hold_lock(partial(click.echo, err=True)))


def pass_administrator(
    callback: Callable[..., Policy | None], *, writes_directory: bool = False
) -> Callable[..., None]:
    """Pass an `Administrator` as the first argument, and report the policy that is returned."""

    @add_operator_option
    @add_gateway_options
    @wraps(callback)
    def run_callback(
        operator: OperatorDirectory,
        gateway_urls: tuple[str, ...],
        ca_path: Path | None,
        **options: Any,
    ) -> None:
        from venire.deploy.changes import Administrator
        from venire.deploy.network import RemoteNetwork

        if writes_directory:
            lock_directory(operator)
        network = RemoteNetwork(operator.read_genesis(), gateway_urls, ca_path)
        if policy := callback(Administrator(operator, network), **options):
            click.echo(f"Policy {policy.sequence} is in force.")

    return run_callback


pass_locked_administrator = partial(pass_administrator, writes_directory=True)


def _check_name(text: str) -> str:
    if not re.fullmatch(DNS_LABEL_PATTERN, text):
        raise ValueError(f"{text!r} must be 1 to 63 lowercase letters, digits or inner hyphens")
    return text


def _check_address(text: str) -> str:
    parse_address(text)
    return text


NAME: Final = click.types.convert_type(_check_name)
ADDRESS: Final = click.types.convert_type(_check_address)
