"""Times the curve arithmetic that a replica does per round and per settlement.

python -m benchmarks.pairings [--repeats 15]
"""

import time
from functools import partial
from itertools import combinations

import click

from venire.protocol import bls
from venire.protocol.threshold import recover_signatures


def build_statement(secret_keys, message):
    public_keys = tuple(map(bls.derive_public_key, secret_keys))
    return public_keys, message, bls.sign_message(sum(secret_keys), message)


def list_cases():
    """Yield a label, the calls that it times, and the number of items that they cover."""
    shares, beacon_key = [7 + 11 * x + 13 * x * x for x in range(1, 6)], bls.derive_public_key(7)
    signings = [
        (
            bytes(indices),
            {index: bls.sign_message(shares[index], bytes(indices)) for index in indices},
        )
        for indices in combinations(range(5), 3)
    ]
    recover = partial(recover_signatures, beacon_key, [])
    for size in (1, 5, 10):
        calls = [partial(recover, signings[start : start + size]) for start in range(0, 10, size)]
        yield f"beacon round, in groups of {size}", calls, 10
    committees = [build_statement(range(40 * n + 1, 40 * n + 34), bytes([n])) for n in range(6)]
    workers = [build_statement([n + 1], bytes([n + 6])) for n in range(6)]
    draw = build_statement([7], b"draw")
    for label, statements in (
        ("committees", committees),
        ("workers", workers),
        ("randomness", [draw]),
        ("committees and workers, unweighted", committees + workers),
    ):
        yield label, [partial(bls.verify_statements, statements)], 1
    yield "workers and randomness", [partial(bls.verify_statements_and_signature, workers, draw)], 1


@click.command(help=__doc__)
@click.option("--repeats", "repeat_count", default=15)
def main(repeat_count):
    for label, calls, item_count in list_cases():
        durations_s = []
        for _ in range(repeat_count):
            start_s = time.process_time()
            assert all(call() for call in calls)
            durations_s.append(time.process_time() - start_s)
        click.echo(f"{label}: {1000 * min(durations_s) / item_count:.2f} CPU ms")


if __name__ == "__main__":
    main()
