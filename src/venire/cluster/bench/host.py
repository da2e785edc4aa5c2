"""The part of a run on a machine with cluster processes: it injects faults and measures them."""

from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from socket import gethostname
from statistics import fmean
from threading import Event
from typing import Final

from venire.cluster.bench.concurrency import PROCESS_CONTEXT, run_threads
from venire.cluster.bench.crashes import check_redundancy, crash_operator_processes
from venire.cluster.bench.faults import FaultConfig, FaultMix
from venire.cluster.bench.node_activity import ActivityCollector
from venire.cluster.bench.node_crashes import crash_nodes
from venire.cluster.bench.results import MachineCosts, MachineUsage, Result, UnitCosts, save_result
from venire.cluster.bench.schedule import Schedule
from venire.cluster.bench.usage import CpuMonitor
from venire.cluster.launcher import LocalCluster
from venire.cluster.processes import ProcessStatus
from venire.cluster.slow_machine import compute_emulated_speed
from venire.model.weights import DEFAULT_MODEL_PATH, get_model_path, load_model
from venire.protocol.policy import decode_genesis

# Collection wakes every node, so it waits for the last requests and their eviction proofs.
_COLLECTION_DELAY_S: Final = 2.0


class HostRun:
    """The constructor visits every node, so it must be called before the schedule starts."""

    def __init__(
        self,
        cluster: LocalCluster,
        faults: FaultConfig,
        *,
        scenario: str,
        name: str | None = None,
        has_load: bool = False,
    ) -> None:
        if scenario == "failover":
            check_redundancy(cluster)
        if scenario == "step":
            cluster.switch_path.touch()
        else:
            cluster.switch_path.unlink(missing_ok=True)
        self._scenario = scenario
        self._faults = faults
        self._cluster = cluster
        self._activity_collector = ActivityCollector(cluster)
        processes = [process for process in cluster.list_processes() if process.pid]
        self._cpu_monitor = CpuMonitor(processes)
        self.cores = self._cpu_monitor.cores
        nodes = [process for process in processes if process.role == "node"]
        self._usage = MachineUsage(
            role_cpu_s=[],
            machine_cpu_s=[],
            name=name or gethostname(),
            roles=tuple(sorted({process.role for process in processes} - {"node"}))
            + ("load",) * has_load,
            node_count=len(nodes),
            core_count=len(self.cores),
            emulated_segments_per_s=(1 - faults.paused_share)
            * _compute_emulated_rate(nodes, cluster.settings.segment_ms),
        )
        self._fault_mix = FaultMix(cluster, faults, handle_join=self._handle_join)

    def run(
        self,
        schedule: Schedule,
        directory: Path,
        stop: Event,
        *,
        start_duration_s: float | None = None,
    ) -> None:
        parts: list[Callable[[Event], Result]] = [
            partial(self._fault_mix.run, schedule),
            partial(self._cpu_monitor.run, self._usage, schedule),
        ]
        if self._scenario == "crashes":
            parts.append(
                partial(crash_nodes, self._cluster, self._faults, self._cpu_monitor, schedule)
            )
        if self._scenario == "failover":
            parts.append(partial(crash_operator_processes, self._cluster, schedule))
        results = run_threads(parts, stop)
        if not stop.wait(_COLLECTION_DELAY_S):
            activity = self._activity_collector.collect_activity(start_duration_s=start_duration_s)
            for node in activity.nodes:
                node.pauses_s = self._fault_mix.pauses_s[node.name]
            self._usage.mean_vote_count = fmean(activity.list_honest_vote_counts() or [0])
            for result in (*results, activity):
                save_result(directory, result)

    def measure_costs(self, texts_path: Path | None) -> MachineCosts | None:
        """Keep all cores busy for seconds, unless this machine lacks the genesis policy's model."""
        policy = decode_genesis(self._cluster.genesis_path.read_bytes()).policy
        model_id = policy.models[0].compute_model_id()
        path = get_model_path(self._cluster.layout.model_directory, model_id)
        if not path.exists():
            if model_id != load_model().model_id:
                return None
            path = DEFAULT_MODEL_PATH
        span = policy.get_span(model_id)
        with ProcessPoolExecutor(1, PROCESS_CONTEXT) as executor:
            units = executor.submit(_measure_units, path, texts_path, span, self.cores).result()
        return MachineCosts(name=self._usage.name, model_id=model_id, span=span, units=units)

    def _handle_join(self, node: ProcessStatus) -> None:
        self._activity_collector.add_node(node)
        self._cpu_monitor.add_process(node)


def _compute_emulated_rate(nodes: list[ProcessStatus], segment_ms: float) -> float:
    """Return the segments per second of the honest nodes, or 0 unless they are emulated."""
    indices = [int(node.name.removeprefix("node-")) for node in nodes if not node.strategy]
    return segment_ms and 1000 / segment_ms * sum(map(compute_emulated_speed, indices))


def _measure_units(path: Path, texts_path: Path | None, span: int, cores: list[int]) -> UnitCosts:
    from venire.cluster.bench.unit_costs import measure_unit_costs

    return measure_unit_costs(path, texts_path, span, cores)
