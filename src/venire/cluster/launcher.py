"""A network of real processes on this machine, or a fleet of nodes for a remote network.

All state is in the directory, so any number of `LocalCluster` objects can use it concurrently.
"""

import signal
from collections.abc import Sequence
from functools import partial
from typing import Final

from venire.cluster.directory import ClusterDirectory, assign_strategies, run_concurrently
from venire.cluster.fork_client import HoldPort, send_request
from venire.cluster.layout import ClusterError, ProcessSpec
from venire.cluster.processes import ProcessStatus
from venire.cluster.readiness import wait_until_serving
from venire.node.signals import LEAVE_SIGNAL
from venire.node.status import read_status
from venire.protocol.messages import FINAL_STATUSES
from venire.runtime import split_chunks

_SPAWN_CHUNK_SIZE: Final = 250


class LocalCluster(ClusterDirectory):
    """Starts and stops the processes that the directory specifies."""

    def up(self, *, timeout_s: float | None = None) -> None:
        """Start every dead process, and return once all nodes serve. A failure stops them again."""
        statuses = [status for status in self.list_processes() if not _has_departed(status)]
        dead_names = [status.name for status in statuses if status.pid is None]
        try:
            self.start(*dead_names)
            self.wait_until_serving([status.name for status in statuses], timeout_s=timeout_s)
            if self.settings.network:
                # The calling thread may be running an event loop.
                run_concurrently(partial(self.tenants.add_first_tenant, "local"), [self.api_key])
        except BaseException:
            if len(dead_names) == len(statuses):
                self.down()
            raise

    def wait_until_serving(self, names: Sequence[str], *, timeout_s: float | None = None) -> None:
        """Return once every gateway is ready and the nodes among `names` are in the roster."""
        timeout_s = timeout_s or 120 + len(names) / 10
        wait_until_serving(self.layout, self.processes, names, timeout_s)

    def start(self, *names: str) -> None:
        """Start those of `names` that are dead, from whatever their data directories hold."""
        network = self.settings.network
        specs = [self.processes.get_spec(name) for name in dict.fromkeys(names)]
        if removed_names := list(filter(self.processes.is_removed, names)):
            raise ClusterError(f"removed from the cluster: {', '.join(removed_names)}")
        with self.layout.hold_lock("lifecycle", is_shared=True):
            if network and (cause := send_request(self.layout, HoldPort(network.first_port))):
                raise ClusterError(f"another cluster has taken this cluster's ports: {cause}")
            self._spawn_dead_processes(specs)

    def stop(self, *names: str, signal_number: int = signal.SIGTERM) -> None:
        """Return once `names` have exited. They stay members, and `start` resumes them."""
        specs = [self.processes.get_spec(name) for name in names]
        self.processes.stop_processes([spec.name for spec in specs], signal_number)

    def add_nodes(
        self, node_count: int, *, dishonest_share: float = 0.0, strategy: str = "mixed"
    ) -> list[ProcessStatus]:
        """Spawn new nodes, which join by themselves."""
        self._check_exists()
        strategies = assign_strategies(node_count, dishonest_share, strategy)
        with self.layout.hold_lock("lifecycle", is_shared=True):
            specs = self._register_nodes(strategies)
            self._spawn_dead_processes(specs)
        return [self.processes.get_status(spec.name) for spec in specs]

    def remove(self, *names: str) -> None:
        """Signal nodes to leave the network for good. Other roles are only stopped.

        A dead node is started in order to leave, because only it can sign its departure.
        """
        self._check_exists()
        statuses = [self.processes.get_status(name) for name in names]
        with self.layout.hold_lock("lifecycle", is_shared=True):
            for status in statuses:
                if status.role != "node":
                    self.processes.send_signal(status.name, signal.SIGTERM)
                    continue
                self.processes.mark_removed(status.name)
                if not _has_departed(status):
                    self._spawn_dead_processes([self.processes.get_spec(status.name)])
                    self.processes.send_signal(status.name, LEAVE_SIGNAL)

    def down(self) -> None:
        """Stop every process. The directory is kept, and `up` resumes from it."""
        self._check_exists()
        with self.layout.hold_lock("lifecycle"):
            self.processes.stop_all_processes()

    def _spawn_dead_processes(self, specs: Sequence[ProcessSpec]) -> None:
        dead_specs = [spec for spec in specs if self.processes.get_pid(spec.name) is None]
        # The other roles go first, so that they start while the engine compiles.
        if other_specs := [spec for spec in dead_specs if spec.role != "node"]:
            self.processes.spawn_processes(other_specs)
        node_specs = [spec for spec in dead_specs if spec.role == "node"]
        chunks = split_chunks(node_specs, _SPAWN_CHUNK_SIZE)
        run_concurrently(self.processes.spawn_processes, chunks)


def _has_departed(status: ProcessStatus) -> bool:
    report = read_status(status.data_directory)
    return report is not None and report.status in FINAL_STATUSES
