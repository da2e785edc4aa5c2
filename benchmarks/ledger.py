"""Times the work of a replica's event loop in the ledger and its store.

python -m benchmarks.ledger DIR [--batches 5000] [--batch-size 100] [--stored 20000000]
    [--rules-version 4] [--role signer]

Each batch is an `Accept`, a `Commit` and a `Settle` in two rounds, decoded and applied as at an
archive or a signer. Signatures are placeholders, because the ledger verifies none, and from version
4 the key set's result is an input. With `--stored`, a store is
first filled with that many answers, 550 bytes each, and then timed alternately with empty ones.
"""

import time
from contextlib import closing, contextmanager
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

import click
import psutil

from tests.support.signed_log import create_log
from venire.ledger.ledger import Ledger
from venire.ledger.rocks import RocksStore
from venire.protocol import entries
from venire.protocol.evidence import Evidence
from venire.protocol.limits import RULES_VERSION
from venire.protocol.payloads import ItemizedPayload, hash_items
from venire.runtime import tune_garbage_collector

BATCH_INTERVAL_MS = 20
# Compressed and encrypted.
TEXT_SIZE_BYTES, OUTPUT_SIZE_BYTES = 190, 125


def generate_batch(log, batch_size, is_shuffled):
    random, batch_index = log.keys.random, log.ledger.counters.commit_count

    def generate_values(count, size_bytes=32):
        return tuple(random.randbytes(size_bytes) for _ in range(count))

    model_id, time_ms = log.keys.model_id, log.ledger.time_ms
    leaves = {
        "request_keys": generate_values(batch_size),
        "input_commitments": generate_values(batch_size),
    }

    def build_record(entry_type, item_size_bytes, **fields):
        payload = ItemizedPayload(b"", list(generate_values(batch_size, item_size_bytes))).encode()
        hashes = {"payload_hash": entries.hash_payload(payload), "items_hash": hash_items(payload)}
        return entries.encode_record(entry_type(**leaves, **hashes, **fields), payload)

    is_version_4 = log.ledger.header.rules_version >= 4
    evidence = Evidence(
        nonce=bytes(32),
        model_id=model_id,
        roots=generate_values(7),
        workers=tuple(range(6)),
        worker_signatures=generate_values(1 if is_version_4 else 6, 48),
        bitmaps=generate_values(6, 8),
        aggregates=generate_values(1 if is_version_4 else 6, 48),
    )
    deadlines_ms = (time_ms + 10_000,) * batch_size
    fields = {"gateway": "gateway-0", "model_id": model_id, "deadlines_ms": deadlines_ms}
    accept_type, settle_type = entries.Accept, entries.Settle
    if is_version_4:
        accept_type = partial(
            entries.Bind,
            admitted_positions=(log.ledger.position,) * batch_size,
            tenant_tags=bytes(8 * batch_size),
            billing=bytes(80 + 3 * batch_size),
        )
        settle_type = partial(entries.Certify, draw_position=log.ledger.position)
    yield build_record(accept_type, TEXT_SIZE_BYTES, **fields)
    yield entries.encode_record(log.build_commit(evidence.compute_commitment()))
    if batch_index % 2:
        time_ms += 6 * BATCH_INTERVAL_MS
        tick = log.keys.sign_tick(batch_index % 5, round_number=batch_index, time_ms=time_ms)
        yield entries.encode_record(tick)
    if is_shuffled:
        order = random.sample(range(batch_size), batch_size)
        leaves.update(
            {name: tuple(map(values.__getitem__, order)) for name, values in leaves.items()}
        )
    yield build_record(settle_type, OUTPUT_SIZE_BYTES, evidence=evidence, randomness=bytes(48))


@contextmanager
def open_log(directory, rules_version, role):
    with TemporaryDirectory(dir=directory) as name, closing(RocksStore(Path(name))) as store:
        log = create_log(store=store, rules_version=rules_version)
        log.cut_round()
        log.ledger = Ledger(log.keys.genesis, store, has_outcome_index=role == "archive")
        yield log


def time_batches(label, log, *, batch_count, batch_size, role, is_shuffled):
    ledger, loop_cpu_s, slowest_s = log.ledger, 0.0, 0.0
    request_count, first_count = batch_count * batch_size, ledger.counters.certified_count
    start_background_s = time.process_time() - time.thread_time()
    for _ in range(batch_count):
        batch = list(generate_batch(log, batch_size, is_shuffled))
        start_s, start_cpu_s = time.monotonic(), time.thread_time()
        for record in batch:
            entry, payload = entries.decode_record(record, is_known_valid=role == "archive")
            logged = entries.LoggedEntry(ledger.position + 1, entry, True)
            bound_mask = 2**batch_size - 1 if isinstance(entry, entries.Bind) else None
            if ledger.apply_entry(logged, payload, bound_mask=bound_mask):
                ledger.tables.write_signature(ledger.header.round, bytes(48), with_round=True)
        loop_cpu_s += time.thread_time() - start_cpu_s
        slowest_s = max(slowest_s, time.monotonic() - start_s)
    assert ledger.counters.certified_count == first_count + request_count
    background_cpu_s = time.process_time() - time.thread_time() - start_background_s
    click.echo(
        f"{label}, from {first_count} answers: loop {1e6 * loop_cpu_s / request_count:.2f} us per "
        f"request, other threads {1e6 * background_cpu_s / request_count:.2f}; slowest batch "
        f"{1000 * slowest_s:.0f} ms; RSS {psutil.Process().memory_info().rss >> 20} MiB"
    )


@click.command(help=__doc__)
@click.argument("directory", type=Path)
@click.option("--batches", "batch_count", default=5000)
@click.option("--batch-size", default=100)
@click.option("--stored", "stored_count", default=0)
@click.option("--rules-version", default=RULES_VERSION)
@click.option("--role", type=click.Choice(["archive", "signer"]), default="archive")
@click.option("--shuffle", "is_shuffled", is_flag=True, help="Settle in another order than bound.")
def main(directory, stored_count, rules_version, **options):
    tune_garbage_collector()
    role = options["role"]
    with open_log(directory, rules_version, role) as log:
        time_batches("empty", log, **options)
        while log.ledger.counters.certified_count < stored_count:
            time_batches("filling", log, **options)
        for _ in range(3 if stored_count else 0):
            time_batches("full", log, **options)
            with open_log(directory, rules_version, role) as empty_log:
                time_batches("empty", empty_log, **options)


if __name__ == "__main__":
    main()
