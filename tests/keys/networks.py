"""A simulated network of rules version 4, with the steps that several tests share."""

from contextlib import contextmanager

from tests.simulation.checks import CHECKERS, ShareMonitor
from tests.simulation.clients import Clients
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.keys import KeyDisk
from tests.simulation.storage import DiskStore
from venire.ledger import checkpoints
from venire.ledger.keys import read_key_batches
from venire.ledger.schema import HistoryStart
from venire.protocol.entries import Sync, encode_record
from venire.replica import catch_up, pruning
from venire.replica.keys import key_set

MIN_SKIPPED_ROUND_COUNT = 70


def shorten_intervals(monkeypatch):
    """Commits, evictions, saves, checkpoints and drops then all occur within a few seconds."""
    monkeypatch.setattr(checkpoints, "CHECKPOINT_INTERVAL_ROUND_COUNT", 80)
    monkeypatch.setattr(key_set, "_STEP_KEY_COUNT", 2)
    monkeypatch.setattr(key_set, "_COMMIT_INTERVAL_S", 0.05)
    monkeypatch.setattr(key_set, "_SAVE_INTERVAL_S", 0.5)
    monkeypatch.setattr(catch_up, "_MIN_STAGED_SIZE_BYTES", 20_000)
    monkeypatch.setattr(pruning, "_CHECK_INTERVAL_S", 0.5)
    monkeypatch.setattr(checkpoints, "_RETAINED_BYTES_PER_ROUND", 200)


class Network:
    def __init__(self, cluster):
        self.cluster, self.loop, self.machines = cluster, cluster.loop, cluster.machines
        self.clients, self._monitor = Clients(cluster), ShareMonitor(cluster)

    def call_gateway(self, name, request_id, text=None, **options):
        operation = self.clients.start_operation(self.machines[name], request_id, text, **options)
        self.clients.wait_for_results([operation])
        return operation

    def certify_requests(self, request_ids, gateway_name="gateway-1"):
        """Like a client, it retries a 503, which a gateway sends while its nodes reconnect."""
        machine, deadline_s = self.machines[gateway_name], self.loop.now_s + 10
        while request_ids:
            assert self.loop.now_s < deadline_s, self.loop.errors
            calls = [self.clients.start_operation(machine, item, "text") for item in request_ids]
            self.clients.wait_for_results(calls)
            assert {call.get_status() for call in calls} <= {"certified", "UnavailableError"}
            if request_ids := [call.request_id for call in calls if call.error]:
                self.loop.run_for(0.2)

    def append_rounds(self, round_count):
        last_round = self.cluster.read_signed_round("gateway-1") + round_count
        while (missing_count := last_round - self.cluster.read_signed_round("gateway-1")) > 0:
            for _ in range(min(missing_count, 40)):
                self.cluster.log.append_record(encode_record(Sync(bytes(32))))
            self.loop.run_for(0.1)

    def restart_machine(self, name, *, loses_power=False):
        machine = self.machines[name]
        machine.process.crash()
        lost_write_count = len(machine.store.undo_batches) * loses_power
        machine.store = machine.store.copy(lost_write_count=lost_write_count)
        self.cluster.start_machine(machine)

    def replace_disk(self, name):
        machine = self.machines[name]
        machine.process.crash()
        machine.store, machine.backfill_store = DiskStore(), DiskStore()
        machine.key_disk, machine.is_backfill_committed = KeyDisk(), False
        self.cluster.log.trimmed_position = self.cluster.read_header("gateway-1").log_position - 1
        self.cluster.start_machine(machine)

    def read_history_start(self, name):
        return self.cluster.read_tables(name).history_start.get(0) or HistoryStart()

    def wait_until(self, is_satisfied, timeout_s=10):
        assert self.loop.run_until(is_satisfied, timeout_s=timeout_s), self.loop.errors

    def assert_guarantees(self):
        """Check the clients' history, the stores, and every row of every key set."""
        assert self.clients.wait_for_service(timeout_s=30), self.loop.errors
        self.clients.read_outcomes(timeout_s=20)
        machines = self.cluster.list_machines("gateway", "signer")
        last_round = self.cluster.read_signed_round("gateway-1")
        self.wait_until(
            lambda: all(
                self.cluster.read_signed_round(item.name) >= last_round for item in machines
            ),
            timeout_s=20,
        )
        self.loop.run_for(1)
        assert self.loop.errors == [] and not self._monitor.violations
        for name in ("P1", "P2", "P3", "linearizability", "agreement"):
            assert list(CHECKERS[name](self.cluster, self.clients.history)) == []
        expected, tables = {}, self.cluster.read_tables("gateway-1")
        positions = range(self.cluster.read_header("gateway-1").log_position + 1)
        for position, prefixes in read_key_batches(tables, positions):
            for prefix in prefixes:
                expected.setdefault(prefix, position.to_bytes(6))
        for machine in machines:
            rows = {key: value for key, value in machine.key_disk.rows.items() if len(key) == 16}
            assert rows == expected, machine.name


@contextmanager
def start_network(*, rules_version=4, min_skipped_round_count=MIN_SKIPPED_ROUND_COUNT, **options):
    fields = {"min_skipped_round_count": min_skipped_round_count}
    with SimulatedCluster(
        rules_version=rules_version, replica_fields=fields, planned_size=5, **options
    ) as cluster:
        network = Network(cluster)
        for _ in range(5):
            cluster.add_node()
        assert network.clients.wait_for_service(timeout_s=30), cluster.loop.errors
        yield network
