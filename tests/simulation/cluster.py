"""Production gateways, signers and nodes as processes of one simulated event loop."""

import logging
import warnings
from contextlib import ExitStack
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import msgspec

from tests.simulation.environment import simulate_environment
from tests.simulation.keys import KeyDisk
from tests.simulation.loop import CURRENT_PROCESS, Process
from tests.simulation.sockets import NetworkLoop
from tests.simulation.storage import DiskStore, LogService
from tests.support.connections import ScriptedConnection
from tests.support.keys import NetworkKeys, NodeKeys
from venire.cluster.dishonest import create_dishonest_node
from venire.cluster.slow_machine import SlowMachine
from venire.gateway.config import GatewayConfig
from venire.gateway_launcher import run_gateway
from venire.ledger.schema import Tables
from venire.log.config import LogClientConfig
from venire.node.config import Identity, NodeConfig
from venire.node.node import MembershipEndedError, Node
from venire.protocol.limits import RULES_VERSION
from venire.replica.config import STORE_DIRECTORY_NAME
from venire.signer.config import SignerConfig, SignerKeys
from venire.signer.main import run_signer
from venire.transport.dialing import parse_address
from venire.transport.tls import TlsFiles


@dataclass(eq=False)
class Machine:
    """What outlives a process."""

    name: str
    role: str
    run_program: Any
    store: DiskStore | None = None
    key_disk: KeyDisk = field(default_factory=KeyDisk)
    backfill_store: DiskStore = field(default_factory=DiskStore)
    is_backfill_committed: bool = False
    process: Process | None = None
    wall_clock_error_s: float = 0.0
    node_keys: NodeKeys | None = None
    strategy: str | None = None


def _run_node(config, strategy, switch_path, node_machine):
    if strategy is None:
        node = Node(config, node_machine)
    else:
        node = create_dishonest_node(
            config, strategy, switch_path=switch_path, machine=node_machine
        )
    CURRENT_PROCESS.get().start_service(node.run())


