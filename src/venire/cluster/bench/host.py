"""The part of a run on a machine with cluster processes: it injects faults and measures them."""

from collections.abc import Callable
from functools import partial
from pathlib import Path
from threading import Event
from typing import Final

from venire.cluster.bench.concurrency import run_threads
from venire.cluster.bench.crashes import check_redundancy, crash_operator_processes
from venire.cluster.bench.faults import FaultConfig, FaultMix
from venire.cluster.bench.node_activity import ActivityCollector
from venire.cluster.bench.node_crashes import crash_nodes
from venire.cluster.bench.results import Result, save_result
from venire.cluster.bench.schedule import Schedule
from venire.cluster.bench.usage import CpuMonitor
from venire.cluster.launcher import LocalCluster
from venire.cluster.processes import ProcessStatus

# Collection wakes every node, so it waits for the last requests and their eviction proofs.
_COLLECTION_DELAY_S: Final = 2.0


class HostRun:
    """The constructor visits every node, so it must be called before the schedule starts."""

    def __init__(self, cluster: LocalCluster, faults: FaultConfig, *, scenario: str) -> None:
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
        self._cpu_monitor = CpuMonitor(cluster.list_processes())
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
            partial(self._cpu_monitor.run, schedule),
        ]
        if self._scenario == "crashes":
            parts.append(
                partial(crash_nodes, self._cluster, self._faults, self._cpu_monitor, schedule)
            )
        if self._scenario == "failover":
            parts.append(partial(crash_operator_processes, self._cluster, schedule))
        results = run_threads(parts, stop)
        if not stop.wait(_COLLECTION_DELAY_S):
            results.append(
                self._activity_collector.collect_activity(start_duration_s=start_duration_s)
            )
            for result in results:
                save_result(directory, result)

    def _handle_join(self, node: ProcessStatus) -> None:
        self._activity_collector.add_node(node)
        self._cpu_monitor.add_process(node)
