"""CPU time by role on this machine. It uses Linux's per-process CPU clocks."""

import os
import time
from collections import defaultdict
from collections.abc import Iterable, Sequence
from contextlib import suppress
from threading import Event
from typing import Final

import psutil

from venire.cluster.bench.results import MachineUsage
from venire.cluster.bench.schedule import Schedule
from venire.cluster.processes import ProcessStatus

# The benchmark's own processes, which are not a cost of the network.
BENCH_ROLE: Final = "bench"
# A process that exits is counted up to its last sample.
_SAMPLE_INTERVAL_S: Final = 0.5


def _read_cpu_time_s(pid: int) -> float:
    """Read the clock of `clock_getcpuclockid`, which is exact and far cheaper than /proc."""
    return time.clock_gettime(~pid << 3 | 2)


def list_cores(processes: Iterable[ProcessStatus]) -> list[int]:
    """Return the cores on which this process or any of `processes` may run."""
    cores = os.sched_getaffinity(0)
    for pid in filter(None, (process.pid for process in processes)):
        with suppress(ProcessLookupError):
            cores |= os.sched_getaffinity(pid)
    return sorted(cores)


def read_machine_times_s(cores: Sequence[int]) -> dict[str, float]:
    all_times = psutil.cpu_times(percpu=True)
    rows = [all_times[core] for core in cores]
    return {
        "user": sum(times.user + times.nice for times in rows),
        "system": sum(times.system + times.irq + times.softirq for times in rows),
        "iowait": sum(times.iowait for times in rows),
        "idle": sum(times.idle for times in rows),
        "steal": sum(times.steal for times in rows),
    }


class CpuMonitor:
    def __init__(self, processes: Sequence[ProcessStatus]) -> None:
        self.cores = list_cores(processes)
        self._roles = {os.getpid(): BENCH_ROLE}
        for process in processes:
            self.add_process(process)
        self._cpu_times_s: dict[int, float] = {}
        self._totals_s: dict[str, float] = defaultdict(float)

    def add_process(self, process: ProcessStatus) -> None:
        if process.pid is not None:
            self._roles[process.pid] = process.role

    def run(self, usage: MachineUsage, schedule: Schedule, stop: Event) -> MachineUsage:
        """Append a snapshot to `usage` at each phase boundary, and return it."""
        stop.wait(schedule.measure_delay(-_SAMPLE_INTERVAL_S))
        self._add_children()
        for boundary_s in schedule.list_boundaries():
            while (delay_s := schedule.measure_delay(boundary_s)) > _SAMPLE_INTERVAL_S:
                if stop.wait(_SAMPLE_INTERVAL_S):
                    return usage
                self._sample_processes()
            stop.wait(delay_s)
            self._sample_processes()
            usage.role_cpu_s.append(dict(self._totals_s))
            usage.machine_cpu_s.append(read_machine_times_s(self.cores))
        return usage

    def _add_children(self) -> None:
        children = defaultdict(list)
        for child in psutil.process_iter(["ppid", "name"]):
            children[child.info["ppid"]].append(child)
        parent_pids = list(self._roles)
        while parent_pids:
            role = self._roles[pid := parent_pids.pop()]
            for child in children[pid]:
                # The benchmark's descendants include the cluster, whose processes have their roles.
                if child.pid not in self._roles:
                    is_bench = role == BENCH_ROLE
                    self._roles[child.pid] = role if is_bench else f"{role}/{child.info['name']}"
                    parent_pids += [] if is_bench else [child.pid]

    def _sample_processes(self) -> None:
        for pid, role in self._roles.copy().items():
            previous_s = self._cpu_times_s.pop(pid, 0.0)
            try:
                self._cpu_times_s[pid] = _read_cpu_time_s(pid)
            except OSError:
                del self._roles[pid]
            else:
                self._totals_s[role] += self._cpu_times_s[pid] - previous_s
