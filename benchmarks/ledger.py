"""Times the work of a replica's event loop in the ledger and its store.

python -m benchmarks.ledger DIR [--batches 5000] [--batch-size 100]

Each batch is an `Accept`, a `Commit` and a `Settle` in two rounds, applied as a gateway applies
them. Signatures are placeholders, because the ledger verifies none.
"""

import resource
import time
from contextlib import closing
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

import click

from tests.support.signed_log import create_log
from venire.ledger.rocks import RocksStore
from venire.protocol import entries
from venire.protocol.evidence import Evidence
from venire.protocol.limits import RULES_VERSION
from venire.runtime import tune_garbage_collector

BATCH_INTERVAL_MS = 20
TEXT_SIZE_BYTES, OUTPUT_SIZE_BYTES = 500, 200


def generate_batch(log, random, batch_index, batch_size):
    def generate_values(count, size_bytes=32):
        return tuple(random.randbytes(size_bytes) for _ in range(count))

    model_id, time_ms = log.keys.model_id, log.ledger.time_ms
    leaves = {
        "request_keys": generate_values(batch_size),
        "input_commitments": generate_values(batch_size),
        "payload_hash": bytes(32),
    }
    evidence = Evidence(
        nonce=bytes(32),
        model_id=model_id,
        roots=generate_values(7),
        workers=tuple(range(6)),
        worker_signatures=generate_values(6, 48),
        bitmaps=generate_values(6, 8),
        aggregates=generate_values(6, 48),
    )
    deadlines_ms = (time_ms + 10_000,) * batch_size
    yield (
        entries.Accept(gateway="gateway-0", model_id=model_id, deadlines_ms=deadlines_ms, **leaves),
        random.randbytes(TEXT_SIZE_BYTES * batch_size),
    )
    yield log.build_commit(evidence.compute_commitment()), b""
    if batch_index % 2:
        time_ms += 6 * BATCH_INTERVAL_MS
        yield log.keys.sign_tick(batch_index % 5, round_number=batch_index, time_ms=time_ms), b""
    yield (
        entries.Settle(evidence=evidence, randomness=bytes(48), **leaves),
        random.randbytes(OUTPUT_SIZE_BYTES * batch_size),
    )


@click.command(help=__doc__)
@click.argument("directory", type=Path)
@click.option("--batches", "batch_count", default=5000)
@click.option("--batch-size", default=100)
def main(directory, batch_count, batch_size):
    with TemporaryDirectory(dir=directory) as name, closing(RocksStore(Path(name))) as store:
        log, random, loop_cpu_s = (
            create_log(store=store, rules_version=RULES_VERSION),
            Random(0),
            0.0,
        )
        ledger = log.ledger
        tune_garbage_collector()
        for batch_index in range(batch_count):
            batch = list(generate_batch(log, random, batch_index, batch_size))
            start_s = time.thread_time()
            for entry, payload in batch:
                logged = entries.LoggedEntry(ledger.position + 1, entry, True)
                if ledger.apply_entry(logged, payload):
                    ledger.tables.write_signature(ledger.header.round, bytes(48), with_round=True)
            loop_cpu_s += time.thread_time() - start_s
        request_count = ledger.counters.certified_count
        assert request_count == batch_count * batch_size
    background_cpu_s = sum(resource.getrusage(resource.RUSAGE_SELF)[:2]) - time.thread_time()
    click.echo(
        f"loop: {1e6 * loop_cpu_s / request_count:.2f} us per request, "
        f"{1e6 * loop_cpu_s / ledger.header.round:.0f} us per round; "
        f"other threads: {1e6 * background_cpu_s / request_count:.2f} us per request"
    )


if __name__ == "__main__":
    main()
