"""Creates a stopped local cluster whose replicas hold a long history.

python -m benchmarks.commands.history DIR [--answers 1000000] [--batch-size 20] [--nodes 4000]

The production ledger writes the stores. Every signature is valid and every reply verifies, but
the logits are random. Log time and churn are those of 30,000 requests a minute under the standard
fault mix. Request IDs are "0", "1" and so on. The replicas share their files as hard links.

With `--strategy`, node processes replace the history's roster, for `venire bench --dir DIR`.
"""

import asyncio
import time
from contextlib import AsyncExitStack, aclosing, closing
from functools import partial
from itertools import islice
from multiprocessing import Pool
from pathlib import Path
from random import Random

import click
from msgspec.structs import replace

from benchmarks.audit import ANSWERS_PER_TICK, TICK_INTERVAL_MS
from benchmarks.commands.bound_keys import KeySetWriter
from tests.support.disks import move_all_payloads
from tests.support.keys import NetworkKeys
from tests.support.signed_log import SignedLog
from venire.cluster.bench.texts import derive_text, generate_texts
from venire.cluster.launcher import LocalCluster
from venire.config import load_config
from venire.deploy.operator import OperatorDirectory
from venire.gateway.config import GatewayConfig
from venire.ledger.ledger import HEARTBEAT_INTERVAL_MS, Ledger
from venire.ledger.rocks import RocksStore, link_store
from venire.log.client import LogClient
from venire.log.messages import MAX_WRITE_RECORD_COUNT
from venire.protocol import bls, entries, requests
from venire.protocol.api import parse_tenant_id
from venire.protocol.committee import encode_bitmap
from venire.protocol.eligibility import EligibleSet
from venire.protocol.evidence import Draw, Evidence
from venire.protocol.limits import MAX_BATCH_SIZE, RULES_VERSION, SEGMENT_COUNT
from venire.protocol.manifest import LOGIT_SIZE_BYTES
from venire.protocol.payloads import hash_items
from venire.protocol.threshold import compute_lagrange_coefficient
from venire.replica.config import KEYS_DIRECTORY_NAME, STORE_DIRECTORY_NAME
from venire.runtime import cancel_tasks, split_chunks
from venire.signer.config import SignerConfig, load_signer_keys
from venire.tenancy.inputs import commit_input
from venire.tenancy.keyring import Keyring
from venire.tenancy.secret_file import read_secrets

DISHONEST_SHARE, PAUSED_SHARE, UNKNOWN_ABSENT_SHARE = 0.2, 0.04, 0.01
# One join and one leave at this interval make 200 changes a minute.
TICKS_PER_REPLACEMENT = 3
SMALL_TENANT_ID = bytes(range(16))


class ClusterKeys(NetworkKeys):
    """The secrets in a local cluster's directory."""

    def __init__(self, cluster):
        operator = OperatorDirectory(cluster.layout.operator_directory)
        self.random, self.nodes = Random(0), {}
        self.genesis = operator.read_genesis()
        self.network_id = self.genesis.compute_network_id()
        self.model_id = self.genesis.policy.models[0].compute_model_id()
        self.operator_secret = operator.read_keys().operator_secret
        [self.gateway_secret] = read_secrets(operator.gateway_secret_path)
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


