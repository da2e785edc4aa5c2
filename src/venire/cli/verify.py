"""`venire verify`."""

from pathlib import Path
from typing import BinaryIO, cast

import click

from venire.cli._options import add_genesis_option
from venire.cli._review_options import add_min_confidence_option
from venire.cli._types import DIRECTORY, EXISTING_DIRECTORY


@click.command()
@click.argument(
    "path", metavar="ANSWERS|BUNDLE|DIRECTORY", type=click.Path(exists=True, allow_dash=True)
)
@click.option(
    "--log",
    "log_directory",
    type=EXISTING_DIRECTORY,
    help="Output directory of `venire export`. Required for answers; a bundle needs none.",
)
@add_genesis_option
@click.option(
    "--tenant", "tenant_id", type=bytes.fromhex, metavar="HEX", help="Reject any other tenant ID."
)
@click.option("--model", metavar="NAME|ID", help="Reject an answer from any other model.")
@click.option(
    "--document",
    "document_path",
    type=click.Path(exists=True, path_type=Path),
    help="Also compare a bundle with this original file, or a room with this directory.",
)
@click.option(
    "--write-report",
    "report_directory",
    type=DIRECTORY,
    help="Rebuild a verified bundle's HTML report and CSV in this directory.",
)
@add_min_confidence_option
def command(
    path: str,
    log_directory: Path | None,
    genesis_path: Path,
    tenant_id: bytes | None,
    model: str | None,
    document_path: Path | None,
    report_directory: Path | None,
    min_confidence: float | None,
) -> None:
    """Verify a .json, .jsonl or .jsonl.zst file of replies, a review bundle or a room, offline.

    The exit status is 0 only if the file holds at least one reply and all of them verify.
    """
    if min_confidence is not None and report_directory is None:
        raise click.UsageError("--min-confidence has no effect without --write-report.")
    if Path(path).is_dir():
        if log_directory or report_directory:
            raise click.UsageError("--log and --write-report are not for a directory.")
        from venire.cli._verify_room import verify_room_directory

        verify_room_directory(
            Path(path),
            genesis_path=genesis_path,
            source_directory=document_path,
            tenant_id=tenant_id,
            model=model,
        )
    elif log_directory is None:
        from venire.cli._verify_bundle import verify_bundle_file

        verify_bundle_file(
            Path(path),
            genesis_path=genesis_path,
            tenant_id=tenant_id,
            model=model,
            document_path=document_path,
            report_directory=report_directory,
            min_confidence=min_confidence,
        )
    elif document_path or report_directory:
        raise click.UsageError("--document and --write-report are for a bundle: omit --log.")
    else:
        from venire.cli._verify_answers import verify_answers_file
        from venire.client.file_verification import VerificationSettings

        settings = VerificationSettings(log_directory, genesis_path, tenant_id, model)
        with click.open_file(path, "rb") as answers_file:
            verify_answers_file(cast(BinaryIO, answers_file), settings)
