"""Simulates faults while checkpoints, erasures and a misbehaving gateway's entries occur.

python -m experiments.checker.sweep FIRST_SEED COUNT
"""

import sys
from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from tests.keys.networks import shorten_intervals, start_network
from tests.simulation.checks import CHECKERS
from tests.simulation.clients import TENANT
from tests.simulation.faults import FaultInjector
from tests.simulation.keys import KeyDisk
from tests.simulation.storage import DiskStore
from venire.feed.errors import PrunedError
from venire.ledger import checkpoints
from venire.ledger.schema import TENANTS_RECORD_KEY
from venire.protocol import entries
from venire.protocol.authorization import sign_tenants
from venire.protocol.payloads import ItemizedPayload, hash_items
from venire.protocol.requests import compute_request_key
from venire.protocol.verifier import Verifier
from venire.tenancy.keyring import Keyring
from venire.tenancy.tenants import encrypt_tenants

DURATION_S = 20
STEP_S = 0.05
FAULT_NAMES = (
    *("crash_replica", "crash_replica", "pause_replica", "cut_links", "cut_power"),
    *("partition_network", "reset_connections", "disturb_log", "corrupt_signer"),
)


class Scenario:
    def __init__(self, network, seed):
        self.network, self.cluster, self.random = network, network.cluster, Random(seed)
        self.keyring = Keyring(self.cluster.keys.gateway_secret, self.random.randbytes)
        self.archives = [f"gateway-{index}" for index in range(3)]
        self.own_keys = [self.random.randbytes(32)]
        self.old_stores = {}

    def read_latest_tables(self):
        return self.cluster.read_tables(max(self.archives, key=self.cluster.read_signed_round))

    def choose_position(self):
        end_position = len(self.cluster.log.records)
        return max(end_position + 2 - int(end_position ** self.random.random()), 0)

    def append_entry(self, entry, payload=b""):
        self.cluster.log.append_record(entries.encode_record(entry, payload))

    def build_payload(self):
        payload = ItemizedPayload(b"x", [b"item"] * self.random.randint(1, 5)).encode()
        hashes = {"payload_hash": entries.hash_payload(payload), "items_hash": hash_items(payload)}
        return payload, hashes

    def append_bind(self):
        """Its keys repeat or share a prefix, and its payload and billing are unreadable."""
        random, (payload, hashes) = self.random, self.build_payload()
        old_key = random.choice(self.own_keys)
        candidates = [old_key, old_key[:16] + random.randbytes(16), random.randbytes(32)]
        keys = tuple(random.choices(candidates, k=4))
        self.own_keys += keys
        time_ms = self.cluster.read_header(random.choice(self.archives)).time_ms
        entry = entries.Bind(
            gateway="gateway-2",
            model_id=random.choice((self.cluster.keys.model_id, bytes(32))),
            request_keys=keys,
            input_commitments=(random.choice((bytes(32), old_key)),) * 4,
            deadlines_ms=tuple(time_ms + random.choice((0, 300, 9000, 10**7)) for _ in keys),
            admitted_positions=tuple(self.choose_position() for _ in keys),
            tenant_tags=bytes(32),
            billing=random.randbytes(random.randrange(60)),
            **hashes,
        )
        self.append_entry(entry, payload)

    def append_erase(self):
        targets = tuple(
            entries.ErasureTarget(self.choose_position(), self.random.randbytes(1))
            for _ in range(6)
        )
        self.append_entry(entries.Erase(gateway="gateway-2", nonce=bytes(32), targets=targets))

    def append_reseal(self):
        payload, hashes = self.build_payload()
        entry = entries.Reseal(gateway="gateway-2", position=self.choose_position(), **hashes)
        self.append_entry(entry, payload)

    def append_void(self):
        request_id = self.network.clients.history[-1].request_id
        keys = (compute_request_key(TENANT.tenant_id, request_id), self.own_keys[-1])
        self.append_entry(entries.Void(gateway="gateway-2", nonce=bytes(32), request_keys=keys))

    def change_tenants(self):
        tables, keys = self.read_latest_tables(), self.cluster.keys
        row = tables.records.rows.get(TENANTS_RECORD_KEY)
        tenant = replace(TENANT, retention_ms=self.random.choice((None, None, 12_000)))
        entry = sign_tenants(
            encrypt_tenants([tenant], self.keyring),
            row and msgspec.msgpack.decode(row.value, type=entries.ChangeTenants),
            network_id=keys.network_id,
            operator_secret=keys.operator_secret,
        )
        self.append_entry(entry)

    def change_policy(self, **fields):
        change = self.read_latest_tables().get_policy_change()
        policy = change.policy if change else self.cluster.keys.genesis.policy
        policy = replace(policy, sequence=policy.sequence + 1, **fields)
        self.append_entry(self.cluster.keys.sign_policy(policy))

    def prune_rounds(self):
        tables = self.read_latest_tables()
        last_round = tables.signed_round[0]
        if row := tables.rounds.get(self.random.randint(1, last_round)):
            position = row.header.log_position * (
                tables.rounds[last_round].header.rules_version > 3
            )
            self.change_policy(pruned_round=row.header.round, pruned_position=position)

    def lose_disk(self):
        """Give one replica an old or empty store or key set, if the others are complete."""
        replicas = [*map(self.cluster.machines.get, self.archives)]
        replicas += self.cluster.list_machines("signer")
        machine = self.random.choice(replicas)
        last_round = self.read_latest_tables().signed_round[0]
        others = [item for item in replicas if item.role == machine.role and item is not machine]
        if not machine.process.is_alive or not all(
            self.cluster.read_signed_round(item.name) > last_round - 30
            and (item.role == "signer" or self.network.read_history_start(item.name).is_replicated)
            for item in others
        ):
            return
        old_store = self.old_stores.pop(machine.name, None)
        machine.process.crash()
        self.old_stores[machine.name] = machine.store.copy()
        if (draw := self.random.random()) < 0.7:
            machine.store = old_store or DiskStore()
            machine.backfill_store, machine.is_backfill_committed = DiskStore(), False
        if draw > 0.3:
            machine.key_disk = KeyDisk()
        self.cluster.start_machine(machine)

    def apply_load(self):
        cluster, random, injector = self.cluster, self.random, FaultInjector(self.cluster)
        injector.counts["empty_disk"] = sys.maxsize  # Only `lose_disk` replaces a disk.
        driver = cluster.create_process("driver", "driver")
        driver.start_task(self.network.clients.generate_load(requests_per_second=5))
        names, duration_s = random.sample(FAULT_NAMES, 4), random.choice((0.3, 1.5))
        driver.start_service(injector.run(names, faults_per_second=0.6, mean_duration_s=duration_s))
        # By operation: its probability in each step.
        operations = {
            self.append_bind: random.choice((0, 0.1)),
            self.append_erase: 0.1,
            self.append_reseal: 0.03,
            self.append_void: 0.05,
            self.change_tenants: 0.01,
            self.prune_rounds: random.choice((0, 0.02, 0.04)),
            self.lose_disk: 0.02,
        }
        for step_index in range(int(DURATION_S / STEP_S)):
            if step_index in (60, 120):
                self.change_policy(rules_version=4)
            for _ in range(random.randrange(4)):
                self.append_entry(entries.Sync(bytes(32)))
            for operation, probability in operations.items():
                if random.random() < probability and all(
                    map(cluster.read_signed_round, self.archives)
                ):
                    operation()
            cluster.loop.run_for(STEP_S)
        assert driver.exit_error is None, driver.exit_error
        driver.crash()

    def find_violations(self):
        cluster, clients, network = self.cluster, self.network.clients, self.network
        if not clients.wait_for_service(timeout_s=45):
            yield f"no service: {clients.history[-1]}"
        if not cluster.loop.run_until(
            lambda: all(network.read_history_start(name).is_replicated for name in self.archives),
            timeout_s=30,
        ):
            yield "a backfill did not end"
        cluster.loop.run_for(3)
        clients.read_outcomes(timeout_s=4)
        yield from cluster.loop.errors
        verifier = Verifier(cluster.keys.genesis, self.read_latest_tables().epochs.get)
        for reply in {item.reply for item in clients.history if item.has_outcome()}:
            verifier.verify_reply(reply, tenant_id=TENANT.tenant_id)
        for name in ("P2", "linearizability"):
            yield from CHECKERS[name](cluster, clients.history)
        acknowledged_ids = {item.request_id for item in clients.history if item.reply}
        last_reads = {(item.request_id, item.gateway_name): item for item in clients.history}
        erasure_times_s = {}
        for item in clients.history:
            if item.error is PrunedError:
                erasure_times_s.setdefault(item.request_id, item.end_s)
        for item in last_reads.values():
            if item.request_id not in acknowledged_ids or item.error is PrunedError:
                continue
            if not (item.has_outcome() or item.get_status() in ("pending", "unknown")):
                yield f"the last read of an acknowledged request was {item}"
            # Without a barrier, an erasure reaches every gateway within one lease.
            if item.reply and erasure_times_s.get(item.request_id, item.start_s) + 6 < item.start_s:
                yield f"an erased request was served: {item}"
        yield from self.compare_payloads()

    def compare_payloads(self):
        """Archives that are at one round must hold the same items, whatever their histories."""
        cluster = self.cluster
        cluster.loop.run_until(
            lambda: len(set(map(cluster.read_signed_round, self.archives))) == 1, timeout_s=5
        )
        first, *others = (dict(cluster.read_tables(name).payloads.scan()) for name in self.archives)
        for name, payloads in zip(self.archives[1:], others, strict=True):
            if keys := sorted({key for key, _ in payloads.items() ^ first.items()}):
                yield f"{name} differs from gateway-0 at {list(map(int.from_bytes, keys))}"
        for name in self.archives:
            if keys := cluster.read_tables(name).payload_gaps.list_keys():
                yield f"{name} lacks the payloads at {list(map(int.from_bytes, keys))}"


def run_seed(seed):
    """An odd seed upgrades from rules version 3. Return the violations."""
    with pytest.MonkeyPatch.context() as monkeypatch:
        shorten_intervals(monkeypatch)
        interval = (80, 160, 160)[seed % 3]
        monkeypatch.setattr(checkpoints, "CHECKPOINT_INTERVAL_ROUND_COUNT", interval)
        options = {"seed": seed, "light_gateway_count": seed // 2 % 2}
        with start_network(rules_version=4 - seed % 2, **options) as network:
            scenario = Scenario(network, seed)
            scenario.apply_load()
            return list(scenario.find_violations())


def main(first_seed, seed_count):
    failure_count = 0
    for seed in range(first_seed, first_seed + seed_count):
        violations = run_seed(seed)
        failure_count += bool(violations)
        print(seed, len(violations), *(str(item)[-1500:] for item in violations[:2]), flush=True)
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main(*map(int, sys.argv[1:])))
