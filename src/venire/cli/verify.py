"""`venire verify`."""

from pathlib import Path
from typing import BinaryIO

import click

from venire.cli._options import add_genesis_option
from venire.cli._review_options import add_min_confidence_option
from venire.cli._types import DIRECTORY, EXISTING_DIRECTORY, EXISTING_FILE


@click.command()
@click.argument("answers_file", metavar="ANSWERS|BUNDLE", type=click.File("rb"))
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
    type=EXISTING_FILE,
    help="Also compare a bundle's hash and clauses with this original file.",
)
@click.option(
    "--write-report",
    "report_directory",
    type=DIRECTORY,
    help="Rebuild a verified bundle's HTML report and CSV in this directory.",
)
@add_min_confidence_option
def command(
    answers_file: BinaryIO,
    log_directory: Path | None,
    genesis_path: Path,
    tenant_id: bytes | None,
    model: str | None,
    document_path: Path | None,
    report_directory: Path | None,
    min_confidence: float | None,
) -> None:
    """Verify a .json, .jsonl or .jsonl.zst file of replies, or a review bundle, offline.

    The exit status is 0 only if the file holds at least one reply and all of them verify.
    """
    if min_confidence is not None and report_directory is None:
        raise click.UsageError("--min-confidence has no effect without --write-report.")
    if log_directory is None:
        from venire.cli._verify_bundle import verify_bundle_file

        verify_bundle_file(
            Path(answers_file.name),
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
        verify_answers_file(answers_file, settings)