class BatchFactory:
    """Prepares what precedes a batch's draw, in any process."""

    def __init__(self, cluster, keys, workers, small_tenant_numbers=()):
        self._keys, self._workers = keys, workers
        self._small_tenant_numbers = small_tenant_numbers
        self._tenant_id = parse_tenant_id(cluster.api_key)
        self._texts = generate_texts()
        self._keyring = Keyring(keys.gateway_secret)

    def prepare_batch(self, numbers):
        """Return the fields and payload of the `Accept` and of the `Settle`, and the evidence."""
        random, keyring, request_ids = Random(numbers.start), self._keyring, list(map(str, numbers))
        tenant_ids = [
            SMALL_TENANT_ID if number in self._small_tenant_numbers else self._tenant_id
            for number in numbers
        ]
        keys = tuple(map(requests.compute_request_key, tenant_ids, request_ids))
        texts = [derive_text(self._texts, item).encode() for item in request_ids]
        _, salts, commitments = zip(*map(partial(commit_input, keyring), keys, texts), strict=True)
        label_count = len(self._keys.genesis.policy.models[0].labels)
        outputs = [random.randbytes(LOGIT_SIZE_BYTES * label_count) for _ in keys]
        keyed_salts = [key + salt for key, salt in zip(keys, salts, strict=True)]
        leaves = {"request_keys": keys, "input_commitments": commitments}
        evidence = Evidence(
            nonce=random.randbytes(32),
            model_id=self._keys.model_id,
            roots=(
                requests.build_input_tree(**leaves).root,
                *(random.randbytes(32) for _ in range(SEGMENT_COUNT - 1)),
                requests.build_activation_tree(keyed_salts=keyed_salts, activations=outputs).root,
            ),
            workers=tuple(range(SEGMENT_COUNT)),
            worker_signatures=(),
            bitmaps=(b"",) * SEGMENT_COUNT,
            aggregates=(b"",) * SEGMENT_COUNT,
        )
        signatures = tuple(
            sign_segment(self._keys, evidence, index, None, [worker.public_key])
            for index, worker in enumerate(self._workers)
        )
        if self._keys.genesis.policy.rules_version >= 4:
            signatures = (bls.sum_signatures(signatures),)
            evidence = replace(evidence, worker_signatures=signatures, aggregates=(b"",))
        records = [
            (
                leaves
                | {"payload_hash": entries.hash_payload(data), "items_hash": hash_items(data)},
                data,
            )
            for data in (
                keyring.encrypt_inputs(tenant_ids, texts),
                keyring.encrypt_outputs(keys, salts, outputs),
            )
        ]
        return *records, replace(evidence, worker_signatures=signatures)


def sign_segment(keys, evidence, index, draw, public_keys):
    secret_key = sum(keys.nodes[key].secret_key for key in public_keys) % bls.GROUP_ORDER
    message = evidence.get_execution(index).compute_message(keys.network_id, draw)
    return bls.sign_message(secret_key, message)


def set_factory(factory):
    global _factory
    _factory = factory


def prepare_batch(numbers):
    return _factory.prepare_batch(numbers)


class History(SignedLog):
    """A signed log that neither validates nor retains its records. An audit validates them."""

    def __init__(self, keys, store, *, start_time_ms):
        self.keys, self.round_listeners = keys, []
        self.ledger = Ledger(keys.genesis, store)
        self.nodes = list(keys.nodes.values())
        self.set_time(start_time_ms)
        for node in self.nodes:
            self.append_entry(node.join)
        self.advance_epoch()
        self._checker_indices = range(SEGMENT_COUNT, len(self.nodes))
        self._dishonest_indices = self._sample_checkers(DISHONEST_SHARE)
        self.excluded = b""

    def _sample_checkers(self, share):
        return set(self.keys.random.sample(self._checker_indices, int(share * len(self.nodes))))

    def append_entry(self, entry, payload=b""):
        self.apply_entry(entry, payload)
        return True

    def set_time(self, time_ms):
        for signer_index in range(len(self.keys.clock_secrets)):
            self.append_tick(signer_index, time_ms)

    def replace_node(self):
        index = self.keys.random.choice(self._checker_indices)
        self.append_entry(self.keys.sign_leave(self.nodes[index]))
        self.nodes[index] = self.keys.create_node(replaced=self.nodes[index])
        self.append_entry(self.nodes[index].join)
        self.exclude_absent_nodes()

    def exclude_absent_nodes(self):
        self.excluded = encode_bitmap(self._dishonest_indices | self._sample_checkers(PAUSED_SHARE))

    def append_batch(self, accept, settle, evidence):
        ledger, evidence = self.ledger, replace(evidence, excluded=self.excluded)
        self.append_entry(build_accept(ledger, "gateway-0", accept[0]), accept[1])
        self.append_entry(self.build_commit(evidence.compute_commitment()))
        entry = build_settle(self.keys, ledger, ledger.header, evidence, settle[0])
        self.append_entry(entry, settle[1])


