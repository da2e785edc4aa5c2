"""CPU time and memory of one ledger, executor and verifier on a large simulated pool.

    python -m benchmarks.large_pools 40000

The curve and RocksDB are real. Nodes reply in memory with a fake model, and are not timed.
"""

import time
from collections import defaultdict
from contextlib import contextmanager
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory

import click
import msgspec
import psutil
from msgspec.structs import replace
from pyblst import BlstP2Element

from tests.support.fakes import FakeEngine
from tests.support.network import InMemoryNetwork
from tests.support.signed_log import is_valid_entry
from venire.gateway.executor.effects import AppendEntry, BatchReport, RunJob
from venire.ledger.ledger import Ledger
from venire.ledger.rocks import RocksStore
from venire.protocol import bls
from venire.protocol.entries import Settle
from venire.protocol.limits import RULES_VERSION
from venire.runtime import tune_garbage_collector

CHURN_PER_MINUTE = 0.05
EPOCH_COUNT = 5
BATCH_SIZE = 32


class Experiment:
    def __init__(self, node_count, directory):
        self._node_count = node_count
        self._network = network = InMemoryNetwork(
            node_count=0,
            planned_size=node_count,
            engine=FakeEngine(),
            rules_version=RULES_VERSION,
            store=RocksStore(directory),
        )
        self._calls_ms = defaultdict(list)
        self.samples = defaultdict(list)
        self._time_calls(network.ledger, "apply_entry")
        for name in ("handle_round", "handle_timer", "handle_reply", "handle_job_result"):
            self._time_calls(network.executor, name)
        network.filter_effect = self._time_signature_checks

    def fill_pool(self):
        """Apply joins without validation, as a gateway does. Secret keys are consecutive."""
        network, template = self._network, self._network.keys.create_node()
        generator = BlstP2Element.uncompress(bls.derive_public_key(1))
        point = BlstP2Element.uncompress(template.public_key)
        for index in range(1, self._node_count + 1):
            point += generator
            public_key = bytes(point.compress())
            invite = replace(template.join.invite, invite_key=index.to_bytes(32))
            join = replace(template.join, public_key=public_key, invite=invite)
            node = template._replace(
                secret_key=template.secret_key + index, public_key=public_key, join=join
            )
            network.keys.nodes[public_key] = node
            network.nodes.append(node)
        with self._measure_memory("memory: ledger and RocksDB buffers, MiB"):
            for node in network.nodes:
                own_key = bytes(bytearray(node.public_key))
                network.log.apply_entry(replace(node.join, public_key=own_key))
                self._calls_ms.clear()
        with self._measure_memory("memory: executor, MiB"):
            for node in network.nodes:
                network.connect_node(node)
        network.log.advance_epoch()
        with self._measure_time("join: validation by a signer, ms"):
            assert is_valid_entry(network.ledger, template.join)

    def run_epochs(self):
        network, calls_ms = self._network, self._calls_ms
        duration_ms = network.genesis.policy.epoch_duration_ms
        leave_count = round(self._node_count * CHURN_PER_MINUTE / 2 * duration_ms / 60_000)
        verifier = network.create_verifier()
        for epoch_index in range(EPOCH_COUNT):
            for _ in range(leave_count):
                assert network.log.append_entry(network.keys.sign_leave(network.nodes.pop(0)))
            calls_ms.clear()
            network.add_nodes(leave_count)
            self.samples["epoch: ledger, ms"].append(max(calls_ms["apply_entry"]))
            self.samples["epoch: executor, ms"].append(max(calls_ms["handle_round"]))
            with self._measure_time("epoch: rebuild in EpochHistory, ms"):
                network.ledger.epochs.get_epoch(network.ledger.header.epoch)
            network.run_for(1_100)
            self.samples["absence scan: executor, ms"].append(max(calls_ms["handle_timer"]))
            for batch_index in range(4):
                reply = self._run_batch()
                cache_miss = "batch" if batch_index else "epoch" if epoch_index else "verifier"
                with self._measure_time(f"verify: new {cache_miss}, ms"):
                    verifier.verify_reply(reply)

    def measure_sizes(self):
        network = self._network
        epoch = network.ledger.membership.epoch
        difference = network.ledger.tables.epochs[epoch.number]
        for name, record in (("checkpoint", epoch.build_record(None)), ("difference", difference)):
            self.samples[f"roster {name}: JSON, kB"].append(len(msgspec.json.encode(record)) / 1000)
        with self._measure_time("restart: ledger, ms"):
            Ledger(network.genesis, network.log.store)
        with self._measure_time("decompression of 10,000 keys, ms"):
            bls.preload_keys(epoch.roster[:10_000])
        network.log.store.close()

    def _run_batch(self):
        self._calls_ms.clear()
        reply = self._network.infer_many([str(index) for index in range(BATCH_SIZE)])[0]
        totals_ms = {name: sum(values) for name, values in self._calls_ms.items()}
        executor_ms = sum(value for name, value in totals_ms.items() if name.startswith("handle"))
        report = self._network.list_effects(BatchReport)[-1]
        self.samples["batch: executor, ms"].append(executor_ms)
        for name in ("jobs with new keys", "jobs with cached keys", "validation by a signer"):
            self.samples[f"batch: {name}, ms"].append(totals_ms[name])
        self.samples["batch: signers per segment"] += report.signer_counts
        self.samples["reply: JSON, bytes"].append(len(msgspec.json.encode(reply)))
        return reply

    def _time_signature_checks(self, effect):
        if isinstance(effect, RunJob):
            for name in ("jobs with new keys", "jobs with cached keys"):
                with self._measure_time(name, self._calls_ms):
                    effect.function(*effect.arguments)
        elif isinstance(effect, AppendEntry) and isinstance(effect.entry, Settle):
            with self._measure_time("validation by a signer", self._calls_ms):
                assert is_valid_entry(self._network.ledger, effect.entry)
        return True

    def _time_calls(self, owner, name):
        def call_method(*arguments, **options):
            with self._measure_time(name, self._calls_ms):
                return method(*arguments, **options)

        method = getattr(owner, name)
        setattr(owner, name, call_method)

    @contextmanager
    def _measure_time(self, name, samples=None):
        start_s = time.thread_time()
        yield
        duration_ms = 1000 * (time.thread_time() - start_s)
        (self.samples if samples is None else samples)[name].append(duration_ms)

    @contextmanager
    def _measure_memory(self, name):
        start_bytes = psutil.Process().memory_info().rss
        yield
        self.samples[name].append((psutil.Process().memory_info().rss - start_bytes) / 2**20)


@click.command(help=__doc__)
@click.argument("node_count", type=click.IntRange(1_000))
def main(node_count):
    tune_garbage_collector()
    with TemporaryDirectory() as directory:
        experiment = Experiment(node_count, Path(directory))
        experiment.fill_pool()
        experiment.run_epochs()
        experiment.measure_sizes()
    for name, values in sorted(experiment.samples.items()):
        click.echo(f"{name:45} median {median(values):10,.1f}  max {max(values):10,.1f}")


if __name__ == "__main__":
    main()
