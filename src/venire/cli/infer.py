"""`venire infer`."""

import codecs
import logging
import os
import re
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Final

import click
import msgspec

from venire.cli._client_options import add_client_options
from venire.cli._types import EXISTING_FILE
from venire.protocol.api import DEFAULT_BULK_DEADLINE_MS
from venire.protocol.inputs import ModelInput
from venire.protocol.limits import DEFAULT_DEADLINE_MS, MAX_DEADLINE_MS, MAX_TEXT_SIZE_BYTES

if TYPE_CHECKING:
    from venire.client import Client
    from venire.client.file_job.records import InputOptions
    from venire.protocol.output import Output

_FILE_NAME_PATTERN: Final = re.compile(
    r"\S+\.(jsonl?|ndjson|[ct]sv|txt|md|docx?|xlsx?|od[st]|rtf|pdf)", re.IGNORECASE
)


@click.command()
@click.argument("text", required=False)
@click.option(
    "--file",
    "input_path",
    type=EXISTING_FILE,
    help='JSON Lines, .csv or .tsv with "text" and optionally "request_id". Other fields are kept.',
)
@click.option(
    "--output",
    "output_path",
    type=click.Path(dir_okay=False, path_type=Path),
    help="The .jsonl or .jsonl.zst file for the replies to --file. Repeat the command to resume.",
)
@add_client_options
@click.option(
    "--model", metavar="NAME|ID", help="Use and pin this model, not the tenant's default."
)
@click.option("--query", help="The question or search query that is paired with each text.")
@click.option(
    "--query-field", metavar="NAME", help="The field of each record that holds its query."
)
@click.option("--truncate", is_flag=True, help="Read only the first window of each text.")
@click.option("--request-id", help="Idempotency key. Random by default.")
@click.option(
    "--deadline-ms",
    type=click.IntRange(1, MAX_DEADLINE_MS),
    show_default=f"{DEFAULT_DEADLINE_MS}, or {DEFAULT_BULK_DEADLINE_MS} with --file",
)
def command(
    text: str | None,
    input_path: Path | None,
    output_path: Path | None,
    gateway_urls: tuple[str, ...],
    ca_path: Path | None,
    api_key: str,
    genesis_path: Path,
    model: str | None,
    query: str | None,
    query_field: str | None,
    truncate: bool,
    request_id: str | None,
    deadline_ms: int | None,
) -> None:
    """Submit TEXT, or standard input if TEXT is -, and print the verified reply as JSON.

    With --file, submit every record instead. The exit status is 0 only if all are certified.
    """
    from venire.client import Client

    if (text is None) == (input_path is None):
        raise click.UsageError("Pass either TEXT or --file.")
    if (input_path is None) != (output_path is None):
        raise click.UsageError("Pass --file and --output together.")
    if input_path and request_id is not None:
        raise click.UsageError('With --file, put each ID in the record\'s "request_id".')
    if query_field is not None and (input_path is None or query is not None):
        raise click.UsageError("--query-field needs --file, and excludes --query.")
    if text and (_FILE_NAME_PATTERN.fullmatch(text) or os.path.isfile(text)):  # noqa: PTH113
        raise click.UsageError(
            f"{text!r} is a file name. Use --file for records, `venire review` for a contract, "
            "or - to read one text from standard input."
        )
    logging.basicConfig(level=logging.INFO, format="%(message)s")
    with Client(gateway_urls, api_key, genesis_path, ca_path=ca_path) as client:
        if input_path and output_path:
            from venire.client.file_job.records import InputOptions

            options = InputOptions(query, query_field, truncate)
            deadline_ms = deadline_ms or DEFAULT_BULK_DEADLINE_MS
            _infer_file(client, input_path, output_path, options, deadline_ms, model)
        elif text is not None:
            text = _read_standard_input() if text == "-" else text
            _infer_text(client, ModelInput(text, query, truncate), request_id, deadline_ms, model)


def _infer_text(
    client: "Client",
    source: ModelInput,
    request_id: str | None,
    deadline_ms: int | None,
    model: str | None,
) -> None:
    if not source.text.strip():
        raise click.UsageError("TEXT is empty.")
    reply = client.infer(
        **source._asdict(), request_id=request_id, deadline_ms=deadline_ms, model=model
    )
    click.echo(msgspec.json.encode(reply))
    if reply.output is None:
        raise click.ClickException(f"refused: {reply.reason}; retry under a new request ID")
    if reply.output.error == "query_too_long":
        raise click.ClickException("the query takes more than half of the model's window")
    if reply.output.error:
        raise click.ClickException(
            f"the text has {reply.output.token_count} tokens, more than the model reads"
        )
    click.echo(f"Certificate verified. {_describe_output(reply.output)}", err=True)


def _describe_output(output: "Output") -> str:
    if output.spans is not None:
        passages = [
            f"{span.text!r:.200} ({span.label or span.confidence})" for span in output.spans
        ]
        return f"Passages: {', '.join(passages[:10]) or 'none'}{', ...' * (len(passages) > 10)}"
    if output.score is not None:
        return f"Score: {output.score:.3f}"
    if output.embedding:
        return f"Embedding of {len(output.embedding)} values."
    if output.category:
        return f"Category: {output.category} (confidence {output.confidence})"
    return f"No category (closest label {output.label}, confidence {output.confidence})"


def _infer_file(
    client: "Client",
    input_path: Path,
    output_path: Path,
    input_options: "InputOptions",
    deadline_ms: int,
    model: str | None,
) -> None:
    from venire.cli._progress import Progress
    from venire.client.file_job.job import run_file_job

    with Progress() as progress:
        record_count, counts, first_error = run_file_job(
            client,
            input_path,
            output_path,
            input_options=input_options,
            deadline_ms=deadline_ms,
            model=model,
            progress=progress,
        )
    certified_count = counts["certified"] + counts["too_long"]
    click.echo(f"{certified_count:,} of {record_count:,} certified: {output_path}", err=True)
    if first_error:
        failed_count = record_count - certified_count
        raise click.ClickException(f"{failed_count:,} failed. The first error: {first_error}")
    if counts["refused"]:
        raise click.ClickException(
            f"{counts['refused']:,} refused; repeat the command to retry them"
        )
    if counts["too_long"]:
        raise click.ClickException(
            f"{counts['too_long']:,} texts or queries are longer than the model reads"
        )


def _read_standard_input() -> str:
    max_size_bytes = len(codecs.BOM_UTF8) + MAX_TEXT_SIZE_BYTES
    if sys.stdin is None:
        raise click.ClickException("standard input is closed")
    data: bytes = sys.stdin.buffer.read(max_size_bytes + 1)
    if len(data) > max_size_bytes:
        raise click.ClickException(f"standard input has more than {MAX_TEXT_SIZE_BYTES} bytes")
    try:
        return data.decode("utf-8-sig")
    except UnicodeError as error:
        raise click.ClickException(f"standard input is not UTF-8: {error}") from error
