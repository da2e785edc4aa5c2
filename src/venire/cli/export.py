"""`venire export`."""

from pathlib import Path
from typing import BinaryIO

import click

from venire.cli._client_options import add_gateway_options
from venire.cli._options import add_auditor_key_option
from venire.cli._types import DIRECTORY


@click.command()
@add_gateway_options
@click.option(
    "--output",
    "output_directory",
    required=True,
    type=DIRECTORY,
    help="Directory to create, or an earlier export to bring up to date.",
)
@click.option("--epochs-only", is_flag=True, help="Skip the rounds, which only an audit needs.")
@click.option(
    "--for",
    "answers_file",
    metavar="ANSWERS",
    type=click.File("rb"),
    help="Fetch only what `venire verify` needs for this file of replies.",
)
@add_auditor_key_option
def command(
    gateway_urls: tuple[str, ...],
    ca_path: Path | None,
    output_directory: Path,
    epochs_only: bool,
    answers_file: BinaryIO | None,
    auditor_key: str | None,
) -> None:
    """Download the public beacon log and node keys, covering every reply so far.

    No API key is needed.
    """
    import asyncio

    from venire.client.export import export_public_log
    from venire.client.required_epochs import read_required_epochs

    required_epochs = read_required_epochs(answers_file) if answers_file else None
    manifest = asyncio.run(
        export_public_log(
            gateway_urls,
            output_directory,
            include_rounds=not epochs_only,
            ca_path=ca_path,
            auditor_key=auditor_key,
            required_epochs=required_epochs,
        )
    )
    if answers_file:
        click.echo(f"{output_directory} holds the epochs that {answers_file.name} needs.")
        return
    click.echo(f"{output_directory} holds {manifest.round} rounds and {manifest.epoch + 1} epochs.")
    if not manifest.is_current:
        click.echo(
            "Warning: this export may be stale, because the gateway cannot reach the log or "
            "enough signers. If a recent reply lacks its epoch, export again.",
            err=True,
        )
