"""`venire verify` for a file of answers and refusals."""

from collections import Counter, defaultdict
from contextlib import closing
from typing import BinaryIO

import click

from venire.cli._progress import Progress
from venire.client.file_verification import Failure, VerificationSettings, verify_file


def verify_answers_file(file: BinaryIO, settings: VerificationSettings) -> None:
    status_counts: Counter[tuple[bytes, str]] = Counter()
    eligible_counts: dict[tuple[bytes, str | None, int], set[int]] = defaultdict(set)
    reply_count, failure_count, has_fields = 0, 0, False
    with Progress() as progress, closing(verify_file(file, settings)) as results:
        progress.start_stage("Verifying")
        for result in results:
            if result.starts_with_bundle and reply_count == 0:
                raise click.UsageError(f"{file.name} is a bundle: omit --log.")
            for failure in result.failures:
                click.echo(_format_failure(failure, reply_count), err=True)
            reply_count += result.reply_count
            failure_count += len(result.failures)
            has_fields |= result.has_fields
            status_counts += result.status_counts
            for key, counts in result.eligible_counts.items():
                eligible_counts[key] |= counts
            progress.advance(result.reply_count)
    for (model_id, name, span), counts in eligible_counts.items():
        sizes = " to ".join(f"{count:,}" for count in sorted({min(counts), max(counts)}))
        click.echo(
            f"model {model_id.hex()}{f' ({name})' if name else ''}: "
            f"segments per committee {span}, eligible nodes {sizes}"
        )
    for tenant_id in dict.fromkeys(tenant_id for tenant_id, _ in status_counts):
        click.echo(
            f"tenant {tenant_id.hex()}: {status_counts[tenant_id, 'certified']} certified, "
            f"{status_counts[tenant_id, 'refused']} refused"
        )
    if has_fields:
        click.echo('The members named "fields" are the submitter\'s own, and are not certified.')
    if reply_count == 0:
        raise click.ClickException(f"{file.name} holds no reply")
    if failure_count:
        raise click.ClickException(f"{failure_count} of {reply_count} replies do not verify")
    click.echo(f"Verified {reply_count} of {reply_count} replies.")


def _format_failure(failure: Failure, earlier_reply_count: int) -> str:
    prefix = f"FAILED reply {earlier_reply_count + failure.reply_number}"
    if failure.is_malformed:
        return f"{prefix}, line {failure.line_number}: {failure.cause}"
    # The message can quote a member name, which must not control the terminal.
    return (
        f"{prefix} (line {failure.line_number}): {failure.cause.encode('unicode_escape').decode()}"
    )
