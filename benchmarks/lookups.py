"""Measures a gateway's CPU time per lookup of a stored answer, without its sockets.

python -m benchmarks.commands.history DIR --answers 100000
python -m benchmarks.lookups DIR [--count 20000] [--exponent 1]

Popularity follows a Zipf distribution over all answers, in random order. 0 is uniform.
"""

import time
from contextlib import closing
from itertools import accumulate
from pathlib import Path
from random import Random

import click
import msgspec

from benchmarks.commands.history import ClusterKeys
from venire.archive.reads.answers import AnswerReader
from venire.cluster.launcher import LocalCluster
from venire.feed.calls import Read
from venire.ledger.ledger import Ledger
from venire.ledger.rocks import RocksStore
from venire.protocol.api import parse_tenant_id
from venire.protocol.requests import compute_request_key
from venire.replica.config import STORE_DIRECTORY_NAME
from venire.runtime import tune_garbage_collector
from venire.tenancy.keyring import Keyring


@click.command(help=__doc__)
@click.argument("directory", type=Path)
@click.option("--count", "lookup_count", default=20_000)
@click.option("--exponent", default=1.0)
def main(directory, lookup_count, exponent):
    cluster, random = LocalCluster(directory), Random(0)
    keys, tenant_id = ClusterKeys(cluster), parse_tenant_id(cluster.api_key)
    tune_garbage_collector()
    store_directory = cluster.layout.get_data_directory("gateway-0") / STORE_DIRECTORY_NAME
    with closing(RocksStore(store_directory)) as store:
        ledger = Ledger(keys.genesis, store)
        reader = AnswerReader(ledger, Keyring(keys.gateway_secret))
        numbers = random.sample(range(count := ledger.counters.certified_count), count)
        weights = list(accumulate((rank + 1) ** -exponent for rank in range(count)))
        for label in ("cold", "warm"):
            reads = [
                Read(0, tenant_id, compute_request_key(tenant_id, str(number)), False)
                for number in random.choices(numbers, cum_weights=weights, k=lookup_count)
            ]
            start_s = time.thread_time()
            for read in reads:
                answer = reader.build_answer(read, reader.get_state(read.request_key))
                assert answer.proof.output
                msgspec.msgpack.encode(answer)
            click.echo(f"{label}: {1e6 * (time.thread_time() - start_s) / lookup_count:.0f} µs")


if __name__ == "__main__":
    main()
