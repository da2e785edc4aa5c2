"""`venire audit`."""

import os
import sys
from pathlib import Path

import click

from venire.cli._options import add_genesis_option
from venire.cli._types import EXISTING_DIRECTORY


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
def command(log_directory: Path, genesis_path: Path, process_count: int) -> None:
    """Replay the output directory of `venire export`, without the network.

    Checks the header chain, every signature and verdict, roster changes, evictions and the draw
    budget. In an export made with an auditor's key, it also checks that no request has two
    outcomes. Needs about the log's size in temporary disk space (TMPDIR).
    """
    from venire.analysis.audit.replay import audit_log
    from venire.client import public_log
    from venire.protocol.limits import SEGMENT_COUNT
    from venire.protocol.policy import decode_genesis

    genesis = decode_genesis(genesis_path.read_bytes())
    with click.progressbar(
        public_log.iterate_rounds(log_directory),
        length=public_log.read_manifest(log_directory).round,
        file=sys.stderr,
        hidden=not sys.stderr.isatty(),
    ) as rounds:
        load_record = public_log.create_epoch_loader(log_directory)
        report = audit_log(genesis, rounds, load_record, process_count=process_count)
    header, counters = report.last_header, report.counters
    outcomes = (
        f"{counters.certified_count} certified, {counters.refused_count} refused, "
        f"{report.pending_count} pending"
    )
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
        f"The audit passed: {header.round} rounds and {header.epoch + 1} epochs."
    )
