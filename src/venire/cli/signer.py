"""`venire signer`."""

from pathlib import Path

import click

from venire.cli._options import add_config_options


@click.command()
@add_config_options
def command(config_path: Path, overrides: tuple[str, ...]) -> None:
    """Run a signer until it receives SIGTERM."""
    from venire.config import load_config
    from venire.signer.config import SignerConfig
    from venire.signer.main import run_signer

    run_signer(load_config(SignerConfig, config_path, overrides))
