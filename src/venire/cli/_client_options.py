"""Options with which a command finds a network's gateways."""

from collections.abc import Callable
from pathlib import Path

import click

from venire.cli._options import CallbackT, add_genesis_option
from venire.cli._types import EXISTING_FILE


def add_gateway_options(callback: CallbackT) -> CallbackT:
    """Add `gateway_urls` and `ca_path`, and `--config`, which supplies defaults for options."""
    options: list[Callable[[CallbackT], CallbackT]] = [
        click.option(
            "--config",
            type=EXISTING_FILE,
            envvar="VENIRE_CLIENT_CONFIG",
            show_envvar=True,
            is_eager=True,
            expose_value=False,
            callback=_load_defaults,
            help="JSON file with gateway_urls, api_key and genesis_path, such as cluster.json.",
        ),
        click.option(
            "--url",
            "gateway_urls",
            multiple=True,
            callback=_require_urls,
            help="Gateway URL. Repeatable.",
        ),
        click.option(
            "--ca",
            "ca_path",
            type=EXISTING_FILE,
            help="Certificate authority for HTTPS, instead of the system's.",
        ),
    ]
    for add_option in reversed(options):
        callback = add_option(callback)
    return callback


def add_client_options(callback: CallbackT) -> CallbackT:
    """Add the gateway options, `api_key` and `genesis_path`: the arguments of a client."""
    add_api_key = click.option(
        "--api-key",
        required=True,
        envvar="VENIRE_API_KEY",
        show_envvar=True,
        show_default=False,
        help="API key. Other users of a machine can see a command line, but not a variable.",
    )
    return add_gateway_options(add_api_key(add_genesis_option(callback)))


def _load_defaults(context: click.Context, _: click.Parameter, config_path: Path | None) -> None:
    if config_path is not None:
        from msgspec.structs import asdict

        from venire.client.config import load_client_config

        context.default_map = asdict(load_client_config(config_path))


def _require_urls(
    context: click.Context, _: click.Parameter, urls: tuple[str, ...]
) -> tuple[str, ...]:
    if not urls:
        raise click.UsageError("Pass --config or --url.", context)
    return urls
