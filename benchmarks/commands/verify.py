"""Measures certificates and their offline verification.

python -m benchmarks.commands.verify RESULTS [--replies 10000]

RESULTS is the `--output` directory of `venire bench`. Run this under `taskset` for one core.
"""

from itertools import islice
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory

import click
import msgspec

from benchmarks.commands.timing import report_median_times, run_venire
from venire.client.public_log import load_verifier
from venire.cluster.bench.results import Replies, iterate_results, list_reply_directories
from venire.protocol import bls
from venire.protocol.certificate import decode_reply
from venire.protocol.evidence import resolve_statements

SAMPLE_COUNT = 30


def time_single_replies(samples, log_directory, genesis_path):
    """Each of `samples` is from another batch."""

    def verify_from_scratch(reply):
        bls._decode_key.cache_clear()
        load_verifier(log_directory, genesis_path).verify_reply(reply)

    def verify_with_warm_keys(reply):
        verifier._verify_header_once.cache_clear()
        verifier._verify_evidence_once.cache_clear()
        resolve_statements.cache_clear()
        verifier.verify_reply(reply)

    report_median_times("one reply, log unread and keys cold", verify_from_scratch, samples)
    verifier = load_verifier(log_directory, genesis_path)
    for reply in samples:
        verifier.verify_reply(reply)
    report_median_times("one reply, roster and keys warm", verify_with_warm_keys, samples)


@click.command(help=__doc__)
@click.argument("directory", type=Path)
@click.option("--replies", "reply_count", default=10_000)
def main(directory, reply_count):
    log_directory, genesis_path = directory / "logs" / "0", directory / "cluster" / "genesis.json"
    # The dishonest nodes are active in the second half of a run.
    directories = list_reply_directories(directory)
    results = iterate_results(directories[len(directories) // 2 :], Replies)
    bodies = list(islice((item[2] for result in results for item in result.items), reply_count))
    replies = [reply for reply in map(decode_reply, bodies) if reply.output]
    batches = list({reply.certificate.evidence: reply for reply in replies}.values())
    signer_counts = [
        int.from_bytes(b"".join(reply.certificate.evidence.bitmaps)).bit_count()
        for reply in batches
    ]
    click.echo(
        f"{len(replies)} answers in {len(batches)} batches, median {median(signer_counts)} signers"
    )
    for codec in (msgspec.json, msgspec.msgpack):
        sizes = [len(codec.encode(reply.certificate)) for reply in replies]
        click.echo(f"certificate in {codec.__name__}: median {median(sizes)} B, max {max(sizes)} B")
    time_single_replies(batches[:SAMPLE_COUNT], log_directory, genesis_path)
    with TemporaryDirectory() as scratch_directory:
        path = Path(scratch_directory, "answers.jsonl")
        for count in (1, len(bodies)):
            path.write_bytes(b"\n".join(bodies[:count]))
            arguments = ["verify", path, "--log", log_directory, "--genesis", genesis_path]
            report_median_times(f"venire verify, {count} replies", run_venire, [arguments] * 3)


if __name__ == "__main__":
    main()
