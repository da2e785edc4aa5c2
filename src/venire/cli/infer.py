"""`venire infer`."""

import codecs
import logging
import sys
from pathlib import Path

import click

from venire.cli._client_options import add_client_options
from venire.protocol.limits import DEFAULT_DEADLINE_MS, MAX_DEADLINE_MS, MAX_TEXT_SIZE_BYTES


@click.command()
@click.argument("text")
@add_client_options
@click.option("--request-id", help="Idempotency key. Random by default.")
@click.option("--deadline-ms", type=click.IntRange(1, MAX_DEADLINE_MS), default=DEFAULT_DEADLINE_MS)
def command(
    text: str,
    gateway_urls: tuple[str, ...],
    ca_path: Path | None,
    api_key: str,
    genesis_path: Path,
    request_id: str | None,
    deadline_ms: int,
) -> None:
    """Submit TEXT, or standard input if TEXT is -, and print the verified reply as JSON.

    The exit status is 0 only for a certified answer.
    """
    import msgspec

    from venire.client import Client

    logging.basicConfig(level=logging.INFO, format="%(message)s")
    if text == "-":
        text = _read_standard_input()
    with Client(gateway_urls, api_key, genesis_path, ca_path=ca_path) as client:
        reply = client.infer(text, request_id=request_id, deadline_ms=deadline_ms)
    click.echo(msgspec.json.encode(reply))
    if reply.output is None:
        raise click.ClickException(f"refused: {reply.reason}; retry under a new request ID")
    click.echo(f"Certificate verified. Label: {reply.output.label}", err=True)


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
