"""`venire verify` for the output directory of a room's review."""

import asyncio
from pathlib import Path

import click

from venire.cli._progress import Progress
from venire.cli._review_output import print_causes
from venire.review.room_verification import verify_room


def verify_room_directory(
    directory: Path,
    *,
    genesis_path: Path,
    source_directory: Path | None,
    tenant_id: bytes | None,
    model: str | None,
) -> None:
    if source_directory and not source_directory.is_dir():
        raise click.UsageError("For a directory, --document must be the directory of contracts.")
    with Progress() as progress:
        result = asyncio.run(
            verify_room(
                directory,
                genesis_path,
                source_directory=source_directory,
                tenant_id=tenant_id,
                model=model,
                progress=progress,
            )
        )
    print_causes("WARNING", {path: " ".join(items) for path, items in result.warnings.items()})
    print_causes("NOT REVIEWED", result.unreviewed_paths)
    print_causes("FAILED", result.failures)
    if result.failures:
        raise click.ClickException(f"{len(result.failures)} files of the room do not verify")
    click.echo(f"Room ID   {result.room_id.hex()}")
    click.echo(f"Tenant    {result.tenant_id.hex()}")
    for description in sorted(result.models):
        click.echo(f"Model     {description}")
    click.echo(
        f"Verified {result.contract_count} contracts with {result.clause_count} clauses, the table "
        f"and the index. The manifest lists {len(result.unreviewed_paths)} more as not reviewed."
    )
    if source_directory:
        click.echo(f"The contracts are those of {click.format_filename(source_directory)}.")
    else:
        click.echo("The contracts were not compared with the original files: pass --document.")