def build_accept(ledger, gateway, fields):
    [model_id] = ledger.membership.epoch.manifests
    first_ms = ledger.time_ms + 10_000
    deadlines_ms = tuple(range(first_ms, first_ms + len(fields["request_keys"])))
    fields = fields | {"gateway": gateway, "model_id": model_id, "deadlines_ms": deadlines_ms}
    if ledger.header.rules_version < 4:
        return entries.Accept(**fields)
    count = len(deadlines_ms)
    fields["admitted_positions"] = (ledger.header.log_position,) * count
    return entries.Bind(
        **fields, tenant_tags=bytes(requests.TENANT_TAG_SIZE_BYTES * count), billing=b""
    )


def build_settle(keys, ledger, draw_header, evidence, fields):
    draw = Draw(evidence.compute_commitment(), ledger.tables.signatures[draw_header.round])
    eligible = EligibleSet(ledger.membership.epoch, draw_header, evidence.excluded)
    ranks = eligible.rule.find_quorum(
        [rank for rank in range(128) if keys.random.random() > UNKNOWN_ABSENT_SHARE]
    )
    aggregates = []
    for index in range(SEGMENT_COUNT):
        members = list(islice(eligible.rank_committee(draw, index), ranks[-1] + 1))
        voters = [members[rank] for rank in ranks]
        aggregates.append(sign_segment(keys, evidence, index, draw, voters))
    bitmaps = (encode_bitmap(ranks),) * SEGMENT_COUNT
    if ledger.header.rules_version < 4:
        evidence = replace(evidence, bitmaps=bitmaps, aggregates=tuple(aggregates))
        return entries.Settle(evidence=evidence, randomness=draw.randomness, **fields)
    evidence = replace(evidence, bitmaps=bitmaps, aggregates=(bls.sum_signatures(aggregates),))
    fields = fields | {"draw_position": draw_header.log_position}
    return entries.Certify(evidence=evidence, randomness=draw.randomness, **fields)


async def advance_log(cluster, position, record):
    """Leave the log trimmed, with `record` last and beyond `position`. Return its position."""

    async def read_records(client):
        async with aclosing(client.subscribe(0)) as batches:
            async for _ in batches:
                pass

    async with AsyncExitStack() as stack:

        def connect(config_type, name):
            config = load_config(config_type, cluster.layout.get_config_path(name))
            client = LogClient(replace(config.log, operation_timeout_s=120), config.tls)
            stack.push_async_callback(client.close)
            return client

        gateway = connect(GatewayConfig, "gateway-0")
        signers = [connect(SignerConfig, item.name) for item in cluster.list_processes("signer")]
        # A log member admits only a few records that the signers have not read.
        readers = [asyncio.create_task(read_records(signer)) for signer in signers]
        while await gateway.get_end_position() <= position + MAX_WRITE_RECORD_COUNT:
            await asyncio.gather(*(gateway.append(b"") for _ in range(MAX_WRITE_RECORD_COUNT)))
        await gateway.append(record)
        end_position = await gateway.get_end_position()
        await cancel_tasks(*readers)
        await asyncio.gather(*(signer.trim(end_position - 1) for signer in signers))
    return end_position


def write_answers(history, pool, *, answer_count, batch_size):
    tick_count = 0
    for chunk in split_chunks(range(answer_count), 1024 * batch_size):
        ranges = list(split_chunks(chunk, batch_size))
        for numbers, batch in zip(ranges, pool.imap(prepare_batch, ranges, 8), strict=True):
            history.append_batch(*batch)
            while tick_count < numbers.stop // ANSWERS_PER_TICK:
                tick_count += 1
                history.advance_time(TICK_INTERVAL_MS)
                if tick_count % TICKS_PER_REPLACEMENT == 0:
                    history.replace_node()


