"""Options that several commands share."""

from collections.abc import Callable
from typing import TypeVar

import click

from venire.cli._types import EXISTING_FILE

CallbackT = TypeVar("CallbackT", bound=Callable[..., object])

add_genesis_option = click.option(
    "--genesis", "genesis_path", required=True, type=EXISTING_FILE, help="Genesis file."
)
add_auditor_key_option = click.option(
    "--auditor-key",
    envvar="VENIRE_AUDITOR_KEY",
    show_envvar=True,
    help="Export the request keys too, which an audit of outcomes needs. Keep them private.",
)


def add_config_options(callback: CallbackT) -> CallbackT:
    """Add `--config` and `--set`, passed as `config_path` and `overrides` for `load_config`."""
    add_config_path = click.option(
        "--config",
        "config_path",
        required=True,
        type=EXISTING_FILE,
        help="TOML configuration file.",
    )
    add_overrides = click.option(
        "--set",
        "overrides",
        multiple=True,
        metavar="KEY=VALUE",
        help="Override a field, such as tls.ca_path=ca.pem. Repeatable. Takes precedence over "
        "environment variables, such as VENIRE_TLS_CA_PATH.",
    )
    return add_config_path(add_overrides(callback))
