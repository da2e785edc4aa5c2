"""Options that the role commands share."""

from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

import click

CallbackT = TypeVar("CallbackT", bound=Callable[..., object])


def add_config_options(callback: CallbackT) -> CallbackT:
    """Add `--config` and `--set`, passed as `config_path` and `overrides` for `load_config`."""
    add_config_path = click.option(
        "--config",
        "config_path",
        required=True,
        type=click.Path(exists=True, dir_okay=False, path_type=Path),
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