class SimulatedCluster:
    """A context manager. Nothing runs except inside `loop.run_for` and `loop.run_until`."""

    def __init__(self, seed=0, *, is_real=False, mean_latency_s=0.002, replica_fields=(), **policy):
        self.loop = NetworkLoop(seed, mean_latency_s=mean_latency_s)
        self.log = LogService(self.loop)
        self.machines = {}
        # By process: its `Gateway`, its `Archive`, and a `RequestClient` in place of HTTP.
        self.gateways = {}
        self.archives = {}
        self.frontends = {}
        self.cpu_time_s = 0.0
        self._is_real = is_real
        self._replica_fields = dict(replica_fields)
        self._policy_fields = {
            "rules_version": RULES_VERSION,
            "planned_size": 10,
            "epoch_duration_ms": 400,
            **policy,
        }
        self._processes = []

    def __enter__(self):
        with ExitStack() as stack:
            stack.enter_context(warnings.catch_warnings())
            # A process that crashes during its start leaves coroutines that never ran.
            warnings.filterwarnings("ignore", "coroutine .* was never awaited")
            logging.disable(logging.CRITICAL)
            stack.callback(logging.disable, logging.NOTSET)
            self.directory = Path(stack.enter_context(TemporaryDirectory()))
            self.switch_path = self.directory / "dishonest.switch"
            self.engine = stack.enter_context(simulate_environment(self, is_real=self._is_real))
            manifest = self.engine.model.manifest
            self.keys = NetworkKeys(manifest, seed=self.loop.seed, **self._policy_fields)
            self._add_replicas()
            self._stack = stack.pop_all()
        return self

    def __exit__(self, *exception):
        with self._stack:
            for process in self._processes:
                process.crash()
            self.loop.run_for(0)

    def list_machines(self, *roles):
        return [machine for machine in self.machines.values() if machine.role in roles]

    def create_process(self, name, role):
        self._processes.append(Process(self.loop, name, role))
        return self._processes[-1]

    def start_machine(self, machine):
        def check_exit():
            error = process.exit_error
            if error is not None and not isinstance(error, MembershipEndedError):
                self.loop.record_error(process, error)

        process = machine.process = self.create_process(machine.name, machine.role)
        process.wall_clock_error_s = machine.wall_clock_error_s
        process.exit_listeners.append(check_exit)
        process.call_soon(machine.run_program)

    def add_node(
        self, strategy=None, *, replaced=None, node_keys=None, segment_ms=0, **config_fields
    ):
        """Without `segment_ms`, its tasks take no time, so it acknowledges none."""
        node_keys = node_keys or self.keys.create_node(replaced=replaced)
        name = f"node-{len(self.list_machines('node'))}"
        identity = Identity(
            version=1,
            network_id=self.keys.network_id,
            ca_pem="",
            secret_key=node_keys.secret_key.to_bytes(32),
            join=node_keys.join,
            gateways={spec.name: spec.node_address for spec in self.keys.genesis.policy.gateways},
        )
        config = NodeConfig(
            identity_path=self._write_file(f"{name}.json", msgspec.json.encode(identity)),
            data_directory=self.directory / name,
            niceness=0,
            **config_fields,
        )
        node_machine = SlowMachine(segment_ms=segment_ms, slowdown=1) if segment_ms else None
        program = partial(_run_node, config, strategy, self.switch_path, node_machine)
        return self._add_machine(name, "node", program, node_keys=node_keys, strategy=strategy)

    def open_store(self, process, directory):
        def detach_store():
            # The unwinding process keeps the old object, so its writes no longer reach the disk.
            setattr(machine, name, getattr(machine, name).copy())

        if not process.is_alive:
            return DiskStore()
        machine = self.machines[process.name]
        name = "store" if directory.name == STORE_DIRECTORY_NAME else "backfill_store"
        getattr(machine, name).begin_operation = process.begin_operation
        process.exit_listeners.append(detach_store)
        return getattr(machine, name)

    def commit_backfill(self, process):
        if process.begin_operation():
            self.machines[process.name].is_backfill_committed = True

    def adopt_backfill(self, process):
        machine = self.machines[process.name]
        if machine.is_backfill_committed and process.begin_operation():
            machine.store, machine.backfill_store = machine.backfill_store, DiskStore()
            machine.is_backfill_committed = False

    def restart_process(self, process):
        if process.is_alive:
            process.crash()
            self.start_machine(self.machines[process.name])

    def read_tables(self, name):
        return Tables(self.machines[name].store)

    def read_signed_round(self, name):
        return self.read_tables(name).signed_round.get(0) or 0

    def read_header(self, name="gateway-0"):
        return self.read_tables(name).rounds[self.read_signed_round(name)].header

    def connect(self, process, address, message_type):
        """Return a `ScriptedConnection` from `process`, once the server's greeting has arrived."""
        create_protocol = partial(ScriptedConnection, message_type)
        task = process.start_task(
            self.loop.create_connection(create_protocol, *parse_address(address))
        )
        self.loop.run_for(0.1)
        return task.result()[1]

    def _write_file(self, name, data):
        (self.directory / name).write_bytes(data)
        return self.directory / name

    def _add_machine(self, name, role, run_program, **fields):
        machine = self.machines[name] = Machine(name, role, run_program, **fields)
        self.start_machine(machine)
        return machine

    def _add_replicas(self):
        keys, unused_path = self.keys, self._write_file("unused", b"")
        common = {
            "genesis_path": self._write_file("genesis.json", msgspec.json.encode(keys.genesis)),
            "tls": TlsFiles(unused_path, unused_path, unused_path),
            "log": LogClientConfig(("log.invalid:1",)),
            **self._replica_fields,
        }
        for index, spec in enumerate(keys.genesis.policy.signers):
            signer_keys = SignerKeys(
                version=1,
                clock_secret=keys.clock_secrets[index],
                shares=(keys.shares[index].to_bytes(32),),
            )
            config = SignerConfig(
                name=spec.name,
                peer_listen_address=spec.peer_address,
                keys_path=self._write_file(spec.name, msgspec.json.encode(signer_keys)),
                data_directory=self.directory / f"{spec.name}-data",
                **common,
            )
            self._add_machine(spec.name, "signer", partial(run_signer, config), store=DiskStore())
        for spec in keys.genesis.policy.gateways:
            config = GatewayConfig(
                name=spec.name,
                peer_listen_address=spec.peer_address,
                node_listen_address=spec.node_address,
                api_listen_address="127.0.0.1:0",
                frontend_count=1,
                has_ledger=spec.has_ledger,
                secret_path=self._write_file("secret", keys.gateway_secret),
                data_directory=self.directory / f"{spec.name}-data",
                **common,
            )
            self._add_machine(spec.name, "gateway", partial(run_gateway, config), store=DiskStore())
