"""`venire review`."""

import asyncio
import logging
from collections import Counter
from pathlib import Path

import click

from venire.cli._client_options import add_client_options
from venire.cli._progress import Progress
from venire.cli._review_options import add_min_confidence_option
from venire.cli._review_output import escape_text, print_causes
from venire.cli._types import DIRECTORY
from venire.client import AsyncClient
from venire.protocol.api import DEFAULT_BULK_DEADLINE_MS
from venire.protocol.limits import MAX_DEADLINE_MS
from venire.review.batch import BatchResult, preview_contracts, review_contracts
from venire.review.manifest import INDEX_NAME
from venire.review.question_file import read_questions
from venire.review.tasks import ReviewOptions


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
@click.option(
    "--questions",
    "questions_path",
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
    help="Also extract the passages that answer these questions, one per line.",
)
@click.option(
    "--question-model",
    metavar="NAME|ID",
    show_default="the network's only model for question answering",
    help="The model for --questions.",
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
    questions_path: Path | None,
    question_model: str | None,
    min_confidence: float | None,
    has_redaction: bool,
    names: tuple[str, ...],
    is_dry_run: bool,
    encoding: str,
    deadline_ms: int,
) -> None:
    """Classify every clause of CONTRACT: a .txt, .docx or .pdf file, or a directory of them.

    Writes an HTML report, a CSV and an evidence bundle for each file, and for a directory also a
    table, an index page and a manifest. After an interruption, run
    the same command to resume. Volunteers can read the redacted clauses, which are sent in random
    order. With --questions, they also read runs of consecutive clauses, and the questions.
    """
    if question_model and not questions_path:
        raise click.UsageError("--question-model has no effect without --questions.")
    if names and not has_redaction:
        raise click.UsageError("--redact-name has no effect with --no-redaction.")
    if not (is_dry_run or (gateway_urls and api_key and genesis_path)):
        raise click.UsageError("Pass --config, or --url, --genesis and VENIRE_API_KEY.")
    options = ReviewOptions(
        model=model,
        questions=read_questions(questions_path) if questions_path else (),
        question_model=question_model,
        min_confidence=min_confidence,
        has_redaction=has_redaction,
        names=names,
        encoding=encoding,
        deadline_ms=deadline_ms,
    )
    result, previewed_paths = BatchResult(), []

    def print_texts(path: Path, texts: list[str]) -> None:
        previewed_paths.append(path)
        clause_count = len(texts) - len(options.questions)
        click.echo(f"{click.format_filename(path)}: {clause_count} clauses, not sent", err=True)
        click.echo("\n".join(map(escape_text, texts)))

    async def review_source() -> None:
        assert api_key and genesis_path
        async with AsyncClient(gateway_urls, api_key, genesis_path, ca_path=ca_path) as client:
            with Progress() as progress:
                await review_contracts(
                    client, source_path, output_directory, options, progress=progress, result=result
                )

    _configure_logging()
    try:
        asyncio.run(
            preview_contracts(source_path, options, result, print_texts)
            if is_dry_run
            else review_source()
        )
    finally:
        _print_result(result, output_directory)
    if result.failures:
        file_count = len(result.failures) + len(previewed_paths or result.summaries)
        raise click.ClickException(
            f"{len(result.failures)} of {file_count} files were not reviewed"
        )
    if unread_count := sum(summary.unread_count for summary in result.summaries.values()):
        raise click.ClickException(f"the model could not read {unread_count} of the clauses")


# A dry run needs none of these, so the command checks them itself.
for _parameter in command.params:
    if _parameter.name in ("gateway_urls", "api_key", "genesis_path"):
        _parameter.required, _parameter.callback = False, None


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


def _print_result(result: BatchResult, output_directory: Path) -> None:
    for path, summary in sorted(result.summaries.items()):
        report_name = escape_text(click.format_filename(result.report_paths[path]))
        categorized_count = sum(summary.category_counts.values())
        line = f"{report_name}: {summary.clause_count} clauses, {categorized_count} with a category"
        if counts := summary.passage_counts:
            line += f", passages for {sum(map(bool, counts))} of {len(counts)} questions"
        click.echo(line)
        for warning in summary.warnings:
            click.echo(f"WARNING {report_name}: {warning}", err=True)
    print_causes("SKIPPED", result.skipped_paths)
    print_causes("FAILED", result.failures)
    if result.room_id:
        index_name = click.format_filename(output_directory / INDEX_NAME)
        click.echo(
            f"{index_name}: {len(result.summaries)} contracts, room ID {result.room_id.hex()}"
        )
