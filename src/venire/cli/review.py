"""`venire review`."""

import asyncio
import logging
import sys
from collections import Counter
from collections.abc import Callable, Sequence
from pathlib import Path

import click

from venire.cli._client_options import add_client_options
from venire.cli._review_options import add_min_confidence_option
from venire.cli._types import DIRECTORY
from venire.client import AsyncClient
from venire.protocol.api import DEFAULT_BULK_DEADLINE_MS
from venire.protocol.limits import MAX_DEADLINE_MS
from venire.review.batch import ReviewBatch
from venire.review.redaction import Redaction, redact_texts
from venire.review.redaction.detection import compile_name_pattern


@click.command()
@click.argument("source_path", metavar="CONTRACT", type=click.Path(exists=True, path_type=Path))
@add_client_options
@click.option(
    "--output",
    "output_directory",
    type=DIRECTORY,
    default="review",
    help="Directory for the reports and bundles.",
)
@click.option(
    "--model", metavar="NAME|ID", help="Use and pin this classifier, not the tenant's default."
)
@add_min_confidence_option
@click.option(
    "--redaction/--no-redaction",
    "has_redaction",
    default=True,
    help="Replace names, addresses, contact details, account numbers and amounts.",
)
@click.option(
    "--redact-name",
    "names",
    metavar="NAME",
    multiple=True,
    help="Also replace this name, such as a project's. Repeatable.",
)
@click.option(
    "--dry-run",
    "is_dry_run",
    is_flag=True,
    help="Print the texts that would be sent, and send nothing. Needs no network configuration.",
)
@click.option(
    "--encoding", default="utf-8", help="Encoding of .txt files that have no byte order mark."
)
@click.option(
    "--deadline-ms",
    type=click.IntRange(1, MAX_DEADLINE_MS),
    default=DEFAULT_BULK_DEADLINE_MS,
    help="Deadline of each attempt at a clause.",
)
def command(
    source_path: Path,
    gateway_urls: tuple[str, ...],
    ca_path: Path | None,
    api_key: str | None,
    genesis_path: Path | None,
    output_directory: Path,
    model: str | None,
    min_confidence: float | None,
    has_redaction: bool,
    names: tuple[str, ...],
    is_dry_run: bool,
    encoding: str,
    deadline_ms: int,
) -> None:
    """Classify every clause of CONTRACT: a .txt, .docx or .pdf file, or a directory of them.

    Writes an HTML report, a CSV and an evidence bundle for each file. After an interruption, run
    the same command to resume. Volunteers can read the redacted clauses, which are sent in random
    order.
    """
    if names and not has_redaction:
        raise click.UsageError("--redact-name has no effect with --no-redaction.")

    def redact_clauses(clauses: list[str]) -> list[Redaction]:
        if has_redaction:
            return redact_texts(clauses, names=names)
        return [Redaction(clause, ()) for clause in clauses]

    _configure_logging()
    if not is_dry_run:
        if not (gateway_urls and api_key and genesis_path):
            raise click.UsageError("Pass --config, or --url, --genesis and VENIRE_API_KEY.")
        client = AsyncClient(gateway_urls, api_key, genesis_path, ca_path=ca_path)
    batch = ReviewBatch(
        output_directory, min_confidence=min_confidence, deadline_ms=deadline_ms, model=model
    )
    batch.read_documents(source_path, encoding=encoding, redact_clauses=redact_clauses)
    documents = batch.list_pending_clauses()
    try:
        _check_names_occur(names, [clause for _, clauses in documents for clause in clauses])
        if is_dry_run:
            _print_texts(documents)
        else:
            _review_documents(batch, client)
    finally:
        _print_results(batch)
    if batch.failures:
        file_count = len(batch.failures) + len(documents if is_dry_run else batch.results)
        raise click.ClickException(f"{len(batch.failures)} of {file_count} files were not reviewed")
    if unread_count := sum(result.unread_count for result in batch.results):
        raise click.ClickException(f"the model could not read {unread_count} of the clauses")


# A dry run needs none of these, so the command checks them itself.
for _parameter in command.params:
    if _parameter.name in ("gateway_urls", "api_key", "genesis_path"):
        _parameter.required, _parameter.callback = False, None


def _check_names_occur(names: Sequence[str], clauses: Sequence[Redaction]) -> None:
    """A misspelled name would leave the intended one in the text."""
    for name in names if clauses else ():
        pattern = compile_name_pattern(name)
        if not any(pattern.search(clause.text) for clause in clauses):
            raise click.ClickException(
                f"--redact-name {name!r} occurs in no clause: check its spelling"
            )


def _print_texts(documents: Sequence[tuple[Path, list[Redaction]]]) -> None:
    """Print one line per clause, with escapes for what a terminal would hide or interpret."""
    for path, clauses in documents:
        click.echo(f"{click.format_filename(path)}: {len(clauses)} clauses, not sent", err=True)
        for clause in clauses:
            characters = clause.redacted_text
            click.echo(
                "".join(item if item.isprintable() else ascii(item)[1:-1] for item in characters)
            )


def _review_documents(batch: ReviewBatch, client: AsyncClient) -> None:
    async def review_documents(advance_progress: Callable[[int], None]) -> None:
        async with client:
            await batch.review_documents(client, advance_progress)

    with click.progressbar(
        length=batch.clause_count,
        label="Certifying clauses",
        show_pos=True,
        file=sys.stderr,
        hidden=not (batch.clause_count and sys.stderr.isatty()),
    ) as progress_bar:
        asyncio.run(review_documents(progress_bar.update))


def _configure_logging() -> None:
    """Print each distinct message once: every chunk of clauses logs the same gateway error."""
    message_counts: Counter[str] = Counter()

    def is_first_occurrence(record: logging.LogRecord) -> bool:
        message_counts[record.getMessage()] += 1
        return message_counts[record.getMessage()] == 1

    handler = logging.StreamHandler()
    handler.addFilter(is_first_occurrence)
    logging.basicConfig(format="%(message)s", handlers=[handler])
    logging.getLogger("venire").setLevel(logging.INFO)


def _print_results(batch: ReviewBatch) -> None:
    for result in sorted(batch.results):
        report_name = click.format_filename(result.report_path)
        click.echo(
            f"{report_name}: {result.clause_count} clauses, "
            f"{result.categorized_count} with a category"
        )
        for warning in result.warnings:
            click.echo(f"WARNING {report_name}: {warning}", err=True)
    for path, cause in sorted(batch.skipped_paths.items()):
        click.echo(f"SKIPPED {click.format_filename(path)}: {cause}", err=True)
    for path, cause in sorted(batch.failures.items()):
        click.echo(f"FAILED {click.format_filename(path)}: {cause}", err=True)
