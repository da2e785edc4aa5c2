"""`venire verify`."""

from collections import Counter
from pathlib import Path
from typing import TextIO

import click

from venire.cli._client_options import EXISTING_FILE


@click.command()
@click.argument("answers_file", metavar="ANSWERS", type=click.File(encoding="utf-8-sig"))
@click.option(
    "--log",
    "log_directory",
    required=True,
    type=click.Path(exists=True, file_okay=False, path_type=Path),
    help="Output directory of `venire export`.",
)
@click.option("--genesis", "genesis_path", required=True, type=EXISTING_FILE, help="Genesis file.")
@click.option(
    "--tenant", "tenant_id", type=bytes.fromhex, metavar="HEX", help="Reject any other tenant ID."
)
def command(
    answers_file: TextIO, log_directory: Path, genesis_path: Path, tenant_id: bytes | None
) -> None:
    """Verify the answers and refusals in a .json or .jsonl file, without the network.

    The exit status is 0 only if the file holds at least one reply and all of them verify.
    """
    from venire.client.public_log import load_verifier
    from venire.client.reply_files import convert_reply, iterate_documents
    from venire.protocol.errors import VerificationError

    verifier = load_verifier(log_directory, genesis_path)
    status_counts: dict[bytes, Counter[str]] = {}
    reply_count = failure_count = 0
    for line_number, document in iterate_documents(answers_file):
        reply_count += 1
        try:
            reply = convert_reply(document)
            verifier.verify_reply(reply, tenant_id=tenant_id)
        except VerificationError as error:
            failure_count += 1
            # The message can quote a member name, which must not control the terminal.
            cause = str(error).encode("unicode_escape").decode()
            click.echo(f"FAILED reply {reply_count} (line {line_number}): {cause}", err=True)
        else:
            assert reply.certificate is not None
            status_counts.setdefault(reply.certificate.tenant_id, Counter())[reply.status] += 1
    for tenant, counts in status_counts.items():
        click.echo(
            f"tenant {tenant.hex()}: {counts['certified']} certified, {counts['refused']} refused"
        )
    if reply_count == 0:
        raise click.ClickException(f"{answers_file.name} holds no reply")
    if failure_count:
        raise click.ClickException(f"{failure_count} of {reply_count} replies do not verify")
    click.echo(f"Verified {reply_count} of {reply_count} replies.")