def write_history(
    cluster,
    *,
    answer_count,
    batch_size,
    node_count,
    process_count=1,
    is_roster_revoked=False,
    extra_key_count=0,
    small_tenant_count=0,
    idle_hours=0,
):
    first_directory, *other_directories = (
        status.data_directory / STORE_DIRECTORY_NAME
        for status in cluster.list_processes()
        if status.role in ("gateway", "signer")
    )
    keys = ClusterKeys(cluster)
    workers = [keys.create_node() for _ in range(node_count)][:SEGMENT_COUNT]
    step = max(answer_count // max(small_tenant_count, 1), 1)
    factory = BatchFactory(
        cluster, keys, workers, range(1, answer_count, step)[:small_tenant_count]
    )
    with (
        Pool(process_count, set_factory, (factory,)) as pool,
        closing(RocksStore(first_directory)) as store,
    ):
        idle_ms = idle_hours * 3_600_000
        duration_ms = idle_ms + answer_count * TICK_INTERVAL_MS // ANSWERS_PER_TICK
        history = History(keys, store, start_time_ms=int(time.time() - 10) * 1000 - duration_ms)
        key_directories = [path.with_name(KEYS_DIRECTORY_NAME) for path in other_directories]
        key_writer = None
        if history.ledger.header.rules_version >= 4:
            key_directory = first_directory.with_name(KEYS_DIRECTORY_NAME)
            key_writer = KeySetWriter(
                key_directory, history.ledger, pool, extra_key_count=extra_key_count
            )
        write_answers(history, pool, answer_count=answer_count, batch_size=batch_size)
        for _ in range(idle_ms // HEARTBEAT_INTERVAL_MS):
            history.advance_time(HEARTBEAT_INTERVAL_MS)
        for node in history.nodes if is_roster_revoked else ():
            history.append_entry(keys.sign_revocation(node))
        try:
            cluster.start(*(status.name for status in cluster.list_processes("log")))
            record = entries.encode_record(entries.Sync(bytes(32)))
            end_position = asyncio.run(advance_log(cluster, history.ledger.position, record))
        finally:
            cluster.down()
        history.ledger.position = end_position - 1
        history.cut_round()
        if key_writer:
            key_writer.finish(key_directories)
        asyncio.run(move_all_payloads(store))
    for output_directory in other_directories:
        link_store(first_directory, output_directory)
    return history, factory


@click.command(help=__doc__)
@click.argument("directory", type=Path)
@click.option("--answers", "answer_count", default=1_000_000)
@click.option("--batch-size", type=click.IntRange(4, MAX_BATCH_SIZE), default=20)
@click.option("--nodes", "node_count", type=click.IntRange(20), default=4000)
@click.option("--log", "log_backend", type=click.Choice(["embedded", "etcd"]), default="embedded")
@click.option("--strategy", help="That of the dishonest fifth of the node processes.")
@click.option("--processes", "process_count", default=3)
@click.option("--rules-version", default=RULES_VERSION)
@click.option(
    "--extra-keys", "extra_key_count", default=0, help="Bound IDs without rounds (version 4)."
)
@click.option("--small-tenant", "small_tenant_count", default=0, help="Its scattered requests.")
@click.option("--idle-hours", default=0, help="Time without requests or churn, after the answers.")
def main(directory, answer_count, node_count, strategy, log_backend, rules_version, **options):
    cluster = LocalCluster(directory)
    create_cluster = partial(cluster.create, log_backend=log_backend, rules_version=rules_version)
    if strategy:
        settings = {"dishonest_share": DISHONEST_SHARE, "starts_honest": True, "is_https": True}
        create_cluster(node_count, strategy=strategy, **settings)
    else:
        create_cluster(0, planned_size=node_count)
    history, _ = write_history(
        cluster,
        answer_count=answer_count,
        node_count=node_count,
        is_roster_revoked=bool(strategy),
        **options,
    )
    header = history.ledger.header
    click.echo(f"{answer_count} answers in {header.round} rounds and {header.epoch + 1} epochs")


if __name__ == "__main__":
    main()
