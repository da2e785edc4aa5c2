"""`venire erase`."""

import asyncio
from pathlib import Path

import click

from venire.cli._client_options import add_client_options
from venire.cli._progress import Progress
from venire.cli._review_output import print_causes
from venire.cli._types import EXISTING_DIRECTORY
from venire.client import AsyncClient
from venire.review.erasure import ErasureResult, erase_reviews


@click.command()
@click.argument("directory", type=EXISTING_DIRECTORY)
@add_client_options
@click.confirmation_option(prompt="Erase the network's copies of these reviews permanently?")
def command(
    directory: Path,
    gateway_urls: tuple[str, ...],
    ca_path: Path | None,
    api_key: str,
    genesis_path: Path,
) -> None:
    """Erase the network's texts and outputs of every review in the output DIRECTORY.

    The files stay, and still verify. After an interruption, run the same command again.
    """

    async def erase_requests(progress: Progress) -> ErasureResult:
        async with AsyncClient(gateway_urls, api_key, genesis_path, ca_path=ca_path) as client:
            return await erase_reviews(client, directory, progress=progress)

    with Progress() as progress:
        result = asyncio.run(erase_requests(progress))
    print_causes("FAILED", result.failures)
    click.echo(f"Erased {result.request_count} requests of {result.review_count} reviews.")
    if result.failures:
        raise click.ClickException(f"the requests of {len(result.failures)} files were not erased")
    if not result.review_count:
        raise click.ClickException(f"{directory} holds no bundle: pass a review's --output")
