"""Creates a stopped local cluster whose replicas hold a long history, for `benchmarks.waits`.

python -m benchmarks.waits_history DIR [--answers 1000000] [--batch-size 20] [--nodes 4000]

The production ledger writes the stores. Every signature is valid and every reply verifies, but
the logits are random and no process runs the roster's nodes. Log time and churn are those of
30,000 requests a minute under the standard fault mix. Request IDs are "0", "1" and so on.
"""

import time
from contextlib import closing
from functools import partial
from pathlib import Path
from random import Random

import click

from benchmarks.audit import ANSWERS_PER_TICK, TICK_INTERVAL_MS, append_batch
from tests.support.keys import NetworkKeys
from tests.support.signed_log import SignedLog
from venire.cluster.bench.texts import derive_text, generate_texts
from venire.cluster.launcher import LocalCluster
from venire.config import load_config
from venire.deploy.operator import OperatorDirectory
from venire.gateway.keyring import Keyring
from venire.gateway.store.answers import commit_input
from venire.ledger.ledger import Ledger
from venire.ledger.rocks import RocksStore
from venire.log.config import LogMemberConfig
from venire.log.embedded.store import LogStore
from venire.protocol import bls, requests
from venire.protocol.api import parse_tenant_id
from venire.protocol.entries import encode_record
from venire.protocol.manifest import LOGIT_SIZE_BYTES
from venire.protocol.threshold import compute_lagrange_coefficient
from venire.replica.config import STORE_DIRECTORY_NAME
from venire.signer.config import load_signer_keys

ABSENT_SHARE = 0.24
# One join and one leave at this interval make 200 changes a minute.
TICKS_PER_REPLACEMENT = 3


class ClusterKeys(NetworkKeys):
    """The secrets in a local cluster's directory."""

    def __init__(self, cluster):
        operator = OperatorDirectory(cluster.layout.operator_directory)
        self.random, self.nodes = Random(0), {}
        self.genesis = operator.read_genesis()
        self.network_id = self.genesis.compute_network_id()
        self.model_id = self.genesis.policy.models[0].compute_model_id()
        self.operator_secret = operator.read_keys().operator_secret
        self.gateway_secret = operator.gateway_secret_path.read_bytes()
        signers = [
            load_signer_keys(cluster.layout.get_signer_keys_path(spec.name))
            for spec in self.genesis.policy.signers
        ]
        self.clock_secrets = [keys.clock_secret for keys in signers]
        terms = (
            int.from_bytes(keys.shares[0])
            * compute_lagrange_coefficient(index, range(len(signers)))
            for index, keys in enumerate(signers)
        )
        self.beacon_secret = sum(terms) % bls.GROUP_ORDER


class History(SignedLog):
    """A signed log that neither validates nor retains its records. An audit validates them."""

    def __init__(self, cluster, store):
        self.keys, self.round_listeners = ClusterKeys(cluster), []
        self.ledger = Ledger(self.keys.genesis, store)
        self._tenant_id = parse_tenant_id(cluster.api_key)
        self._texts = generate_texts()
        self._keyring = Keyring(self.keys.gateway_secret)

    def append_entry(self, entry, payload=b""):
        self.apply_entry(entry, payload)
        return True

    def set_time(self, time_ms):
        for signer_index in range(len(self.keys.clock_secrets)):
            self.append_tick(signer_index, time_ms)

    def replace_node(self):
        public_key = self.keys.random.choice(list(self.ledger.membership.members))
        self.append_entry(self.keys.sign_leave(self.keys.nodes[public_key]))
        self.append_entry(self.keys.create_node().join)

    def append_answers(self, request_ids):
        random, labels = self.keys.random, self.keys.genesis.policy.models[0].labels
        keys = tuple(requests.compute_request_key(self._tenant_id, item) for item in request_ids)
        texts = [derive_text(self._texts, item).encode() for item in request_ids]
        _, salts, commitments = zip(
            *map(partial(commit_input, self._keyring), keys, texts), strict=True
        )
        outputs = random.randbytes(LOGIT_SIZE_BYTES * len(labels) * len(keys))
        keyed_salts = [key + salt for key, salt in zip(keys, salts, strict=True)]
        tree = requests.build_activation_tree(keyed_salts=keyed_salts, activations=outputs)
        append_batch(
            self,
            output_root=tree.root,
            live_ranks=[rank for rank in range(256) if random.random() > ABSENT_SHARE],
            payloads=[self._keyring.encrypt_items(items) for items in (texts, [outputs, *salts])],
            request_keys=keys,
            input_commitments=commitments,
        )


def write_trimmed_log(cluster, ledger):
    """Leave the embedded log with only the ledger's last record, which signers read again."""
    config = load_config(LogMemberConfig, cluster.layout.get_config_path("log-0"))
    path = config.data_directory / "log.sqlite"
    with closing(LogStore(path, quota_size_bytes=config.quota_size_bytes)) as store:
        store.end_position = ledger.position - 1
        record = encode_record(ledger.tables.entries[ledger.position].entry)
        store.append_records([(None, [record])])
        store.trim_records(ledger.position - 1)


@click.command(help=__doc__)
@click.argument("directory", type=Path)
@click.option("--answers", "answer_count", default=1_000_000)
@click.option("--batch-size", type=click.IntRange(4, ANSWERS_PER_TICK), default=20)
@click.option("--nodes", "node_count", type=click.IntRange(512), default=4000)
def main(directory, answer_count, batch_size, node_count):
    cluster = LocalCluster(directory)
    cluster.create(0, planned_size=node_count)
    cluster.down()
    first_directory, *other_directories = (
        status.data_directory / STORE_DIRECTORY_NAME
        for status in cluster.list_processes()
        if status.role != "log"
    )
    with closing(RocksStore(first_directory)) as store:
        history = History(cluster, store)
        duration_ms = answer_count * TICK_INTERVAL_MS // ANSWERS_PER_TICK
        history.set_time(int(time.time() - 10) * 1000 - duration_ms)
        history.add_nodes(node_count)
        for start in range(0, answer_count, batch_size):
            history.append_answers(list(map(str, range(start, answer_count)[:batch_size])))
            if start % ANSWERS_PER_TICK < batch_size:
                history.advance_time(TICK_INTERVAL_MS)
            if start % (ANSWERS_PER_TICK * TICKS_PER_REPLACEMENT) < batch_size:
                history.replace_node()
        header = history.cut_round()
        write_trimmed_log(cluster, history.ledger)
        for output_directory in other_directories:
            store.create_snapshot(output_directory)
    click.echo(f"{answer_count} answers in {header.round} rounds and {header.epoch + 1} epochs")


if __name__ == "__main__":
    main()
