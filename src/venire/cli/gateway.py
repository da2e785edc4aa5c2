"""`venire gateway`."""

from pathlib import Path

import click

from venire.cli._options import add_config_options


@click.command()
@add_config_options
def command(config_path: Path, overrides: tuple[str, ...]) -> None:
    """Run a gateway until it receives SIGTERM."""
    from venire.config import load_config
    from venire.deploy.ownership import check_service_user
    from venire.gateway.config import GatewayConfig
    from venire.gateway.source.addresses import SOURCES_FILE_NAME
    from venire.gateway_launcher import run_gateway
    from venire.replica.config import STORE_DIRECTORY_NAME

    config = load_config(GatewayConfig, config_path, overrides)
    check_service_user(config.data_directory, STORE_DIRECTORY_NAME, SOURCES_FILE_NAME)
    run_gateway(config)
