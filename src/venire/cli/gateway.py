"""`venire gateway`."""

from pathlib import Path

import click

from venire.cli._options import add_config_options


@click.command()
@add_config_options
def command(config_path: Path, overrides: tuple[str, ...]) -> None:
    """Run a gateway until it receives SIGTERM."""
    from venire.config import load_config
    from venire.gateway.config import GatewayConfig
    from venire.gateway.main import run_gateway

    run_gateway(load_config(GatewayConfig, config_path, overrides))
