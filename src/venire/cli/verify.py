"""`venire verify`."""

from collections import Counter
from pathlib import Path
from typing import TextIO

import click

from venire.cli._options import add_genesis_option
from venire.cli._review_options import add_min_confidence_option
from venire.cli._types import DIRECTORY, EXISTING_DIRECTORY, EXISTING_FILE


@click.command()
@click.argument(
    "answers_file",
    metavar="ANSWERS|BUNDLE",
    type=click.File(encoding="utf-8-sig", errors="surrogateescape"),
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
    answers_file: TextIO,
    log_directory: Path | None,
    genesis_path: Path,
    tenant_id: bytes | None,
    model: str | None,
    document_path: Path | None,
    report_directory: Path | None,
    min_confidence: float | None,
) -> None:
    """Verify a .json or .jsonl file of answers and refusals, or a review bundle, offline.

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
        _verify_answers(answers_file, log_directory, genesis_path, tenant_id, model)


def _verify_answers(
    answers_file: TextIO,
    log_directory: Path,
    genesis_path: Path,
    tenant_id: bytes | None,
    model: str | None,
) -> None:
    from venire.cli._model_summary import ModelSummary
    from venire.client.public_log import load_model_names, load_verifier
    from venire.client.reply_files import convert_reply, iterate_documents
    from venire.protocol.errors import VerificationError

    verifier = load_verifier(log_directory, genesis_path)
    if model:
        load_model_names(verifier, log_directory)
    status_counts: dict[bytes, Counter[str]] = {}
    models = ModelSummary(verifier)
    reply_count = failure_count = 0
    for line_number, document in iterate_documents(answers_file):
        if isinstance(document, dict) and "replies" in document and reply_count == 0:
            raise click.UsageError(f"{answers_file.name} is a bundle: omit --log.")
        reply_count += 1
        if isinstance(document, VerificationError):
            failure_count += 1
            click.echo(f"FAILED reply {reply_count}, line {line_number}: {document}", err=True)
            continue
        try:
            reply = convert_reply(document)
            verifier.verify_reply(reply, tenant_id=tenant_id, model=model)
        except VerificationError as error:
            failure_count += 1
            # The message can quote a member name, which must not control the terminal.
            cause = str(error).encode("unicode_escape").decode()
            click.echo(f"FAILED reply {reply_count} (line {line_number}): {cause}", err=True)
        else:
            assert reply.certificate is not None
            status_counts.setdefault(reply.certificate.tenant_id, Counter())[reply.status] += 1
            models.add_reply(reply)
    models.print_lines()
    for tenant, counts in status_counts.items():
        click.echo(
            f"tenant {tenant.hex()}: {counts['certified']} certified, {counts['refused']} refused"
        )
    if reply_count == 0:
        raise click.ClickException(f"{answers_file.name} holds no reply")
    if failure_count:
        raise click.ClickException(f"{failure_count} of {reply_count} replies do not verify")
    click.echo(f"Verified {reply_count} of {reply_count} replies.")
