"""Repeatedly kills a large share of the honest nodes at once, and starts them again."""

import random
import signal
from threading import Event
from typing import Final

from venire.cluster.bench.faults import FaultConfig
from venire.cluster.bench.results import FaultCounts
from venire.cluster.bench.schedule import Schedule
from venire.cluster.bench.usage import CpuMonitor
from venire.cluster.launcher import LocalCluster

# Of all nodes, counting the dishonest and the paused ones.
_ABSENT_SHARE: Final = 0.49
_FIRST_CRASH_S: Final = 15.0
_OUTAGE_S: Final = 15.0
_PERIOD_S: Final = 30.0


def crash_nodes(
    cluster: LocalCluster, faults: FaultConfig, monitor: CpuMonitor, schedule: Schedule, stop: Event
) -> FaultCounts:
    offset_s, counts = schedule.compute_timed_offset(0) + _FIRST_CRASH_S, {}
    while offset_s < schedule.duration_s and not stop.wait(schedule.measure_delay(offset_s)):
        nodes = [node for node in cluster.list_processes("node") if node.pid]
        honest_names = [node.name for node in nodes if node.strategy is None]
        survivor_count = round(len(nodes) * (1 - _ABSENT_SHARE) / (1 - faults.paused_share))
        names = random.sample(honest_names, max(len(honest_names) - survivor_count, 0))
        counts[f"kills_at_{schedule.measure_offset():.0f}_s"] = len(names)
        cluster.stop(*names, signal_number=signal.SIGKILL)
        stop.wait(schedule.measure_delay(min(offset_s + _OUTAGE_S, schedule.duration_s)))
        names = [name for name in names if not cluster.processes.is_removed(name)]
        cluster.start(*names)
        for name in names:
            monitor.add_process(cluster.processes.get_status(name))
        offset_s += _PERIOD_S
    return FaultCounts(counts=counts)
