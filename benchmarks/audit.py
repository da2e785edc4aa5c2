"""Times `venire audit` on a generated log with valid signatures and placeholder activations.

python -m benchmarks.audit DIR [--answers 1000000] [--batch-size 25] [--nodes 4000]

The log is generated in DIR unless that exists.
"""

import resource
import subprocess
import sys
import time
from itertools import islice
from pathlib import Path
from unittest.mock import patch

import click
import psutil
from msgspec.structs import asdict, replace

from tests.analysis.export import write_export
from tests.support.entries import build_binding
from tests.support.keys import NetworkKeys
from tests.support.signed_log import SignedLog
from venire.model.weights import load_model
from venire.protocol import bls, entries
from venire.protocol.committee import encode_bitmap, rank_committee
from venire.protocol.evidence import Draw, Evidence
from venire.protocol.limits import SEGMENT_COUNT
from venire.protocol.payloads import ItemizedPayload
from venire.protocol.requests import build_input_tree

# Log time advances as it would at 30,000 requests a minute.
TICK_INTERVAL_MS, ANSWERS_PER_TICK = 200, 100


def generate_hashes(log, count):
    return tuple(log.keys.random.randbytes(32) for _ in range(count))


def append_batch(log, *, output_root, live_ranks, **leaves):
    """Bind, commit and certify the `request_keys` and `input_commitments` in `leaves`."""
    keys, roster = log.keys, log.ledger.membership.epoch.roster

    def sign_segment(index, draw, members):
        secret_key = sum(keys.nodes[roster[member]].secret_key for member in members)
        message = evidence.get_execution(index).compute_message(keys.network_id, draw)
        return bls.sign_message(secret_key % bls.GROUP_ORDER, message)

    indices, count = range(SEGMENT_COUNT), len(leaves["request_keys"])
    payload = ItemizedPayload(b"", [b""] * count).encode()
    binding = build_binding(
        log.ledger.header,
        payload,
        gateway="gateway-0",
        model_id=keys.model_id,
        deadlines_ms=(log.ledger.time_ms + 10_000,) * count,
        **leaves,
    )
    log.append_entry(binding, payload)
    ranks = log.ledger.header.get_quorum_rule().find_quorum(live_ranks)
    evidence = Evidence(
        nonce=bytes(32),
        model_id=keys.model_id,
        roots=(
            build_input_tree(**leaves).root,
            *generate_hashes(log, SEGMENT_COUNT - 1),
            output_root,
        ),
        workers=tuple(indices),
        worker_signatures=(b"",),
        bitmaps=(encode_bitmap(ranks),) * SEGMENT_COUNT,
        aggregates=(b"",),
    )
    evidence = replace(
        evidence,
        worker_signatures=(
            bls.sum_signatures(sign_segment(index, None, [index]) for index in indices),
        ),
    )
    log.append_entry(log.build_commit(evidence.compute_commitment()))
    draw = Draw(
        evidence.compute_commitment(), log.ledger.tables.signatures[log.ledger.header.round]
    )
    aggregates = []
    for index in indices:
        ranking = rank_committee(**asdict(draw), segment_index=index, roster_size=len(roster))
        members = list(islice(ranking, ranks[-1] + 1))
        aggregates.append(sign_segment(index, draw, [members[rank] for rank in ranks]))
    settlement = entries.Certify(
        evidence=replace(evidence, aggregates=(bls.sum_signatures(aggregates),)),
        randomness=draw.randomness,
        payload_hash=binding.payload_hash,
        items_hash=binding.items_hash,
        draw_position=log.ledger.header.log_position,
        **leaves,
    )
    log.append_entry(settlement, payload)


@click.command(help=__doc__)
@click.argument("directory", type=Path)
@click.option("--answers", "answer_count", default=1_000_000)
@click.option("--batch-size", type=click.IntRange(4, ANSWERS_PER_TICK), default=25)
@click.option("--nodes", "node_count", default=4000)
@click.option(
    "--processes", "process_counts", type=int, multiple=True, default=[psutil.cpu_count()]
)
@click.option("--redacted", "is_redacted", is_flag=True, help="Generate an anonymous export.")
def main(directory, is_redacted, answer_count, batch_size, node_count, process_counts):
    if not directory.exists():
        # The audit verifies the entries, so the generator need not.
        with patch("tests.support.signed_log.is_valid_entry", lambda *_: True):
            log = SignedLog(
                NetworkKeys(load_model().manifest, planned_size=node_count),
                node_count=node_count,
            )
            for first_index in range(0, answer_count, batch_size):
                append_batch(
                    log,
                    output_root=log.keys.random.randbytes(32),
                    live_ranks=range(2, 512),
                    request_keys=generate_hashes(log, batch_size),
                    input_commitments=generate_hashes(log, batch_size),
                )
                if first_index % ANSWERS_PER_TICK < batch_size:
                    log.advance_time(TICK_INTERVAL_MS)
        write_export(log.ledger, directory, is_redacted=is_redacted)
    for process_count in process_counts:
        options = f"--genesis={directory / 'genesis.json'}", f"--processes={process_count}"
        start_s, start_cpu_s = (
            time.monotonic(),
            sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]),
        )
        process, sizes_mib = (
            subprocess.Popen([sys.executable, "-m", "venire", "audit", directory, *options]),
            [],
        )
        while process.poll() is None:
            sizes_mib.append(psutil.Process(process.pid).memory_info().rss >> 20)
            replay_cpu_s = sum(psutil.Process(process.pid).cpu_times()[:2])
            time.sleep(0.1)
        cpu_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - start_cpu_s
        peaks_mib = [max(sizes_mib[: len(sizes_mib) * quarter // 4 + 1]) for quarter in range(1, 5)]
        click.echo(
            f"{process_count=}: {time.monotonic() - start_s:.1f} s, {cpu_s:.1f} CPU s, "
            f"{replay_cpu_s:.1f} of them sequential, "
            f"peak MiB of the replay process after each quarter: {peaks_mib}"
        )


if __name__ == "__main__":
    main()
