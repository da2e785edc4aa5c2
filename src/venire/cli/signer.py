"""`venire signer`."""

from pathlib import Path

import click

from venire.cli._options import add_config_options


@click.command()
@add_config_options
@click.option(
    "--trust-data",
    is_flag=True,
    help="Count this signer's own store as current. Use it only while other signers are lost "
    "permanently: with an old store, the signer may sign a second version of a round.",
)
def command(config_path: Path, overrides: tuple[str, ...], trust_data: bool) -> None:
    """Run a signer until it receives SIGTERM.

    After each start, it signs only once enough other signers, 3 with 5 signers, have confirmed
    that it lacks none of their rounds.
    """
    from venire.config import load_config
    from venire.deploy.ownership import check_service_user
    from venire.replica.config import STORE_DIRECTORY_NAME
    from venire.signer.config import SignerConfig
    from venire.signer.main import run_signer

    config = load_config(SignerConfig, config_path, overrides)
    check_service_user(config.data_directory, STORE_DIRECTORY_NAME)
    run_signer(config, trust_data=trust_data)
