"""Random faults. Each is a context manager that undoes its fault on exit."""

import asyncio
from collections import Counter
from contextlib import ExitStack, contextmanager

from msgspec.structs import replace

from tests.simulation.sockets import read_message_type
from tests.simulation.storage import LOG_NAME, DiskStore
from venire.node.signals import LEAVE_SIGNAL
from venire.protocol.entries import encode_record
from venire.signer.trimming import compute_trim_position

FAULT_NAMES = (
    "crash_replica",
    "crash_nodes",
    "cut_power",
    "pause_replica",
    "pause_nodes",
    "partition_network",
    "cut_links",
    "reset_connections",
    "disturb_frames",
    "disturb_log",
    "trim_log",
    "jump_clock",
    "remove_node",
    "corrupt_signer",
    "change_policy",
)
# The trimming rule leaves three honest copies of a trimmed round in a network with one gateway.
_MAX_LOST_DISK_COUNT = 2
_TASK_MESSAGE_TYPES = ("Task", "CancelTask", "Acknowledgement", "Claim", "Vote", "Decline")


class FaultInjector:
    def __init__(self, cluster):
        self._cluster = cluster
        self._loop = cluster.loop
        self._random = cluster.loop.create_random("faults")
        self._replicas = cluster.list_machines("gateway", "signer")
        self._corrupt_signers = self._random.sample(cluster.list_machines("signer"), 2)
        self._policy = cluster.keys.genesis.policy
        self._backups = {}
        self._crashed_machines = set()
        self._retired_nodes = set()
        self.counts = Counter()

    async def run(self, fault_names, *, faults_per_second, mean_duration_s):
        """Inject faults until cancelled, which undoes all of them."""

        async def hold_fault(name):
            self.counts[name] += 1
            with getattr(self, name)():
                await asyncio.sleep(self._random.expovariate(1 / mean_duration_s))

        async with asyncio.TaskGroup() as group:
            while True:
                await asyncio.sleep(self._random.expovariate(faults_per_second))
                machine = self._random.choice(self._replicas)
                self._backups[machine] = machine.store.copy()
                group.create_task(hold_fault(self._random.choice(fault_names)))

    def crash_replica(self):
        return self._crash_machines([self._choose_replica()], max_operation_count=60)

    def crash_nodes(self):
        return self._crash_machines(self._choose_nodes(), max_operation_count=2)

    def cut_power(self):
        for machine in self._replicas:
            machine.process.has_lost_power = True
        return self._crash_machines(self._replicas, max_operation_count=0)

    def pause_replica(self):
        return self._pause_machines([self._choose_replica()])

    def pause_nodes(self):
        return self._pause_machines(self._choose_nodes())

    def partition_network(self):
        names, share = [*self._cluster.machines, LOG_NAME], self._random.uniform(0.1, 0.5)
        minority = [name for name in names if self._random.random() < share]
        majority = [name for name in names if name not in minority]
        return self._block_links(minority, majority)

    def cut_links(self):
        """Separate one replica from the log or from one role."""
        role = self._random.choice(("gateway", "signer", "node", LOG_NAME))
        names = [machine.name for machine in self._cluster.list_machines(role)] or [LOG_NAME]
        replica_name = self._choose_replica().name
        return self._block_links([replica_name], [name for name in names if name != replica_name])

    @contextmanager
    def reset_connections(self):
        share = self._random.uniform(0, 0.5)
        for endpoint in list(self._loop.endpoints):
            if endpoint.peer.process is not endpoint.process and self._random.random() < share:
                endpoint.disconnect()
                endpoint.peer.disconnect()
        yield

    def disturb_frames(self):
        """Lose, repeat and reorder tasks and replies, which is more than TCP can do."""
        probability = self._random.choice((0.01, 0.1, 0.4))

        def filter_frame(source, destination, frame):
            if (
                read_message_type(frame) not in _TASK_MESSAGE_TYPES
                or self._random.random() >= probability
            ):
                return [(frame, 0.0)]
            return [(frame, self._random.expovariate(5)) for _ in range(self._random.randrange(3))]

        return self._filter_frames(filter_frame)

    def corrupt_signer(self):
        """Withhold or alter what one of the two corrupt signers sends to other replicas."""
        machine = self._random.choice(self._corrupt_signers)

        def filter_frame(source, destination, frame):
            if source.name != machine.name or read_message_type(frame) == "Poll":
                return [(frame, 0.0)]
            altered = bytearray(frame)
            altered[self._random.randrange(12, len(frame))] ^= 1 << self._random.randrange(7)
            return self._random.choice(([], [(frame, 0.0)], [(bytes(altered), 0.0)]))

        return self._filter_frames(filter_frame)

    @contextmanager
    def disturb_log(self):
        self._cluster.log.fault_probability = self._random.choice((0.02, 0.1, 0.5))
        try:
            yield
        finally:
            self._cluster.log.fault_probability = 0.0

    @contextmanager
    def trim_log(self):
        """Trim as far as the production rule allows, without its delay."""
        positions = {item.name: item.store.read_durable_position() for item in self._replicas}
        position = compute_trim_position(self._cluster.keys.genesis.policy, positions) - 1
        self._cluster.log.trimmed_position = max(self._cluster.log.trimmed_position, position)
        yield

    @contextmanager
    def jump_clock(self):
        """Only a corrupt signer keeps its wrong wall clock across a restart."""
        for machine in self._random.sample(self._replicas, self._random.randint(1, 6)):
            error_s = self._random.choice((-1, 1)) * self._random.choice((1, 60, 86_400))
            machine.process.wall_clock_error_s = error_s
            if machine.role == "gateway" or machine in self._corrupt_signers:
                machine.wall_clock_error_s = error_s
        yield

    @contextmanager
    def remove_node(self):
        machine = self._random.choice(self._list_nodes())
        process = machine.process
        if process.is_alive and (leave := process.signal_handlers.get(LEAVE_SIGNAL)):
            process.call_soon(leave)
        yield

    @contextmanager
    def change_policy(self):
        self._policy = replace(
            self._policy,
            sequence=self._policy.sequence + 1,
            epoch_duration_ms=self._random.randint(200, 2_000),
            gateways=self._policy.gateways[::-1],
        )
        self._cluster.log.append_record(encode_record(self._cluster.keys.sign_policy(self._policy)))
        yield

    async def upgrade_rules(self, *, delay_s):
        await asyncio.sleep(delay_s)
        self._policy = replace(self._policy, sequence=self._policy.sequence + 1, rules_version=4)
        self._cluster.log.append_record(encode_record(self._cluster.keys.sign_policy(self._policy)))

    async def replace_departed_nodes(self):
        """Replace in kind after a departure, so that at most a fifth of nodes is dishonest."""
        while True:
            await asyncio.sleep(1.0)
            departures = self._cluster.read_tables("gateway-0").departures
            for machine in self._list_nodes():
                if departures.get(machine.node_keys.public_key):
                    self._retired_nodes.add(machine)
                    self._cluster.add_node(machine.strategy, replaced=machine.node_keys)

    def _list_nodes(self):
        nodes = self._cluster.list_machines("node")
        return [machine for machine in nodes if machine not in self._retired_nodes]

    def _choose_nodes(self):
        share = self._random.choice((0.05, 0.2, 0.49, 0.9))
        return [machine for machine in self._list_nodes() if self._random.random() < share]

    def _choose_replica(self):
        role = self._random.choice(("gateway", "signer"))
        return self._random.choice(self._cluster.list_machines(role))

    def _crash_machines(self, machines, *, max_operation_count):
        """Crash each process in place of one of its next I/O operations, and restart it on exit."""
        stack = ExitStack()
        for machine in machines:
            if machine.process.is_alive and machine not in self._crashed_machines:
                self._crashed_machines.add(machine)
                operation_count = self._random.randint(0, max_operation_count)
                machine.process.remaining_operation_count = operation_count
                machine.process.has_lost_power |= self._random.random() < 0.3
                stack.callback(self._restart_machine, machine)
        return stack

    def _restart_machine(self, machine):
        machine.process.crash()
        self._crashed_machines.remove(machine)
        if machine.store is not None:
            machine.store = self._choose_store(machine)
        self._cluster.start_machine(machine)

    def _choose_store(self, machine):
        lost_disk_count = self.counts["old_disk"] + self.counts["empty_disk"]
        if lost_disk_count < _MAX_LOST_DISK_COUNT and self._random.random() < 0.4:
            backup = self._backups.pop(machine, None)
            self.counts["empty_disk" if backup is None else "old_disk"] += 1
            return backup or DiskStore()
        unsynced_count = len(machine.store.undo_batches) * machine.process.has_lost_power
        return machine.store.copy(lost_write_count=self._random.randint(0, unsynced_count))

    def _pause_machines(self, machines):
        stack = ExitStack()
        for machine in machines:
            if machine.process.is_alive and not machine.process.is_paused:
                machine.process.is_paused = True
                stack.callback(machine.process.resume)
        return stack

    def _block_links(self, first_names, second_names):
        forward = [(first, second) for first in first_names for second in second_names]
        backward = [link[::-1] for link in forward]
        links = self._random.choice((forward, backward, forward + backward))
        self._loop.block_links(links)
        stack = ExitStack()
        stack.callback(self._loop.unblock_links, links)
        return stack

    def _filter_frames(self, filter_frame):
        self._loop.frame_filters.append(filter_frame)
        stack = ExitStack()
        stack.callback(self._loop.frame_filters.remove, filter_frame)
        return stack
