"""`venire audit`."""

import os
import sys
from contextlib import ExitStack
from hashlib import sha256
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Final

import click

from venire.cli._options import add_genesis_option
from venire.cli._types import DIRECTORY, EXISTING_DIRECTORY

# A shorter log takes seconds, so by default it leaves no state behind.
_MIN_SAVED_ROUND_COUNT: Final = 10_000


@click.command()
@click.argument("log_directory", metavar="DIR", type=EXISTING_DIRECTORY)
@add_genesis_option
@click.option(
    "--processes",
    "process_count",
    type=click.IntRange(1, 256),
    default=min(os.cpu_count() or 1, 256),
    help="Processes that verify signatures.",
)
@click.option(
    "--state",
    "state_directory",
    type=DIRECTORY,
    help="A directory of your own, from which the next audit of DIR resumes. "
    "[default: one in ~/.cache/venire/audits]",
)
def command(
    log_directory: Path, genesis_path: Path, process_count: int, state_directory: Path | None
) -> None:
    """Replay the output directory of `venire export`, without the network.

    Checks the header chain, every signature and verdict, roster changes, evictions and the draw
    budget. In an export made with an auditor's key, it also checks that no request has two
    outcomes. Its state needs about the log's size on disk, and lets a later or interrupted audit
    skip the rounds that have passed and are unchanged.
    """
    from venire.analysis.audit.resumption import audit_export
    from venire.client import public_log
    from venire.conda import get_cache_directory
    from venire.protocol.limits import SEGMENT_COUNT
    from venire.protocol.policy import decode_genesis

    genesis = decode_genesis(genesis_path.read_bytes())
    manifest = public_log.read_manifest(log_directory)
    round_count = manifest.round
    with ExitStack() as stack:
        if state_directory is None and round_count < _MIN_SAVED_ROUND_COUNT:
            state_directory = Path(stack.enter_context(TemporaryDirectory(prefix="venire-audit-")))
        else:
            name = sha256(os.fsencode(log_directory.resolve())).hexdigest()[:16]
            state_directory = state_directory or get_cache_directory() / "audits" / name
            click.echo(f"State        {state_directory}")
        bar = stack.enter_context(
            click.progressbar(length=round_count, file=sys.stderr, hidden=not sys.stderr.isatty())
        )
        report, earlier_round_count = audit_export(
            log_directory,
            genesis,
            state_directory,
            process_count=process_count,
            report_round=lambda number: bar.update(number - bar.pos),
        )
    if earlier_round_count:
        click.echo(f"Resumed      after round {earlier_round_count}")
    header, counters = report.last_header, report.counters
    outcomes = (
        f"{counters.certified_count} certified, {counters.refused_count} refused, "
        f"{report.pending_count} pending"
    )
    if manifest.checkpoint_round:
        click.echo(f"Pruned       through round {manifest.checkpoint_round}, which is not audited")
        outcomes += "; the signers vouch for the IDs that were bound in pruned rounds"
    if report.last_complete_round < header.round:
        outcomes = (
            f"not audited after round {report.last_complete_round}; "
            "that needs a new export with an auditor's key"
        )
    if report.unauthenticated_round_count:
        outcomes += (
            f"\nEntries      not authenticated in {report.unauthenticated_round_count} "
            "redacted rounds of version 1"
        )
    click.echo(
        f"Network      {header.network_id.hex()}\n"
        f"Last header  {header.compute_hash().hex()}\n"
        f"Requests     {outcomes}\n"
        f"Committees   at most {SEGMENT_COUNT * counters.commit_count} drawn\n"
        f"Nodes        {header.roster_size} in the roster, {counters.eviction_count} evicted\n"
        f"The audit passed: {header.round - manifest.checkpoint_round} rounds "
        f"and {header.epoch + 1} epochs."
    )
