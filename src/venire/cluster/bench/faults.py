"""The fault mix, applied to the nodes of one cluster directory with real signals and processes."""

import math
import signal
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from random import Random
from threading import Event
from typing import Final

from venire.cluster.bench.concurrency import run_threads
from venire.cluster.bench.results import FaultCounts
from venire.cluster.bench.schedule import Schedule
from venire.cluster.launcher import LocalCluster
from venire.cluster.processes import ProcessStatus
from venire.node.status import read_status

_PAUSE_RANGE_S: Final = (1.0, 10.0)
# Log-uniform.
_VARIED_PAUSE_RANGE_S: Final = (0.1, 60.0)
_PAUSE_INTERVAL_S: Final = 0.02
_CHURN_INTERVAL_S: Final = 0.25
_EVICTION_SCAN_INTERVAL_S: Final = 2.0
_STANDARD_CHURN_SHARE_PER_MINUTE: Final = 0.05
_REPLACEMENT_SHARE_PER_MINUTE: Final = 0.025
# Dishonest nodes turn at this fraction of the first timed phase.
_SWITCH_FRACTION: Final = 0.1


@dataclass(frozen=True, kw_only=True)
class FaultConfig:
    """The defaults are the standard fault mix."""

    paused_share: float = 0.05
    # Joins plus leaves. None means 5% of the nodes.
    churn_per_minute: float | None = None
    # The varied mix has a wider range of pauses, and is run on a cluster with slow nodes.
    is_varied: bool = False

    def draw_pause_s(self, random: Random) -> float:
        if self.is_varied:
            return math.exp(random.uniform(*map(math.log, _VARIED_PAUSE_RANGE_S)))
        return random.uniform(*_PAUSE_RANGE_S)


class FaultMix:
    def __init__(
        self,
        cluster: LocalCluster,
        config: FaultConfig,
        *,
        handle_join: Callable[[ProcessStatus], None] = lambda node: None,
    ) -> None:
        self._cluster = cluster
        self._config = config
        self._handle_join = handle_join
        self._random = Random()
        self._nodes = {node.name: node for node in cluster.list_processes("node") if node.pid}
        self._paused_count = round(config.paused_share * len(self._nodes))
        self._churn_per_minute = (
            _STANDARD_CHURN_SHARE_PER_MINUTE * len(self._nodes)
            if config.churn_per_minute is None
            else config.churn_per_minute
        )
        self._replacements_per_s = _REPLACEMENT_SHARE_PER_MINUTE * len(self._nodes) / 60
        self._counts = dict.fromkeys(("pauses", "leaves", "joins", "eviction_replacements"), 0)
        # By node name: the offsets of each pause's start and end.
        self.pauses_s = defaultdict[str, list[tuple[float, float]]](list)

    def run(self, schedule: Schedule, stop: Event) -> FaultCounts:
        """Inject faults until `schedule` ends or `stop` is set. No node stays paused."""
        stop.wait(schedule.measure_delay(0))
        # Spawning can block, and must not prolong a pause.
        loops = (self._run_pauses, self._run_churn, self._run_switch)
        run_threads([partial(loop, schedule) for loop in loops], stop)
        return FaultCounts(counts=self._counts)

    def _run_switch(self, schedule: Schedule, stop: Event) -> None:
        if not stop.wait(schedule.measure_delay(schedule.compute_timed_offset(_SWITCH_FRACTION))):
            self._cluster.switch_path.touch()

    def _run_pauses(self, schedule: Schedule, stop: Event) -> None:
        send_signal = self._cluster.processes.send_signal
        resume_offsets_s: dict[str, float] = {}
        try:
            while not stop.wait(_PAUSE_INTERVAL_S) and schedule.measure_delay(schedule.duration_s):
                now_s = schedule.measure_offset()
                due_names = [name for name, due_s in resume_offsets_s.items() if due_s <= now_s]
                # Pausing first keeps a node from being chosen as its own successor.
                missing_count = self._paused_count - len(resume_offsets_s) + len(due_names)
                for name in self._sample_names(missing_count):
                    if name not in resume_offsets_s and send_signal(name, signal.SIGSTOP):
                        resume_offsets_s[name] = now_s + self._config.draw_pause_s(self._random)
                        self._counts["pauses"] += 1
                        self.pauses_s[name].append((now_s, resume_offsets_s[name]))
                for name in due_names:
                    send_signal(name, signal.SIGCONT)
                    del resume_offsets_s[name]
        finally:
            for name in resume_offsets_s:
                send_signal(name, signal.SIGCONT)

    def _run_churn(self, schedule: Schedule, stop: Event) -> None:
        evicted_nodes: list[ProcessStatus] = []
        replacement_budget = scan_offset_s = previous_s = 0.0
        # Fleets on different machines must not act in step.
        leave_phase = self._random.random()
        while not stop.wait(_CHURN_INTERVAL_S) and schedule.measure_delay(schedule.duration_s):
            now_s = schedule.measure_offset()
            leave_count = math.floor(leave_phase + now_s / 60 * self._churn_per_minute / 2)
            if names := self._sample_names(leave_count - self._counts["leaves"]):
                self._cluster.remove(*names)
                self._counts["leaves"] += len(names)
                self._replace_nodes([self._nodes.pop(name) for name in names], "joins")
            if not evicted_nodes and now_s >= scan_offset_s:
                scan_offset_s = now_s + _EVICTION_SCAN_INTERVAL_S
                evicted_nodes = list(filter(_is_evicted, self._nodes.values()))
                for node in evicted_nodes:
                    del self._nodes[node.name]
            replacement_budget += (now_s - previous_s) * self._replacements_per_s
            count = min(int(replacement_budget), len(evicted_nodes))
            self._replace_nodes(evicted_nodes[:count], "eviction_replacements")
            del evicted_nodes[:count]
            replacement_budget, previous_s = min(replacement_budget - count, 1), now_s

    def _sample_names(self, count: int) -> list[str]:
        names = list(self._nodes) if count else []
        return self._random.sample(names, min(count, len(names)))

    def _replace_nodes(self, nodes: list[ProcessStatus], counter_name: str) -> None:
        for strategy, count in Counter(node.strategy for node in nodes).items():
            new_nodes = (
                self._cluster.add_nodes(count, dishonest_share=1.0, strategy=strategy)
                if strategy
                else self._cluster.add_nodes(count)
            )
            for node in new_nodes:
                self._nodes[node.name] = node
                self._handle_join(node)
            self._counts[counter_name] += count


def _is_evicted(node: ProcessStatus) -> bool:
    report = read_status(node.data_directory) if node.strategy else None
    return report is not None and report.status == "evicted"
